# T15: an abort after a seal by shutdown could exceed 5 s

**Found by** a model's review of the manual, which listed it as an assumption.

**How it showed.** With a server that takes 4 s to start and no standby that replays, an evacuation was aborted and a held write failed.

**Cause.** The abort comes after 2.5 s, and the restart has no bound. An evacuation always sealed by a shutdown, and a handoff did if direct writers never left the log quiet.

**Fix.** Every seal suspends the server. An evacuation ends the log where the streams of its own site end. Writers that keep the log growing are terminated, and the
postmaster is suspended so that they cannot return. A shutdown remains only for a kernel that does not list a process's children.
A reopened primary keeps its streams. With the suspension alone the test still failed, since a standby whose replay is stalled cannot open a new one.

**Test.** `TestAnAbortAfterASealByShutdownStaysWithinTheStallLimitOnASlowHost`; `TestASwitchoverCutsTheStreamsOnceEachCurrentVoterHasEverything`;
`TestWritersThatReconnectAtOnceDoNotForceASealByShutdown`.

**Cost.** An evacuated server runs a crash recovery. Writes wait for that if the site's third replica is down.
