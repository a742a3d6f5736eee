// Package fallback decides from the counts of all proxies when a pinned operation has broken at the target
// site, so that a proxy with few calls need not see the failures itself. It performs no I/O and reads no clock.
//
// The first reachable one of the target site's first three proxies is the detector. Each proxy tells it of a failed pinned call
// at once, and of the others every 1 to 5 s. When an operation's failures arrive significantly faster than normal, over at least
// 0.2 s, the detector's notice spreads from proxy to proxy. Each proxy also falls back by itself after 3 to 5 failures in a row,
// and then probes the target with single calls. A fallback ends if the source fails as well. A sudden tenfold surge of an
// operation that normally fails 5% or more can start one needless fallback.
package fallback
