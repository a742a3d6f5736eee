# H143: no write for 58 s after two elections

- **Found by:** A run at a tenth of the full size, without an injected fault.
- **Symptom:** Both former primaries needed a rewind, and the third replica opened only when one had finished.
- **Cause:** H127 caused the elections. The rewind, the recovery after it and the checkpoint before it were background work, which a slow host limits to 8 MiB/s for all its resources.
- **Fix:** `Node.LacksMajority` exempts a resource's work from the budget, on each of its hosts, while a write or a handoff waits for a replica. A handoff's logins and a batch's warming are exempt too.
- **Test:** `TestASiteLacksAMajorityOnlyWhileAWriteOrAHandoffWaitsForOne` and `TestWorkIsNotPacedWhileAMajorityWaitsForIt`.
- **Cost:** That work can delay the commits of other resources on the host.
