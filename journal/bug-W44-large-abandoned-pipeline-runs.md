# W44: a large abandoned pipeline ran after a cut

- **Found by:** A model tester.
- **Symptom:** A pipeline of 5 MB or more, whose client had timed out and closed, ran when the link returned. It did so after an election too.
- **Cause:** Once all buffers are full, the close waits in the client's kernel behind the unsent bytes, so the checks of W39 and W43 cannot see it.
- **Fix:** Both parts apply only to a client with unread input. The proxy closes it once its upload has stalled and the gate has been silent for 2 s, as the gate does
  with an upload that has started. Before it offers a delayed request to a new primary, it reads ahead up to 14 MiB, so that a close arrives.
- **Test:** `TestALargeAbandonedPipelineDoesNotStartAfterACut`, `TestALargeAbandonedPipelineDoesNotStartAfterAnElection`.
  `TestALargePipelineOfAWaitingClientRunsAfterAnElection` checks that reading ahead loses nothing.
  With 16 processes under the race detector on 4 cores, its connection was reset in 2 of 480 runs, which took 12 s, and the test with a cut failed once. The causes were not determined.
- **Cost:** A cut of 2 s closes such a client even if it still waits. After an election it waits up to 100 ms longer.

**Still open.** The pipeline runs if the gate that has its first 2 MiB opens after a hold, or returns within 2 s
(`TestKnownBugALargeAbandonedPipelineStartsAfterAnAbortedHold`). Reading ahead during the wait was tried for elections: a client that still writes
fills that buffer too, and the test failed in 5 of 5 runs. Closing every held upload would fail bulk loads at each handoff.
