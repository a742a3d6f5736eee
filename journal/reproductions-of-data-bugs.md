# Which reproductions have run on the fixed code

One script ran at a time, on three cores of a busy machine, beside builds and other tests. None ran with its control. A model read the end of each log.

| Build | Scripts | Result |
|---|---|---|
| bf67703f | All 28 of the section Data: L82 (2), L83, L84 (3), L85 to L91, L92 (2), H151, H152, H154, H157, W73, W74, S32, S33, S34 (2), S35, R42, R47 | All pass. |
| With the fixes of S37, R39, L80 and L98 | L1 to L4, L5 (2), L6, the three in `servers/` of L27, W22, S1, and `lifecycle/verify_keeps_lock_if_standby_is_silent.py`, `lifecycle/verify_never_passes_after_finalize.py`, `lifecycle/backup_carries_agent_settings.py`, `servers/verify-skips-expression-index.sh` | All 16 pass. L6's verdict is from its log. |
| Also with those of W70, H175 and H176 | L7 (3), L8, L11, L13 (2), L14, L19 | All 9 pass. |

So 25 of the 201 fixed scripts ran. These passes show less than they seem to:

- L19's handoffs were declined for its open transaction, so no hold saw the commit. The script needs adapting.
- H154's standbys got no checksums beside the old agent, which is the fix, so its rewind had nothing to corrupt.
- L92's second script prints that a stream's delivery count fell from 4 to 1, and does not judge that. The manual states it.
- W73's 20 reads were all reset, so none shows which site would have answered.

## A stall that was seen once

In one of 112 openings of a model tester, no request finished for 5 s after a failover had opened the gate. The only standby streamed from the start, and had acknowledged the epoch's marker.
But PostgreSQL logged it as a synchronous candidate only 4.8 s later, so its WAL sender had handled no acknowledgement in the state `streaming` until then. The former primary was being rewound meanwhile.
A lost acknowledgement does not explain it, since a standby reports each second. The machine was overloaded. The cause is unknown, and nothing was changed.
