# W35: A proxy that had missed two changes confirmed writes at the wrong resource

- **Found by:** A model tester.
- **Symptom:** Two resources exchanged their listeners while a proxy was stopped. It then started without the control nodes, and served the old ones.
- **Cause:** An address counted as free once the applied version had freed it, although a proxy still had an earlier version.
- **Fix:** `inventory apply` declines a new listener address at a proxy that has not acknowledged the applied version, and declines to add such a proxy again while its old credential is valid.
  A proxy acknowledges a version only after it has saved it.
- **Test:** `TestProxyWithAnEarlierVersionGetsNoNewListenerAddress`, `TestRemovedProxyReturnsOnlyWithTheAppliedVersionOrANewCredential` and `TestProxyAcknowledgesOnlyASavedVersion`.
- **Cost:** Such a proxy must be started or removed before a resource is added. One that cannot save the inventory applies it, and stays pending.
