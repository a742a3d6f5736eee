# Restarting an agent

A stopping agent used to seal its primaries and start an election. None of the handoff's checks ran, so a rolling restart emptied
unlogged tables and caches and left logical slots behind. With archiving on, an adopted primary was then erased and copied again.

## Options

| Option | Result |
|---|---|
| Move the primary, with the handoff's checks | A check that fails cannot stop a SIGTERM. It became `siteshift evacuate`. |
| Stop the server cleanly, and start it as a primary again | Empties caches and buffers, closes direct clients, and a stopped server's disk may be replaced unnoticed. |
| Execute the new binary in place, or pass the sockets to a second process | Does not cover `systemctl restart`. The TLS state of the proxies' connections cannot be passed on, so sessions need the transfer anyway. Not built. |
| **Leave the server running, and continue its incarnation** | Chosen |

The chosen design is an agent's pause with a loss of memory, and the protocol already tolerates pauses. Four parts of that memory matter:

- *A release or an election that may still take effect.* The agent writes the file that allows a resumption only if it has none open,
  and the next run deletes the file before its first step.
- *That the disk is current.* The file names the boot and the server's process.
- *The sequence number of its statuses.* The first version restarted it at 0. The peers dropped the new run's statuses as stale, and the
  simulation ran from one election to the next. It now starts at the monotonic clock.
- *Which visible commits are saved.* The new run commits an epoch marker on a majority before its gate opens, as after a promotion.

The peers wait 3 s from the first status with `leaving`, which every version sends. The wait only delays an election, and leaves 2 s of P4 for it.

Sessions wait at their proxies. A proxy retries every 20 ms, and a request that is on its way when the process exits has an unknown
outcome. The gate therefore ends the heartbeat streams, on which a proxy retires the connection, and the agent exits once the proxies have gone.

## Upgrading from the first release

Its agent still moves its primaries at any graceful stop.

| Option | Result |
|---|---|
| Upgrade the other hosts, and `evacuate` | The old agent has no such call, and copies no slot to a standby. |
| Name what the stop would lose | Leaves a logical slot without a remedy. |
| Kill it, and let the new run resume any running primary | The new run cannot tell whether the promotion had finished, which for a cache includes emptying it. The old peers would also elect after 1 s. |
| **A second process checks, writes the suspensions, kills it and sends its statuses for 3 s** | Chosen |

A release follows the seal, so a run that refuses a sealed server is safe against a handoff that starts between the check and the kill. The price is the connections: 9 and 41 client
errors in two runs on the lab, with two and four primaries. The old gate captures sessions only in a hold that ends in a seal, or for a proxy that stops. Having the control nodes
tell upgraded proxies to recall their sessions would avoid that, and was not built for one upgrade.

## The copy of the old primary

The election began as soon as the shutdown checkpoint was on the primary's disk. With archiving on, a shutdown first switches the segment,
so the standbys had not received the checkpoint when they promised, and the old primary promised late because it waited for its archiver.
It had then diverged, and a server without `wal_log_hints` cannot be rewound. A switchover now starts the election only after a standby has replayed
the sealed position. That standby's incarnation goes into the record, so a cache keeps its contents too.

## Ending a server that is archiving

| Signal | `archive_command` |
|---|---|
| SIGQUIT to the postmaster, or SIGKILL to a child while the postmaster lives | Is killed, and leaves a partial file that `test ! -f` never replaces |
| SIGKILL to the postmaster, then to its children | Runs to its end, provided that its segment stays. A rewind or a copy waits for it. |
| SIGINT | Runs to its end, but the shutdown waits for the whole backlog |
| SIGTERM to the archiver, a wait for its current file, then SIGINT | Runs to its end while clients are served. Detach and adoption use this. |

## Detaching without a failed transaction

A primary that an agent has started must restart to lose its command line. Clients had to move to its address first, and a default PgBouncer
refused them for 15 s after that restart. Keeping the quorum in `postgresql.auto.conf` would avoid the restart, but would let `ALTER SYSTEM`
lower it on every primary. The gate instead holds its sessions through the restart and keeps forwarding, so clients move after the detach.

## A resumed primary that was deposed

`test/upgrade` once saw a cache's primary replaced after a restart of 2 s on an overloaded host. By reading, the 3 s also cover the drain, of up to 1.5 s, and the new run's
first read of the store, so that restart was over the limit. It was not reproduced. The limit stays, since a longer one would break P4 when the agent does not return.
