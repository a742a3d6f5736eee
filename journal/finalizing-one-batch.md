# Finalizing one batch

**Problem.** A batch that moved in the second week kept its hosts at the source site until the last week, since `finalize` closed only the whole site.

| Question | Choice | Rejected |
|---|---|---|
| The record's mark | `FinalizedAlone`, beside `Finalized` | Reusing `Finalized`. Every release reads one such record as proof that the whole migration is finalized, and would raise every batch to 100 after a restore. |
| Which mark is the new one | The weaker. A node that drops it only keeps a stream open. | `Finalized` with a flag for "alone". A node that dropped the flag would close the site. |
| Phases | Two of its own, sharing `waitForFence` | `PhaseFence`. A leader of cc449ca would finalize everything in it, if nothing blocked that. |
| Who marks records | Only the running command | The state's list, as for the whole migration. A state that was restored with an older plan would finalize resources that nobody had named. |
| Where the state lives | It stays at its home site, and the command ends once both stores have the mark | Moving it to the target site, which would change the rest of the programme |

A state that is older than the finalization learns it from the target's records. One finalized record declines a rollback, but the batch is marked only when all its records are:
after a forced move, a rollback may already be returning the others, and a marked batch hides the source site's replicas.

**Limit.** A batch without a resource has no record, so the loss of both stores forgets its mark. A rollback of it is then still refused while the source site has no healthy instance.
