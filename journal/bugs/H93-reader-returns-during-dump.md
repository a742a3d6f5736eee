# H93: a reader came back to a read replica during a dump

- **Found by:** 1 of 20 runs of `TestReaderDoesNotWaitBehindBlockedReplay`, at a load average of 90 to 170. It had failed once before.
- **Symptom:** The reader's statement waited behind the blocked replay, and was closed at `max_read_lag`.
- **Cause:** A gate keeps the server connection of a session that it returns. If no other standby admitted the session at once, the proxy offered it to the read
  replica again, which resumed it on that connection. Only a new connection was checked against a dump, and a resumed session also ignored later dumps.
  The failed run's logs do not name the path. They exclude a failed capture, which is logged, and the test below shows this one without any load.
- **Fix:** A kept connection is checked like a new one, unless its session holds locks.
- **Test:** `TestAReturnedReaderIsNotServedAgainDuringADump`.
- **Cost:** A reader whose password has changed is closed with `57P03` if its proxy restarts during a dump.
