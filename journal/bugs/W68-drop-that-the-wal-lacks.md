# W68: a dropped slot returned after a failover (partly open)

- **Found by:** A model, by reading.
- **Symptom:** A slot was dropped while the replication origins were locked, as by `DROP SUBSCRIPTION`. A standby that missed the order for 0.5 s and then won a failover had the slot again.
- **Cause:** The removal of the slot's origin puts a drop into the WAL ([W26](W26-dropped-slot-returns.md)), and needs that lock.
- **Fix:** The agent then writes the origin's name into the comment on the tablespace `pg_global`, and releases the reply once that is saved. That is a row of another shared catalog, which no dump contains.
  A promotion treats such an origin as absent. The order remains for a successor of 8fd8432b.
- **Rejected:** Waiting for the standby, which would block `DROP SUBSCRIPTION` while it is down. Asking a peer at each promotion, which costs a round trip, and fails once that peer's agent has restarted.
- **Test:** `TestASlotThatIsDroppedWhileTheOriginsAreLockedStaysDroppedOnAStandbyThatGotNoOrder`.
- **Cost:** One saved commit for such a drop. It replaces a comment of the operator's on `pg_global`, and a detach removes it. Under an exclusive lock that blocks reads too, as of `VACUUM FULL`, only the order is sent.

**Open, and no fix is possible:** a client that bypasses the agent. PostgreSQL logs no drop, so if the host fails just after the reply, the survivors have the same bytes as without the drop.
`TestASlotThatIsDroppedWithoutTheAgentJustBeforeAFailover` shows that.
