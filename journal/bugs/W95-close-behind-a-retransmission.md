# W95: an abandoned pipeline ran while its close waited for a retransmission

**Found by** CI: `TestALargeAbandonedPipelineDoesNotStartAfterACut` failed once, and passed 150 times on two crowded cores.

**Cause.** After a delay, the proxy reads ahead to find a close behind the client's input, and took 250 ms of silence for an empty send buffer. But a receive buffer that stays full drops segments, and the sender then waits for a timer that has backed off.
A program with two plain sockets and the test's timing showed it: in 33 of 300 trials, no byte came for over 0.3 s after the window had opened, and in another 600 trials the longest silence was 1.3 s.
That the one failure of CI was such a case is inferred.

**Fix.** Silence counts only once data has arrived since the socket's last dropped segment (`rawsocket.LossMonitor`). That held in none of the 33 trials. The check of an external resource's held client has the same rule.
A longer timeout for everyone was rejected, since it would double the wait of each live client with a large pipeline.

**Test.** `TestACheckOutlastsTheBackoffOfAClientWhoseSegmentWasDropped`.

**Cost.** A check can last for as long again as the delay, if a segment was dropped and nothing follows it. A segment that the network loses is not seen.
