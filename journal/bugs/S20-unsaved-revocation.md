# S20: A revocation that met a full disk stayed unsaved

- **Found by:** A model, while it checked what a control node does on a failed write.
- **Symptom:** An agent and a control node could write no file for 3 s around `credential revoke`. 20 s later their `trust.json` still lacked the revocation,
  so after a restart they would have admitted the credential until a control node answered.
- **Cause:** Such a revocation takes effect in memory. The retry then found no change, and wrote nothing.
- **Fix:** The node remembers the failed write, and repeats it after each poll of the trust store.
- **Test:** `TestRevocationIsSavedOnceTheDiskWorksAgain`.
- **Cost:** None.
