# D77: a cutover was declined for the wrong reason if an unlogged table got its first row

- **Found by:** A model tester.
- **Symptom:** The reason named the limit of 1 GiB and `pageinspect`, although the table was small and the host had that module.
- **Cause:** A handoff plans its transfer at its start. A later check found the row, and used the message of the preflight.
- **Fix:** That check names the cause and its remedy. The attempt still ends, since it would lose the row, and the next one transfers the table.
- **Test:** `TestAFirstUnloggedRowDuringAHandoffAsksForARepetition`.
- **Cost:** None.
