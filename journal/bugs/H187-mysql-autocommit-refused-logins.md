# H187: with a global `autocommit = 0`, the proxies refused every login

- **Found by:** A model tester. No release had it.
- **Cause:** The gate cleared that flag in the greeting, and each login compared it with the server's. A server always sets it there.
- **Fix:** The greeting keeps the server's flag, and a login does not compare it.
- **Test:** `the greeting is the server's`. The tester's script passes.
- **Cost:** None.
