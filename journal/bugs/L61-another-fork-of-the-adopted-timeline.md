# L61: a promoted backup of the previous timeline won the first election after an adoption

**Found by** a model tester.

**How it showed.** The adopted primary was on timeline 2. Its host returned with a promoted backup of timeline 1, which won with 0 of 200 saved rows. `status` then said to empty the intact standbys.

**Cause.** The agent recorded the number of an adopted timeline, but not its fork.

**Fix.** It records the fork too. The same lab kept all 200 rows.

**Test.** `TestAnotherForkOfTheAdoptedTimelineIsStray`.

**Cost.** None.
