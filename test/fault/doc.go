// Package fault holds only tests. It injects faults into a running lab under the load of package history, and checks
// each recorded history against the promises. A short set runs by default, and -long runs all of it.
//
// A node that panics, or a server that exits without a fault on it or its disk, fails the scenario even if it is restarted. The
// only exception is a deposed primary that its ended agent's watchdog has logged as stopped.
//
// # Flags
//
//	-long            select every scenario
//	-scenario        a regular expression that selects scenarios of the long set
//	-seed            seeds the workload and the faults (1); a replay does not repeat the thread schedule
//	-duration        the aimed, random and overlapping tests each start no scenario after this time (10m)
//	-shards, -shard  divide each test's scenarios into shards, and run one; every shard runs the broken builds
//	-labs            the greatest number of labs at once (3), with at most one for each 8 cores
//	-rate            operations a second on each of the two databases and the cache (200)
//	-histories       an existing directory that receives every scenario's history
//	-redis-data      make the Redis hold data in every scenario
//	-mysql           make the database at which the faults are aimed a MySQL
//	-mysql-mib       the rows of mysql/large_data (2048), whose lab takes 25 times that space
//
// An aimed scenario takes about 8 s. Ten machines with 8 cores and 20 GB of free disk run all of them in 20 minutes:
//
//	go test -c -o bin/fault.test ./test/fault && make build   # copy bin/ to each machine
//	SITESHIFT_TEST_EXECUTABLE=bin/siteshift bin/fault.test -test.v -test.skip 'BrokenBuilds|EpochCheck|Random' \
//	    -long -duration 25m -shards 10 -shard "$INDEX"
//
// # Scenarios
//
//   - OPERATION/PHASE/FAULT[@source|@target] follows the agents' logs, and injects the fault as a database enters the phase.
//     advance and rollback have the phases from preflight to promote, and abort has back_off and reopen. An RTT of 40 ms widens
//     them. Writes must resume while the fault lasts.
//   - random/N has three rounds of up to three overlapping faults and an operator's command. A site has at most one fault each
//     among its data hosts, control nodes and proxies. In random/long_faults/N, each fault outlasts the suspicion timeout.
//   - overlapping/N starts ten kills, pauses and cuts of 6 s, 2 to 5 s apart, while the batch moves back and forth. A fault that
//     takes a second replica or control node of a site before the first has recovered is exempt from P4.
//   - peak/OPERATION/CONDITION needs an otherwise idle host. 200 more sessions load one database, limited by CPU time or by
//     locks, at a share of its capacity: busy (80%), overloaded, kill_primary (80%), slow_host (50%, on a core with three busy
//     loops), and degraded_link or degrading_link (50%; 150 ms and 5 Mbit/s, from before the command or from the hold). advance
//     and rollback must succeed if busy.
//   - failover/... kills the primary's server, agent or both, also with the link cut, and prints the time to the next write.
//   - serve/... cuts the link, stops all control nodes, hangs a new primary, or restarts every agent and proxy in turn.
//   - partition/... isolates a new primary during its promotion, or the follower's primary.
//   - mysql/... has a MySQL without -mysql. large_data copies, moves, fails over and verifies a large one.
//   - power_loss/... and no_space/... need root. They shut down or fill the ext4 file systems of one host, one site or both.
//   - store/... wipes a control node just after another was admitted as a learner.
//   - saved/... and redis_data/... arrange the states in which the server alone would acknowledge, show or lose an unsaved write.
//
// # Faults
//
// kill, pause, wipe, restore_old_disk and stop apply to servers, agents, hosts, control nodes and proxies. At the follower site,
// the primary is the replica that takes the stream from the owner.
//
//   - fill_disk sets the file size limit to 0, so writes fail with EFBIG rather than ENOSPC.
//   - drop_inbound and block_remote_connections put a packet filter on an agent's sockets. Where pidfd_getfd or the filter is not
//     permitted, the scenario is skipped, and in CI it fails.
//   - resume sends SIGCONT, which undoes the stop of a seal.
//   - cut_link, cut_one_way and slow_link (400 ms and 5 Mbit/s) apply to the link.
//   - second_operator runs a rollback and a handoff in the opposite direction during the command.
//
// # Broken builds
//
//	no_barrier                      P1  a reply does not wait until what it reveals is on a majority
//	no_fence                        P1  the old primary's log goes on after its final position is read
//	no_wait_for_the_final_position  P1  the target promotes without the final position
//	restarted_replica_votes         P1  a restarted replica's promise counts before it has caught up
//	lagging_replica_wins            P1  an election does not promote the most advanced replica
//	old_owner_keeps_its_epoch       P2  an accepted release does not end the source's epoch
//	no_epoch_check                  P2  the gate admits sessions of any epoch
//
// The two builds with a broken election also lack the comparison with the other site, which would stop it by itself. No history
// shows no_epoch_check, since only the current primary's gate is open. Its test sends a stale epoch to the gates of a lab
// instead. The short set runs no_barrier and lagging_replica_wins.
package fault
