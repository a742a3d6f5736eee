# A dry run closed a session with a large cursor

- **Found by:** A model tester.
- **Symptom:** A session with a `statement_timeout` lost its held cursor to a dry run.
- **Cause:** The capture rewound the whole cursor and moved it back under that timeout.
- **Fix:** It moves by at most 10,001 rows, without the timeout.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** None.
