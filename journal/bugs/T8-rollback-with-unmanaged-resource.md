# T8: A rollback with an unmanaged resource never ended

- **Found by:** A model tester.
- **Symptom:** It blocked every later command.
- **Cause:** It waited for a record that no agent would write.
- **Fix:** A resource that is unadopted or detached at the source site counts as returned; after a restore the agents must confirm that. One that is detached at the target site ends the rollback with exit code 5.
- **Test:** `TestRollbackEndsWithAnUnmanagedResource`.
- **Cost:** The agents are polled during a rollback.
