# T28: A waiting handoff congests a very slow link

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

## Fewer repeats

A status is sent at once when it changes, so a repeat only replaces a lost one. Each carries the sender's certificates.

| Change, each added to the last | Agents' API traffic to north | Longest sum of one session, in three runs |
|---|---|---|
| Repeats back off from 20 to 100 ms; at most 16 probes in a round trip | 240 kB/s | 4.8, 4.8 and **5.1 s** |
| The other site's standbys get a repeat every 200 ms | 170 to 190 kB/s | 4.0, **5.0** and **5.2 s** |
| No repeat within 100 ms until an epoch is armed | 165 to 170 kB/s | 4.0, 4.4 and 4.6 s |

The runs had 3 cores of a loaded host. The link is now under half full. Of each sum, 2.1 to 2.5 s is one operation of five round trips at the start of the slowdown, and about 1.2 s is the hold.

- **Test:** `TestAWaitingHandoffSeldomRepeatsItsStatus`, and `rollback/preflight/slow_link` of the long set. `random/14` was not repeated.
- **Cost:** A lost status delays the preparation by 100 ms instead of 20.
- **Left:** A round trip still took 0.5 s instead of 0.4 s during the handoff, for a reason that was not found. An operation of two therefore lies near the checker's threshold of 1 s, and the margin is small.
