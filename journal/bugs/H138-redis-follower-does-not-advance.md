# H138: a Redis follower's primary that did not advance was not replaced

- **Found by:** A model, by reading the fix of H95.
- **Symptom:** Such a replica blocked handoffs, while another could have taken the stream.
- **Cause:** The stall check needed ordered positions, and replication IDs have no order.
- **Fix:** For a follower's primary, the owner is ahead with a higher offset or any other ID. A copy, or the wait for the rest of a large command, counts as progress unless the server is paused.
- **Option that lost:** Received bytes as progress: a paused server keeps reading.
- **Tests:** `TestARedisFollowersPrimaryIsStalledWhileOnlyTheOwnerAdvances`, `TestOnlyAStandbyThatAwaitsTheRestOfACommandReportsPartialProgress`.
- **Evidence:** In a lab, a follower's primary under `CLIENT PAUSE … WRITE` was replaced after 17 s. With 8fd8432b it still had the role after 30 s.
- **Cost:** If the cause affects all three replicas, as a refused setting does, the role moves about every 15 s.
