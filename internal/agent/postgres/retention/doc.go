// Package retention keeps the WAL that other replicas need, for as long as the disk allows. Every voting replica has a physical
// slot, which its agent advances to the position of the least advanced reader: a replica of the site, the other site, a read
// replica or a copy. A standby does so too, since it may be promoted. An agent that is late or absent therefore retains more, not less.
//
// When the disk's free space falls below a reserve, or the slot nears max_slot_wal_keep_size, the oldest WAL is given up. A primary
// never gives up WAL that no standby of its site has flushed. It throttles the processes that write instead: VACUUM, COPY and index
// builds write gigabytes without a commit, so synchronous replication does not pace them.
//
// See journal/bugs/L74-wal-overrun-erases-both-standbys.md.
package retention
