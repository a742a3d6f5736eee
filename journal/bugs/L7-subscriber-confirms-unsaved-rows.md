# L7: a logical subscriber confirmed rows that a failover lost

**Found by** a model tester.

**Symptom.** A deposed primary kept consuming a subscription, and the publisher never sent those rows to the new primary. That also happened with `synchronous_commit = on`.

**Cause.** The apply worker bypasses the gate, and by default commits without waiting for a standby. If it does wait, the postmaster's death ends that wait.

**Fix.** The primary's agent sets `synchronous_commit = on` on every subscription, twice a second, and the dry run lists that change. It suspends the workers before it kills a server.
A worker notices the postmaster's death by the end of a pipe, so beside each server with a subscription a process that outlives the agent holds that pipe open.

**Test.** `TestASubscriptionIsMadeSynchronous`, `TestAKilledSubscriberConfirmsNoUnsavedRow`, `TestASubscriberWhosePostmasterCrashesConfirmsNoUnsavedRow`.

**Cost.** Each applied transaction waits for a standby, and `detach` leaves the option on. The processes of such a server outlive a killed postmaster until an agent kills them.

**What that left.** A fault within 0.5 s of a `CREATE SUBSCRIPTION` without that option. The worker starts at the commit, and no
setting changes its default. Five designs were tried on PostgreSQL 15:

| Design | Result |
|---|---|
| `wal_receiver_status_interval = 0`, so that the agent's change precedes the first confirmation | The row was confirmed after 1.6 s, without any standby. A later change of the option does not cover a row that is already applied. |
| Suspending the launcher, so that no worker starts | `DROP DATABASE` had not ended after 8 s, since it waits for every process. |
| A standing lock on `pg_subscription`, with which the agent would change the option before a worker reads it | A plain `VACUUM` hung behind it. `CREATE SUBSCRIPTION` also releases its own lock before the commit, so the agent got the lock and saw no row. |
| An event trigger that sets the option | It works, but only in a database that has it. The agent would have to add it to each of the user's databases, and it appears in every `pg_dump`. |
| `post_auth_delay = 1`, so that the agent's change precedes the worker's start | The first confirmation came after 2 s. But the delay applies to every background worker: a parallel query took 2.05 s, and 0.21 s without workers. It also needs a running agent. |

**Since then.** Subscriptions are relayed (L73), and the reply to `CREATE SUBSCRIPTION` or `ALTER SUBSCRIPTION` waits until that is so and the first worker has exited. The barrier then covers what it has applied.
That left a fault before that reply, and up to 0.5 s for a statement inside a function, which has no command tag. Four more ways to stop the first worker were rejected by reading:

| Design | Obstacle |
|---|---|
| Occupying every free replication origin state | Table copies and users' origins need free ones, and a `DROP` frees one. |
| `PGHOSTADDR` for the whole server | The relay cannot learn the destination of `CREATE SUBSCRIPTION` or `dblink`. |
| seccomp notifications for `connect` | Every child's connections would hang without the agent. |
| A FIFO as the service file, so that each libpq connection waits for the agent | It would close the window, but `dblink`, `pg_cron` and the WAL receiver would hang uninterruptibly without the agent. |

**A third attempt.** The goal: no worker reaches a publisher until its subscription is relayed. Three mechanisms were run once each against plain servers, without an agent.
PostgreSQL 15 and 18 gave the same results. Each blocks a new worker, none is complete, and none is in the product.

| Mechanism | What worked | What failed |
|---|---|---|
| Occupying all 10 replication origin states | `CREATE SUBSCRIPTION` succeeded, and the publisher had no connection after 1 s. | With one state freed for the apply worker, the table copy failed, and `disable_on_error` disabled the subscription. A user's `pg_replication_origin_advance` failed. After `ALTER SUBSCRIPTION ... CONNECTION` the worker connected with the new string, since it keeps its state. |
| `SIGSTOP` for the launcher | No connection 1 s after a `CREATE SUBSCRIPTION` inside `DO`, or 2 s after `ALTER SUBSCRIPTION ... CONNECTION`. `pg_dump`, `VACUUM` and `DROP SUBSCRIPTION` succeeded. | `DROP DATABASE` blocked until 4 ms after `SIGCONT`. A fast `pg_ctl stop` reached its timeout of 3 s. |
| `PGSERVICE` naming an empty service, and a write lease (`F_SETLEASE`) on `PGSERVICEFILE` | No connection 1.5 s after `ENABLE`. The row arrived 10 ms after the descriptor was closed, so unlike a FIFO it blocks nothing without the agent. | For the same reason it fails open when the agent exits. By reading: releasing the lease for one process releases it for all, `dblink` and `pg_cron` wait too, and an adopted server lacks the variables until it restarts. |

