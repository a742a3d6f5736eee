# D8: the refill limit delayed a pipeline for 15 s

- **Found by:** A model tester.
- **Symptom:** 15,000 pipelined reads took 15 s after a failover.
- **Cause:** Each input buffer had its own deadline of 1 s.
- **Fix:** A pipeline of many commands keeps one deadline. A first attempt judged by the size of a buffer, and still took 5 s,
  since small reads occur within a pipeline.
- **Test:** `TestRefillLimitHasOneDeadlineForAPipelineOfManyBuffers`.
- **Cost:** A client that pipelines without a pause is limited only for its first second.
