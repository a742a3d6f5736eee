# Failures seen only on an overloaded host

Models saw these between 0091420 and 0b897ab, with several labs on one disk and load averages of about 100 to 190 on 32 cores. No write was lost. None has a fix or a test of its own.

| Failure | What is known |
|---|---|
| `TestConnectionsSurviveARollingRestartOfTheProxyAndEveryAgent` got `57P03` once. | The drain took 0.5 s, the election 2.9 s and the promotion 2.2 s, where the run's earlier promotion took 0.5 s. With spare cores it passed 3 of 3 runs. |
| H5's handoff with 2,000 blocked workers aborted twice, and closed no connection. | The drain exceeded its budget. Four other runs passed and held writes for at most 0.7 s; one at 0091420 held them for 0.6 s. |
| H18's script lost its connection once. | It passed with less load. The logs were not kept. |
| Healthy primaries failed over, which emptied a cache and an unlogged table, cut off a direct change consumer, and timed out a preflight. | Starved leases are likely, but unproven. |
| A build with the race detector had no primary for 60 s after a server was killed. | It reported that the primary needed a lease. With less load it recovered from 11 of 11 kills. The logs were not kept. |
