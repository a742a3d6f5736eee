# C35: the test of a client's queue needed short pauses

- **Found by** CI on a starved machine: `TestTheLongestWaitIncludesTheQueueOfAClientWithASchedule` saw no queue in 100 requests.
- **Cause.** The test's client had a usual pause of 100 ms, so only pauses under 22 ms were evidence of a queue. Its round trips took 600 ms for a delay of 400 ms, so the host alone made longer ones. A sleep of 100 ms between the requests reproduces it.
- **Fix.** The test gives the session a far longer usual pause. Its interval and its bound are unchanged, and it passes with sleeps of 180 ms. That a starved gate misses such a queue is T30.
- **Review.** A model that did not write the change rated it weaker, since no gate could learn such a pause. `TestTheQueueOfAClientWithAScheduleShowsAtTheNextGate` therefore checks the original pace and bound in simulated time, within 10 requests instead of 100.
