# L99: a finalization ended the wait for both sites unknown to the other

- **Found by:** A model tester.
- **Symptom:** After `finalize` during a link cut, the source site's takeover reported no loss, and 674 of 740 confirmed writes were gone.
- **Cause:** A finalized owner stops waiting, while the follower's record still states the wait.
- **Fix:** If any resource waits, `finalize` needs the source site to have stored the command, or to have been taken over. A site that has stored a running finalization reports no wait for its resources.
- **Test:** `TestAFinalizationEndsNoWaitThatATakeoverWouldReport`.
- **Cost:** With such a resource and the source site gone, `site takeover` must precede `finalize`.

## The remainder: the finalization no longer runs

- **Found by:** A model, by reading, for replicas that answer late. The rollout's simulation showed it, and two more triggers: an earlier `site takeover --stateless`, and an earlier `control move --force`. It was not run on a lab.
- **Cause:** The only evidence was the running operation, which each of these commands ends.
- **Fix:** A site that takes the migration state by force stores the resources of a running finalization as `seized_finalization`. A report shows no wait for them until the other site has stored that state.
- **Test:** `TestATakeoverReportsTheLossOfAFinalizationThatAnEarlierCommandHasEnded`, `TestAnInterruptedFinalizationEndsNoWaitOnceTheOtherSiteHasAnswered`.
- **Cost:** One optional field, which a control node of 8fd8432b drops.

A second model cut a lab's link, with a round trip of 500 ms, just after `finalize` had begun, and then ran `site takeover --stateless` at the source. The dry run of the full takeover reported `recent_writes` for both databases.
The owner had declined the finalization there, so that errs on the safe side. Without the delay, the finalization ended before the cut, and the source declined both takeovers. The moment between the two was not hit.
