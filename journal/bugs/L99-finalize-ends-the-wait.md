# L99: a finalization ended the wait for both sites unknown to the other

- **Found by:** A model tester.
- **Symptom:** After `finalize` during a link cut, the source site's takeover reported no loss, and 674 of 740 confirmed writes were gone.
- **Cause:** A finalized owner stops waiting, while the follower's record still states the wait.
- **Fix:** If any resource waits, `finalize` needs the source site to have stored the command, or to have been taken over. A site that has stored a running finalization reports no wait for its resources.
- **Test:** `TestAFinalizationEndsNoWaitThatATakeoverWouldReport`.
- **Cost:** With such a resource and the source site gone, `site takeover` must precede `finalize`.
