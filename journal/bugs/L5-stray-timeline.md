# L5: a standby that was promoted by hand won a later election

**Found by** a model tester.

**How it showed.** After `pg_promote()` on a standby, the next failover lost all 200 rows that were saved since.

**Cause.** The election ranked by timeline number, whoever had begun the timeline.

**Fix.** The management file records that the server is a standby, and each promotion by the agent. Any other new timeline is stray. The server is stopped,
passes that timeline to nobody and promises as an empty disk. It is copied, unless a transaction has committed there.

A first version trusted every directory with `standby.signal`. A standby now records each timeline and its fork before it receives WAL there, and any
other needs an epoch marker (H52).

**Test.** "manual promotion" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestADefectiveReplicaIsCopiedUnlessItHoldsWhatItsUpstreamLacks`;
`TestATimelineThatTheManagementFileLacksIsStrayUnlessItHasAnEpochMarker`.

**Cost.** A full copy. Each standby has one durable write for each timeline, inside a handoff's stall. A stray timeline from before the upgrade must be emptied by hand.
