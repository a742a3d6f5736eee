# L10: a standby without its tablespace was promoted (partly open)

**Found by** a model tester.

**How it showed.** A standby returned with an empty tablespace disk, counted as healthy and won an election. The rewind of the old primary then erased the intact files.

**Cause.** PostgreSQL starts without a tablespace's directory, and nothing looked for it.

**Fix.** A standby checks its tablespaces twice a second, and is copied if it lacks one that its upstream has. It cannot win against a complete replica.
No replica is rewound or copied from an upstream that lacks one of its tablespaces.

An old disk has that directory. After each checkpoint the agent now renames an empty directory in the tablespace, and then one in `base`. A tablespace with
an older name counts as lost. A primary that loses a tablespace is replaced.

For a single file, the agent lists the relations' files after each checkpoint, every 30 s, before a start and after an election. It looks up each one that has
disappeared in the catalog, and a file that is still there counts like a lost tablespace. Explaining a removal by the WAL was rejected: it would also
condemn a replica from which an operator has removed orphaned files.

**Test.** `TestARemovedFileIsLostOnlyIfTheCatalogStillHasIt`; "lost relation file" and "lost tablespace" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestADefectiveDiskNeitherWinsNorBlocksAnElection`;
`TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain`.

**Cost.** A full copy, also for a tablespace that held only temporary files.
The listings cost time in proportion to the number of files, once in each failover.

**Open.** Damage inside a file is not detected, nor is a lost file that a running standby's replay creates again before the next listing. Comparing sizes would not do,
since a power loss or a `VACUUM` shortens files too. Comparing inode numbers would not either: in a trial on ext4, 19 of 20 files that were created again got their old number.
Without data checksums, nothing on one replica tells a damaged page from a written one. `verify` compares the tables. The first test holds the expected failure.
