# W63: a handoff changed the seeds of RAND() and CONNECTION_ID()

**Found by** a model tester. A seeded sequence continued with other numbers.

**Cause.** The server shows both seeds as 0.

**Fix.** For a session that has set them, two draws give the state of the generator, which the restore sets. `CONNECTION_ID()` still changes, and a dry run now names each session that has read it.

**Options that lost.** `pseudo_thread_id` needs a privilege. Rewriting the call would break comparisons with `IS_USED_LOCK()` and the process list.

**Test.** The differential tests; `CONNECTION_ID() changes` is an expected failure.

**Cost.** None for other sessions.
