// Command stall measures the write stall of database handoffs, alternately in both directions, under
// open-loop TPC-B load from the source site, for siteshift or for Patroni with PgBouncer. It checks every
// write, and its last line holds the figures as name=value pairs.
//
// Clients send transactions of one round trip each. Each session has its own Poisson schedule, and a prepared statement for each
// of up to 20 tables. Half of the writes go to a few Zipf-distributed accounts. A stall is the longest latency, from the intended
// start, of any short write that was due between the start of the command and 10 s after its end. A run fails if a write or a
// command fails, a primary fails over, an answer is wrong, an acknowledged write is lost or repeated, or the balances differ from
// the history. "make bench-stall" passes STALL_FLAGS on.
//
// # Shapes
//
// -shape selects a set of flags, which other flags override. A small database has 200,000 rows. A large one has 2 GB of rows in
// 2,000 tables, and 6 GB of buffers. Each write also locks one of 1,000 branches, or of 20,000 in a large database.
//
//	shape              database       sessions  writes/s
//	default            small          64        2,500     one shared schedule, as in a pool
//	small              small          64        1,000
//	large, dry-run     large          200       1,000     limit the disks, to 125 MiB/s for example
//	sessions           large          1,000     2,500     200 proxies, or one in a lab
//	peak               large          1,000     5,000
//	tenants            large          1,000     2,500     each transaction changes a setting, and the next checks it
//	batch              20 small       400       2,500     allow 25 GB of disk
//	files              25,000 tables  200       1,000     100,000 files
//	uncached           large          200       1,000     256 MB of buffers; limit the hosts' memory too
//	short-connections  large          200       1,000     a connection lives for about 5 s
//	hot-rows           small          200       500       four rows take half of the writes
//	crash              large          1,000     5,000     the primary is killed
//
// # Other cases
//
//   - "-scenario idle" gives the slowest write of a window without a handoff.
//   - "-scenario rollback" follows each cutover directly with a rollback, and prints the command's own durations.
//   - "-scenario abort" pauses the target's servers from just before the hold. abort_to_write runs from the abort to the first
//     acknowledged write, and the stall also includes the timeout that causes the abort.
//   - "-long-share 0.01" makes 1% of the transactions take 200 ms. They do not count toward the stall.
//   - "-rate 5000 -connections 1000 -shared-buffers 3GB -archive -dirty -accounts 14400000" dirties every page of a 2 GiB table
//     before each handoff, with automatic checkpoints set far apart. Allow 50 GB of disk.
//
// # Separate hosts
//
// List the hosts in DIRECTORY/hosts.yaml. Each site needs three with an agent, and at least one each for its control nodes and
// proxies.
//
//	data_directory: /var/tmp/stall
//	postgres_bin_directory: /usr/lib/postgresql/15/bin
//	link: {bandwidth: 1Gbit}
//	hosts:
//	  - {address: 192.0.2.1, site: north, roles: [agent]}
//	  - {address: 192.0.2.4, site: north, roles: [control, proxy]}
//
// "stall -hosts DIRECTORY -prepare" writes credentials for a day; use the oldest executable that will be measured, and copy the
// directory to every host. "stall -hosts DIRECTORY -shape SHAPE -host ADDRESS" then runs a host's nodes until SIGTERM, and the
// same without -host, at north, fills the tables and measures. Empty data_directory on every host before changing the tables, the
// number of proxies or the executable.
//
// # The peer
//
// "-system patroni" runs two Patroni clusters, one of them a standby cluster, with the same PostgreSQL, settings, link, load and
// checks. Each has loop_wait=1, strict synchronous mode and a one-member etcd. A script switches the roles:
//
//  1. It opens the server connections to the target, and requests its promotion, which blocks in a pre_promote script.
//  2. It runs two checkpoints, and waits until the target has replayed them.
//  3. It pauses PgBouncer, signals a fast shutdown, and reads the final position from pg_control.
//  4. Once the target has replayed that position, it unblocks the promotion and makes the source a standby cluster.
//  5. It resumes PgBouncer as soon as the target has left recovery.
//
// The comparison favors the peer: the script's calls bypass the link, nothing uses TLS, etcd waits for no quorum, one server
// confirms the position, no failure is recovered from, and PgBouncer pools at most 200 connections. It favors siteshift in that
// the peer's clients use unnamed statements, since PgBouncer 1.18 cannot pool named ones. Two PgBouncers are chained, which adds
// a local hop and keeps reconnection across the link out of the stall.
package main
