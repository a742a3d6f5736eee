// Package agent runs the replicas of one data host. For each it feeds an ownership.Node with
// datagrams, store answers and the server's state, and carries out the node's output on the gate
// and the server. It also relays all replication between replicas.
//
// # Elections
//
// A primary ignores a grant that arrives after 0.4 s, and a later status that reports no lease ends a grant early. A restarted
// agent reads the record from the store before it acknowledges or grants, so promises need no local file. An agent that has heard
// no control node for 10 s calls its site store through another replica's agent.
//
// An election that needs all three promises also waits up to 2 s for the other site's position, and appoints no replica whose log
// ends before it. Among equal logs, a replica ranks last if its promotion has failed, its disk is nearly full or its host is
// slow, and otherwise by its host's load. After two failed promotions, the timelines that they began no longer count, and the
// others fetch the rest of that log. A winner whose replay does no work for 2.5 s gives up its epoch. An evacuate reopens if no
// standby has replayed the whole log after 2.5 s.
//
// A follower's primary is replaced if it stops advancing for 15 s, or if it cannot connect for 5 s to an owner that its peers
// hear.
//
// # Restarts
//
// The next run of an agent keeps a primary once a new marker is on a majority. It reattaches to a standby that answers, has the
// right settings and was never told to promote, and kills any other server. While a PostgreSQL primary has its own listeners,
// package fence starts its check after 0.7 s of silence, and logs to fence.out in the state directory.
//
// # Handoffs
//
// A dry run goes from preflight to catch_up, and ends there. After 2 s in catch_up, a rollback or an undo accepts a lag of up to
// about 0.9 s. In a command's first attempt, confirm has 180 ms, or more on a slow link, and later the timeout of the
// reservation. It needs both site stores to have answered since the seal. An old primary is killed 1 ms after the promotion for
// each of its processes, and goes through crash recovery. It gives the role of the follower's primary to a running standby at
// once, so a rollback waits for that recovery only if one of the other two replicas is down.
//
// # Placement
//
// A primary's load is 1, plus 1 for each MiB/s of its log over the last minutes. A host gives a follower's primary to another
// replica's host if that one stays clearly less loaded. A hold group has up to 6 holds on a host. Old primaries restart, and new
// ones begin their background work, after their host's last hold or after 15 s. Separate "resource handoff" commands are not
// scheduled. The handoffs of a host together run two captures of idle sessions, or two logins, for each core at a time.
package agent
