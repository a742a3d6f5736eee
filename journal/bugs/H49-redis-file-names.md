# H49: a changed `appenddirname` hid a Redis's files

- **Found by:** A model tester.
- **Symptom:** After the change and a crash of the site, every replica was empty.
- **Cause:** A server started with the inventory's file names.
- **Fix:** A replica stores its first names and keeps them. The adoption requires those of the running server.
- **Test:** `TestReplicaKeepsItsFilesWhenTheInventoryNamesOthers`.
- **Cost:** A change applies only to new replicas.
