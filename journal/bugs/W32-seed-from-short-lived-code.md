# A seed from short-lived code is lost

- **Found by:** A model's review.
- **Symptom:** A view that called `setseed` was created directly on the server, used through a proxy, and dropped within 15 s. After a handoff the
  session had other random values, and no error.
- **Cause:** The gate learns of such code from its reads of the catalog, and the server does not show that a generator was seeded.
- **Fix:** The gate draws four values after each login, which marks the start of the unseeded sequence. A capture closes the session, announced, unless the
  generator's state lies on that sequence.
- **Test:** `TestASeedFromCodeThatNoCatalogReadHasSeenClosesTheSession`, with and without the memory.
- **Cost:** One query for each login. 0.66 ms at the first capture of a session that has used `random()`, and 265 ms once for one with such a seed. A session with
  more than 2^38 draws between two captures is closed too. [session-state.md](../session-state.md) has the stall.

| Option | Result |
|---|---|
| Run the generator backward to a pair of words that `setseed` could have produced | The first fix. It gave up after 1,048,576 draws and then moved the session. Closing instead hit every caller of `random()`. |
| Seed each session with a secret value | Rejected. It leaves 53 of 128 bits, so two of about 10^8 sessions would draw the same values. |
| Write the state into the next server process | Rejected. It is the least code, but the agent only reads that memory, and it does nothing where the memory is denied. |
| **Draw the first values, and search forward from them** | Chosen. The generator is linear, so 2^18 baby steps and 2^20 giant steps cover 2^38 draws, and a search that gives up now errs towards a close. |

Four results of `random()` determine the state, so the login needs no memory, and neither does the capture. Trying all 2^24 pairs of hidden bits would take tens of milliseconds.
Grouping the candidates by the 14 bits of the third word that their top bits cannot reach takes 0.66 ms.

Without the memory, the check draws from the client's sequence, which only a seeded client can notice. So the search of SQL for `setseed` stays and runs first. A session whose
seed it has missed is closed at once, even by a dry run, since the draws cannot be undone.

Not covered: without the memory, a role that may not call `random()` is judged by its SQL alone. A login trigger that seeds, and that the catalog reads have not yet seen, loses four values.

## Custom settings without the memory

SQL cannot list a session's custom settings, so without the memory their names must come from the code. The agent read the catalog after a direct client's `CREATE` or `ALTER`. That missed DDL inside
a function, on the private socket, and on the primary of a read-only session.

**Fix.** An event trigger stores each new definition in the transaction that creates it, and every read of the catalog also reads that log. A used session whose login precedes the log is closed. The observer of direct clients is gone.
The trigger is installed only where the memory is denied, or Yama would deny it to the agent's next run.

| Option, by reading | Obstacle |
|---|---|
| Close every used session | It is the default on Ubuntu after each restart of an agent. |
| Close a moved session at its first read of a name that the capture has not asked for | Short-lived code can also be the reader. |
| The catalogs' counters in `pg_stat_sys_tables` | A busy process does not flush them, and they cannot tell a temporary table from a view. |
| Search the WAL for rows of the catalogs | It must parse full-page images and compressed values to dismiss temporary tables. |
| Log the statement's text, to files or to a table | Files do not reach the standbys. A table is published by `FOR ALL TABLES`, and a text with several statements can hold a password. |
| **Log the deparsed definitions in `pg_description`** | Chosen. They are public anyway, and no dump or publication has rows with `objoid` 0. |

**Test.** `TestACustomSettingFromCodeThatNoCatalogReadHasSeenMoves`, with seven kinds of code and a computed name; `TestWithoutTheMemoryASessionThatPrecedesTheDefinitionLogIsClosed`.

**Cost,** only where the log is installed. The fastest of 300 runs of `CREATE TABLE` with a key and a default, and its `DROP`, in three rounds on a busy host with PostgreSQL 15 and `fsync` off:
0.53 to 0.91 ms without the log and 1.11 to 1.22 ms with it; for a temporary table, 0.50 to 0.66 ms and 0.64 to 0.69 ms. Creating every `contrib` extension wrote about 2,200 records, with 250 kB in all.
Every read of the catalog has one more query. An agent of cc449ca that becomes the primary afterwards takes the trigger for a user's, and moves no temporary table.
