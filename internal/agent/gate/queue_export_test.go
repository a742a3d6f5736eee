package gate

import (
	"time"

	"siteshift.example/siteshift/internal/agent/gate/admission"
)

// LimitConcurrency lets one request run at a time for slowDuration, on a host without idle cores. It must precede the first session.
func (g *Gate) LimitConcurrency(slowDuration time.Duration) {
	g.queue.mutex.Lock()
	defer g.queue.mutex.Unlock()
	g.queue.isUnlimited = false
	g.queue.core, g.queue.newIdleMeter = admission.NewQueue(admission.Policy{BaseLimit: 1, SlowDuration: slowDuration}), nil
}
