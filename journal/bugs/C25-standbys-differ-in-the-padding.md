# C25: standbys kept old bytes in the padding of a sealed segment

**Found by** the loop of C22. In 2 of about 55 handoffs on a busy machine, the test's comparison of the six copies of the last segment failed.

**Cause.** The primary's WAL sender could pass the switch record on before the agent had found it in the file and announced the tail. A standby that replays that record moves its
replay position to the end of the segment, and its own WAL senders then read the padding from a recycled file that nobody has cleared yet. The announcement also reached a stream through a goroutine, which could come late.
No record was wrong, and `RepairPadding` runs before such a file is archived.

**Fix.** `Streams.ExpectSwitch` holds the streams from before the switch until its announcement, and each message first takes an announced tail.

**Test.** `TestAWALSenderThatIsAheadOfTheAnnouncementSendsNoPadding`. The loop then ran 22 handoffs without a difference.

**Cost.** The streams pause while the agent looks for the switch record, typically 1 to 4 ms, inside the hold.
