// Package patroni answers the health checks of Patroni's REST API in place of a Patroni member, so that a load balancer
// needs no change. It also finds the member's process, which has the first right to the address of a server that is not
// adopted. See journal/bugs/H117-patroni-adoption-fails-writes.md.
//
// GET, HEAD and OPTIONS answer 200 on these replicas:
//
//   - /, /primary, /master, /leader and /read-write: the writable primary.
//   - /replica and /async: a standby without the tag noloadbalance. ?lag= and ?tag_NAME= select as in Patroni.
//   - /sync and /quorum: such a standby that votes at the owning site.
//   - /read-only, /read-only-sync and /read-only-quorum: the primary, and the standbys of the corresponding path.
//   - /health and /readiness: any primary or standby.
//   - /liveness and /patroni: any replica.
package patroni
