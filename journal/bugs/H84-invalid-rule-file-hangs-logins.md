# H84: two edits of `pg_hba.conf` hung every login

- **Found by:** A model tester.
- **Symptom:** After two appends, the second invalid, and a reload, logins through a proxy hung.
- **Cause:** S7's fix dropped the rules although the reload had followed both edits. Each retry of a login also restarted its timeout.
- **Fix:** The rules are dropped only if the last reload precedes the last edit, and the timeout runs on.
- **Test:** `TestEditsOfTheRuleFile`, `TestALoginWithoutReadableRulesEndsWithARetryableError`.
- **Cost:** S7 remains if a second reload follows within the same 0.5 s.
