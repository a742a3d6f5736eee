# Private servers: every client passes the barrier

**Problem.** W20 and D62: a client that reached PostgreSQL itself could be told of an unsaved commit, or read a deposed primary. `SyncRepWaitForLSN` returns on a cancellation, a
termination and the postmaster's death, so no setting closes that. The watchdog, the reject rules and the polling only shortened the windows, and the rules caused H11 and H29.

**Invariant.** A byte of a primary leaves its host only after a barrier and a lease check that began after the byte was produced.

## Where the server listens

All but the last were rejected by reading, and not built.

| Option | Result |
|---|---|
| A Unix socket only | `inet_client_addr()` and `inet_server_port()` become NULL for the proxies' sessions too, which audit triggers and `dblink` calls use. The server could no longer run LDAP, PAM, RADIUS or GSS by the operator's `host` rules. |
| An opaque relay, with each client's address mapped into `127.0.0.0/8` and the rules translated | Full fidelity, but any local process can bind a mapped address, and so use another host's `trust` rule. |
| A network namespace, or seccomp notifications for `accept` | Outgoing connections, such as those of `archive_command`, would depend on the agent. |
| **One address in `127.255.0.0/16` on the same port, and a trusted Unix socket** | The gate keeps its source address, so the operator's rules apply as before. The address grants no login that the public one did not. |

A local process that looks that address up can still bypass the barrier, as an administrator can on the socket. The polling lists it as a direct client.
Linux does not let the agent bind a wildcard beside it, so `*` becomes the interfaces' addresses, which are read every 2 s.

## Direct clients

They are a byte relay and no sessions of the gate. A session is held, captured and moved, and needs an epoch, none of which suits `pg_basebackup` or an exporter at a standby.

The agent terminates TLS and finds the real client's rule. If the server's rule for the agent's TCP connection is the same, the exchange passes through: failed logins stay in
the server's log, and channel binding holds because both connections have one certificate. A client of the same host keeps its source address. Otherwise the agent
checks the password, certificate or system user, and uses the trusted socket. That trust is the first line of a generated copy of `pg_hba.conf`, so the operator's file is not edited.

A standby's output needs no barrier. The agent tells a standby by positive evidence: its pid, cleared before the signal to promote, and `standby.signal`. A sealed primary can still have a lease while
the other site writes, so its replies wait.

**What failed.** After an adopted server's first restart, logins hung for 60 s. The agent's socket path was still a link to the public socket, which the agent had just bound. Its own pool thus
connected to its listener, whose login waited for the pool. Most tests still passed, 60 s slower, and I first took that for a loaded host. The link is now removed before the start.

## What stays

The watchdog, the closing after 10 s without a lease and the temporary `peer` lines remain for a server with its own listeners, from its adoption until `onboard`. The polling
remains for those, for Redis and for application names, which a client can set after its login. A handoff does not restart adopted standbys, since their recovery would delay a rollback.

Redis had the same hole (W61).

## Cost

- A direct connection, and so a running backup, ends with a restart of the agent.
- `onboard` costs one switchover. The longest write through a proxy was 157 and 199 ms in two runs.
- Each standby restarts once when its agent is upgraded.
- GSS encryption no longer works for direct clients. `ident` and `clientname=DN` were lost too at first; the agent now asks the ident server itself, and has `openssl` format the name, since Go's `pkix` prints `DC` and `emailAddress` as numbers. `pg_stat_activity` lacks a remote client's address.
- Direct clients are slower. A model tester measured one run on a loaded host: `pgbench -S` fell from 17,100 to 6,000 transactions a second, and `pg_basebackup` took 3.0 s instead of 0.9 s. The relay runs on goroutines, not on the event loop.
