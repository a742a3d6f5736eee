# W62: a change consumer that was ahead of a takeover skipped later commits

**Found by** a model tester, by reading the argument of package `slots`: it assumes that every later timeline contains what a consumer has received.

**Symptom.** A subscriber received a row during a link cut. After the takeover, it reconnected without an error, and never got three of the survivor's next four rows.
`pg_recvlogical`, which starts at its slot's position, got all four.

**Cause.** A subscription asks for the changes after its own last position, which names no timeline. That position lay on the lost site's log, beyond the fork, and the server skips every commit before it.

**Fix.** The gate replaces a `START_REPLICATION` by an error if its position is after the last takeover's fork while the slot is confirmed only up to the fork. The error names the fork, from which the consumer can continue.

| Rejected option | Reason |
|---|---|
| Drop the slots at a takeover | A consumer that is behind would lose changes that exist |
| Lower the requested position silently | The consumer keeps rows that the database has lost. A subscription's origin does not move back, so its next restart would skip again. |

**Test.** `TestAConsumerThatIsAheadOfATakeoverSkipsNoChange`.

**Cost.** The gate parses the message headers of a consumer's feedback. After a takeover, each start runs two queries. A consumer that has read past the fork at the survivor, and reconnects before any
of that is confirmed, is rejected too; it then receives those changes again.

**Not covered.** A direct client, `pg_logical_slot_get_changes`, and a consumer that starts at `0/0` and filters by position itself.
