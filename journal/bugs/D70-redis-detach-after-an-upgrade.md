# D70: `detach` kept a setting that an upgraded agent had given a Redis

- **Found by:** A model tester, as a lead that a test of the engine confirmed.
- **Symptom:** A Redis that release d60c6e8 had adopted kept `propagation-error-behavior panic` after `detach`.
- **Cause:** That release did not change the setting, so the adoption had recorded no original value.
- **Fix:** An adoption always records it. Without a record, `detach` sets the inventory's value or Redis's default.
- **Test:** `TestDetachRestoresASettingThatTheFirstReleaseDidNotReplace`.
- **Cost:** Another original value of such a server is not restored.
