# H83: `control move` killed a running undo

- **Found by:** A model tester.
- **Symptom:** The new home site repeated it only after the hook's whole timeout.
- **Cause:** H54's fix also cancelled each call of a site that was no longer the home site.
- **Fix:** Such a call runs to its end again.
- **Test:** `TestControlMoveLetsARunningUndoFinish`.
- **Cost:** None.
