# H44: an adoption at the other site lowered the epoch

**Found by** a model tester.

**Symptom.** All replicas were healthy, and the proxies refused every request.

**Cause.** The new record exceeded only the epochs of its own site.

**Fix.** The control node collects both sites' highest epochs, and the primary's agent starts above them.

**Test.** `TestServersThatWereStartedByHand/relocated`. It needs an election before the detach, which the other site does not learn of.

**Cost.** One store read in each inspection of a detached replica.
