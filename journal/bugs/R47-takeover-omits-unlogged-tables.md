# R47: a takeover's report omitted unlogged tables

- **Found by:** A model tester.
- **Symptom:** 1,000 rows were gone, and the report said `none`.
- **Cause:** The report considered only the log.
- **Fix:** During the probe of the lost site, each agent of the survivor lists its replicas' init forks, which a standby has too. The entry gets `loses_unlogged_tables`, and the loss `unlogged_tables` in place of `none`. A warning names the resources that no agent could check.
- **Rejected:** A field in every status poll, which would list the directories all the time.
- **Test:** `TestTheReportOfATakeoverNamesUnloggedTables`, `TestATakeoverLosesOnlyTheReportedWritesAndTheLostSiteReturns`.
- **Cost:** One listing of each database directory in a takeover. A standby cannot tell whether such a table has rows, so an empty one is reported too.
