# D85: the agent's unit dropped the OOM protection, and the servers' memory can be unreadable

**Found by** a model that read the unit.

**OOM killer.** Debian starts the postmaster with `oom_score_adj=-900` and `PG_OOM_ADJUST_FILE`, so that the kernel kills a backend instead. A server
that the agent started had 0. The unit now sets both, and the agent resets a Redis to 0, since its main process is the one that grows. The test host does
not allow a negative score, so the inheritance was measured with 500: the agent and the postmaster had 500, and a backend had 0. The reset of a Redis has not run.

**Memory.** With `ptrace_scope=1` an agent may read only its descendants, so neither an adopted server nor one from before its restart.

| Option | Result |
|---|---|
| `PR_SET_PTRACER` | Rejected from reading: a backend does not inherit it. |
| A user namespace for each server | Rejected from reading: it cannot cover an adopted server, and Ubuntu restricts them. |
| `CAP_SYS_PTRACE` in the shipped unit | Rejected: it equals root, for a process that listens on the network, against the host's own policy. |
| That capability as a drop-in | Built. The agent removes it from its ambient set. Measured: the agent had it, and its postmaster, backend and Redis had none. |
| Queries in place of the memory | The default, as before. It had only run with a stubbed error. |

**Test.** `test/install/deniedmemory_test.go` starts a lab under a seccomp filter that fails `process_vm_readv` and the reads of `/proc/PID/mem`. The test
host's kernel has no Yama. A session with a custom setting, a temporary table and a prepared statement moves, a seeded one gets `57P03`, and an unsaved commit gets no reply.

**The other units.** Without a running systemd, `bwrap` and `setpriv` stood in for `ProtectSystem=strict`, `ProtectHome`, `PrivateTmp` and `NoNewPrivileges`
on every control node and proxy. Two handoffs, `inventory apply`, `control backup`, `audit` and `verify` passed, with no denial in a log.
