# D38: a repeated `detach --all` exited with 0 while the failed agent was down

**Found by** a model, by reading.

**Symptom.** The resource was not selected again.

**Cause.** It counted as detached if the agents that answered had begun their detach.

**Fix.** It is selected while an agent is unreachable, or reports an incomplete step.

**Test.** `TestDetachSelectsAResourceUntilEveryAgentHasCompletedIt`.

**Cost.** None.
