# H66: a renamed `DEL` or `MULTI` crashed the replicas

- **Found by:** A model tester.
- **Symptom:** After the adoption, each expiry or script made all replicas exit and take a full copy.
- **Cause:** Redis replicates its own commands under their original names, which the replicas do not know. Plain replicas skip them and diverge.
- **Fix:** The adoption declines such a rename before any change.
- **Test:** `TestInspectionNamesRenamedCommandsThatThePrimaryPropagates`.
- **Cost:** `MULTI` and `EXEC` may no longer be renamed.
