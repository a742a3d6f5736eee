# L10: a standby without its tablespace was promoted

**Found by** a model tester.

**How it showed.** A standby returned with an empty tablespace disk, counted as healthy and won an election. The rewind of the old primary then erased the intact files.

**Cause.** PostgreSQL starts without a tablespace's directory, and nothing looked for it.

**Fix.** A standby checks its tablespaces twice a second, and is copied if it lacks one that its upstream has. It cannot win against a complete replica.
No replica is rewound or copied from an upstream that lacks one of its tablespaces.

An old disk has that directory. After each checkpoint the agent now renames an empty directory in the tablespace, and then one in `base`. A tablespace with
an older name counts as lost. A primary that loses a tablespace is replaced.

**Test.** "lost tablespace" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestADefectiveDiskNeitherWinsNorBlocksAnElection`;
`TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain`.

**Cost.** A full copy, also for a tablespace that held only temporary files.
