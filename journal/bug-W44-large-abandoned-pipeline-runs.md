# W44: a large abandoned pipeline ran after a cut

- **Found by:** A model tester.
- **Symptom:** A pipeline of 5 MB or more, whose client had timed out and closed, ran when the link returned. It did so after an election too.
- **Cause:** Once all buffers are full, the close waits in the client's kernel behind the unsent bytes, so the checks of W39 and W43 cannot see it.
- **Fix:** The gate starts a delayed input of 256 KiB or more, and any input after a cut, only after the echo of an urgent heartbeat. Before that echo, the proxy reads
  ahead from each client whose upload is stalled, until the close arrives or the client has sent more than both sockets can have buffered. It does the same before it
  offers a delayed request to a new primary.
- **Test:** `TestALargeAbandonedPipelineDoesNotStart` and its variants. `TestALargePipelineOfAWaitingClientRuns` checks that reading ahead loses nothing.
- **Cost:** By the constants, such an input waits 20 ms and up to two round trips longer, and up to 200 ms more if its upload is stalled. The proxy then buffers 17 MiB beyond
  the socket's content. Smaller requests do not wait.
- **Limits:** The check misses a client with a send buffer of over 17 MiB, one whose network needs over 100 ms for its buffer, and one for which the proxy already has 64 MiB.

## Gaps in the first fix

That fix read ahead only for a new primary, and closed a stalled client after 2 s of silence from the gate.
The tests failed now and then in 16 processes under the race detector on 4 cores. Logs of the failed runs showed two gaps and two defects of the tests.

| Cause | Change |
|---|---|
| Reading ahead allowed 10 waits, and each receive window took one. It stopped after 0.4 to 0.9 MB with a full socket, and the pipeline ran: 5 of 608 runs. | A wait that ends with more input is charged 1 ms of the 100. `TestACloseBehindManyReceiveWindowsArrives` |
| Only a poll checked the silence. A stalled proxy saw the end of its upload first, after 2.48 s of silence. | The end of the upload checks it too. `TestAnUploadThatResumesBetweenTwoPollsIsCheckedForSilence` |
| A pause of the test's process delayed the last heartbeat, so a cut of 2.5 s was a silence of 1.97 s, which is the open case: 1 of 400 runs with random pauses. | The first 100 ms of that cut are counted in steps. |
| The waiting client had not built its pipeline when the election ended, in 30 of 32 runs, so nothing was read ahead. | It writes one command at a time. |

The three tests then passed 320 of 320 runs each. The waiting client's connection had once been reset in 2 of 480 runs. That did not recur in 716 runs before
these changes, so its cause is unknown. A stall of the process for 2 s would explain it, as the cost above.

## The rest

The pipeline still ran if the gate that had its first 2 MiB opened after a hold, or returned within 2 s.

| Option | Result |
|---|---|
| Read ahead during the wait | A client that still writes fills that buffer too, and the test failed in 5 of 5 runs. |
| Close every held upload | Rejected. It would fail bulk loads at each handoff. |
| Send the client a byte, which a closed socket answers with a reset | Rejected. RESP2 has no message that a client ignores. |
| Redirect the session to the same gate, so that the proxy's check runs | Rejected. It closes sessions whose state cannot move. |
| A confirmation for each session, on a stream of its own | Rejected. After a cut of 1 s the connection is retired and opens no stream, and an overloaded gate would ask for every request. |
| **Delay the echo of an urgent heartbeat** | Chosen. One exchange serves all sessions of a connection, and a gate of cc449ca already sends it after a cut. |

A regular echo can be 250 ms away, so the gate prompts for it. The close after 2 s of silence is deleted, so a client that still waits now survives a long cut.
