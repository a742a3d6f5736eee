# A closed session's lock stayed for minutes

- **Found by:** A model tester.
- **Symptom:** After a restart of an agent with `--proxy`, nobody could take the advisory lock of a closed session.
- **Cause:** The gate keeps a connection for 10 s for a stopped proxy's successor. Passed to the next gate, it got the 5 minutes of a paused proxy.
- **Fix:** The reservation says that it awaits a successor. One that is kept for a live proxy across an epoch change now has the 5 minutes.
- **Test:** `TestAdvisoryLocksHaveOneHolder`.
- **Cost:** The lock is still taken for 10 s.
