# H109: staged pages kept a dropped tablespace on every standby

- **Found by:** A model tester.
- **Symptom:** A tablespace with an unlogged table was dropped just after a handoff. After one failover, the crash of the next primary's host stopped writes until it returned.
- **Cause:** The replay removed the tablespace's stamp, but not its staged pages, and so left the link. Each standby then counted as incomplete, and no upstream had the tablespace to copy.
- **Fix:** Twice a second, the agent completes the drop of a tablespace that has staged pages, no other file, and no row in the catalog. A standby that has not replayed a tablespace's creation
  stages nothing in it. Staging under `base` was rejected, since the promotion would copy between disks during the hold.
- **Test:** `TestStagedPagesDoNotKeepADroppedTablespaceOnAStandby`.
- **Cost:** Two queries a second for each tablespace, while it has staged pages.
