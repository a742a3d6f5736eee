# T58: a cutover charged too little for the failover of a silent agent

- **Found by** the scenario `advance/rendezvous/pause_agent@source`, on four cores at a load average of 130.
- **Symptom.** The failover stopped writes for 3.5 s. The resource then moved, another aborted, and the undo brought the total to 5.15 s.
- **Cause.** The leader charged the lost order's budget of 2.5 s. It sees neither when the agent fell silent nor when the new primary opened.
- **Fix.** The next order says when the lost one was sent and what it has been charged. The primary knows how long its site last had no writable one, takes the excess from its budgets, and reports it.
  A cutover that is left with less than one attempt is declined. A return always keeps one. The same account covers the deferral of a lost order (T44).
- **Test.** `TestANewPrimaryChargesAnOrderTheFailoverThatEndedALostOne`, `TestAnOrderIsChargedTheDeferralOfALostOne` and `TestTheFailoverOfASilentAgentIsChargedAsTheNextPrimaryHasMeasuredIt`.
- **Cost.** A failover of over 2.5 s now ends a cutover also if the leader has not seen its start.
- **Left.** An agent of 8fd8432b, or one that has itself restarted during the failover, reports no excess.
