# L66: a new Redis primary whose clock is ahead expires keys early

- **Found by:** A model tester.
- **Symptom:** With the standbys' clocks 120 s ahead, a handoff or a failover lost all 100 keys with `EX 60`, and a lock got a second holder.
- **Cause:** Redis replicates absolute expiry times, and nothing compared the servers' clocks.
- **Fix:** A handoff to the target site and `evacuate` compare each possible successor's `TIME` with the primary's before and after the call,
  and are declined if that proves an offset over 500 ms in either direction. Both were seen to be declined with real servers 120 s ahead.
- **Test:** `TestAPeerWithAClockOffsetFailsThePreflight`, `TestARedisClockOffsetDeclinesACutoverAndAnEvacuationButNoRollback`.
- **Cost:** Such hosts need synchronized clocks or the waiver `redis_clock_offset`.

## Failover and rollback

These cannot be declined, so the successor translates the times. The first attempt used an ordinary connection to the standby. On Redis 7.0, 120 s ahead and with
`replica-read-only no`, `DBSIZE` counted the key, but `SCAN`, `KEYS` and `PEXPIRETIME` did not show it, and `EXPIRE` deleted it. Only the primary's connection sees such keys.
The agent therefore answers the standby's `PSYNC` itself, and sends one transaction with a script, which also shifts the expiry of hash fields.

| Problem | Answer |
|---|---|
| The primary is dead when the offset is needed | Each standby samples its upstream's time when it connects, and every 5 s. |
| The standby's own clock steps after the sample | The sample is kept on the boot clock. |
| The agent has restarted | The sample is stored with the boot ID. Without that, a model tester's crashes of all agents added 120 s each time. |
| The host has rebooted, and its clock may have been set | A stored offset is applied only if it postpones expiry. |
| The upstream has no estimate | The standby keeps its own. The first version dropped it, and a failover 1 s after a handoff shifted nothing. |
| A second election must not shift again | The transaction stores the sum of all shifts in the data, and samples are of the primary's clock minus that sum. |
| The other replicas need the shift | The script is in the successor's backlog, so they run it too, without a copy. |
| A replica that is *ahead* would continue in the middle of the script | The injection uses a new replication ID. The agent rewrites a `PSYNC` from before it, since the promotion displaces the old ID. |
| A restarted server has no stream to continue | `REPLICAOF NO ONE` and back, in one transaction. |

Translating the stream continuously would avoid the stall, but needs a rewrite of every command with an expiry and of the snapshot format. It was not built.

- **Test:** `expiryshift_test.go`.
- **Cost:** Writes wait while the successor and then one standby run the script, which exceeds P4's 5 s from about 400,000 keys on. The table has one run each of a cluster with data on
  3 cores of a shared host, with Redis 7.0 and two standbys whose `gettimeofday` was 120 s ahead. Every key had `EX 110`. None was lost, no replica was copied, and a lock's expiry moved by at most 20 ms.

| Keys | Longest gap between writes: failover | Handoff | Return |
|---|---|---|---|
| 100 | 0.99 s | 0.09 s | 0.04 s |
| 500,000 | 8.0 s | 5.7 s | 6.6 s |


## Disabled commands

With `SCAN` disabled, or both `EVAL` and `FCALL`, the agent at first logged an error and promoted without a shift.

| Option | Verdict |
|---|---|
| `KEYS` in place of `SCAN` | Not used: as far as a model knows Redis 7.0, it hides expired keys even from the primary's connection. Not tried. |
| Give a disabled command a secret name | An adopted server lacks that name, and would exit at the script. |
| Read the keys from a snapshot | Needs a parser for every type of every version. |
| Refuse the promotion | Chosen. It applies only if the offset exceeds 500 ms, a key has an expiry time, and a command that those keys need is disabled. |

The refusal ends the promotion as a stalled replay does, so another replica with the same data can win. A handoff, a rollback too, is declined before its hold.

- **Test:** `TestAServerThatCannotTranslateItsExpiryTimesRefusesThePromotion`.
- **Cost:** If the only replica with every write has such a clock, the resource waits until it is synchronized or `redis_expiry_translation` is waived.

## T32: the translation exceeds P4

It holds writes for 5.7 to 8.0 s at 500,000 keys. Only a rollback was not declined.

| Option | Verdict |
|---|---|
| Shift after the promotion, in steps | The primary would expire keys that it has not reached, and finding those that are due needs the same scan. |
| Shift on the old primary beforehand | Its own keys would expire at the wrong time meanwhile. |
| Translate the stream, and let the primary repeat each `PEXPIREAT` | The only design without a stall. Times keep their length, so offsets stay equal, and no snapshot needs parsing. Not built: a sweep fails every `WATCH`, and an interrupted one leaves a replica with two clocks. |
| Decline | Chosen for a rollback of over 250,000 keys, which is 2.9 to 4.0 s at the measured rates. It retries by itself, and proceeds once the clocks agree. |

- **Test:** `TestAReturnIsDeclinedIfItsTranslationWouldExceedTheStallLimit`.
- **Cost:** Such a batch stays split until the clocks are synchronized or `redis_clock_offset` is waived. The limit is a count, so a host that is much slower than the measured one can still exceed 5 s.
  A failover, which P4 does not cover, takes as long as before.
