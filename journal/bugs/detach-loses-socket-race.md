# `detach` could fail to restart a primary on a shared host

- **Symptom:** Once, under load, `detach` reported `the server has exited at its start`. Repeating it worked.
- **Cause:** The agent frees the public Unix socket before it starts the plain server. Another agent of that host, whose replica has the same port, binds any free one every 2 s. PostgreSQL then finds a foreign lock file.
- **How it was shown:** With a pause of 3 s before the start, and the adopted server as the primary, the log had `lock file ... already exists`. A first run with a copy as the primary passed, since a copy seldom has that socket.
- **Fix:** After such an exit, the agent selects the socket directories again, and starts the server once more. The same run then succeeded. No committed test has that pause.
- **Cost:** That server lacks the socket, as it does whenever another replica has it.
