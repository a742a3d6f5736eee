# W61: a deposed Redis answers direct clients

- **Found by:** A model, while fixing W20 for PostgreSQL.
- **Symptom:** With the primary's agent dead, a direct client reads a value that the successor has replaced. By reading, its writes are confirmed before they are saved.
- **Cause:** Redis binds the replica's address itself.
- **Fix:** As in [private-servers.md](private-servers.md). `onboard` moves a running server's listener by `CONFIG SET bind`, and `detach` moves it back.
- **Details:** Redis keeps its connections and its unsaved writes at a demotion, so a direct connection ends then, and a former primary admits none until it has caught up. Refusing at every such standby failed a test with an empty one. A remote client is relayed
  from an address that is not loopback, for `protected-mode`. The reply to a lone `AUTH` skips the barrier, or `SCRIPT KILL` could not follow it.
- **Found later:** A model tester ran `CONFIG REWRITE`, which saved the private address in the operator's file. `detach` restores that line.
- **Not covered:** A server with a TLS port or an IPv6 address keeps its own listeners, and any server its `unixsocket`.
- **Test:** `checkDirectReadOfADeposedRedis`, which showed the stale read before the fix, and `runUnsavedRedisWrite`.
