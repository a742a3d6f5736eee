# D78: a hedged progress poll shared its request with the next poll

- **Found by:** A model tester, with `go test -race ./internal/control` on an overloaded machine.
- **Symptom:** One report of the race detector. No command was affected, since the late call's answer is discarded.
- **Cause:** `pollCommand` changed `AfterSequence` while a slower call to another control node was still encoding that request.
- **Fix:** Each poll sends a copy.
- **Test:** None fails deterministically. The tests of `internal/control` show it only under the race detector, and only if a call's goroutine is delayed by 200 ms.
- **Cost:** One allocation for each poll.
