# T54: each handoff held the pinned calls of its whole batch

**Found by** the scale benchmark, in which the median `hold` of all databases was just above the 250 ms of the notice, and checkouts took seconds during a cutover.

**Cause.** A gate's notice covered every resource of its batch, from a time when all of them held writes at once. They have since taken turns. Each database therefore waited for the open checkouts,
which outlast the notice on slow hosts, and new checkouts were held again for each database until their own had moved.

**Fix.** A notice covers the plan's hold group, or only its own resource if that group has more than six. A proxy watches only the gates of the groups that it has pinned a call to.

**Cost.** In a large group, a pinned call can stop at another store's gate, and then finish across the link. A plan that was written by hand and has no `hold_groups` counts each batch as one.

**Test.** `TestHoldGroupsFollowThePlan`, `TestTheMembersOfALargeHoldGroupHoldOnlyTheirOwnCalls`
