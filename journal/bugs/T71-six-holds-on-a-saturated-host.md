# T71: six holds at once on a saturated host stopped writes for 15 s (open)

- **Found by** the second run at full size, whose hosts lost up to 63% of their time to the hypervisor.
- **Symptom.** Four databases acknowledged no probe for 9.4 to 15.4 s within one cutover, which was undone. All four had their primary on one host. The power loss of another host, 6 s earlier, shows no connection.

| Time | That host, of 8 cores |
|---|---|
| 2 minutes before | It is named slow. It has about one idle core, and loses 2 to 3 to the hypervisor. No primary leaves. |
| 0 s | Six handoffs pass the rendezvous within 16 ms. Only a hold group is admitted like that, and six is its limit. |
| 0.5 to 2.8 s | Four of them hold writes for about 0.45 s, do not drain, and reopen. One tries again. Stolen time rises to between 3 and 4 cores. |
| 5 to 9 s | The agent loses its leases, at ordinary priority. Twelve primaries are deposed, also those of other batches. |
| 10 s | The last of the four opens on another host. |

- **Cause.** The primaries stayed on a slow host, since their cooldown and their batch's stages allow a move only from a wait of 1 s (T48). Replies were then slow for seconds while the leases were still renewed now and then (T38).
  The six holds probably started the collapse, but the stolen time rose at the same moment, and one run cannot separate the two.
- **The recent changes.** [T68](T68-a-move-off-a-slow-host-followed-an-undo.md) delayed no move of these four: their handoffs were still running, which forbids one anyway. None reached the confirmation or a release, and none was a return.
  The admission of H127 changes a limit from 64 slow requests of one database, and then only starts fewer. The logs do not show the queues.
- **Not changed.** Admitting a group to a host without idle cores one at a time would make a request that uses several of its stores wait for each. That needs a measurement on such hosts.
- **Test.** `TestKnownBugAHoldGroupStartsAtOnceOnAHostWithoutAnIdleCore`.

## The two other results of that run

A fifth database was held for 0.3 and 1.1 s by its cutover, and 1.3 s by the undo. Its probes' waits summed to 5.4 s, and the logs do not explain the rest.

A cutover was undone without a fault. One member's confirmation took 1.4 s and its release 0.5 s, while two hosts of its site store lost 30 to 60% of their time. The target's reservation expired, so it refused, and the hold had taken 2.57 s.
The result arrived, and P4 then allows no further attempt. Its timeout for the confirmation was 1.8 s, which the new minimum of 500 ms does not affect.
