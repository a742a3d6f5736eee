# S33: a misspelled member took a batch from its team

**Found by** a model tester.

**Cause.** Nothing resolved the names under `planning.owners` but the calendar, and a name that matched nothing was ignored.

**Fix.** `validate` cannot decide, since a team may own a node that only the plan knows. `inventory apply` refuses a new unknown name, and the permission check lets no team move anything forward while there is one,
however it got there. Rollbacks are unaffected.

**Test.** `TestAnUnknownMemberOfATeamGivesItsBatchToNoOtherTeam`. In `TestAdvanceTakesEveryOwningTeam…`, the third team now owns a known service outside the plan in place of an unknown name.

**Cost.** A stale name stops the teams' advances until it is removed.
