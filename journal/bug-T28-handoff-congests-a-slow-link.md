# T28: A waiting handoff congests a very slow link (open)

- **Found by:** The long fault set, seed 71: `rollback/preflight/slow_link`, and `random/14`, which also had a failover.
- **Symptom:** With the link at 400 ms and 5 Mbit/s for 7 s, sessions at the other site than the owner waited for 5.1 to 7.9 s in all during a rollback.
  No write was held until the link had recovered. Their operations of over 1 s added up to at most 2.1 to 2.5 s in three runs without a command, and to 5.8 to 7.5 s in three with a rollback.
- **Cause:** From its first phase, a handoff makes both primaries repeat their status every 20 ms, to three agents. With three resources, the traffic to the agents' API ports
  rose to about 450 kB/s in each direction, of the link's 625.
- **Attempt:** Repeats every 100 ms until the phase `arm`. Three of five scenarios still failed, with 6.3 to 6.6 s, so there is a further cause, which was not found. The change was not kept.
- **Second attempt:** The same change, with the histories examined, on 4 cores, where the checker excused the overloaded time. The longest sum was 4.9 to 5.9 s in three runs, and 6.5 and 7.1 s in two without it.
  Transfers, which need 0.8 s for their two round trips, still often took just over 1 s, and so counted in full. Single appends took 1.9 to 2.9 s at the start of the slowdown, before any hold.
  The rollback also held the cache, and once a database, while the link was slow, since it accepts a higher lag after 2 s; from then on the statuses repeat every 20 ms again.
  This change was not kept either: it alters every handoff, and does not meet the limit.
- **Test:** `TestKnownBugAWaitingHandoffRepeatsItsStatusAtEveryTick` shows the rate. Those scenarios of the long set show the stall, and fail.
