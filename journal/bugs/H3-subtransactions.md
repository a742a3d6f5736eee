# H3: a site did not reopen with over 64 open subtransactions

**Found by** a model tester.

**How it showed.** With such a transaction open at a checkpoint and two servers killed, no primary was elected. After the first fix its test failed once more (C4).

**Cause.** A standby that starts from such a checkpoint refuses connections, and the agent learned its position only by a query. The first fix takes the position
from the WAL receiver's reports. Those lag, so a standby that had received everything could still count as not caught up when the primary's host died,
and the election then needed that host. This race was found by reading; the one failure left no log that would confirm it.

**Fix.** A standby also counts as caught up if its log, measured for the election, reaches the position that its upstream had when the stream began.

**Test.** `TestPrimaryIsReplacedOnlyWhenItHasFailedAndThenWithoutLoss`, `TestAStandbyVotesOnceItsIntactLogHasWhatItsUpstreamHadEvenIfItsReplayLags`.

**Cost.** None.
