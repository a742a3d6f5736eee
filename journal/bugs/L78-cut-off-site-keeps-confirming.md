# L78: a site that is only cut off keeps confirming writes (open; no fix is possible with two sites)

- **Found by:** The design, and a model tester for the mutual takeover.
- **Symptom:** After a takeover during a link cut, both sites confirm writes, and those of the site that was declared lost are given up.
- **Why no rule helps:** Take two runs with the same cut. In one, nobody takes over, and the owner must go on confirming, since a link cut is promised to stop no write. In the other, the second site takes over.
  The owner receives the same messages in both, so it confirms in both. The survivor likewise receives the same messages whether the owner is cut off or destroyed, and must take over in the second case.
  With `wait_for_both_sites` the owner stops, but it too must be able to declare the other site lost. If both operators do that, each site sees exactly what it would see after the real loss of the other.
- **What does help** comes from outside the two sites: `site_fence`, and the probe from the operator's machine, which declines the takeover while any node answers.
- **Rejected:** A lease across the link, which would turn every link cut into an outage. A witness at a third site, which is a new feature and a third location.
- **Test:** `TestASiteThatIsOnlyCutOffConfirmsNoWriteAfterItsTakeover`, an expected failure.
