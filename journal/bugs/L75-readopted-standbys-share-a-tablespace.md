# L75: standbys that were adopted again shared the primary's tablespace

**Found by** a model tester that followed the manual, to prepare a takeover with a tablespace.

**Symptom.** Where replicas of one resource share a host, [W24](W24-shared-tablespace-directory.md) rejects `CREATE TABLESPACE`, and the manual says to detach, create it, and adopt again with `tablespace_directory`.
All eight servers then used one directory, and `status` showed them as healthy. At `site rejoin`, the first replica that set its data aside removed the table's files for the surviving site too.

**Cause.** A detach keeps the standbys' data. After the adoption they were not copied, but replayed the statement, which links them to its path. `pg_rewind` creates the same link.

**Fix.** An upstream lists its tablespaces outside the data directory. A replica that shares its host, is behind, and has no link for one of them counts it as lost, and is copied.
A replica with a host of its own still replays the statement, since a copy can take hours.

**Test.** The second half of `TestCreateTablespaceFailsIfReplicasShareAHost`, which fails without the fix.

**Cost.** One `readlink` for each tablespace when a stream starts, and a copy of each such replica: the adoption of a lab's empty database took 22 s instead of 2.5 s.

**Not covered.** Servers that already share a directory are not detected; compare the links in their `pg_tblspc`. An upstream of cc449ca lists nothing.
