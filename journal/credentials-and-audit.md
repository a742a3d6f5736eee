# Credentials, the audit log and approval

## Problem

One secret authenticated everything, so a proxy host could order a handoff or sign a release, and only etcd's traffic was
encrypted. The replacement may not cost availability: no path may wait for a control node or the other site, a clock step
or an empty disk must not need an operator, and the write stall must not gain a round trip. Options without figures were
rejected by reasoning and not built.

## Where trust lives

The site store was the obvious place for tokens and revocations. But etcd needs certificates before it has a quorum, a
restore would bring a revoked credential back, and no store spans both sites. The trust store is therefore a file whose
fields only grow, merged between control nodes and polled by the rest. Single use needs one decision, which a merge cannot
give, so a token works only at the node that issued it. The API port had to open before the quorum for that.

A token is a short-lived client certificate with its key. That makes it long, but every port then demands a
certificate in the handshake, and there is no unauthenticated handler.

The CA's key is on every control node. An offline root with an intermediate for each control node would contain a stolen
control host, but renewing those would need the root, and so an operator. A control node can order any handoff anyway.

The credential is outside the state directory. A node with neither a key nor a token cannot be told from a stranger, so
"an empty disk rejoins by itself" can only hold for a disk that does not hold the key.

## Clocks

Checking expiry would turn a clock step, or a control plane that stays down, into an outage of the data path. A certificate
instead carries a generation, and issuing generation n+1 invalidates n-1. Keeping n valid makes a renewal repeatable after a
lost answer. This ends a leaked key, but not a thief who keeps renewing; that takes a revocation. People and tokens do expire.

etcd's dialer has no hook: it checks the clock and reads its CAs once. Control nodes therefore show it, and stock exporters, a
second certificate that is valid at every time and chains to the older CAs by cross-signatures. The same cross-signatures let
nodes renew in any order, where distributing the new CA first would have needed an acknowledgement from both sites.

## Datagrams

Pairwise HMAC keys would be about a hundred times cheaper, but each end needs the other's current public key, and a one-way cut
or a hand-carried record is exactly when it may lack it. Sending the certificate separately would drop statuses after a
receiver's restart for longer than a lease. Each datagram carries its certificate: 490 bytes, 52 µs to sign and 103 µs to verify.
Between `rotate-ca` and `retire-ca` it also carries the cross-certificate, and may be fragmented.
The signature later became the fallback of an HMAC ([agent-idle-cost.md](agent-idle-cost.md)).

## The stall

A redirected session dialed the new gate inside the stall: one round trip for TCP, and TLS would add one. Resumption saves none
in TLS 1.3, and Go has no early data. Multiplexing the sessions would need flow control of our own. Standing spare connections
would triple the idle ones. The gate instead names the target when the handoff starts, and each session connects then, which
removes both round trips.

A request that is written to a dead spare connection has an unknown outcome. The first version kept a goroutine reading it.
A test that closes the spare still lost the session now and then, because the claim could interrupt a read that had not
yet run. A non-blocking peek at the moment of use had no failure in 100 runs.

TLS also broke two assumptions. `net.Buffers` is one `writev` on TCP but two writes on TLS, so frames could interleave; they
are now copied into one buffer. And `tls.Conn.Close` can block for 5 s behind unsent data, so connections close the socket.

## What the tests found

- Asking the kernel for the lab's sockets, and reading the code behind each, showed a port that no inventory names: the loopback
  port from which Redis replicates relayed any local process to the primary. `/proc/net/tcp` took 330 ms to read on the test
  host, so the owner check uses `sock_diag`.
- The canary appeared in 12 lines of PostgreSQL's logs, as statements, details and error texts. Filtering the log in the agent
  would tie the server's output to the agent's life, so settings omit them.
- Fuzzing each parser for 20 s on four cores found one fault: a Redis reply that starts with a zero byte left the session idle or
  not, depending on how it was split. Writing the tests showed that a protobuf trace file could nest frames without limit.

## Audit log and approval

The migration state keeps 500 events and is rewritten at each step, so it cannot hold a long log. A log with its own mirroring
would need a cursor that survives restores. Each site's leader instead derives entries from the state and the records, which
are mirrored already, and appends once a second, off every critical path. The price: after a cut, a site sees only the other's
last record and last 500 events, and a record that changes twice while no leader runs is logged once.

A queue of pending requests would let an approver confirm an ID without reading it. Typing the same command with
`--approve-for` shows what is approved. Approvals are in the migration state, so using one and starting the command are a
single compare-and-swap. `require_approval` is off by default because it needs two people for every step.

## The cost of TLS

Measured on 16 cores of a shared AMD EPYC host, on loopback, with one client. Ranges cover three runs. The first row alternates
the last build without TLS and the first with it, and their difference is within the noise.

| | Cleartext | TLS | Benchmark |
|---|---|---|---|
| HTTP request through two proxies | 775 to 841 µs | 738 to 972 µs | `internal/proxy/httpproxy`, `Call` |
| Round trip of 100 bytes | 18.4 to 18.8 µs | 20.0 to 20.3 µs | `internal/transport/link`, `Transport` |
| Round trip of 2 KiB | 18.5 to 19.6 µs | 23.6 to 24.5 µs | same |
| Round trip of 64 KiB | 46 to 48 µs | 188 to 194 µs | same |
| New connection | 0.24 to 0.25 ms | 1.9 to 2.1 ms | same |
| Status datagram: sign, verify, size | | 52 µs, 103 µs, 490 bytes more | `internal/identity`, `StatusSignature` |
