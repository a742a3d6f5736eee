# W63: a handoff changed the seeds of RAND() and CONNECTION_ID()

**Found by** a model tester. A seeded sequence continued with other numbers.

**Cause.** The server shows both seeds as 0.

**Fix.** For a session that has set them, two draws give the state of the generator, which the restore sets. `CONNECTION_ID()` still changes, and a dry run now names each session that has read it.

**Options that lost.** `pseudo_thread_id` needs a privilege. Rewriting the call would break comparisons with `IS_USED_LOCK()` and the process list.

**Test.** The differential tests; `CONNECTION_ID() changes` is an expected failure.

**Cost.** None for other sessions.

## What was left

**Fixed: `KILL` with an earlier result reached another session.** A session that has read its id carries its last 16. The gate translates one to the current id, and refuses the request if another client's connection has it now.
`KILL 12 + 0` is never translated. An idle session logs in only some time after a handoff, and until then a `KILL` finds no thread, as with the id of its greeting.
On the real programs, a moved session that had since sent a request was closed. One that had not lost only its server connection, and the gate logged it in again. The test is `KILL accepts a CONNECTION_ID() of an earlier server`.

**Open: the value changes,** and the id of a session that has ended means nothing to the gate, as after a server's restart. It would have to equal both its old value and the new server's own id, which `IS_USED_LOCK()` and the process list show.
With `pseudo_thread_id = 77`, `CONNECTION_ID()` was 77 and `IS_USED_LOCK()` 9. A server's counter cannot be set. Closing such sessions would close every connection of the pools that read the id at their login.
