# A seed from short-lived code is lost (partly fixed)

- **Found by:** A model's review.
- **Symptom:** A view that called `setseed` was created directly on the server, used through a proxy, and dropped within 15 s. After a handoff the
  session had other random values, and no error.
- **Cause:** The gate learns of such code from its reads of the catalog, and the server does not show that a generator was seeded.
- **Fix:** `setseed` derives both words of the generator from one counter, whereas an unseeded generator starts from 128 random bits. The capture reads
  the state from the process's memory, runs it backward, and closes the session, announced, if it passes such a pair.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`, the seed case.
- **Cost:** The first capture of a session that has used `random()` takes a million such steps.

**Open.** The search ends after 1,048,576 draws, which is an expected failure in that test. It cannot be complete: nothing marks the start of an unseeded
generator. Closing the session whenever the search is inconclusive was tried, and also closed the unseeded one, as it would every caller of `random()`.
[session-state.md](session-state.md) lists the rejected ways to see the code itself.
