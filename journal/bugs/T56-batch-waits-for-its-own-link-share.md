# T56: a batch waited 10 s for the link share of its own members

**Found by** a tester, in two of two cutovers of a batch whose WAL exceeded a quarter of the link, without a fault. They took 13.5 to 14.8 s instead of 4. No release had this bug.

**Cause.** The link admitted only some members. Those kept their share while they waited at the rendezvous for the others, which waited for admission until its timeout.

**Fix.** The WAL rate blocks no member of a batch. The rendezvous spaces their holds.

**Cost.** The full-page images of a batch's promotions overlap, as they did after that timeout.

**Test.** `TestTheMembersOfABatchWaitForCopiesButNotForEachOther`
