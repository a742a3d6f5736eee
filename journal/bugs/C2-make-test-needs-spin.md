# C2: `make test` failed on a fresh machine

- **Found by:** A model tester.
- **Symptom:** The `spec` package failed without SPIN, which only CI installed.
- **Cause:** The test assumed the tool.
- **Fix:** `make test` installs SPIN where it has root. Elsewhere the model check is skipped with the command to run; in CI a missing tool fails it.
- **Test:** `TestModel` in `spec`, through `labtest.RequireTool`.
