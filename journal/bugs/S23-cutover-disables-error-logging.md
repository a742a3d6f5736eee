# S23: a cutover disabled the logging of errors

- **Found by:** A model tester.
- **Symptom:** The adopted server logged denied permissions, and its successor did not.
- **Cause:** To keep values out of the log that it opens, the agent put three logging settings on the command line.
- **Fix:** Those apply to the agent's own connections only, with `log_parameter_max_length = 0`.
- **Limit:** The gate restores a session as its user, who may not change logging. Its values are parameters, which only `log_statement` or a duration limit logs. A prepared statement that fails is logged with its text.
- **Test:** `TestLab/no_log_holds_a_secret_or_a_payload` in `test/security`.
