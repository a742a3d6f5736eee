# L102: `redis.set_repl` kept its effect in code without the prefix (partly open)

- **Found by:** A model tester, while checking the fix of [L92](L92-script-write-without-replication.md).
- **Symptom:** A write was confirmed, and gone after a handoff. On Redis 7.0, the standby had 18 of 21 increments after three calls of `loadstring('redis.set_repl(0)')()`.
- **Cause:** The prefix replaces `redis` by a local variable. Code that `loadstring` or `load` compiles, and the table from `getfenv`, see the global one.
- **Fix:** The prefix replaces those three functions too, and code that names one gets the prefix. Compiled code receives the same locals, so its cursors are tagged as well.
  They are passed as arguments of the chunk, which needs no `setfenv`. The original text is compiled first, for its error message.
- **Test:** `TestLuaCodeCannotKeepAWriteFromTheReplicas`, `TestCompiledLuaCodeGetsTheRepliesOfADirectConnection`, on Redis and Valkey.
- **Cost:** Such code is compiled twice. A `setfenv` on it no longer replaces `redis`.

**A second model's test,** in a lab, found three more ways to the original function: `_G._G.redis`, `getmetatable(redis).__index` and `getmetatable(_G).__index`. Each write was confirmed, and no standby had it.
The prefix's tables now hide their metatables, and its `_G` contains itself; the first test has those cases. Scripts that use `load` as a name, `string.dump` or a shebang got the results of a direct connection.

## With D93: code that a direct client has loaded

Redis 7 returns no script's text, so the gate can neither prefix such a script (L102) nor load it at the next primary (D93). A library gets its prefix at the adoption and at each promotion.
Of these options, only the third was built, as the last section says.

| Option | Obstacle |
|---|---|
| Answer `NOSCRIPT` for a digest that the gate does not know | A client that loads its scripts once, or calls them in `MULTI`, would fail from the adoption on, although few scripts call `set_repl`. |
| Treat the agent's direct connections as sessions | It would cover loads after `onboard`, on the plain port. It misses the usual case, a load before the adoption, and changes what an administrator's connection may do. |
| Read the text from the server's memory | It needs the layout of each version's dictionary, or a search of all data. |
| Valkey's `SCRIPT SHOW` before the call | It would put a call of the agent before a client's request, and so block a session loop behind a slow script. |

A third model tried the remaining ways on Redis 7.0.15, with a script that was loaded directly and calls `set_repl`. Each failed:

| Attempt | Result |
|---|---|
| Find the text in a replica's snapshot, or in the append-only file before and after a rewrite | None has it. |
| `SCRIPT SHOW`, `DEBUG SCRIPT`, or `EVALSHA` under `SCRIPT DEBUG`, whose `whole` prints a script | The first two do not exist, and the debugger demands `EVAL`. |
| Call it from a script with the prefix | Neither `f_DIGEST` nor `debug` is a global. |
| Replace `redis.set_repl` for all scripts, also with `rawset` | The table is read-only. |
| Call it inside `MULTI` | Its write is still not logged. |

Valkey's `SCRIPT SHOW` was then used for the digests that clients had called through the gate, at a handoff.

## The scripts are read from the server's memory

The obstacle was smaller than expected. Each server exports `lctx` or `evalCtx`, and the type of its dictionary of scripts, and the start of that struct is the same in all of them.
Package `scriptmemory` lists the digests and reads the texts. A text counts only if it has its digest, so an unknown layout or a concurrent change can only omit a script. Valkey supplies a text that is not found that way.
The agent imports the scripts at the adoption, once a second, and at a handoff's preflight and seal, if `INFO memory` shows a change or a client has called an unknown digest. From then on they count as loaded through a proxy.

- **Tests:** those of `scriptimport_test.go`. They passed on Redis 7.0.15, 7.2.11, 7.4.7 and 8.8.0, and on Valkey 9.1.
- **Cost:** one `INFO memory` a second for each primary, and one in the seal. A change of the scripts costs about five system calls for each. Few scripts that no client has called through a proxy are imported ([D117](D117-unused-scripts.md)),
  and a server with over 16,384 is not read. After a direct `SCRIPT FLUSH` and load, a script with a prefix gets `NOSCRIPT` through a proxy for up to a second.
- **What failed:** the first version remembered the server's number of scripts from before its own loads. A flush and a new load restored that number, and the prefixed text stayed missing.

**Left of L102:** a call within a second of the direct load (`TestAScriptThatIsCalledJustAfterItsDirectLoadCannotKeepAWriteFromTheReplicas`), and a library that was loaded directly since the last promotion.
Reading the dictionary before each unknown digest would take a session loop milliseconds, on the usual path of `EVALSHA` and then `EVAL`. Replacing a library while clients run could undo their own concurrent `FUNCTION LOAD REPLACE`.

**Left of both:** a Redis whose memory the agent may not read, such as an adopted one under `ptrace_scope=1` (`TestACalledScriptIsImportedWithoutAccessToTheServersMemory`). The table above shows that nothing else has the text.
