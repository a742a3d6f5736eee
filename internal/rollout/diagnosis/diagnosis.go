// Package diagnosis derives the problems of a migration, and the next action for each, from the facts in an
// api.Status. The command line, dry runs, the alerts' metric and the dashboard only display its result. It
// performs no I/O, so a control node applies it to its own status, and a client to the merged statuses of
// two sites that cannot reach each other.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxListedNames limits the names in a message. The lists of a Problem are complete.
	maxListedNames = 6
	fullWeight     = domain.Weight(100)
)

// The kinds of each severity, with causes before their effects.
var (
	criticalKinds = []api.ProblemKind{
		api.ProblemProxiesDown, api.ProblemLinkDown, api.ProblemStateUnverified, api.ProblemReleaseStuck, api.ProblemResourceNotWritable, api.ProblemDiskFull,
		api.ProblemServiceDown, api.ProblemRoutingDiverged, api.ProblemCallsFailing, api.ProblemBatchSplit, api.ProblemBatchNotReversible,
	}
	warningKinds = []api.ProblemKind{
		api.ProblemBatchRolledBack, api.ProblemSpillover, api.ProblemBatchBlocked, api.ProblemNodeDown, api.ProblemHostSlow, api.ProblemReplicationLag,
		api.ProblemRedundancyLost, api.ProblemHandoffBlocked, api.ProblemServiceDegraded,
	}
)

// ListKinds returns every kind of problem, in the order of a diagnosis.
func ListKinds() []api.ProblemKind { return slices.Concat(criticalKinds, warningKinds) }

// GetSeverity returns the severity of every problem of kind.
func GetSeverity(kind api.ProblemKind) api.Severity {
	if slices.Contains(criticalKinds, kind) {
		return api.SeverityCritical
	}
	return api.SeverityWarning
}

// DiagnoseStatus sets the Problems of status, the Condition of each resource, and the SiteWeights and
// RecentTraffic of each batch. It replaces the results of an earlier call.
func DiagnoseStatus(status *api.Status) {
	status.Problems = []api.Problem{}
	d := diagnoser{Status: status, siteOfDownAgent: map[string]domain.Site{}}
	for _, site := range status.Sites {
		for _, agent := range site.DownAgents {
			d.siteOfDownAgent[agent] = site.Name
		}
		d.diagnoseNodes(site)
		d.diagnoseServices(site)
	}
	d.diagnoseLink()
	d.diagnoseResources()
	d.diagnoseBatches()
	kinds := ListKinds()
	slices.SortStableFunc(status.Problems, func(first, second api.Problem) int {
		return cmp.Compare(slices.Index(kinds, first.Kind), slices.Index(kinds, second.Kind))
	})
}

// SelectProblems returns the problems of the whole migration, and those of batches and resources.
func SelectProblems(problems []api.Problem, batches, resources []string) []api.Problem {
	hasCommonName := func(first, second []string) bool {
		return slices.ContainsFunc(first, func(name string) bool { return slices.Contains(second, name) })
	}
	return slices.DeleteFunc(slices.Clone(problems), func(problem api.Problem) bool {
		isGlobal := len(problem.Batches)+len(problem.Resources) == 0
		return !isGlobal && !hasCommonName(problem.Batches, batches) && !hasCommonName(problem.Resources, resources)
	})
}

type diagnoser struct {
	*api.Status
	siteOfDownAgent map[string]domain.Site
}

func (d diagnoser) addProblem(problem api.Problem) {
	problem.Severity = GetSeverity(problem.Kind)
	d.Problems = append(d.Problems, problem)
}

func (d diagnoser) isLinkDown() bool { return !d.IsLinkUp && !d.IsFinalized }

// needsLinkRepair is false after a takeover, since no call needs the lost site.
func (d diagnoser) needsLinkRepair() bool { return d.isLinkDown() && d.Takeover == nil }

func joinNames(names []string) string { return domain.JoinNames(names, maxListedNames) }

// formatSubject returns the start of a title, such as "resource orders is" or "2 resources are".
func formatSubject(noun string, names []string) string {
	if len(names) == 1 {
		return fmt.Sprintf("%s %s is", noun, names[0])
	}
	return english.Plural(len(names), noun, "") + " are"
}

// joinOmittedNames returns the names that formatSubject has only counted.
func joinOmittedNames(names []string) string {
	if len(names) == 1 {
		return ""
	}
	return joinNames(names)
}
