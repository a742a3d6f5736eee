# L111: a partial segment stopped the archiver after a takeover

- **Found by:** A model tester.
- **Symptom:** The lost site had just failed over, and had archived the `.partial` segment of its promotion. The survivor's promotion left another of that name, which the archive rejected for good. No later WAL was archived, and nothing said so.
- **Cause:** Only inherited files were withdrawn from an archiver that fails on them.
- **Fix:** A partial segment on which the archiver fails is marked as done, with a warning. No recovery reads one: the first segment of the next timeline repeats its content.
- **Test:** `TestARejectedPartialSegmentBlocksNoLaterSegment`. The tester's script passes.
- **Cost:** An archive that is down just after a promotion never gets that file either. With `archive_mode = always` the agent does not watch the archiver, so such a file still blocks an archive that replicas share.
