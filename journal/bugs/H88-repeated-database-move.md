# H88: a repeated move of a database ended a healthy primary

**Found by** a model tester, who attacked the fix of [H81](H81-moved-database-counts-as-lost.md) before its release.

**Cause.** The database's version was compared before the agent's login, which waits for the second attempt to commit.

**Fix.** It is compared afterwards. A lost relation file also no longer ends a running primary. The agent logs it, and that replica loses the next election.

**Test.** `TestADatabaseThatChangesDuringTheLookupOfItsFilesHasLostNone`.

**Cost.** Queries of such a relation fail until `evacuate` moves the primary.
