# H47: no standby served a reader after a rollback

- **Found by:** One of 21 runs of `TestAttachedClientsFollowTheWholeMigration` on an overloaded host.
- **Symptom:** The reader got 57P03 after 4 s.
- **Cause:** The read replica had a dump, the former primary was restarting as a standby, and the second standby was restarting to load a slot. The third was
  current, but refused readers because it had become the follower's primary.
- **Fix:** That replica serves a request that has waited for 2 s, and returns the session afterwards, so that a promotion rarely finds a reader there.
- **Test:** `TestFollowersPrimaryConsidersOnlyARequestThatOtherStandbysHaveRefused`.
