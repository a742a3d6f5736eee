package pacing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// GrantTimeout is the age at which an agent stops using a grant, and the allocator its report.
	GrantTimeout = 3 * time.Second
	// pauseTimeout is the age of a report beyond which no handoff waits for its agent to pause.
	pauseTimeout = 300 * time.Millisecond
	// A copy starts only if all WAL, its own included, stays within maxWALShare of the link.
	maxWALShare = 0.7
	// Concurrent handoffs send at most maxHandoffShare of the link. The rest absorbs the full-page
	// images that follow their checkpoints.
	maxHandoffShare = 0.25
	// minBudgetShare is the part of the seeding budget that running copies keep under any WAL rate.
	minBudgetShare = 0.05
)

// GetFallbackLimit returns the seeding limit of an agent at site that has no grant. The limits of
// all agents of the site sum to the budget.
func GetFallbackLimit(inv *inventory.Inventory, site domain.Site) domain.Bandwidth {
	var agentCount domain.Bandwidth
	for _, agent := range inv.Agents {
		if agent.Site == site {
			agentCount++
		}
	}
	return inv.Link.ApplyDefaults().SeedingBudget / max(agentCount, 1)
}

// Allocator shares one direction of the link among the agents of the sending site. It derives every
// grant from the agents' latest reports, so a new leader needs no state from the previous one. It
// performs no I/O and is not safe for concurrent use.
type Allocator struct {
	config        inventory.Link
	fallbackLimit domain.Bandwidth
	reports       map[string]*receivedReport
	// laggingReturnAt is the time of the last report with such a handoff.
	laggingReturnAt time.Time
}

type receivedReport struct {
	api.LinkReport
	// receivedAt is zero until the agent has reported.
	receivedAt time.Time
	// locallyDelayedSince is zero unless isDelayedAlone has held for each report since.
	locallyDelayedSince time.Time
}

// NewAllocator returns the allocator of site.
func NewAllocator(inv *inventory.Inventory, site domain.Site) *Allocator {
	a := &Allocator{config: inv.Link.ApplyDefaults(), fallbackLimit: GetFallbackLimit(inv, site), reports: map[string]*receivedReport{}}
	for _, agent := range inv.Agents {
		if agent.Site == site {
			a.reports[agent.Name] = &receivedReport{}
		}
	}
	return a
}

// InheritReports takes over the reports of the agents that previous also has.
func (a *Allocator) InheritReports(previous *Allocator) {
	for agent, report := range previous.reports {
		if a.reports[agent] != nil {
			a.reports[agent] = report
		}
	}
}

// siteDemand is the sum of the agents' reports.
type siteDemand struct {
	walRate domain.Bandwidth
	// reservedRate is what silent agents may be sending without a grant.
	reservedRate    domain.Bandwidth
	copies          []api.CopyDemand
	handoffs        []api.HandoffDemand
	isHandoffActive bool
	// seedingAgent names an agent that has not paused its copies.
	seedingAgent string
}

// GrantBandwidth stores report and answers it. ranks maps a resource to its index in plan order.
func (a *Allocator) GrantBandwidth(now time.Time, report api.LinkReport, ranks map[string]int) (api.LinkGrant, error) {
	if a.reports[report.Agent] == nil {
		return api.LinkGrant{}, fmt.Errorf("agent %q is not in this site's inventory", report.Agent)
	}
	received := a.reports[report.Agent]
	received.LinkReport, received.receivedAt = report, now
	grant := api.LinkGrant{Copies: map[string]api.CopyGrant{}, HandoffBlockers: map[string]string{}, IsDelayLocal: a.trackLocalDelay(now, received)}
	if slices.ContainsFunc(report.Handoffs, isLaggingReturn) {
		a.laggingReturnAt = now
	}
	if len(report.Copies)+len(report.Handoffs) == 0 && now.Sub(a.laggingReturnAt) > GrantTimeout {
		return grant, nil
	}
	demand := a.sumDemand(now)
	grant.IsWALYielding, grant.DeferredReturns = a.scheduleReturns(demand)
	grant.IsPaused = demand.isHandoffActive
	copies, blockers := a.scheduleCopies(demand, ranks), a.admitHandoffs(demand)
	for _, own := range report.Copies {
		grant.Copies[own.Resource] = copies[own.Resource]
	}
	for _, own := range report.Handoffs {
		grant.HandoffBlockers[own.Resource] = blockers[own.Resource]
	}
	return grant, nil
}

func (a *Allocator) sumDemand(now time.Time) (demand siteDemand) {
	for name, report := range a.reports {
		if report.receivedAt.IsZero() || now.Sub(report.receivedAt) > GrantTimeout {
			if report.receivedAt.IsZero() || len(report.Copies) > 0 {
				demand.reservedRate += a.fallbackLimit
			}
			continue
		}
		demand.walRate += report.WALRate
		demand.copies, demand.handoffs = append(demand.copies, report.Copies...), append(demand.handoffs, report.Handoffs...)
		demand.isHandoffActive = demand.isHandoffActive || report.IsHandoffActive
		if report.IsSeeding && now.Sub(report.receivedAt) < pauseTimeout {
			demand.seedingAgent = max(demand.seedingAgent, name)
		}
	}
	return demand
}

