# H41: a reader waited for hours behind a read replica's blocked replay

- **Found by:** Reading the code, as a first and wrong guess at C1.
- **Symptom:** During a dump on a read replica, one `LOCK TABLE` at the primary made every other reader of that table hang.
- **Cause:** The replay queues for the dump's lock for up to 6 hours, and later statements queue behind it. If the lock is on a catalog, as after a
  `VACUUM` that truncates `pg_class`, the capture that would move the session waits too.
- **Fix:** The other readers leave when `pg_dump` logs in, before any lock can queue. Behind other long transactions, a statement that waits for a lock is closed
  at `max_read_lag`. Repeating the statement elsewhere was rejected, since a request that reached a server is never replayed.
  Cost: a read replica serves no other reader during a dump.
- **Test:** `TestReaderDoesNotWaitBehindBlockedReplay`. `TestReadOnlyAddressesServeLocalStandbysWithinTheLagLimit` now opens its transactions before the dump, so that they still run on the read replica.
