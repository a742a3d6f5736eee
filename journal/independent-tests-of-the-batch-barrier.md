# Independent tests of the batch barrier

By a model tester, on unchanged programs in labs on four cores, with PostgreSQL on a tmpfs. Each run checked that an acknowledged write exists once, that a refused one does not, and the longest time without a write.

| Commit | Trial | Result |
|---|---|---|
| ab7c53c7 | 200 s of random faults and commands, with 45,000 operations | No violation |
| 29ebda51 | 30 advances and rollbacks of one batch of eight databases and a cache, with killed or paused agents, a killed leader, long transactions, slow hosts or a concurrent rollback | No violation in 38,366 writes. The longest wait was 3.8 s. A killed source agent undid two of three advances. |
| 0c4eaec1 | WAL above a quarter of the link | **Both cutovers waited 10 s for their admission** (T56). After the fix, one did not. |
| 9c784bac | A rolling upgrade from 8fd8432b, with 18 commands at five mixes of versions | No violation in 12,013 writes |
| 503883ed | 1,000 sessions at 80% of a capacity that row locks limit, once | Declined after 21 s (D90). A transaction took 4.2 s meanwhile, against 0.6 s afterwards. No error. |
| 503883ed | The same load, with the primary's processes stopped for two thirds of the time, once | Declined, with nothing moved. The demand exceeded that capacity, and clients fell 43 s behind. No control run separates the attempt's share of that. |

**Not tried:** the fixes of MySQL, Redis, slots, rewinds and certificates from the same period, whose test changes were only read.
