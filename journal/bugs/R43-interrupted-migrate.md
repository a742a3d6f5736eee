# R43: an interrupted `migrate` said that it continues

- **Found by:** A model tester.
- **Symptom:** Only the running advance continued, and no later batch started.
- **Cause:** The schedule runs in the command line, but the message was that of a single command.
- **Fix:** A `migrate` that ends early, for any cause, names the batches that have not started. The manual says where the schedule runs.
- **Not done:** A schedule in the cluster, which would be a new kind of operation in the stored state. A command line that is killed, or ended by SIGHUP, prints nothing.
- **Test:** `TestAnInterruptedMigrationNamesTheBatchesThatDoNotStart`.
- **Cost:** None.
