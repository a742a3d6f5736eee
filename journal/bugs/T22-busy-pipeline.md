# T22: a busy pipeline declined the cutover

- **Found by:** A model tester.
- **Symptom:** One connection with a pipeline of 2 ms statements counted as a long transaction.
- **Cause:** The gate saw the end of a transaction only when no request was unanswered.
- **Fix:** While it needs a boundary, the gate lets the pipeline run empty.
- **Test:** `TestAPipelineThatIsNeverEmptyIsNoLongTransaction`.
- **Cost:** During a preparation, such a pipeline waits for one reply every 10 ms.
