# Journal

Each entry records one design decision: the problem, every option that was tried with its numbers, and what failed. Its figures are those of its time.
[bugs/](bugs/) has an entry for each bug, named by its id.

## Ownership and replication

- [The model of the ownership protocol](ownership-model.md)
- [Fencing and leases](fencing-and-leases.md)
- [Physical or logical replication](physical-or-logical-replication.md)
- [What a handoff rules out before its release](handoff-readiness.md)
- [Taking over from a lost site](site-takeover.md)
- [The marks of a takeover](takeover-marks.md)
- [Failed reads in the agent](failed-reads.md)
- [Slow hosts: suspicion, pacing and placement](slow-hosts.md)
- [Restarting an agent](agent-restart.md)
- [Placement and the holds of a batch](placement.md)
- [The tail of a batch's preparation](preparation-tail.md)
- [A batch that holds no write until it is ready](batch-barrier.md)
- [Telling a busy primary from a frozen one](busy-or-frozen.md)
- [Host health](host-health.md)
- [Private servers: every client passes the barrier](private-servers.md)
- [Sequence values and the reply barrier](sequence-values.md)
- [The engine boundary](engine-boundary.md)
- [The MySQL engine](mysql-engine.md)
- [MySQL's state that the binary log lacks](mysql-unlogged-state.md)
- [The speed of MySQL, and its clients](mysql-speed.md)
- [Redis: scripts, refills, data and sessions](redis-warmth-and-data.md)
- [Redis and read replicas in the random simulation](simulation-of-redis-and-read-replicas.md)

## The write stall and peak load

- [Where a batch's time goes](where-the-time-goes.md)
- [Write stall](write-stall.md)
- [The floor of the write stall](stall-floor.md)
- [From the hold to the new primary's first write](hold-to-promotion.md)
- [The peer in the write stall benchmark](stall-peer.md)
- [Measuring and predicting the stall](stall-reporting.md)
- [Long transactions](long-transactions.md)
- [Session transfer](session-transfer.md)
- [Session state that the server does not list, or that others can see](session-state.md)
- [A thousand sessions in the write stall](session-mirroring.md)
- [The backlog of a thousand sessions](session-backlog.md)
- [One measure of the clients' delay (T30)](client-delay.md)
- [The admission queue](admission-queue.md)
- [A cutover near the capacity (T3, C5)](cutover-at-peak.md)
- [Predictions of a dry run](dry-run-predictions.md)
- [Failures seen only on an overloaded host](overloaded-hosts.md)

## The data path

- [The cost of a database call](database-path.md)
- [One database on several cores](database-workers.md)
- [The structure of the gate's sessions](gate-session-structure.md)
- [Client authentication](client-authentication.md)
- [The agent's connections and the clients' limits](agent-connections.md)
- [Logical slots, read-only addresses and unlogged tables](attached-clients.md)
- [The HTTP data path](http-data-path.md)
- [TLS between services](service-tls.md)
- [TCP services and TLS pass-through](tcp-services.md)
- [The CPU cost of a fleet](fleet-cost.md)
- [Wake-ups in a fleet under load](fleet-wake-ups.md)
- [An agent with dozens of replicas](agent-idle-cost.md)
- [Baseline](baseline.md)

## Adoption, copies and the link

- [Adoption without a restart](adoption.md)
- [A resumable copy, and its verification](resumable-copy.md)
- [Large data: every step at two sizes](large-data.md)
- [The ETA of a copy](seeding-eta.md)
- [How long `verify` holds back vacuum](verify-snapshots.md)
- [Background work](background-work.md)
- [Autovacuum's counters](autovacuum-counters.md)
- [Preflight, prewarming and archiving](preflight-and-archiving.md)
- [Backups across handoffs](backups-across-handoffs.md)
- [Link priorities](link-priorities.md)
- [zstd or S2 for the stream between the sites](wal-compression.md)

## Routing and the rollout

- [Steering and owner affinity](steering-and-affinity.md)
- [Correcting affinity from live traffic](live-affinity.md)
- [Testing pinned operations before their stores move](trial-calls.md)
- [Changing instances, and streams that outlive a weight](instances-and-streams.md)
- [Instances from Kubernetes](kubernetes.md)
- [Judging a step](step-analysis.md)
- [Concurrent advances](concurrent-advances.md)
- [Finalizing one batch](finalizing-one-batch.md)
- [One active site, and hooks across leaders](jobs-and-hooks.md)
- [External resources](external-resources.md)
- [The lease of an external route](external-route-lease.md)
- [Teams, change windows and webhooks](teams-windows-and-webhooks.md)
- [Lost results and the stall limit](rollout-simulation.md)

## The control plane

- [Per-site stores and the mirrored migration state](per-site-stores-and-mirroring.md)
- [Control node rejoin](control-node-rejoin.md)
- [The site store has no quota](site-store-quota.md)
- [The control plane at 1,000 proxies](control-plane-scale.md)
- [A live inventory](live-inventory.md)
- [Credentials, the audit log and approval](credentials-and-audit.md)
- [One diagnosis](diagnosis.md)
- [The dashboard](dashboard.md)
- [Metrics behind mutual TLS](monitoring.md)
- [The Debian package](packaging.md)

## Planning

- [Importing traces in bounded memory](trace-import.md)
- [Trace intake and drift](trace-intake-and-drift.md)
- [Searching for batches and their order](planner-search.md)
- [Revising a plan, and the default size of a batch](plan-revision-and-defaults.md)

## Tests, labs and leads

- [The time of CI](ci-time.md)
- [Upgrades from the released versions](upgrades.md)
- [Measurements that left the manual](earlier-measurements.md)
- [Leads on control nodes and the HTTP proxy](control-leads.md)
- [Leads in the control plane](control-plane-leads.md)
- [Fault tests at peak load](fault-tests-at-peak.md)
- [Migrating a generated estate on many machines](generated-estate.md)
- [The second run at full size](full-size-run.md)
- [Figures of scale up to cc449ca](scale-figures-at-cc449ca.md)
- [Independent tests of overload, teams, slow hosts and the link](independent-tests-of-overload-teams-and-hosts.md)
- [Independent tests of the fixes to routing, Redis and the control plane](independent-tests-of-routing-redis-and-control.md)
- [Independent tests of the takeover, MySQL, forwarding and the estate](independent-tests-of-takeover-mysql-and-forwarding.md)
- [Independent tests of the upgrade, a fresh clone and MySQL](independent-tests-of-the-upgrade-and-mysql.md)
- [Independent tests of 8fd8432b, and of the fixes to data, MySQL and stability](independent-tests-of-the-data-invariants.md)
- [Independent tests of the batch barrier](independent-tests-of-the-batch-barrier.md)
- [Finding a lab's processes](lab-processes.md)
- [Leads on adoption and preflight that were no bug](lifecycle-leads.md)
- [Link emulator](link-emulator.md)
- [Races in the package tests, and tests of the work at peak](races-in-package-tests.md)
- [Review of removed and changed tests](review-of-changed-tests.md)
- [Faults on separate machines](separate-machines.md)
- [MySQL under link cuts, full disks, power loss and more data](mysql-under-faults.md)
- [Growth over repeated cutovers](soak.md)
- [A thousand proxies as processes](many-proxies.md)
- [Tests of the workers, the shorter stall and the control of load](tests-of-the-faster-data-path.md)
- [Which reproductions have run on the fixed code](reproductions-of-data-bugs.md)
- [The final check of the promises](final-promise-check.md)
- [The final check at fba40033](final-check-at-fba40033.md)
- [The manual against the list of promises](promises-and-the-manual.md)
- [An independent test of the PostgreSQL fixes](verification-of-the-postgresql-invariants.md)
