# Independent tests of the fixes to routing, Redis and the control plane

A model that had not written these changes read each one, and then tried other inputs than its author's on a running cluster: all nodes on one loaded host, with Redis 7.0 and, where named, Valkey 9.1.
Each find was repeated, or compared with a run without its trigger. "Repaired" means that the same script passed afterwards.

| Change | Tried | Outcome |
|---|---|---|
| S24 | Six NTLM and Negotiate users and three anonymous clients through a shift and a rollback, against a mock | No leak between connections. After a rollback, a connection that had logged in twice got its **first** user back. Repaired. |
| R33 | Late chunked bodies, bodies that never end, long polls, 2,000 paths | The last **passed** a target that was 800 ms late, since its paths shared a profile with a stream. Repaired. |
| D84 | Both directions across the link, and a proxy of cc449ca | Holds. That proxy passes `Siteshift-Name-Case` on. |
| TLS | curl, OpenSSL and Node; 30 MB bodies; revocation, rotation and a killed instance under checked load | No error. A revoked client keeps its open connection. |
| TCP | Half-close, 2,500 idle connections, 60 stalled readers, SNI, `CONNECT`, a killed peer | A rollback **ended an upload with a clean EOF**, and clients of a target proxy ignored the weight. Both repaired. |
| Stages | 1, 10, 50 and 100; invalid lists; a change in mid-batch | Holds. |
| W56, R23 | Two restored or empty stores, late proxies, a forced move, a rollback before the confirmation, lab load | Empty stores **granted a job in epoch 1**, and a forced move **published the backup's weights**. Both repaired. |
| H116 | Four ways for the source to be dead | With only its proxies dead, a rollback **failed every call**. One column of `status` still advised a rollback. Both repaired. |
| R34, W57 | The dashboard's API, then a killed leader; names with commas and spaces | Hold. |
| W19 | 15 commands as an unprivileged user, among them Java, Node and Python | **Set-group-ID helpers, `strace` and LeakSanitizer worked at cc449ca, and now need `--untraced`.** In single runs, 1,000 forks took 1.3 s instead of 1.1 s, and 50,000 signals 0.8 s instead of 0.2 s. |
| Kubernetes | A replaced pod each second with 1 s of grace, killed and paused control nodes, two clusters | A paused control node failed 2 of 1,450 calls. Renaming a cluster **failed 12 to 15**, which is repaired. Such an apply often takes 9 s, for an unknown reason. |
| W58 | Nine blocking commands with redis-py through six handoffs, also on Valkey | Each job arrived once. **500 pipelined `BLPOP` took 1.5 to 2.5 s, and still take 0.5 to 1.1 s, against 0.03 to 0.06 s at cc449ca.** |
| W12 | 15 scripts against a stock server, and five ways to scan, also on Valkey | A scan through an alias of `redis.call` **missed a quarter** of the elements. Repaired. |
| L66, L40 | Three of six servers 120 s ahead; handoffs, failovers and crashes of a whole site during log rewrites, also on Valkey | No write was lost. A failover right after a handoff, and some crashes of a site, **added 120 s to every expiry**. Repaired. |
| L17, H94, H105 | Valkey on one standby; `CONFIG SET` five times a second during a copy of 30 MB; 400,000 pipelined transactions | Hold. A change still aborts a copy whose first byte has not been sent. |
| W61 | Operators' tools, two addresses, a deposed primary, `detach` | `CONFIG REWRITE` **left the private address in the user's file**. Repaired. |
| Sentinel | redis-py through an adoption and a detach | No error. After the detach it still names the proxy, whose sessions then make a second `adopt` decline. |
| H117 | `adopt --stop-patroni` behind HAProxy, six health paths, then a killed primary | No write failed in the adoption, and none was lost. After the failover, 77 got a read-only error until HAProxy had followed. The hand-back was not tried. |
| W44 | 10 KB to 30 MB to both engines, during cuts of 0.6 to 3 s and a paused agent; a hold of Redis | Holds. A long pipeline whose client half-closes is reset under load, as at cc449ca (D86). |
| R30 | `BLPOP` in a pipeline, `CLIENT REPLY OFF`, `SUBSCRIBE`, `LISTEN` | Holds. A subscriber of a quiet channel is not counted. |

W60, L18 and H114 were only read. W44 was not tried during a hold of PostgreSQL, nor W19 with a killed supervisor.

## Changed and removed tests

| Tests | Verdict |
|---|---|
| The expected failures of W56, R23, L17, L18, L40, L66, H94, H105, H114, W12, W44 and R30 | Each has become an assertion of the right result. |
| That of W19 | It covered work that is handed to a daemon, which is now a stated limit, not fixed. The new test covers a killed supervisor. |
| `requireRollbackSurvivesRestore` | An added rollback had made its last assertion trivial. That is undone. |
| The other tests of restores and approvals | Stricter. With current backups, a job now also waits for the confirmation, by design. |
| Three tests that expected a nil reply at a hold | They asserted W58, and now require the element. |
| `TestZeroTailOfTheAppendOnlyFileIsRemoved`, `TestDamagedFilesCountAsEmptyAndAreMovedForACopy` | The added set-up keeps them on their original paths. |
| The pipeline of a waiting client | Stricter: 600 commands instead of 400, and six interruptions instead of one. |
| The upload's silence check, the delay of `XREAD`, `upgrade-agent`, and the other checks for a running d60c6e8 | They went with their code. |
| `--to 50` as an invalid weight | Now 150 without a cluster. With one, 50 is still tested. |
| The upgrade test | Stricter: no phase allows a client error. |
| Fixtures of the proxy, planner, preflight, latency and dashboard tests | No assertion is weaker. |
| The new test of H94 | It follows again until the copy has begun, which is set-up. Its assertions are unchanged. |
