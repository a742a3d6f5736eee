# H21: an orphan with a long name caused endless elections

- **Found by:** A model tester.
- **Symptom:** The orphan answered in place of each new server.
- **Cause:** The kernel truncates a process name to 15 characters.
- **Fix:** The orphan is found by its listening socket (L28), and a start waits until its own process holds that socket.
- **Test:** `TestResetKillsAnOrphanOfAnyNameButNoOtherServerOfTheDirectory`.
- **Cost:** None.
