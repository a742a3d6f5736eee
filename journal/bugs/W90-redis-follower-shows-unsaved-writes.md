# W90: a direct client of a Redis at the other site read a write that was never saved

- **Found by:** A model tester.
- **Symptom:** The owner's standbys lagged, and its primary's agent was killed. A client at the follower had read a value that the new primary lacked.
- **Cause:** The stream crossed the link before it was on a majority, and only a primary's direct clients pass a barrier.
- **Fix:** The owner's agent releases each part of that stream, a snapshot too, only once a later marker is on a majority, as for PostgreSQL and MySQL.
- **Option that lost:** A barrier for the follower's direct clients would put the link into each of their reads, and fail them during a cut.
- **Test:** `TestTheOtherSiteReceivesOnlySavedWrites`.
- **Cost:** With `wait_for_both_sites`, the local majority and the link are now in series. In one lab run each, on a loaded host and a tmpfs, three medians of 150 sequential writes were 15.8 to 16.1 ms, against 13.2 to 16.3 ms with 8fd8432b.
  Nothing crosses the link while both standbys of the owner are down.
