# T57: an order that was never delivered used up a resource's stall budget

**Found by** fault scenarios that kill a source agent during a batch's preparation.

**How it showed.** Three of four cutovers ended with "no result from agent", although the new primary was ready and the resource had held nothing.

**Cause.** The leader gave up on an order as soon as the record named another primary. The repeated order was then still probing the dead agent, and counted as a second lost hold.

**Fix.** The leader waits until the order is 1.5 s old, by when an undelivered one has reported that.

**Test.** `TestAnOrderThatIsStillProbingADeadPrimaryIsNotChargedAsAHold`.

**Cost.** The next attempt can start up to 1.5 s later, with writes flowing. The resource now has a hold after its failover, where the cutover used to end.
