# W86, D91: a dry run changed ROW_COUNT() and FOUND_ROWS()

**Found by** a model tester. A procedure read a wrong count, and any statement with the word "diagnostics" closed its session.

**Cause.** A dry run captured on the client's connection, and patterns over raw text guessed who would notice.

**Fix.** A dry run uses only the agent's connections (`driver.CapturePredictor`). After a real capture, hidden statements recreate `FOUND_ROWS()` and a `ROW_COUNT()` of 0 or -1. The gate supplies a higher count and the warnings to plain statements. It rejects, before it runs, a statement that may read them in another way, for which it examines the stored programs.

**Options that lost.** No statement without effects sets a count above 1, and `SIGNAL` recreates only one warning.

**Test.** Both differential tests, `TestOnlyARequestThatReadsALostRowCountIsChangedOrRejected`.

**Cost.** The first request after a move waits for one more local round trip, and for 60 ns for each row of `FOUND_ROWS()`.
