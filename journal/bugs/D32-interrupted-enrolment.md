# D32: An interrupted enrolment used its token up

- **Found by:** A model tester, on an overloaded host.
- **Symptom:** The first command timed out, and every later one failed with "the token was already used".
- **Cause:** A token certifies one key, and that key existed only in the memory of the first process.
- **Fix:** The key is stored in the credential directory before the request, until the credential is installed.
- **Test:** `TestInterruptedEnrolmentDoesNotUseTheTokenUp`.
- **Cost:** One more file write for each enrolment.

`TestTokenWorksOnceAndOnlyInItsCluster` then failed once on an overloaded host, because it allowed 1 s for an enrolment that syncs files at both ends. No promise sets that
time, so it now uses the package's wait timeout, with the same assertions. A model that wrote neither change checked this.
