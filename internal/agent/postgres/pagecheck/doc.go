// Package pagecheck finds damaged, missing and outdated pages in the main forks of a running replica. It verifies their checksums, and
// compares their digests with those of the site's other replicas. It reads the files, so it needs no lock, snapshot or buffer.
//
// A finding costs a full copy. A page therefore counts as damaged only if all of these hold:
//
//  1. It is invalid while a peer's is valid, or zero while a peer's has tuples from before this replica's last checkpoint. Or both peers
//     have the same tuples there, this replica has others or none, and the checkpoints show that all three files must hold the same
//     version. Hint bits are not compared, nor are LSNs, which they can change.
//  2. The catalog has its relation. A crash can leave the files of an unfinished one in any state.
//  3. Its bytes are unchanged after a checkpoint that began after the first read. That excludes a torn read, a write in progress, and a page
//     that a crash or a copy has torn and that the replay has restored only in a buffer.
//  4. The peers still have theirs after they have replayed that far. That excludes a truncation or a drop.
//
// A page that is invalid on every replica is left alone, since no copy would repair it. Without data checksums, the content of
// other indexes than B-trees is not checked.
//
// A pass begins with pg_xact. A segment of that is damaged if it has fewer commits than both peers', which have the same number.
// One of pg_multixact is damaged if it has more sectors of zeros than each peer's.
package pagecheck
