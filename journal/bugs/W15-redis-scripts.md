# W15: scripts were lost at a handoff

- **Found by:** A model tester.
- **Symptom:** `EVALSHA` returned `NOSCRIPT`, so half of a `MULTI` applied.
- **Cause:** A script whose first call failed was not recorded, and the agent trusted its memory of a library that `FUNCTION
  FLUSH` had deleted.
- **Fix:** Only errors that precede the caching drop a script, and the agent compares with the server's library. It parses that
  library instead of calling it, since a client can replace it.
- **Test:** `TestScriptThatReturnsAnErrorIsRecorded`, `TestScriptsArePublishedAgainAndAReplacedLibraryNeverRuns`.
- **Cost:** A seal reads up to 8 MiB of scripts.
