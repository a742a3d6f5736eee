# L70: A site store that restored itself from one disk dropped its last acknowledged write

- **Found by:** A model developer, in the manual, which counted a rejoining node as a second bad disk.
- **Symptom:** One node was rejoining after a restart. The other two were killed, and one of them lost its disk. The last acknowledged write was missing in 6 of 6 runs.
- **Cause:** The remaining member exported only the entries up to its stored commit index. etcd stores that index with a later entry, so it lags behind the acknowledgements.
- **Fix:** The member first commits its whole log. That log is the most advanced one, so an election would commit it too. An entry that was never acknowledged had an unknown outcome.
- **Test:** `TestSalvageKeepsAWriteAboveTheStoredCommitIndex`.
- **Cost:** None.
