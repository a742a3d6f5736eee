# D110: a proxy's restart closed a pool that its client was still using (narrowed)

- **Found by:** The rolling upgrade from 8fd8432b, on five saturated cores. This is one cause of the failures of `test/upgrade` (C19).
- **Symptom:** One POST failed with EOF, 0.8 s after a proxy had begun to drain beside its successor.
- **Cause:** A draining listener answers with `Connection: close` for 500 ms, and then closed every idle connection. Each request uses up one connection, so a pool that a stall has enlarged outlasts that time.
  The client then still takes connections from it at its full rate, and one request can cross the close. The logs show the time of the failure and not the pool's size.
- **Fix:** The 500 ms start again whenever a connection has left, for at most 5 s.
- **Cost:** A listener's drain can take 4.5 s longer. Its limit grows by that time ([H196](H196-a-drain-cut-its-late-calls.md)).
- **Left:** A client that is silent for 500 ms and then sends at the moment of the close, as the manual says. HTTP/1.1 has no way to announce that close.
- **Test:** `TestADrainClosesNoIdleConnectionWhileAClientUsesUpItsPool`. The released proxies keep the bug, so the upgrade test accepts this error of an HTTP request during their drains, at most four times in one load, and no other.
