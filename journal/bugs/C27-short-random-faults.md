# C27: random faults ended before an election, and a JDBC client used no TLS

- **Found by:** A model, by reading.
- **Cause:** The simulation's faults last for up to 3 s and those of `test/fault` for about 4 s, which suited a suspicion timeout of 1 s. It is now 2.5 s.
  The client "jdbc with TLS" passed `sslMode`, an option of version 3 of MariaDB's driver. Debian has 2.7, which ignores unknown options.
- **Fix:** The existing schedules and seeds are unchanged. 500 more schedules, and the scenarios `random/long_faults/N`, add the suspicion timeout to each fault. CI runs the first of those scenarios.
  The client passes `useSSL`, and logs in to an account with `REQUIRE SSL`.
- **Cost:** About 90 s of CPU time for the simulation, and one more scenario.
- **Test:** `TestSavedWritesSurviveAndTheClusterRecoversUnderRandomFaultsThatStartElections`, `random/long_faults/1` and `TestMySQL`.
