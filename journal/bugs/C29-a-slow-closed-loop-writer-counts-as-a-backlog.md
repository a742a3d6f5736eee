# C29: a slow closed-loop writer counts as a backlog

Open. `TestServersThatWereStartedByHand/forwarded` failed once in CI, at 864ab1e1, against the newest servers, at a load average near 200 on 32 cores.

- **Observed.** `resource handoff`, 2 s after an adoption and an onboarding, was declined four times: "its clients are about 3.3s behind", rising to 4.4 s within 3 s. Nothing had changed, and the command exited with 3.
- **The only writer** is `runWhileWriting`: one connection that sleeps for 5 ms after each insert. It has no schedule, so it cannot be behind.
- **Cause, inferred from the code and not reproduced.** `internal/agent/demand` learns a session's interval, and takes a run of short pauses for a queue inside the client. This writer's pause is about `minPause`. When standbys, copies and the host's load prolong each commit, the difference from the learned interval accumulates as `ClientDelay`, and `checkLoad` declines.
- **Next step.** Replay that writer against `demand.Meter`, with a commit time that rises and stays high. A pause that stays at its usual length should end the busy period. Also check whether the gate's visibility wait (L84) has prolonged these commits.

The test is unchanged.
