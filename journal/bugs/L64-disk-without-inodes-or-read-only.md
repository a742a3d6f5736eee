# L64: a standby whose tablespace disk had no inodes or was read-only was erased

**Found by** a model tester.

**How it showed.** Both standbys began a copy that could not finish. After the loss of the primary's disk, 200 saved rows were unreadable.

**Cause.** The check of L59 counted only free blocks, so the failed starts counted as damage.

**Fix.** A disk also counts as full if it is read-only or has fewer than 1,000 free inodes. For quotas, see L69.

**Test.** `TestADiskWithFreeBlocksAlsoNeedsInodesAndAWritableMount`.

**Cost.** A damaged replica is not copied onto such a disk.
