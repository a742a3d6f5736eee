# R55, H178: an order got the result of another, or started during a switchover

- **Found by** a model, by reading. Neither was shown on real processes.
- **Cause.** The agent gave its next result to every waiting order. An order that arrived during another generation's handoff or during a dry run got that one's result, and never ran.
  One that arrived between an immediate decline and the next step was answered "declined", and then ran: its hold was neither charged nor reported. The records decide ownership, so no write was at risk.
  A handoff could also start between `StartSwitchover` and the next step, which closes the gate. The switchover then waited for its timeout.
- **Fix.** Only an order of the same generation and kind joins a running handoff. Any other waits for its end, unless its caller has left. A handoff is declined from the start of a switchover.
- **Test.** `TestOnlyARepeatedOrderJoinsTheRunningHandoff`, `TestAnOrderDoesNotGetTheUndeliveredResultOfAnother` and `TestAHandoffIsDeclinedFromTheStartOfASwitchover`.
- **Cost.** None.
