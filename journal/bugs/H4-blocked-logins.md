# H4: a PostgreSQL primary was killed while a lock delayed logins

**Found by** a model tester.

**How it showed.** Two ordinary statements delayed new logins for a few seconds, and the agent failed over.

**Cause.** The ping logged in, and any late answer counted as a failure.

**Fix.** The ping needs no login, and silence counts only while the server's processes do no work. See [busy-or-frozen.md](../busy-or-frozen.md).

**Test.** "a lock delays every login" in `TestPrimaryIsReplacedOnlyWhenItHasFailedAndThenWithoutLoss`; package `liveness`.

**Cost.** A busy primary that never answers stays for 2 minutes.
