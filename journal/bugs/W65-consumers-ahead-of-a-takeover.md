# W65: consumers that a takeover's check missed (partly open)

- **Found by:** A model, by reading.
- **Symptom:** A consumer that had read past the fork skipped the survivor's commits if it was a direct client, or if it filtered by its own position.
- **Cause:** Only the gate checked `START_REPLICATION`, and only that command carries the consumer's position.
- **Fix:** The agent's direct listener runs the same check. A consumer that starts at `0/0`, or calls `pg_logical_slot_get_changes`, is sent every commit, and drops them itself. The survivor cannot tell it from one that is behind, since the position exists only in the consumer and at the lost site. That part stays open.
- **Rejected:** Moving the survivor's log beyond the lost site's, whose end is unknown and, in a link cut, unbounded. Dropping the slots, which loses changes for every consumer that is behind.
- **Test:** `TestAConsumerThatIsAheadOfATakeoverSkipsNoChange`, with an expected failure for the open part.
- **Cost:** The direct listener parses the message headers of a logical replication connection.

**No fix is possible for the open part while consumers read during a link cut.** A second model examined it. Take two runs that differ only in what the consumer has read from the lost site. The survivor has the same files and gets the same
request in both, so it sends the same commits at the same positions, and the second consumer can have read beyond any of them. Its position would be bounded only if the owner stopped its consumers a fixed distance ahead of the other site,
which makes every long link cut an outage of change capture. Refusing each first read after a takeover stops the consumers that are behind, too, and one that retries gets past it. Neither was built.
