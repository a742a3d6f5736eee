# W101: a second takeover ended the check of a consumer that was ahead of the first

- **Found by:** A model tester, by reading.
- **Symptom:** A consumer that had read past the first fork, and had not been corrected, was admitted after the second takeover. It then skipped commits, as in [W62](W62-consumer-ahead-of-a-takeover.md).
- **Cause:** `CheckStreamStart` knew only the later of the two marks.
- **Fix:** It checks the last takeover by each site, and names the earlier fork.
- **Test:** `TestAConsumerIsCheckedAgainstTheTakeoversOfBothSites`.
- **Cost:** None.

**A second takeover by the same site** replaces its mark. But a takeover skips eight timelines, so the history shows its fork, and nothing has to be stored. Each such gap before the last takeover now counts
(`TestAConsumerIsCheckedAgainstAnEarlierTakeoverOfTheSameSite`). A failover after eight unused epochs looks the same. That can reject only a consumer whose slot is still confirmed before a later takeover's fork, and it then receives changes again.
