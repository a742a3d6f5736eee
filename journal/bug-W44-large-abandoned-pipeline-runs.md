# W44: a large abandoned pipeline ran after a cut

- **Found by:** A model tester.
- **Symptom:** A pipeline of 5 MB or more, whose client had timed out and closed, ran when the link returned. It did so after an election too.
- **Cause:** Once all buffers are full, the close waits in the client's kernel behind the unsent bytes, so the checks of W39 and W43 cannot see it.
- **Fix:** Both parts apply only to a client with unread input. The proxy closes it once its upload has stalled and the gate has been silent for 2 s, as the gate does
  with an upload that has started. Before it offers a delayed request to a new primary, it reads ahead up to 14 MiB, so that a close arrives.
- **Test:** `TestALargeAbandonedPipelineDoesNotStartAfterACut`, `TestALargeAbandonedPipelineDoesNotStartAfterAnElection`.
  `TestALargePipelineOfAWaitingClientRunsAfterAnElection` checks that reading ahead loses nothing.
- **Cost:** A cut of 2 s closes such a client even if it still waits. After an election it waits up to 100 ms longer, or 100 scheduling delays on an overloaded host.

## Gaps in the first fix

The tests failed now and then in 16 processes under the race detector on 4 cores. Logs of the failed runs showed two gaps and two defects of the tests.

| Cause | Change |
|---|---|
| Reading ahead allowed 10 waits, and each receive window took one. It stopped after 0.4 to 0.9 MB with a full socket, and the pipeline ran: 5 of 608 runs. | A wait that ends with more input is charged 1 ms of the 100. `TestACloseBehindManyReceiveWindowsArrives` |
| Only a poll checked the silence. A stalled proxy saw the end of its upload first, after 2.48 s of silence. | The end of the upload checks it too. `TestAnUploadThatResumesBetweenTwoPollsIsCheckedForSilence` |
| A pause of the test's process delayed the last heartbeat, so a cut of 2.5 s was a silence of 1.97 s, which is the open case: 1 of 400 runs with random pauses. | The first 100 ms of that cut are counted in steps. |
| The waiting client had not built its pipeline when the election ended, in 30 of 32 runs, so nothing was read ahead. | It writes one command at a time. |

The three tests then passed 320 of 320 runs each. The waiting client's connection had once been reset in 2 of 480 runs. That did not recur in 716 runs before
these changes, so its cause is unknown. A stall of the process for 2 s would explain it, as the cost above.

**Still open.** The pipeline runs if the gate that has its first 2 MiB opens after a hold, or returns within 2 s
(`TestKnownBugALargeAbandonedPipelineStartsAfterAnAbortedHold`). Reading ahead during the wait was tried for elections: a client that still writes
fills that buffer too, and the test failed in 5 of 5 runs. Closing every held upload would fail bulk loads at each handoff.
