# L59: a standby with a full tablespace disk was erased

**Found by** a model tester.

**How it showed.** The tablespace disks of both standbys filled up. Each erased its intact data for a copy, which then failed. After the loss of the primary's disk, no disk had 200 saved rows.

**Cause.** Failed starts counted as damage unless the data directory's own disk was full. A separate WAL disk was not checked either.

**Fix.** The disks of the WAL and of every tablespace count too.

**Test.** `TestAReplicaWithAFullWALOrTablespaceDiskIsNotReplacedByACopy`.

**Cost.** A damaged replica is not copied while one of those disks has less than 256 MiB free.
