package gate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// maxReportedLength bounds each text in a report that a client has chosen.
	maxReportedLength = 200
	// blockingTimeout is about the longest transaction for which a handoff makes a gap.
	blockingTimeout = maxDeferral
)

// handoffReport collects the sessions that do not simply follow one handoff. Its methods accept a nil receiver.
type handoffReport struct {
	// waitsForSessions is false if the handoff may close the sessions that would block it.
	waitsForSessions bool

	mutex   sync.Mutex
	entries map[*session]domain.SessionReport
}

func newHandoffReport(waitsForSessions bool) *handoffReport {
	return &handoffReport{waitsForSessions: waitsForSessions, entries: map[*session]domain.SessionReport{}}
}

// BeginHandoff starts the report that EndHandoff returns. If waitsForSessions is set, a session that it would
// be unsafe to close prevents the drain. The calls of orders that overlap may nest, and the later ones change nothing.
func (g *Gate) BeginHandoff(waitsForSessions bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.orderCount++
	g.report.CompareAndSwap(nil, newHandoffReport(waitsForSessions))
}

// SetWaitsForSessions repeats the argument of BeginHandoff once an order runs, which may have waited for another.
func (g *Gate) SetWaitsForSessions(waitsForSessions bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if running := g.report.Load(); running != nil && running.waitsForSessions != waitsForSessions {
		g.report.Store(newHandoffReport(waitsForSessions))
	}
}

// EndHandoff returns the sessions that the handoff has closed and, unless it has moved, those that blocked it.
func (g *Gate) EndHandoff(hasMoved bool) (reports []domain.SessionReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.orderCount--
	if g.orderCount == 0 {
		defer g.report.Store(nil)
	}
	for _, report := range g.report.Load().listEntries() {
		if hasMoved && report.Effect == domain.SessionBlocks || report.Effect == domain.SessionAtRisk {
			continue
		} else if hasMoved && report.Effect == domain.SessionWillClose {
			report.Effect = domain.SessionClosed
		}
		reports = append(reports, report)
	}
	return reports
}

// InspectSessions returns the sessions that would block a handoff now, or that it would close. One that stops
// blocking within blockingTimeout only delays it.
func (g *Gate) InspectSessions(ctx context.Context, waitsForSessions bool) []domain.SessionReport {
	report, sessions := newHandoffReport(waitsForSessions), g.listSessions()
	g.prepareFirstCapture(ctx, sessions)
	var rechecks sync.WaitGroup
	_ = runPaced(ctx, len(sessions), func(_ context.Context, index int) error {
		_ = g.yieldToClients(ctx)
		sessions[index].inspectState(ctx, report, false)
		if report.getEntry(sessions[index]).Effect == domain.SessionBlocks {
			rechecks.Go(func() { report.recheckBlocker(ctx, sessions[index]) })
		}
		return nil
	})
	rechecks.Wait()
	return mergeSimilarReports(report.listEntries())
}

// mergeSimilarReports keeps one report for each pool of sessions at risk, which can be all that write.
func mergeSimilarReports(reports []domain.SessionReport) (merged []domain.SessionReport) {
	indexes := map[[3]string]int{}
	for _, report := range reports {
		key := [3]string{report.User, report.Application, report.Reason}
		if index, isListed := indexes[key]; isListed {
			merged[index].SimilarCount++
			continue
		}
		if report.Effect == domain.SessionAtRisk {
			indexes[key] = len(merged)
		}
		merged = append(merged, report)
	}
	return merged
}

func (r *handoffReport) recheckBlocker(ctx context.Context, s *session) {
	ctx, cancel := context.WithTimeout(ctx, blockingTimeout)
	defer cancel()
	first := r.getEntry(s)
	for r.getEntry(s).Effect == domain.SessionBlocks && s.ctx.Err() == nil && clock.Sleep(ctx, boundaryTimeout/10) == nil {
		s.inspectState(ctx, r, false)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last, isListed := r.entries[s]
	if last.Effect == domain.SessionAtRisk {
		first.Reason += "; " + last.Reason
	}
	if !isListed || last.Effect == domain.SessionAtRisk || s.ctx.Err() != nil {
		first.Effect = domain.SessionDelays
		r.entries[s] = first
	}
}

func (r *handoffReport) getEntry(s *session) domain.SessionReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.entries[s]
}

// listEntries puts the blocking sessions first and those at risk last, since a long list is truncated. Within an
// effect the oldest is first.
func (r *handoffReport) listEntries() []domain.SessionReport {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	order := []domain.SessionEffect{
		domain.SessionBlocks, domain.SessionClosed, domain.SessionDelays, domain.SessionWillClose, domain.SessionInterrupted, domain.SessionAtRisk,
	}
	return slices.SortedFunc(maps.Values(r.entries), func(left, right domain.SessionReport) int {
		return cmp.Or(slices.Index(order, left.Effect)-slices.Index(order, right.Effect), cmp.Compare(right.Age, left.Age))
	})
}

// isBlockedBy reports whether the handoff waits for a session whose capture has ended with stateErr.
func (r *handoffReport) isBlockedBy(stateErr error) bool {
	immovable, isImmovable := errors.AsType[*gatewire.ImmovableError](stateErr)
	return r != nil && r.waitsForSessions && isImmovable && immovable.IsBlocking
}

// recordCapture follows a capture of the parked session s.
func (r *handoffReport) recordCapture(s *session, stateErr error) {
	switch {
	case r == nil:
	case stateErr == nil && s.describeProtocol().Interruption != "":
		effect, description := domain.SessionInterrupted, s.describeProtocol()
		if description.IsInterruptionUnlikely {
			effect = domain.SessionAtRisk
		}
		r.setEntry(s, effect, description.Interruption)
	case stateErr == nil:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.entries, s)
	case r.isBlockedBy(stateErr):
		r.setEntry(s, domain.SessionBlocks, stateErr.Error())
	default:
		r.setEntry(s, domain.SessionWillClose, s.gate.config.Driver.RedactError(stateErr))
	}
}

// recordTransaction names s as blocking if it is in flight.
func (r *handoffReport) recordTransaction(s *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isInFlightLocked() && s.ctx.Err() == nil {
		r.setEntry(s, domain.SessionBlocks, s.describeActivity())
	}
}

// setEntry needs s.mutex, or the goroutine of a parked s.
func (r *handoffReport) setEntry(s *session, effect domain.SessionEffect, reason string) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.entries[s] = s.buildReport(effect, reason)
	}
}

func (s *session) describeProtocol() driver.Description {
	if describer := s.protocol.Describer; describer != nil {
		return describer.Describe()
	}
	return driver.Description{}
}

func (s *session) describeActivity() string {
	return "the session " + cmp.Or(s.describeProtocol().Activity, "has a request in flight")
}

func (s *session) buildReport(effect domain.SessionEffect, reason string) domain.SessionReport {
	description := s.describeProtocol()
	truncate := func(text string) string { return fmt.Sprintf("%.*s", maxReportedLength, text) }
	return domain.SessionReport{
		Effect: effect, User: truncate(description.User), Application: truncate(description.Application),
		ClientAddress: s.client.Address.Unmap().String(), Age: time.Since(s.connectedAt).Round(time.Millisecond), Reason: truncate(reason),
	}
}
