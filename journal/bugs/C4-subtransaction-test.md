# C4: the test of H3 once did not reopen in 90 s

**Found by** a full run of the tests. No log was kept.

**Cause and fix.** The race that [H3](H3-subtransactions.md) describes gives this symptom. The case `delaysReplay` of the test below forces it: both restarted standbys
acknowledge their stream and report no replay. Without that fix, the site did not reopen in 90 s. With it, the case takes 6 s.

**Repetitions.** `TestPrimaryIsReplacedOnlyWhenItHasFailedAndThenWithoutLoss` passed 8 of 8 runs before that fix, so the failure was not reproduced. It passed 20 of 20
after it, on four busy cores, in 41, 42, 55, 55, 51, 39, 36, 36, 103, 37, 50, 45, 38, 55, 48, 49, 83, 50, 59 and 69 s, including the start of the lab.
