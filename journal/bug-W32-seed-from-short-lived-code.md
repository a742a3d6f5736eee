# A seed from short-lived code is lost

- **Found by:** A model's review.
- **Symptom:** A view that called `setseed` was created directly on the server, used through a proxy, and dropped within 15 s. After a handoff the
  session had other random values, and no error.
- **Cause:** The gate learns of such code from its reads of the catalog, and the server does not show that a generator was seeded.
- **Fix:** The gate draws four values after each login, which marks the start of the unseeded sequence. A capture closes the session, announced, unless the
  generator's state lies on that sequence.
- **Test:** `TestASeedFromCodeThatNoCatalogReadHasSeenClosesTheSession`, with and without the memory.
- **Cost:** One query for each login. 0.66 ms at the first capture of a session that has used `random()`, and 265 ms once for one with such a seed. A session with
  more than 2^38 draws between two captures is closed too. [session-state.md](session-state.md) has the stall.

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
