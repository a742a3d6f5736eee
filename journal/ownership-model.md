# The model of the ownership protocol

## Problem

The model must be searched exhaustively in CI, on two cores, and each safety rule must be shown to matter.

## What was tried

Messages are facts in global variables instead of channel contents. A status carries its sender's whole state, so
"act on any fact at any later time" covers loss, delay and repetition with no queue in the state.

The first version ran all six replicas in every scenario. Three of five scenarios did not finish in 100 s, and a
handoff in both directions with one failover had 1.9 million states. Three reductions, measured only together, brought
that one to 0.4 million: a site without faults runs two replicas, a site that is never armed takes no stream, and a
standby forgets what was acknowledged to it. `-DCOLLAPSE` saved only 17% of the memory, since nearly all state is global.

Three target failovers with a restart have 11.3 million states and take 1.9 GB, so CI leaves out aborts there
(3.4 million). That full search, and one with a failover at each site (10.6 million), were each run once without a
violation, when the minimum position was still checked at the promotion instead of the election.

## What it showed

The check of the minimum position looks redundant, and with one or two target failovers the model is safe without it.
With three it loses a write. The trace was not kept; the sequence that predicted it is this. A standby acknowledges the
final position, the stream moves to a lagging replica, the standby restarts on an old disk and catches up from that
replica, the stream moves back, the target accepts, and the two replicas that lack the position hold an election.
`findElectionWinner` therefore checks the position itself.
