package adoption

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// mergeTakeovers returns the marks of each site that has any.
func mergeTakeovers(replicas []api.Inspection) map[domain.Site]ownership.Takeovers {
	merged := map[domain.Site]ownership.Takeovers{}
	for _, replica := range replicas {
		var own, remote []ownership.Takeovers
		for _, other := range replicas {
			switch {
			case other.Takeovers == nil:
			case other.Site == replica.Site:
				own = append(own, *other.Takeovers)
			default:
				remote = append(remote, *other.Takeovers)
			}
		}
		if marks := ownership.MergeTakeovers(own, remote); marks != (ownership.Takeovers{}) {
			merged[replica.Site] = marks
		}
	}
	return merged
}

// findTakeoverProblems says why the marks of earlier takeovers do not allow plan.
func findTakeoverProblems(plan api.AdoptionPlan) (problems []string) {
	takeovers := mergeTakeovers(plan.Replicas)
	var outdatedAgents []string
	for _, replica := range plan.Replicas {
		if replica.Takeovers == nil && replica.Management != "" && !replica.Management.IsAdopted() {
			outdatedAgents = append(outdatedAgents, replica.Agent)
		}
		for site, marks := range takeovers {
			if replica.Agent == cmp.Or(plan.Primary, plan.StoppedPrimary) && site != replica.Site && marks.IsOtherSiteLost() {
				problems = append(problems, fmt.Sprintf("%s has the primary, but site %s has been taken over, and may lack the writes of site %s; "+
					"start the primary at site %[3]s instead, or first run `siteshift site rejoin %[2]s`", replica.Agent, replica.Site, site))
			}
		}
	}
	hasTakeover := len(takeovers) > 0 || slices.ContainsFunc(plan.Replicas, func(replica api.Inspection) bool { return replica.HighestEpoch.GetEra() > 0 })
	if hasTakeover && len(outdatedAgents) > 0 {
		problems = append(problems, "the resource has had a takeover, which an adoption by these agents would forget; upgrade them first: "+strings.Join(outdatedAgents, ", "))
	}
	return problems
}

// findPrimaryIndex returns the index of the replica that names itself as the primary in the latest era, or -1. A site that
// has not heard of its takeover has such a replica too.
func findPrimaryIndex(replicas []api.DetachedReplica) int {
	primaryIndex := -1
	for index, replica := range replicas {
		if replica.Primary == replica.Agent && (primaryIndex < 0 || replica.Epoch.GetEra() > replicas[primaryIndex].Epoch.GetEra()) {
			primaryIndex = index
		}
	}
	return primaryIndex
}
