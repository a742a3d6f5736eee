// Package estate is the sample business that the lab migrates: a shop of HTTP services on
// PostgreSQL and Redis. The services use stock drivers and OpenTelemetry, import no siteshift
// package, and never retry, so every error of the infrastructure reaches the client.
//
// Its 23 services use 4 databases and 2 caches. The gateway runs at both sites, forwards every public route, and traces its
// first 200 requests and then one in 1,000. The routes, with their shares of the load, are:
//
//   - POST /checkout, 20%: 30 sequential calls to orders-db, the first 6 in parallel with pricing, auth and tax. A payment
//     lies between its two transactions, and fulfilment runs in the background.
//   - GET /orders, 22%: reads the session's order count.
//   - POST /reviews, 5%, and POST /profile, 7%: write a row, and then invalidate its cache key.
//   - GET /browse, 31%, and GET /profile, 15%: read cache-aside.
//
// Every route accepts X-Session-Id and X-Request-Id, of up to 1,024 bytes of UTF-8, and ?product=1..1000. The response's
// X-Served-By-Site names the site of the service behind the gateway, and its "version" counts the writes to its "key". A
// cache miss leaves a lease in the key, and the fill succeeds only while that lease is there, so the shop cannot cause a
// stale read by itself.
package estate
