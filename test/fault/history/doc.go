// Package history records what clients send to a siteshift cluster and get back, and checks the
// record against the promises. It is a black box: it needs only the URLs of proxies and servers and a
// client configuration, and uses stock drivers. Each recording has its own tables and keys and takes
// all its times from one monotonic clock, so only the rule on stalls needs a common clock for
// recordings from several machines.
//
// # Workload
//
// Clients keep their connections open, use the proxies of both sites, and start operations at Poisson arrival times. A blocked
// client catches up with at most one second of its schedule. An operation ends as ok, failed (an ERROR, a retryable refusal, or
// no commit sent) or unknown (a lost connection, a timeout after 8 s, any other FATAL error). About a quarter of the database
// clients each use synchronous_commit=off, use local, and cancel their commits. Each statement also returns the server's timeline
// and cluster_name.
//
//   - Lists append a unique value to one of 16 Zipf-distributed keys, which change every 2 s, or read the list. A Redis that
//     holds data appends by MULTI or by a script.
//   - A bank transfers between 200 accounts in a transaction of two round trips, or reads the total.
//   - Cache clients set, delete and get Zipf-distributed keys.
//   - Moving sessions read each write back at once through another proxy.
//   - Each proxy of a lab gets 10 HTTP requests a second that follow the weight, and 10 that are pinned. The labs use
//     routing.affinity: plan, so no scenario covers live corrections.
//   - Probers connect directly to every PostgreSQL, and append 20 times a second whenever it is not in recovery.
//
// # Rules
//
//   - P1: An acknowledged write is in the final state exactly once, and a failed one never. Every list that was read is a prefix
//     of the final list. The total is constant, and the balances equal a replay of the ledger.
//   - P2: One server acknowledges the writes of an epoch. No write is acknowledged in a lower epoch than one that ended before it
//     started. A Redis is not checked, since its replies name no epoch.
//   - P3: A read sees everything that any client wrote or read before it started. A cache never returns a replaced or deleted
//     value, and loses a value only during a fault of an agent or a Redis.
//   - P4 for a database: Gaps of at least 300 ms without an acknowledged write add up to at most 5 s for each command and each
//     change of site. No single proxy has a gap over 5 s.
//   - P4 for a session: Its held and refused times add up to at most 5 s likewise. That counts each series of refused writes,
//     each operation that takes over 1 s or meets a hold in the agents' logs, and the time of other operations within the
//     database's gaps. Only the fault tests' short set, which shares its host with other tests, leaves out of the sum the time in
//     which its cores are over 90% busy. That never excuses a single wait over 5 s.
//   - P4 at peak: No write of the added load ends over 5 s after its intended start, until 10 s after the command. Retries and
//     the session's backlog count, and busy cores excuse nothing.
//   - P5: Within 30 s of a rollback, the source site answers each proxy's weighted and pinned requests, and goes on doing so.
//     Once the rollback is acknowledged, the target site answers no weighted request. Both sites acknowledge within 30 s, unless
//     a proxy or all of a site's control nodes are down.
//
// # Exemptions
//
// A stall is exempt if a site has lost the majority of its replicas, or a primary together with the site store. A cut in both
// directions, or the loss of a site store alone, is exempt only for a resource whose agent logged its release between 1 s before
// and 250 ms after its start. A one-way cut is never exempt. A session or proxy is also exempt while that proxy has a fault, or a
// cut separates it from the owner.
//
// The 30 s of an HTTP route start at the heal if its own proxy or all control nodes of its site are down. They also do if the
// link is cut, and the route is pinned or starts at the target site. Any other fault lasts until the route has returned or is
// late.
//
// The recorder of command history sends no HTTP, and does not know of faults that others inject. It therefore accepts any cache
// miss and judges no single session, unless --no-faults is given. It limits a stall only at a recorded command or a change of
// site, so read max_write_gap too. --exempt takes the Unix times of a fault that is outside the promises on time.
package history
