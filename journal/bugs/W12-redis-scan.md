# W12: a scan missed keys across a handoff

- **Found by:** A model tester.
- **Symptom:** `SCAN` and its siblings ended without returning every element.
- **Cause:** A cursor depends on the hash seed of one process.
- **Fix:** Since 8dfd4ee a cursor carries the epoch, and the scan starts again in another.
- **Test:** `TestRedisSessionsGetTheAnswersOfOneServer/scans`.
- **Cost:** Repeated elements.

## Cursors in scripts

A cursor that passed through a script still missed elements. The gate cannot tell which argument it is. On Redis 7.0:

| Attempt | Result |
|---|---|
| Replace `redis.call` for all scripts | The table is read-only. |
| Prefix each script with a wrapper | It runs, but the client's `EVALSHA` then gets `NOSCRIPT`, and a function library is stored data. |
| Give all replicas one hash seed | Redis has no such setting. Valkey 9.1 has `hash-seed`, which made two servers agree on `SCAN`, but not on `SSCAN`. |

The second attempt was completed. Code that names a scan, or uses `call` other than with a literal command (a model tester found that an alias hid one), gets a local `redis` table on its first line, which applies the gate's tag. A cursor
can thus pass between scripts, functions and commands. The gate translates digests in `EVALSHA`, `SCRIPT EXISTS` and the reply to `SCRIPT LOAD`. A new primary loads each such script with its
own epoch and rewrites such function libraries, and a detach restores them. A script that was loaded directly needs no prefix: it is lost with its primary, and its untagged cursor starts again.

A tag from the address of a Lua table would need no rewrite for each epoch, but would repeat on hosts without address randomization.

- **Test:** `TestLuaCursorsCarryTheEpoch`, and the scan in a script of the test above.
- **Cost:** An error of such a script names the server's digest and line 1. One that the limits of the script cache have evicted returns `NOSCRIPT`.

Code over 1 MiB at first got no prefix, since the gate did not buffer it. A higher limit would only have moved the bug. It now buffers the first MiB, adds the prefix without looking
for a scan, and computes both digests as the rest passes. A command that is concatenated from literals, and a script of a connection that has run `MONITOR`, get the prefix too.

- **Test:** `TestCursorsOfLargeAndComputedLuaCodeCarryTheEpoch`.
