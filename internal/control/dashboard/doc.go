// Package dashboard is the web page of a migration and the HTTP endpoints that it calls. The page is
// plain JavaScript modules, embedded in the binary. A control node serves it behind mutual TLS, and
// Gateway serves it on loopback with an operator's credential. Neither holds state or authority of
// its own: the control nodes authorize and attribute every call.
//
// Both refuse a foreign Origin or Sec-Fetch-Site, any content type but JSON, a body over 16 KiB, and a Host other than a
// loopback name or a name in the control node's certificate. No cookie is used. The page is built from text nodes, and the
// content security policy forbids inline scripts, HTML parsing and framing.
//
// A visible page asks for the status every 2 s. A dry run's result is dropped after a minute, or when the batch or its
// problems change. A rollback that would cause an outage, or return a resource that has moved since the dialog was opened,
// needs a second confirmation. The figures come from these sources:
//
//   - Calls across the link: the proxies' counts over the last 4 s, of HTTP calls and of round trips to a database or a
//     cache.
//   - Replication and seeding rates: the agents, after compression.
//   - Dates: the earliest that the soak, the change windows and the copies' ETAs allow, if every step passes at once.
//   - Measured latency: the root spans of up to 512 traces a route, with twice the standard error. Each site measures a
//     state 10 s after its last routing change, again each time that age has doubled, and at least every 10 minutes. It
//     omits the first 5 s and routes with fewer than 10 traces, and keeps 64 states of 12 routes, the critical ones first.
//   - Predicted latency: the planner's replay of the same traces with the plan's RTT.
package dashboard
