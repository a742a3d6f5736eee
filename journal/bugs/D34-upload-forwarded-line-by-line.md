# D34: an upload was forwarded line by line

- **Found by:** A model tester, who attacked the fix of S3.
- **Symptom:** A 20 MB CSV with `Expect: 100-continue` took 8.3 s instead of 0.06 s.
- **Cause:** That fix passed net/http one line at a time in bodies too, and each became a write.
- **Fix:** A body of known length passes whole, and the splitting resumes exactly at its end.
- **Test:** `TestBodyOfKnownLengthIsNotSplitIntoLines`.
