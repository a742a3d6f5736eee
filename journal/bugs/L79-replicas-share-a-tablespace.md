# L79: replicas that shared a tablespace's directory lost it together

**Found by** reading, after [L75](L75-readopted-standbys-share-a-tablespace.md). The copy of one replica erased the files of all.

**Cause.** Nothing compared the links of the replicas on one host. A client that bypasses the agent can still make their replay create the same link.

**Fix.** `ListSharedTablespaces` compares each link's target with those in the other data directories of the inventory. A copy removes only the link to a shared directory.
A standby that finds one stops, within 0.5 s while it streams, and is copied below its `tablespace_directory`. Without that setting it stays stopped, and says so.

**Tests.** `TestClearingAReplicaLeavesATablespaceThatAnotherReplicaUses`, and the last step of `TestCreateTablespaceFailsIfReplicasShareAHost`.

**Cost.** A few `stat` calls twice a second for each tablespace. If both standbys of the primary's site stop, commits wait for their copies.

**Left.** Pages that a standby has written into the shared files before that stay there. An agent that may not read another's data directory does not see its links.
