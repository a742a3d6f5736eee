# L52: a `detach` during an archive outage left a history file unarchived

**Found by** a model tester.

**Symptom.** After the outage, a restore ended silently at the last handoff.

**Cause.** The takeover had withdrawn the file, and a checkpoint offers only segments again.

**Fix.** The detach offers every inherited file that is not done.

**Test.** `TestADetachOffersAWithdrawnHistoryAgain`.

**Cost.** None.
