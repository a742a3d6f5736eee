# S24: an authenticated upstream connection was shared

**Problem.** NTLM and Negotiate authenticate a TCP connection (RFC 4559, section 6). The proxy returned such a connection to the pool of all
clients: after one login, 4 of 4 anonymous clients got that user's response.

**Invariant.** A request that may authenticate its connection is never written to a shared one. Its connection belongs to the client's
connection, carries that client's later calls to the service, and closes with it (`httpproxy/privatepool.go`).

| Option | Result |
|---|---|
| Recognize NTLM and Negotiate only | Rejected: an unknown scheme would still leak. The list names the schemes that are safe to share. |
| Close the connection after the response | Rejected: NTLM needs two requests on one connection. |
| A private pool for each pair of client and instance, with balancing for each call | Rejected: the steps of a login reach different instances, and 1,000 clients with 100 instances hold 100,000 sockets. |
| A client identifier in a header to the peer | Rejected: the peer would not learn when the client has left. A private HTTP/1.1 connection to the peer needs no new protocol. |
| Bind the login to an HTTP/2 client's connection | Rejected: a load balancer multiplexes users on one. Such a request must repeat the credentials, or continue a login that has only had status 401. |

A model's test found that a client connection which logged in as one user at each site was served as the first after a rollback. A new login now closes the earlier ones.

A call that relies on an earlier login is not mirrored, since its mirror would get 401. Any other mirror with such credentials gets a connection of its own.

**Cost.** With a scheme that is not in the list, instances are balanced by connection, and each client connection opens its own: across the link,
with a TLS handshake. An HTTP/2 client whose credentials change with each request opens one for each. A proxy of cc449ca at the other site still shares its connections.
