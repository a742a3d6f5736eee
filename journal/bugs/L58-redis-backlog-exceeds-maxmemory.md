# L58: the agent's backlog evicted keys after an adoption

- **Found by:** A model tester.
- **Symptom:** A Redis with 55 of 64 MB in use lost 6,152 of 48,000 keys after `adopt`, or refused every write under `noeviction`.
- **Cause:** The agent set `repl-backlog-size` to 16 MB, which counts against `maxmemory`.
- **Fix:** It raises the size to at most 1% of `maxmemory`, and never lowers it. The replicas take the primary's value.
- **Test:** `TestBacklogTakesLittleOfMaxMemoryOnEveryReplica`, which sets the initial size, since it had assumed Redis's default and failed on Valkey's 10 MB.
  `TestALowMaxMemoryLeavesTheDefaultBacklogOnEveryReplica` covers each server's own default.
- **Cost:** With a `maxmemory` below 1,600 MB, a replica needs a full copy after a shorter interruption. A server that an earlier release has adopted keeps its 16 MB.
