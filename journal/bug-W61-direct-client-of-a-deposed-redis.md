# W61: a deposed Redis answers direct clients (open)

- **Found by:** A model, while fixing W20 for PostgreSQL.
- **Symptom:** With the primary's agent dead, a direct client reads a value that the successor has replaced. By reading, its writes are confirmed before they are saved.
- **Cause:** Redis binds the replica's address itself.
- **Design, not built:** As in [private-servers.md](private-servers.md). `CONFIG SET bind` could move a running server without a switchover. The relay must keep `protected-mode`, which depends on the client's address, and the server's TLS port and Unix socket.
- **Test:** `checkDirectReadOfADeposedRedis` is the expected failure.
