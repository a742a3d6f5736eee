// Package fallback decides from the counts of all proxies when a pinned operation has broken at the target
// site, so that a proxy with few calls need not see the failures itself. It performs no I/O and reads no clock.
package fallback
