package relay

import (
	"sync/atomic"
	"time"
)

// unansweredRequest counts a session as residual traffic once in each streamCountInterval while no reply has
// followed its last request, such as a BLPOP. Its timer does not run while the session is idle.
type unansweredRequest struct {
	countCall func()
	// isNew is set if the request was sent since the last check.
	isPending, isNew, isTimerRunning atomic.Bool
}

// markSent must precede the write of a request, since the reply is read concurrently.
func (r *unansweredRequest) markSent() {
	r.isNew.Store(true)
	r.isPending.Store(true)
	r.startTimer()
}

func (r *unansweredRequest) markFinished() { r.isPending.Store(false) }

func (r *unansweredRequest) startTimer() {
	if !r.isTimerRunning.Swap(true) {
		time.AfterFunc(streamCountInterval, r.checkPending)
	}
}

func (r *unansweredRequest) checkPending() {
	r.isTimerRunning.Store(false)
	if !r.isPending.Load() {
		return
	}
	if !r.isNew.Swap(false) {
		r.countCall()
	}
	r.startTimer()
}
