# L24: `detach` cut `archive_command` short

**Found by** a model tester.

**Symptom.** A restore was 4,052 payments short.

**Cause.** The immediate shutdown signalled the running command.

**Fix.** The agent lets the archiver finish its file first, and never signals the command.

**Test.** `TestEndingAServerLeavesNoPartialFileInTheArchive`.

**Cost.** `detach` waits up to a minute for it, with writes flowing.
