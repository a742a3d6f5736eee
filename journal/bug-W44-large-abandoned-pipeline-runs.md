# W44: a large abandoned pipeline runs after a cut

- **Found by:** A model tester.
- **Symptom:** A pipeline of 5 MB or more, whose client had timed out and closed, ran when the link returned.
- **Cause:** From reading: once all buffers are full, the close waits in the client's kernel behind the unsent bytes, so the checks of W39 and W43 cannot see it.
- **Open:** No fix was tried. The proxy would have to read all of a delayed upload before forwarding it, or close every upload that is delayed, also of a client that still waits.
- **Test:** `TestKnownBugALargeAbandonedPipelineStartsAfterACut` is expected to fail.
