# L110: a MySQL write beside an account statement got no time zone

- **Found by:** A model reviewer of [L106](L106-mysql-session-time-zone.md). With a `GRANT` beside writers in two zones, all standbys were copied. After a failover before that, 6 of 622 rows were wrong.
- **Cause:** The capture cannot read a session's variables while an account statement waits for its acknowledgement. It logged no zone, so an applier kept that of an earlier transaction.
- **Fix:** It then logs the zone that the server has last reported to the gate, or the last one that it has read for that connection, or the default. The table is still compared.
- **Test:** `TestAWriteBesideAnAccountStatementHasTheLastKnownTimeZoneOfItsSession`.
- **Cost:** None.
- **Left:** A direct client or an event whose zone has not been read since it last changed. That test has it as an expected failure. The server shows a session's variables only under that lock.
