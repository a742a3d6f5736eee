# L46: a `detach` soon after a handoff stopped archiving for good

**Found by** a model tester.

**Symptom.** With a command that rejects duplicates, a restore had 2 of 6 rows.

**Cause.** A duplicate was set aside without a status file. After the detach, a checkpoint offered it again, and no agent withdrew it.

**Fix.** The detach first waits until each inherited file is archived or unconfirmed, and ends segments to get there. It withdraws the unconfirmed files, and names them. If the archive
takes nothing for 30 s, it goes on and says so, since marking the files as done would make a gap.

**Test.** `TestArchivingGoesOnAfterADetachThatFollowsADuplicateSegment`.

**Cost.** Up to 30 s, with writes flowing.
