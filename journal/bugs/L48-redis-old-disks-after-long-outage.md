# L48: old Redis disks won after a long outage

- **Found by:** A model tester.
- **Symptom:** After 60 s, the owning site returned with old disks, opened with 0 of 200 confirmed writes, and overwrote the other site.
- **Cause:** A standby reported its saved rank only while its replication link was up.
- **Fix:** It reports the rank of its marker whenever its data is loaded and is this resource's.
- **Test:** `TestStandbyReportsItsSavedRankWithoutALink`.
- **Cost:** None.
