# L110: a MySQL write beside an account statement gets no time zone (open)

It is a remainder of [L106](L106-mysql-session-time-zone.md), which has its symptom, its cause and the fix that is left to try.
