# H112: a copy kept the link of a dropped tablespace

- **Found by:** A model tester.
- **Symptom:** A standby missed a `DROP TABLESPACE` and was copied. `status` showed no problem, but the next crash of the primary's host elected nobody.
- **Cause:** A copy keeps the links of the replica that it replaces. An empty one counts as a lost disk, and no upstream had that tablespace to repair it.
- **Fix:** The agent removes the link of a missing tablespace that the replica's own catalog lacks. That also repairs a replica that is already in this state.
- **Test:** `TestAnEmptyLinkIsRemovedOnlyIfItsTablespaceWasDropped`.
- **Cost:** One more listing of the tablespaces twice a second.
