# D52: Three commands gave a wrong result

- **Found by:** A model tester, as leads.
- **Symptom:** With the closed site switched off, `credential revoke`, `instance list` and `instance reload` failed. `migrate --approve-for` stopped after a batch that had been rolled back
  automatically. A `detach` that lacked the role moved readers before it was denied.
- **Cause:** The client called every configured site. An approval ran the checks of a real migration. Only the audit entry checked the role.
- **Fix:** A site that the other reports as closed is no error. An approval skips those checks. `detach` checks the role first.
- **Test:** `internal/cli/closedsite_test.go` and `TestUnauthorizedDetachIsDeniedBeforeAnyStep`.
- **Cost:** None.
