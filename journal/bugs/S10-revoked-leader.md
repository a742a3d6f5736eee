# S10: A revoked control node kept leading

- **Found by:** A model tester.
- **Symptom:** The other site refused it, so every rollback exited with 5.
- **Cause:** Raft ran over the connections that etcd dials, which check no revocation.
- **Fix:** Each member drops the Raft messages from and to a revoked node.
- **Test:** `TestOtherMembersReplaceARevokedLeader`.
- **Cost:** The site has one voter fewer until the node is enrolled again.
