package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// Recent calls are a problem if minAffectedCallCount of them spilled over, or if as many failed and
// make up minErrorRatio of those that one site served.
const (
	minAffectedCallCount = 3
	minErrorRatio        = 0.05
)

func formatRollback(batchName string) string { return "`siteshift batch rollback " + batchName + "`" }

func (d diagnoser) diagnoseBatches() {
	var irreversible []api.BatchStatus
	for index := range d.Batches {
		batch := &d.Batches[index]
		batch.SiteWeights, batch.RecentTraffic = map[domain.Site]domain.Weight{}, api.RecentTraffic{}
		for _, site := range d.Sites {
			batch.RecentTraffic = batch.RecentTraffic.Add(site.RecentTraffic[batch.Name])
			if site.Weights != nil {
				batch.SiteWeights[site.Name] = site.Weights[batch.Name]
			}
		}
		d.diagnoseTraffic(batch)
		if d.IsFinalized || batch.State == api.BatchFinalized {
			continue
		}
		if d.Takeover != nil {
			// The problem of the takeover covers the lost site's weights, and that nothing returns there.
			d.diagnoseState(*batch)
			continue
		}
		d.diagnoseRouting(*batch)
		d.diagnoseState(*batch)
		isHandingOver := batch.State == api.BatchRollingBack || batch.State == api.BatchCuttingOver && batch.Weight < fullWeight
		if !batch.IsReversible && !batch.IsRejoining && !isHandingOver {
			irreversible = append(irreversible, *batch)
		}
	}
	d.diagnoseReversibility(irreversible)
}

func (d diagnoser) addBatchProblem(kind api.ProblemKind, batch api.BatchStatus, predicate, detail, nextAction string) {
	d.addProblem(api.Problem{Kind: kind, Batches: []string{batch.Name}, Title: "batch " + batch.Name + " " + predicate, Detail: detail, NextAction: nextAction})
}

func (d diagnoser) diagnoseState(batch api.BatchStatus) {
	nextAction := cmp.Or(batch.NextAction, "remove the cause")
	if batch.RollbackCause != "" {
		d.addBatchProblem(api.ProblemBatchRolledBack, batch, "was rolled back automatically", batch.RollbackCause, nextAction)
	}
	if batch.State == api.BatchSplit {
		d.addBatchProblem(api.ProblemBatchSplit, batch, "is split", batch.Blocker, nextAction)
	} else if batch.Blocker != "" && batch.RollbackCause == "" && !batch.HasRunningCommand {
		d.addBatchProblem(api.ProblemBatchBlocked, batch, "is blocked", batch.Blocker, nextAction)
	}
}

// diagnoseReversibility makes one problem of all batches while the link, their common cause, is down.
func (d diagnoser) diagnoseReversibility(irreversible []api.BatchStatus) {
	var names []string
	for _, batch := range irreversible {
		names = append(names, batch.Name)
		if !d.isLinkDown() {
			nextAction := fmt.Sprintf("remove the cause, then confirm with `siteshift batch rollback %s --dry-run`", batch.Name)
			d.addBatchProblem(api.ProblemBatchNotReversible, batch, "is not reversible", joinNames(batch.IrreversibleReasons), nextAction)
		}
	}
	if d.isLinkDown() && len(names) > 0 {
		d.addProblem(api.Problem{
			Kind: api.ProblemBatchNotReversible, Batches: names, Title: formatSubject("batch", names) + " not reversible",
			Detail: cmp.Or(joinOmittedNames(names), joinNames(irreversible[0].IrreversibleReasons)), NextAction: "restore the link before a rollback",
		})
	}
}

// diagnoseRouting ignores the differences while the link is up, which last for one round trip.
func (d diagnoser) diagnoseRouting(batch api.BatchStatus) {
	for _, site := range d.Sites {
		weight, isKnown := batch.SiteWeights[site.Name]
		if !isKnown || weight == batch.Weight || d.IsLinkUp {
			continue
		}
		nextAction := fmt.Sprintf("restore the link and the control nodes of %s; its routing then follows", site.Name)
		if site.IsReporting && weight > batch.Weight {
			nextAction = fmt.Sprintf("run `siteshift batch rollback %s --to %d` from a machine that reaches %s", batch.Name, batch.Weight, site.Name)
		}
		detail := fmt.Sprintf("%s last acknowledged %d%%, expected %d%%", site.Name, weight, batch.Weight)
		d.addBatchProblem(api.ProblemRoutingDiverged, batch, "has another weight at "+string(site.Name), detail, nextAction)
	}
}

// findRepairAction returns the next action of an earlier problem that explains why the calls of batch fail or spill over.
func (d diagnoser) findRepairAction(batch api.BatchStatus) string {
	if d.needsLinkRepair() {
		return "restore the link"
	}
	causes := []api.ProblemKind{api.ProblemProxiesDown, api.ProblemResourceNotWritable, api.ProblemServiceDown}
	for _, problem := range SelectProblems(d.Problems, []string{batch.Name}, batch.Resources) {
		if slices.Contains(causes, problem.Kind) {
			return problem.NextAction
		}
	}
	return "repair the instances or what they depend on"
}

// diagnoseTraffic also withdraws the advice to advance a batch whose calls fail.
func (d diagnoser) diagnoseTraffic(batch *api.BatchStatus) {
	traffic := batch.RecentTraffic
	var failures []string
	isSourceFailing := false
	for _, site := range d.Sites {
		served := traffic.Source
		if site.IsTarget {
			served = traffic.Target
		}
		if ratio := float64(served.ErrorCount) / float64(served.RequestCount); served.ErrorCount >= minAffectedCallCount && ratio >= minErrorRatio {
			failures = append(failures, fmt.Sprintf("%.0f%% of %d recent calls to %s failed", 100*ratio, served.RequestCount, site.Name))
			isSourceFailing = isSourceFailing || !site.IsTarget
		}
	}
	isRollbackAdvised := batch.Weight > 0 && batch.RollbackHazard == "" && !d.IsFinalized && d.Takeover == nil && batch.State != api.BatchFinalized && !isSourceFailing
	if len(failures) > 0 {
		nextAction := d.findRepairAction(*batch)
		if d.needsLinkRepair() {
			nextAction = cmp.Or(batch.NextAction, "restore the link")
		} else if isRollbackAdvised {
			nextAction = "run " + formatRollback(batch.Name)
		}
		d.addBatchProblem(api.ProblemCallsFailing, *batch, "has failing calls", strings.Join(failures, ", and "), nextAction)
		if d.IsLinkUp && batch.Blocker == "" && !batch.HasRunningCommand {
			batch.NextAction = nextAction
		}
	}
	if traffic.SpilloverCount >= minAffectedCallCount {
		nextAction := d.findRepairAction(*batch)
		if isRollbackAdvised && batch.Weight == fullWeight {
			nextAction += ", or run " + formatRollback(batch.Name)
		}
		detail := fmt.Sprintf("%d recent calls fell back to the other site, because the instances at their own are down or failing", traffic.SpilloverCount)
		d.addBatchProblem(api.ProblemSpillover, *batch, "spills calls across the link", detail, nextAction)
	}
}
