# H150: a handoff at max_connections closed healthy sessions

- **Found by:** A model tester.
- **Symptom:** With an unlogged table and every slot taken, four handoffs closed 268 sessions with an unknown outcome, and named none.
- **Cause:** Near the limit, the agent's connections take WAL senders. The transfer took up to eight more. Each refusal switched the kind of connection and closed all of them, and the barrier failed its waiting replies after two closes.
- **Fix:** A refusal changes only the kind of the next connection. Near the limit, a transfer has one connection for each database. The same script then closed no session in two runs.
- **Test:** `TestARefusedWALSenderClosesNoneOfTheAgentsConnections`.
- **Cost:** Near the limit, the comparison of the pages in the hold uses one core. A regular connection that replaced a refused one keeps its slot until it closes.
