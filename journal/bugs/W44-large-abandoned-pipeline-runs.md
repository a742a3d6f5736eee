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

## The remainder: size, send buffer and network speed

Three constants let the pipeline run: 64 MiB in the proxy, a send buffer of 17 MiB, and 100 ms for that buffer to arrive. The section above and the first
list describe the mechanism that this one replaces.

At the proxy, a closed client on a slow network and a live one that keeps sending are the same byte stream, so no wait of a fixed length separates them.

| Option | Result |
|---|---|
| A byte of TCP urgent data, which a closed socket answers with a reset | Rejected. A firewall that clears the flag would put the byte into the reply stream. |
| Ask the kernel for the peer's socket (`sock_diag`) | Rejected. It is exact, but only for a client on the proxy's host. |
| Read until the input pauses, and otherwise refuse | Rejected. A multiplexing client never pauses, and would be closed at each handoff. |
| Short segments as proof of an empty send queue | Rejected. A window splits segments too. |
| **Read ahead for as long as the delay has lasted** | Chosen. |

**Invariant:** a delayed request starts only once the proxy has read all that a server on a direct connection would have received by the end of the delay. A backlog that
built up during a delay of D drains in at most D, whatever the network's speed. Only time in which the socket is empty counts, plus 1 ms for each MiB. The check ends
sooner at the close, after 250 ms without input, or after 256 MiB. A check without room in the spool closes the session. After 0.5 s of a stall the proxy already reads up
to 64 MiB, and that time counts, so a long election does not double the wait of a client that streams.

The exchange is now one for each session, with two multiplexer frames that overtake a full window. The proxy reports a backlog, the gate sends a check with its delay,
and the proxy answers. A session without a backlog exchanges nothing. This deletes the delayed echo, its prompts, the registry of uploads, the gate's size threshold, the
proxy's own check before a new primary, and the rule for the continuation of a request. One slow check no longer delays the other sessions of its connection.

- **Evidence:** With a send buffer of 100 MiB (pipelines of 140 to 168 MiB), and with 12 MiB behind a relay of 13 MB/s, nothing ran after an aborted hold, a handoff, a slow
  promotion or a cut: 8 of 8 cases. Before, it ran in all 8.
- **Tests:** `TestAnAbandonedPipelineInALargeSendBufferDoesNotStart`, `TestACloseBehindALargeSendBufferOnASlowNetworkArrives`.
- **Cost:** By the constants, a client with over 2 MiB held waits up to 250 ms longer if it has sent everything, and up to 0.5 s if it keeps sending. One that also fills the
  64 MiB waits for up to the rest of the delay again, or for 256 MiB. The input is in an unlinked file, where it was in memory.
- **Limits:** A send buffer above 256 MiB. A close that would not yet have reached a direct server either. An agent of cc449ca sends no check.
