# H154: standbys got data checksums beside an agent that could not rewind from them

**Found by** a model tester. After a failover in the upgrade from cc449ca, every page of the old agent's replica was invalid.

**Cause.** `pg_rewind` copies its source's control file, and only later agents clear its checksum flag. The conversion did not check the other agents' release.

**Fix.** Each status says that its sender handles this, and a standby converts only while no known peer, at either site, omits that.

**Test.** `TestAStandbyGetsNoChecksumsBesideAnAgentOfAnEarlierRelease`.

**Cost.** One field in the status. 8fd8432b does not send it, so a conversion waits for the end of that upgrade too. A peer at the other site that this run of the agent has never heard does not delay it.
