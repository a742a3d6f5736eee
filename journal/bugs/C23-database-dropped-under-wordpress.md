# C23: a test dropped a database that WordPress still used

**Found by** one run of CI.

**Cause.** The test's WordPress answers a request and then starts its next query, so that a handoff falls between two statements. The test dropped `blog` right after the last answer.

**Fix.** The drop is a clean-up that runs after the clients have exited. No assertion changed, and the product is not involved.
