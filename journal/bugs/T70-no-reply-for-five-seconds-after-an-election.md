# T70: a new primary answered nothing for 5 s after its election (open, seen once)

- **Found by** a model tester, who dropped a primary's datagrams during a rollback, on saturated cores.
- **Symptom.** No operation succeeded for 8.0 s.

| From the last reply | What the logs show |
|---|---|
| 0.2 s | The election starts, after only 1.1 s without a renewal. That short timeout has been fixed since. |
| 2.7 s | The gate opens, so its agent has seen the standby's acknowledgement of the marker. The former primary is being rewound. |
| 7.4 s | PostgreSQL first logs that standby as a candidate for the quorum, which it does at its first reply on a stream that has caught up. |
| 8.0 s | All waiting sessions get their replies, readers too. |

- **Cause.** Not found. The standby replies every second, so the stream, or the WAL sender, stood still for 4.8 s, while the agent's other goroutines ran a preflight. The event loop carries both that stream and the sessions.
  A thread that the hypervisor has stopped would explain it, and so would a wait on that loop. Reading the stream's relay, the barrier and every use of `SIGSTOP` found no such wait.
- **Tried.** The tester's script, changed to drop only a database primary's datagrams, during continuous cutovers and rollbacks on four cores. Its 23 elections stopped writes for at most 3.6 s, and the checker found no violation.
- **Test.** None can show it.
