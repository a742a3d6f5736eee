# D69: `residual` and `rehearse` missed a subscriber

- **Found by:** A model tester.
- **Symptom:** `residual` exited with 0 while a Redis subscriber received 10 messages a second through the source site. A rehearsal closed a subscriber and a `BLPOP` worker, and reported neither.
- **Cause:** The relay counted only its reads from the client.
- **Fix:** A reply that follows no new request counts under `open streams`, at most once a second for each session. So does a session whose connection to a gate a rehearsal ends.
- **Test:** `TestSubscriberIsResidualTrafficWhenItReceivesAMessageOrARehearsalClosesIt`.
- **Cost:** One clock reading for each reply frame, which was not measured. These counts also enter the rate of calls that cross the link.
