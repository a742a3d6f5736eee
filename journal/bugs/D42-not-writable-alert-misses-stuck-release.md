# D42: SiteshiftResourceNotWritable missed a stuck release

- **Found by:** A model that restored the first release's test of the alerts (E4).
- **Symptom:** With the link cut during a release, no replica was writable, but only `SiteshiftReleaseStuck` fired.
- **Cause:** The rule had been rewritten to use the problems of `status`, which give that state a kind of its own. The test had been changed to another fault.
- **Fix:** The rule matches both kinds.
- **Test:** `testAlerts` in `test/monitoring` uses both faults, and `testdata/alerts_test.yml` both kinds.
- **Cost:** Users must replace `alerts.yml`.
