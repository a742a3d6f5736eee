# C29: a slow closed-loop writer counts as a backlog

- **Found by** CI. `TestServersThatWereStartedByHand/forwarded` failed once, at 864ab1e1, at a load average near 200 on 32 cores.
- **Symptom.** `resource handoff` was declined four times: "its clients are about 3.3s behind". The only writer was one connection that sleeps for 5 ms after each insert, and so cannot be behind.
- **Cause.** `demand.Meter` took a session for queued once 80% of the pauses were well below their mean. On a busy host that is always so: most wake-ups are punctual, and a few late ones raise the mean.
  Each slow commit then added to the estimate, and a pause had to reach an eighth of the estimate to end it. The undo, the moves off slow hosts and the alerts believed the same figure.
- **Fix.** A `Status` includes the estimate only while the **mean** pause of the busy sessions is below a third of the usual one, and their usual pauses add up to 400 ms. A busy period also ends once its mean pause is the usual one.
  This replaces the rule for a starved gate. See [client-delay.md](../client-delay.md#decisions-need-a-measurement-c29).
- **Cost.** A real queue in a few sessions with short pauses, such as four at 25 writes/s each, no longer declines or undoes a cutover. The waits that the gate measures still do.
- **Test.** `TestClosedLoopsOnAnUnevenHostDeclineAndUndoNoCutover`, and `TestAPoolThatKeepsUpOnAnUnevenHostDeclinesAndUndoesNoCutover`. The adoption test is unchanged, and its failure was reproduced only in this simulation.
