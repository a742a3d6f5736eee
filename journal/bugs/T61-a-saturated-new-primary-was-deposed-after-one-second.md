# T61: a saturated new primary was deposed after one second

- **Found by** `bench/fleet` with 1,000 proxies and 1,000 sessions on one database, in two of three runs.
- **Symptom.** Just after a cutover, the standbys started an election after 1.0 and 1.3 s without a renewal, which closed every session.
- **Cause.** The standbys subtracted holds from the whole timeout, and counted too many. They added up all commands of the last minute. At a target they counted the time of the reservation,
  which outlasts an attempt that has backed off or aborted by up to 2 s.
- **Fix.** Only the current generation counts, and at a target only while the source is not writable. The timeout is what those holds, an election and an undo leave of 5 s: all of it up to holds of 0.8 s, and 1 s from 2.3 s on.
- **Test.** `TestOnlyTheHoldsOfItsOwnCommandShortenTheTimeoutOfANewPrimary`.
- **Cost.** The standbys do not count a cutover's holds during its undo, which has its own generation. If those exceed 1.2 s and the undo's primary then dies, the total can exceed 5 s.

Three alternating runs of `bench/fleet -databases 16 -cycles 1` on 32 cores, after the fix. Latencies are the longest write, in seconds.

| Each run | 8fd8432b | Before the fix | After |
|---|---|---|---|
| Log lines of elections | 29, 45, 31 | in two runs | 0, 0, 1 |
| Cutover | 1.4, 1.7, 0.9 | undone, 1.8, 3.5 | 1.5, **7.9**, 1.7 |
| Rollback | 1.6, 1.4, 1.7 | 5.6, 5.2 | 1.1, 1.7, 1.9 |
| Runs that passed | 0 | 0 | 1 |

The middle column is from an earlier series. Why the rollback recovered was not traced.

**Still open.** In the cutover of 7.9 s, the handoff held writes for 1.7 s, and the gate closed 80 transactions of proxies that it took for silent. In another run, 55 requests were refused after 4.8 s while 100 `status` commands ran
beside further moves. Nearly every cutover needed two or three holds. None of these was traced.