// scheduleCopies runs started copies first, since each accumulates WAL until it ends, and then
// follows the plan.
func (a *Allocator) scheduleCopies(demand siteDemand, ranks map[string]int) map[string]api.CopyGrant {
	slices.SortFunc(demand.copies, func(x, y api.CopyDemand) int {
		return cmp.Or(compareTrueFirst(x.IsStarted, y.IsStarted), cmp.Compare(ranks[x.Resource], ranks[y.Resource]), cmp.Compare(y.CopyRate, x.CopyRate))
	})
	grants := map[string]api.CopyGrant{}
	var running []string
	var remainingBytes uint64
	var copyRate domain.Bandwidth
	walRate, maxWALRate := demand.walRate, scaleBandwidth(a.config.Bandwidth, maxWALShare)
	for _, next := range demand.copies {
		// After a failover, the former primary's report names the resource too.
		if _, isDuplicate := grants[next.Resource]; isDuplicate {
			continue
		}
		var grant api.CopyGrant
		switch {
		case uint(len(running)) >= a.config.MaxConcurrentCopies:
			grant.Blocker = fmt.Sprintf("queued at position %d", len(grants)-len(running)+1)
		case !next.IsStarted && walRate+next.WALRate > maxWALRate:
			grant.Blocker = fmt.Sprintf("its WAL would raise the link's WAL rate to %s, above the limit of %s", (walRate + next.WALRate).Round(), maxWALRate)
		default:
			running, copyRate = append(running, next.Resource), copyRate+next.CopyRate
			if !next.IsStarted {
				walRate += next.WALRate
			}
		}
		remainingBytes += next.RemainingBytes
		if grant.Blocker != "" && copyRate >= domain.Mbit {
			grant.RemainingTime = copyRate.ComputeTransmissionTime(int(remainingBytes))
		}
		grants[next.Resource] = grant
	}
	budget := min(a.config.SeedingBudget, subtractBandwidth(scaleBandwidth(a.config.Bandwidth, usableShare), demand.walRate))
	budget = max(subtractBandwidth(budget, demand.reservedRate), scaleBandwidth(a.config.SeedingBudget, minBudgetShare))
	for _, resource := range running {
		grants[resource] = api.CopyGrant{Limit: budget / domain.Bandwidth(len(running))}
	}
	return grants
}

// admitHandoffs returns the blocker of each handoff that has to wait. One is always admitted, besides those that lag.
// The WAL rate blocks no member of a batch, since the admitted members would keep their share until it is ready.
func (a *Allocator) admitHandoffs(demand siteDemand) map[string]string {
	slices.SortFunc(demand.handoffs, func(x, y api.HandoffDemand) int {
		return cmp.Or(compareTrueFirst(x.IsAdmitted, y.IsAdmitted), cmp.Compare(y.WALRate, x.WALRate), cmp.Compare(x.Resource, y.Resource))
	})
	blockers := map[string]string{}
	var admittedRate domain.Bandwidth
	maxRate := scaleBandwidth(a.config.Bandwidth, maxHandoffShare)
	var isAnyAdmitted bool
	for _, next := range demand.handoffs {
		switch {
		case next.IsLagging && (next.IsAdmitted || demand.seedingAgent == ""):
			continue
		case next.IsAdmitted:
		case demand.seedingAgent != "":
			blockers[next.Resource] = fmt.Sprintf("agent %s has not paused its copies yet", demand.seedingAgent)
			continue
		case isAnyAdmitted && !next.IsInBatch && admittedRate+next.WALRate > maxRate:
			blockers[next.Resource] = fmt.Sprintf("its WAL would raise the rate of concurrent handoffs to %s, above the limit of %s",
				(admittedRate + next.WALRate).Round(), maxRate)
			continue
		}
		admittedRate, isAnyAdmitted = admittedRate+next.WALRate, true
	}
	return blockers
}

func isLaggingReturn(handoff api.HandoffDemand) bool { return handoff.IsLaggingReturn }

// scheduleReturns gives the link to as many lagging returns as can catch up together, those with the least WAL first.
// Each that has returned takes its WAL off this direction of the link.
func (a *Allocator) scheduleReturns(demand siteDemand) (hasReturn bool, deferred []string) {
	returns := slices.DeleteFunc(slices.Clone(demand.handoffs), func(handoff api.HandoffDemand) bool { return !isLaggingReturn(handoff) })
	slices.SortFunc(returns, func(x, y api.HandoffDemand) int {
		return cmp.Or(cmp.Compare(x.WALRate, y.WALRate), cmp.Compare(x.Resource, y.Resource))
	})
	var walRate domain.Bandwidth
	for index, next := range returns {
		if walRate += next.WALRate; index > 0 && walRate > scaleBandwidth(a.config.Bandwidth, maxWALShare) {
			deferred = append(deferred, next.Resource)
		}
	}
	return len(returns) > 0, deferred
}

func subtractBandwidth(x, y domain.Bandwidth) domain.Bandwidth { return x - min(x, y) }

func compareTrueFirst(x, y bool) int {
	switch {
	case x == y:
		return 0
	case x:
		return -1
	default:
		return 1
	}
}
