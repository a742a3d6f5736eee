# T61: a saturated new primary was deposed after one second

- **Found by** `bench/fleet` with 1,000 proxies and 1,000 sessions on one database, in two of three runs.
- **Symptom.** Just after a cutover, the standbys started an election after 1.0 and 1.3 s without a renewal, which closed every session.
- **Cause.** The standbys subtracted holds from the whole timeout, and counted too many. They added up all commands of the last minute. At a target they counted the time of the reservation,
  which outlasts an attempt that has backed off or aborted by up to 2 s.
- **Fix.** Only the current generation counts, and at a target only while the source is not writable. The timeout is what those holds, an election and an undo leave of 5 s: all of it up to holds of 0.8 s, and 1 s from 2.3 s on.
- **Test.** `TestOnlyTheHoldsOfItsOwnCommandShortenTheTimeoutOfANewPrimary`.
- **Cost.** The standbys do not count a cutover's holds during its undo, which has its own generation. If those exceed 1.2 s and the undo's primary then dies, the total can exceed 5 s.
