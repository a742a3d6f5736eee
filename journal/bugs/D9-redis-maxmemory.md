# D9: a full Redis grew past `maxmemory`

- **Found by:** A model tester.
- **Symptom:** Some writes succeeded twice a second.
- **Cause:** The limit was lifted for a round trip around each marker.
- **Fix:** Since 8dfd4ee one pipeline lifts and restores it, which the server handles in one read.
- **Test:** `TestMarkerIsWrittenAtEveryWriteLimit` checks that it is restored.
- **Cost:** A script library of over 16 KB takes several reads, once for each handoff.
