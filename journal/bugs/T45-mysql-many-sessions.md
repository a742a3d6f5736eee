# T45: 2,500 MySQL sessions on four cores abort every rollback (open on busy hosts)

- **Found by:** A model tester. Each session sends one request a second and has five prepared statements.
- **Cause:** MySQL has no `driver.Preparer`. Every session is read inside the hold, and logged in after it.
- **Narrowed:** Sessions that wait for the same query of the Performance Schema share one execution (`batch.go`). The server omits the variables that have their defaults.
  A capture sends two statements instead of five, and a restore four fewer.

| 2,500 sessions, one stock server, four shared cores, one run each | Captures | Restores |
|---|---|---|
| Before | 2.7 s, and some timed out | 2.1 s |
| With shared queries alone | 1.0 s | 2.0 s |

| The reproduction, with 20 to 50% of the cores' time stolen | Result |
|---|---|
| Before | Aborted. The longest write took 9.9 s. |
| With shared queries | Aborted, after 5.0 s. Two short attempts left the third 0.85 s for its drain. |
| With all of the above, and 0.4 ms a session added to the first drain's timeout | Ownership returned in 1.7 s. But the logins outlasted the hold: 926 sessions were closed, and a write took 8.9 s. |

The longer timeout is therefore not on main: it turns an abort into closed sessions.

On a quieter host, the reproduction passed once without that timeout: ownership returned in 1.8 s, the longest write took 3.5 s, and no session was closed.

- **Left to try:** Logins at the target before the hold, as PostgreSQL has.
- **Test:** The reproduction, whose verdict depends on the host's speed. The session tests and `TestDifferential` cover the shared queries.
  In one later run on four shared cores, the rollback completed and closed no session, but a write took 5.7 s. On two cores it aborted, and closed 1,402.
