package overload

import "time"

// State is the progress of a Ticket.
type State uint8

// The states.
const (
	Idle State = iota
	Queued
	Admitted
	Shed
)

// Result is how an admitted or queued call has ended.
type Result uint8

// The results.
const (
	// Answered means that the response body has begun.
	Answered Result = iota
	// Abandoned means that the client has left before that.
	Abandoned
	// Failed says nothing about the service's queue.
	Failed
)

// Ticket is one call. It must not be copied between Admit and Finish.
type Ticket struct {
	IsCritical bool
	// TotalQueuedCount is the number of calls that the proxy has queued for all services.
	TotalQueuedCount int
	// OnDecision is called when a queued ticket is admitted or shed.
	OnDecision func()
	State      State

	operation            *operation
	class                operationClass
	arrivedAt, startedAt time.Time
	// headAt is zero unless the response headers have preceded the body.
	headAt time.Time
	// concurrency is the number of open calls at startedAt, this one included.
	concurrency int
	// isExempt is set if the call has passed the limit, because its operation was prompt.
	isExempt bool
	// probe is nil unless the call started during one.
	probe *probe

	list           *ticketList
	previous, next *Ticket
}

// ticketList is a FIFO that allocates nothing, unlike container/list.
type ticketList struct {
	oldest, newest *Ticket
	length         int
}

func (l *ticketList) pushTicket(t *Ticket) {
	t.list, t.previous, t.next = l, l.newest, nil
	if l.newest == nil {
		l.oldest = t
	} else {
		l.newest.next = t
	}
	l.newest = t
	l.length++
}

// unlink removes t from its list, if it is in one.
func (t *Ticket) unlink() {
	l := t.list
	if l == nil {
		return
	}
	if t.previous == nil {
		l.oldest = t.next
	} else {
		t.previous.next = t.next
	}
	if t.next == nil {
		l.newest = t.previous
	} else {
		t.next.previous = t.previous
	}
	l.length--
	t.list, t.previous, t.next = nil, nil, nil
}
