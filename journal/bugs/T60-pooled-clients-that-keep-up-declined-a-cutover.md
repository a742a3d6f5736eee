# T60: pooled clients that keep up declined a cutover

Open.

- **Found by** `bench/scale` at a tenth of the size, on separate machines, after the fixes of C29 and T37.
- **Symptom.** One database was declined four times for "no headroom", with delays of 1.7 to 2.7 s, and then moved with a reported stall of 4.98 s. The command took 9.8 s instead of 2. The worst write at the ingress took 538 ms, and no request failed, so the estimate was false.
- **Cause, inferred and not reproduced.** A pool reuses the connection that was returned last. When round trips get slower, its busiest connections stop pausing while it keeps up by using more of them. The mean pause has then really fallen, so the check of C29 passes.
  The one simulated pool of `unevenhost_test.go` does not show it. Whether the fix of T37 prolonged it is unknown.
- **Next step.** Simulate many pools with transactions. A queue also needs fewer completions, over all sessions, than before it began, unless the gate's own queue stands.
- **Test.** None of its own. `TestKnownBugManyClosedLoopsAreMisjudgedIfTheirLatenessHalvesAsTheServerSlows` has the same symptom.
