# Teams, change windows and webhooks

**Problem.** Any operator could roll back the payments batch, a cutover ran inside a declared freeze (D80), and nobody was told of an automatic rollback.

| Decision | Rejected | Why |
|---|---|---|
| A team owns members, through the existing `planning.owners` | Teams list batch names | The planner renames and regroups batches at every new plan. |
| Two roles, `team` and `on-call`, and the names in the inventory | A list of teams in the credential | A control node of the released version ignores an unknown field of the trust store, and would treat a limited operator as unlimited. It denies an unknown role. |
| Forward needs every owning team, back needs any | Any owner for both | Planned batches cross teams, and one team would move another's database. |
| A rollback never needs a reason | A mandatory reason for another team's batch | A refused rollback costs seconds in an incident. The owner's webhook names the actor. |
| A running advance ends when its window closes | It waits for the next window | It would cut over unattended, days later. |
| The calendar is checked in one function, before each step | A check at submission | An advance with trials runs for hours. |
| Webhooks read the audit log from a stored cursor | Calls from the state machine, as hooks make | A command would wait for a chat service, and a failover has no operation. |
| Both sites send the audit stream; only the site of origin tells a team | Only the home site sends | The log would have a gap exactly when a site is lost. Chat services do not drop repeats, so teams get one copy. |

A first version started a team's cursor at the end of the log. A step in the second before the leader's first poll was then lost, so the cursor now starts at the beginning and
skips by age. The calendar is compared with a scan of each half hour, around the changes to summer time. In the repeated hour of autumn, a window's bounds take one of the two readings.
