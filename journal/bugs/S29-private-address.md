# S29: a local process with a password can use a server's private address (open)

- **Found by:** A model, by reading. `TestALocalClientWithAPasswordUsesThePrivateAddress` is the expected failure.
- **Cause:** Any local process can bind any loopback address, so `pg_hba.conf` cannot tell the gate from it. A firewall rule needs root, and [private-servers.md](../private-servers.md) has the cost of a Unix socket alone.

**A prototype works.** It took the listening socket of a running PostgreSQL 15 with `pidfd_getfd`, and set a `TCP_MD5SIG` key on it. A connection with the key succeeded, and one without it timed out. It ran as root, and is not in the product:

- `pidfd_getfd` needs the right to trace the server, which a container's default profile denies. The socket is open without a key from its creation until that call.
- The key signs every segment of every session, and not only the handshake.
- An agent of 8fd8432b could not reach a server that a newer one has left running, and stored code that connects to `inet_server_addr()` would hang.

**A second prototype failed.** It was to attach a socket filter that accepts a handshake only with a secret in an IP option, which avoids the second cost. As the server's own user, `pidfd_getfd` succeeded,
and `SO_ATTACH_FILTER` on the listening socket returned `EPERM`. An agent runs as that user. The other two costs would have remained, and the third takes away ordinary use. The client needs the server's password, and gains no privilege.
