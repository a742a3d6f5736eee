# W101: a second takeover ended the check of a consumer that was ahead of the first

- **Found by:** A model tester, by reading.
- **Symptom:** A consumer that had read past the first fork, and had not been corrected, was admitted after the second takeover. It then skipped commits, as in [W62](W62-consumer-ahead-of-a-takeover.md).
- **Cause:** `CheckStreamStart` knew only the later of the two marks.
- **Fix:** It checks the last takeover by each site, and names the earlier fork.
- **Test:** `TestAConsumerIsCheckedAgainstTheTakeoversOfBothSites`.
- **Cost:** None.

**Left, under W65, with a fix to try:** a second takeover by the same site replaces its mark, and a timeline's history does not show which fork was a takeover. The consumer must have been stopped by its error from
the first takeover through a rejoin, a handoff and the second. Storing the fork with each slot would close that.
