package agent

import "time"

// maxCopyRetryDelay applies to an empty replica, which may wait for days until its upstream has a copy.
const maxCopyRetryDelay = 5 * time.Second

// extendCopyRetryDelay raises delay to a twentieth of the time for which an empty replica has waited.
// Each attempt costs a TLS handshake or a preflight check.
func extendCopyRetryDelay(delay, waited time.Duration) time.Duration {
	return max(delay, min(waited/20, maxCopyRetryDelay))
}
