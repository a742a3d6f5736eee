# H184 and D111: jobs stayed behind after a takeover

A model tester found both, and its two scripts pass now. Neither fix has a cost.

| | H184 | D111 |
|---|---|---|
| Symptom | A takeover exited with 0, and a job that was in no batch never ran at the survivor. | After `--stateless`, no advance moved the job of a batch without resources, and `finalize` was declined. |
| Cause | The takeover's batch got only the unplanned services and resources. | Only a cutover ends `Batch.JobSite`, and the advance was "already at weight 100". |
| Fix | It gets each job's member too. A graph node joins the batch of its resource. | Such a job makes the batch unfinished, and `status` names it as a blocker, so `migrate` advances it too. |
| Test | `TestATakeoverStartsAJobThatIsInNoBatch` | `TestAJobOfABatchWithoutResourcesFollowsTheCommandAfterATakeoverOfTheServices` |
