# R27: `migrate` gave a false result after a new plan

- **Found by:** A model tester, as a lead.
- **Symptom:** A plan that inserted a batch made `migrate` exit with 4 and "was rolled back to weight 0". One that appended a batch made it exit with 0 without moving it.
- **Cause:** `migrate` iterates over the batches of its first status, but checked their order and weights in later ones.
- **Fix:** It exits with 5 once the names or the order of the batches have changed. Following the new plan unasked would move batches that the operator did not order.
- **Test:** `TestMigrateCommandStopsAtARollbackAnAbortOrANewPlan`.
- **Cost:** The command must be repeated after such a plan.
