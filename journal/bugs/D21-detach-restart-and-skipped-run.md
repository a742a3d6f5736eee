# D21: `detach` failed payments, and a cron run is skipped while its job moves (partly open)

- **Found by:** A model tester.
- **Symptom:** The restart of a `detach` cost 375 payments behind PgBouncer. A cron run during a move ran at neither site.
- **Fix:** The proxies hold their sessions during that restart, and forward them afterwards.
- **Open:** The skipped run. Waiting for the next active site would run it twice if the other site's cron fired just before the revocation.
  Two designs without new state were rejected on paper. Any rule by time alone skips runs in a window as wide as the skew between the crons that it tolerates.
  Revoking only between two minutes works for no lease above about 40 s.
  No rule in the wrapper can work: the target's wrapper sees the same signals whether the source's cron fired just before the revocation and ran, or just after it and was refused.
  A fix needs the source to store each start under an identifier of the run. Cron supplies none, and the wrapper does not know the schedule, so that is a new feature.
- **Test:** `TestAttachedClientsFollowTheWholeMigration`. `TestKnownBugSingleRunIsSkippedWhileItsJobMoves` is the expected failure.
