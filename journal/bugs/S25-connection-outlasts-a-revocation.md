# S25: an open connection outlasted the revocation of its certificate

- **Found by:** A model, while building TLS between services.
- **Symptom:** A client whose certificate was added to `crl_file` kept calling services and databases for as long as it stayed connected.
- **Cause:** Only the handshake read the list.
- **Fix:** Each read and write of a connection with a client certificate passes a `RevocationGuard`, which verifies the chain again once the listener's files have changed. That covers HTTP/1.1, HTTP/2 and the
  databases' listeners, and at the HTTP listeners a `crl_file` that the inventory adds later. A guard needs no goroutine or registry, so an idle connection ends only at its next byte.
- **Not a bug:** An expired certificate or list, or a replaced CA, closes nothing. Closing would break every pool at each renewal of a short-lived certificate, and the manual promises that a rotation keeps open connections.
  The agent's listener for direct clients stands in for PostgreSQL's own, and stays like it.
- **Test:** `TestARevocationEndsOnlyThatClientsOpenConnections`, `TestARevocationEndsOnlyThatClientsOpenSessions`. The first version checked only after a read, and the HTTP/1.1 server then waited in its next one.
- **Cost:** A read of the clock for each read and write of such a connection. With `crl_file`, the files are read once a second while there is traffic.

**A second model's test,** at a lab's Redis listener. Open connections survived a renewal of the server's certificate, an empty, a missing and a renewed `crl_file`, a second CA, and the loss of every control node.
A revocation during that outage closed only its client. But a new CA with the old one's name closed the connection of a valid certificate, and refused it, once it had revoked its own with that serial number,
as two CAs of `openssl ca` do. An entry counted without the list's signature. It now needs that (`TestAListRevokesNoCertificateOfAnotherAuthorityWithTheSameName`).
A list of version 1, which `openssl ca` writes without `crlnumber`, is refused with an error that names the version.
