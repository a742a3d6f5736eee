# W92: a standby replayed a commit after its promise, and a read-only session saw it

**Found by** a model tester, who paused a WAL receiver for 0.5 s during a failover.

**Cause.** The promise measured the WAL files once the stream was closed, but the receiver still had input in its socket.

**Fix.** `Freeze` terminates the last stream's receiver, and waits for its exit before it measures.

**Test.** `TestAStandbyPromisesOnlyOnceItsWALReceiverHasExited`.

**Cost.** A standby whose receiver hangs in a flush promises only after it. It could not have acknowledged a commit meanwhile.
