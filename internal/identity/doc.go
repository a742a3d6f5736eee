// Package identity holds a node's or a person's credential: a private key that never leaves its
// directory, a certificate that states a role and a name, and a copy of the cluster's trust store. It
// verifies peers from that copy alone, and checks no node's certificate against the wall clock, so
// neither an outage of the control nodes nor a clock step can stop a connection. It opens no socket.
//
// Keys are ECDSA P-256. A node renews with a new key after a third of its certificate's lifetime, which keeps its open
// connections and invalidates the certificate before the previous one. An expired certificate of a person or an exporter is
// refused, and its connections are closed. A new CA is cross-signed by the previous one, so nodes may renew in any order.
//
// The trust store, trust.json, lists CAs, credentials and revocations, and holds no secret. A revocation survives every
// merge. A node whose disk is full applies one at once, and saves it when it can.
//
// Status datagrams and exported records carry the agent's certificate and signature. A datagram to a peer that was heard
// within 1.5 s has an HMAC-SHA256 instead, whose key the two derive by ECDH of their certified keys.
package identity
