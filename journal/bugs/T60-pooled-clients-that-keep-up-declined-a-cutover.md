# T60: pooled clients that keep up declined a cutover

- **Found by** `bench/scale` at a tenth of the size, on separate machines, after the fixes of C29 and T37.
- **Symptom.** One database was declined four times for "no headroom", with delays of 1.7 to 2.7 s, and then moved with a reported stall of 4.98 s. The worst write at the ingress took 538 ms.
  Two declines 250 ms apart named the same delay, 1.745 s, so the session at the 90th percentile had been idle in between.
- **Cause.** A request that makes several calls looks like a short queue. When a pool's share of the traffic rises, as at a stage or after a rollback, its cold connections pause far less than they used to, so those pauses ended no busy period.
  Each was then added to the estimated wait, and a larger estimate excused a longer pause. The first guess, slower round trips on the busiest connections, gave only small errors in simulation.
- **Fix.** A pause ends the busy period if it exceeds 100 ms, three times the last measured wait, and a quarter of the time by which the period's waits exceed its pauses. No estimate enters that rule.
- **Test.** `TestPoolsThatKeepUpWithARisingShareOfTheTrafficHaveNoBacklog`. Of 1,000 such simulations, 177 reported over twice the true wait and 200 ms, and now none does.
  A false saturation, which declines a cutover, showed in about one of 300 with other mixes of pools, and now in none. It was not rerun on separate machines.
- **Cost.** None in simulation. An overload at 105% stays saturated although its gate stops for 400 ms of each second.

| Rule, on 300 simulated sets of pools | Worst reported wait, in true ones | Other effect |
|---|---|---|
| None | 54 | |
| The estimate grows only while the total rate is below the usual one | 54 | |
| A pause beyond its cohort's shortest ends the period | not measured | Loses the overload of T37 |
| 100 ms and three waits | 4.8 | Loses that overload from stops of 150 ms |
| **The same, and a quarter of the period's net wait** | 4.8, and at most 200 ms beyond twice the true wait in all but one | |
