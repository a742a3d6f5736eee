# The final check at fba40033

The tester is a model that wrote none of the code. Unchanged executables ran with PostgreSQL 15, MySQL 8.4 and Redis 7.0 on one host, with an emulated link and small databases on tmpfs.

Three random runs (11 minutes) had 116 faults during cutovers and rollbacks: kills, pauses, restarts, link cuts, and wiped or old disks. Their checker detected a loss planted in each engine's record.

| Engine | Successful operations | Including |
|---|---|---|
| PostgreSQL | 122,282 | Pipelines, cancellations, settings |
| MySQL | 59,500 | Keyless tables, partial JSON, variables, temporary tables |
| Redis with data | 120,434 | Scripts and functions with `set_repl` |
| Cache | 10,384 | |

`test/fault` passed 50 aimed scenarios, 21 of them on MySQL, with 287,683 more operations.

| Promise | Result |
|---|---|
| P1, P3 | Held. `verify` found no difference. |
| P2 | Held. Only PostgreSQL's replies show epochs; the others' writes had one order. |
| P4 | Held; faults of a majority are exempt. In aimed scenarios, clients stalled for at most 3.0 s. |
| P5 | Held: 5.2 s in aimed scenarios |
| CORE-1, 2, 4, 15; PG-2 to 7, 11; RED-1 to 3, 5 to 7, 12; MY-3 to 5; HTTP-1, 4 | Held, as far as exercised |
| PG-1 for MySQL | **D118:** a login without TLS gets error 1045 if the primary changes during its key exchange. |

At b1c51d58, two labs saturated five cores. **P4 failed once** (6.2 s, 7.1 s for one client; T33, T38), and took 3.3 s when replayed alone. A failover took 7.2 s. Those runs lost nothing in about 160,000 operations.

These records cannot show power losses, separate machines, scale, peak load, takeovers, adoption, backups, upgrades, change capture, jobs, security, the planner, or a stale epoch's rejection. Client errors within 30 s of a fault were mostly excused.
