// Package store is the site store: one etcd cluster for each site, embedded in the site's control
// nodes. It holds the ownership record of each resource, which changes only by compare-and-swap,
// and the state of the control package. A starting node never trusts its disk. It joins a running
// quorum as a new member (admission.go), or, if there is none, waits until the coordinator has
// compared the disks of all nodes and selects it (coordinator.go, recovery.go).
//
// Without a quorum, exactly a majority is started, including the most advanced log, and its members compare a hash of their
// content. If that differs, another majority is tried. If every disk is empty, the nodes create a new store, from the
// staged backup if there is one. If a disk is lost while a rejoining node has discarded its own, a site of three restores
// itself from the third disk, which has every acknowledged write. It does the same if one disk is empty or unreadable and
// another is so old that its member was removed, and may then lack the last writes.
//
// etcd has no client listener and no quota, and compacts and defragments itself. Its heartbeat interval is 50 ms, and its
// election timeout 500 ms to 1 s, with pre-vote. History is kept for 30 s. A failed write ends the process with status 1,
// or 2 after a panic of etcd. The log is preallocated, so that can happen long after the disk has filled up.
//
// A backup is a linearizable copy with a format version and a SHA-256 checksum, and identifies its cluster by the first CA.
// Every restored ownership record is marked unverified, and admits no change until the resource's agents have verified it.
// Each agent keeps the last epoch and owner in RESOURCE.route.json, so the verified record has a higher epoch whatever the
// backup's age. If both sites were restored, the owner is a finalized site, then the one with the longer log, and then the
// last known owner.
package store
