# H167: a primary whose host lost most packets was not replaced

- **Found by:** A model tester, in the fix of [H127](H127-busy-primary-deposed.md).
- **Symptom:** At 60% loss, its connections stalled for as long as the fault lasted.
- **Cause:** Each renewal restarted the suspicion timeout, and one in 2.5 s still got through.
- **Fix:** A status names the time of the previous one, so a standby can tell a lost status from a late one. The time between two renewals with a loss in between, up to 1 s, still counts toward the same timeout, and time without a loss cancels it.
  A slow primary loses nothing, and a standby whose own steps are late counts nothing, so steal time has no effect. A primary of 8fd8432b sends no such time.
- **Options that lost:** The share of time without a lease is higher for a primary that is paused for 2 s in every 3, which must stay. Counting only the lost statuses' own time took a median of 7 to 12 s, and once over 40 s.
  Counting a loss before the next renewal counted it twice, and deposed a primary that was cut off once for 1.5 s.
- **Test:** `TestAPrimaryThatLosesMostPacketsIsReplaced`, and the three tests after it, of primaries that stay.
- **Cost:** A network that loses 30% of all packets also causes elections.

Simulated, with 20 seeds of 30 s each:

| Loss | Elections | Time until one |
|---|---|---|
| 15% | 0 | |
| 30% | 8 | 3.3 to 27 s |
| 60% | 20 | 2.4 to 10.9 s, with a median of 5.3 s |

So such a fault can still exceed 5 s. The kernel's own packet loss was not tried.
