# C9: the set-up of the slow reader's test outlasted its connection's deadline

- **Found by:** A CI run at a load average of about 165.
- **Symptom:** `TestASlowReaderGetsItsReplyAfterTheFormerPrimaryHasGone` failed with a write timeout after 30 s, before its handoff.
- **Cause:** It filled the stream's window with 2,052 sequential requests, each with a poll. They take 1 s on free cores, and the deadline allows 15 ms for each.
- **Fix:** Replies of 8,000 bytes need an eighth of the requests. No limit or assertion changed, and the test still fails without the proxy's read-ahead.
