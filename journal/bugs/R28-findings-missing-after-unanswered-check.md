# R28: `status` lacked the target's findings for 30 s after one unanswered check

- **Found by:** A model tester, as a lead after R22.
- **Symptom:** The other site's agents were paused for 8 s. `status` listed their blocking finding again 28 s after they resumed. A handoff runs its own check, so nothing was lost.
- **Cause:** An incomplete check was repeated only after the usual 30 s.
- **Fix:** It is retried after 2 s, and then at doubling intervals of up to 30 s. The finding was back after 1 s. Keeping the earlier findings would not cover a new primary's first check.
  `status` still learns of a new blocker only at the next check.
- **Test:** `TestAnIncompleteCheckIsRetriedWithABackoff`.
- **Cost:** Up to four more checks of each database when its target stops answering.
