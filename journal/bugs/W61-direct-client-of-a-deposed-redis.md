# W61: a deposed Redis answers direct clients

- **Found by:** A model, while fixing W20 for PostgreSQL.
- **Symptom:** With the primary's agent dead, a direct client reads a value that the successor has replaced. By reading, its writes are confirmed before they are saved.
- **Cause:** Redis binds the replica's address itself.
- **Fix:** As in [private-servers.md](../private-servers.md). `onboard` moves a running server's listener by `CONFIG SET bind`, and `detach` moves it back.
- **Details:** Redis keeps its connections and its unsaved writes at a demotion, so a direct connection ends then, and a former primary admits none until it has caught up. Refusing at every such standby failed a test with an empty one. A remote client is relayed
  from an address that is not loopback, for `protected-mode`. The reply to a lone `AUTH` skips the barrier, or `SCRIPT KILL` could not follow it.
- **Found later:** A model tester ran `CONFIG REWRITE`, which saved the private address in the operator's file. `detach` restores that line.
- **TLS:** `bind` covers `tls-port` too, and the barrier needs no parsing, so the agent relays that port's bytes without a key. It follows `CONFIG SET tls-port`. While a script blocks the barrier,
  a handshake waits too, so `SCRIPT KILL` needs the plain port.
- **IPv6:** The private address stays IPv4, since `::1` is the only IPv6 loopback address and local clients use it. The gate then connects from a loopback address, which `enable-debug-command local` and its like
  would trust. The agent starts such a server with `no`, and `onboard` refuses a running one. On a host without another IPv4 address, a remote direct client is refused if a loopback address would gain it anything.
  Only `::1` was tested.
- **Not covered:** A server keeps its `unixsocket`.
- **Test:** `checkDirectReadOfADeposedRedis`, which showed the stale read before the fix, `runUnsavedRedisWrite`, and `direct_test.go`.
