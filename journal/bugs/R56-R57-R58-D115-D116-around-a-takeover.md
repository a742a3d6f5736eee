# R56, R57, R58, D115 and D116: smaller faults around a takeover

A model tester found them. Its scripts pass now, except that of R56.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| R57 | A dry run exited with 0 although no database could be taken over. It read only the blockers of the whole site. | A resource's blocker declines it too. The command itself still takes the others. | `TestATakeoverThatIsDeclinedOrDryChangesNothing` |
| R58 | A consumer that had never been ahead was rejected if it reconnected before its first confirmation, as [W62](W62-consumer-ahead-of-a-takeover.md) had accepted. | The agent remembers each slot whose consumer has started at or before the fork. | `TestAConsumerThatHasStartedBeforeTheForkMayReconnectBeyondIt` |
| D115 | After `site open`, the agents terminated the operator's connections, since direct access was closed. | It is open at a lost site until the rejoin. | `TestDirectAccessIsOpenAtALostSiteUntilItRejoins` |
| D116 | A service that was added after a takeover by the target site was routed to the lost one, and no batch could advance. | The survivor gives such services a batch at weight 100. | `TestAServiceThatIsAddedAfterATakeoverIsRoutedToTheSurvivor` |
| R56 | A takeover whose `site_fence` failed exited with 3, but had taken the migration state, and so dropped the other site's pause. | It exits with 5 and a warning, if it has taken the state or ended a command. | `TestATakeoverWaitsForItsFenceAndStopsIfThatFails` |

**Cost:** anyone with a server's password can read the lost site's copy after `site open`.

**Left of R56:** the pause is still dropped (`TestATakeoverWhoseFenceFailsKeepsThePauseOfTheOtherSite`). The fence runs as an operation, so that a new leader repeats it, and only the state's writer can store one.
Running it before the state is taken needs a second store for operations, and was not built.

**Left of the others:** R58 still shows if the primary or its agent changes before that confirmation, and its error loses nothing. A resource or a job that is added after a takeover needs a repetition of the command.
A dry run still counts a cache as taken over while its replicas are down.
