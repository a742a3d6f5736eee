// Package repair decides whether a replica can follow its upstream as it is, or must be restarted, rewound
// or copied first. It performs no I/O. The caller carries out the action and asks again, until the answer is Follow.
//
// A replica is also copied if it has failed 8 times in a row during recovery with free space on all its disks (once until it has
// started again), has a damaged record before a fork, has a forked log, would repeat a database's FILE_COPY or change of
// tablespace, or has lost a tablespace that its upstream has. pg_rewind is shown only the WAL segments after the fork, and at a
// follower site may need a checkpoint from the owner.
//
// A replica is left untouched if it has another system identifier, foreign files in place of a data directory, a commit on an
// unmanaged timeline, WAL that the other site's history lacks, or an upstream that has lost a tablespace.
//
// A timeline is unmanaged if the server was promoted manually or short of its promised position, or was started without
// standby.signal. DATA_DIRECTORY.siteshift.json names the timelines that the agent has begun or received. A later one is
// unmanaged unless its WAL has an epoch marker, or the agent has noted its promotion in base.
//
// After each checkpoint, the agent dates every tablespace by an empty directory pgsql_tmp.siteshift-* there and in base. A
// tablespace with an older one is lost. The agent also keeps a list of the relations' files in base. A file that disappears or is
// created again while the catalog has it counts like a lost tablespace, and so does a damaged page.
package repair
