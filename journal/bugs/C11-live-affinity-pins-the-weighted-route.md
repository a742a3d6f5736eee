# C11: Live affinity pins the weighted route of the fault tests

- **Found by:** The long fault set, seed 71.
- **Symptom:** `rollback/catch_up/cut_link` and `random/14` reported that the target site answered a weighted request after an acknowledged rollback.
- **Cause:** The test. Proxies attribute the recorder's database calls to the only service, so after a minute the control leader pinned that whole service,
  as its log shows. The "weighted" requests then followed ownership, as pinned ones should.
- **Fix:** The fault labs use `routing.affinity: plan`, so each route keeps its kind. No limit changed. These tests no longer run live corrections.
- **Test:** All nine `rollback/*/cut_link` scenarios pass in sequence on one lab, in four minutes. `random/14` was rerun once, and still fails with T28.