**The best of those** keeps the launcher stopped, because only that stays closed after the agent's exit and also covers `ALTER SUBSCRIPTION`. To let the launcher run, the agent would:

1. Lock `pg_subscription` in `SHARE` mode, which excludes writers but not the launcher.
2. Require that `pg_locks` has no client's lock on a subscription object. Step 1 succeeds beside an uncommitted `CREATE SUBSCRIPTION`, but one with a table holds such a lock (both measured).
3. Relay every subscription, send `SIGCONT`, wait until the launcher is idle, send `SIGSTOP`, and unlock.

It has four unsolved problems, the last three found by reading:

- `DROP DATABASE`, a shutdown and the restart of a worker each wait for those steps, and without an agent they wait indefinitely. That would affect every database, with or without subscriptions.
- A launcher that is stopped while it holds a lightweight lock blocks other backends. The agent must verify that the process stopped in its idle wait.
- A promotion starts a new launcher before the agent can stop it, and a standby's catalog cannot be updated beforehand. A subscription that was saved but not yet relayed would connect then. The file lease could cover that interval.
- The postmaster restarts a terminated launcher, which also runs unchecked.

## The fix: block the subscription in its own transaction

**Invariant.** No committed row of `pg_subscription` lets a worker connect past the relay.

Every mechanism above acts on the worker from outside, so it either fails open without the agent or blocks unrelated work. Only two points are free of a race with
`ALTER SUBSCRIPTION ... CONNECTION`: the worker's `connect`, and the transaction that writes the row. An adopted server cannot get a seccomp filter, which leaves the
event trigger that the first attempt had rejected. Both of its faults have a remedy:

- **Dumps.** The trigger and its function are members of the built-in extension `plpgsql`, which `pg_dump` omits. The test compares two `pg_dumpall`.
- **Databases without it.** The agent installs it in the templates too, so every later database inherits it. For `template0` it allows connections during one login, and a replication origin
  records that for a successor. A row in `pg_shdepend`, which `CREATE DATABASE` copies, lets one query find the databases that lack it.

The trigger prefixes the subscription's `synchronous_commit` with text that makes it invalid. A worker applies that option before it connects, and outside the code that `disable_on_error` covers.
The agent removes the prefix in the update that appends the relay's address. A subscription that it cannot relay stays blocked. The block is in the WAL, so it needs no running agent and survives a failover.
An adoption installs the triggers and relays the existing subscriptions before its first epoch marker. A cluster of an earlier release gets them at the first check of its primary's new agent.

| Option, by reading | Obstacle |
|---|---|
| The trigger invalidates the connection string | `REFRESH PUBLICATION` or `DROP SUBSCRIPTION` would fail for 0.5 s after a `CREATE SUBSCRIPTION` inside a function. |
| A broken `libpqwalreceiver` first in `dynamic_library_path`, except for clients | It works without a restart, but a worker loads the library before it reads its row, so `ALTER SUBSCRIPTION` still races. |
| seccomp notifications, answered by a process that outlives the agent | Not for an adopted server. If that process dies, every `connect` of the server fails until its restart. |

**Test.** `TestANewSubscriptionConfirmsNoUnsavedRow` creates and redirects a subscription inside `DO`, in a database from `template0`, while the agent does nothing. With the trigger's update disabled, the slot passes the row.
Also `TestASubscriptionThatCannotBeRelayedIsBlockedUntilTheDetach` and `TestTheEventTriggersAreNotDumpedAndLeaveNothingBehind`.

**Cost.** Two objects in each database until `detach`, and one login for each database at the adoption and at the detach. The installation in three databases took 26 to 87 ms on a busy host. A database without `plpgsql` gets it, without `USAGE` for `PUBLIC`.
A blocked worker logs an error every 5 ms. A dump that is taken during a block has the invalid option. A superuser can disable the trigger, as it can update the catalog; that is among the assumptions.
