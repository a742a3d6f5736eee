# H161: an agent without free descriptors killed its healthy primary

**Found by** a model tester, with 972 sessions and a limit of 1,024.

**Cause.** A ping for which the agent could open no socket counted as the server's silence, and an unreadable `/proc` as no progress.

**Fix.** Neither is evidence against the server any more, on any engine.

**Test.** `TestAnAgentWithoutFreeDescriptorsDoesNotBlameItsPrimary`.

**Cost.** A server that freezes meanwhile is noticed only once descriptors are free.
