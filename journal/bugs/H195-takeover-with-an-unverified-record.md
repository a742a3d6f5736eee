# H195: a survivor with a restored store and restarted agents cannot take over (open)

- **Found by:** A model tester. `TestASurvivorThatHasLostItsStoreAndRestartedItsAgentsCanTakeOver` is the expected failure.
- **Symptom:** One site was lost. The other lost power, and its store was restored. Its takeover took no resource, although it had three copies of each.
- **Cause:** Agents that have restarted verify a record only with the other site's, and a takeover needs a verified one.
- **Not attempted:** A takeover could stand in for the other site's answer. The record would then have to be derived from the replicas alone, without missing that this site was itself taken over or closed, which is how L86 and L87 erased data.
  That needs a change of the model first. Nothing is lost meanwhile: the replicas' files stay as they are.
