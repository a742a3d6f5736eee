package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// summarizeStatus counts the batches by state, and the resources by owner.
func summarizeStatus(status *api.Status) string {
	var states, batchProblems, owners, resourceProblems []string
	for _, batch := range status.Batches {
		states = append(states, string(batch.State))
	}
	for _, problem := range status.Problems {
		if problem.Kind == api.ProblemBatchNotReversible {
			batchProblems = append(batchProblems, slices.Repeat([]string{"NOT REVERSIBLE"}, len(problem.Batches))...)
		}
	}
	for _, resource := range status.Resources {
		owners = append(owners, "at "+string(resource.Owner))
		switch condition := resource.Condition; condition.Severity {
		case api.SeverityGood:
		case api.SeverityCritical:
			resourceProblems = append(resourceProblems, strings.ToUpper(condition.Label))
		default:
			resourceProblems = append(resourceProblems, condition.Label)
		}
	}
	heading := fmt.Sprintf("migration state at %s, link DOWN", status.HomeSite)
	switch {
	case status.IsFinalized:
		heading = fmt.Sprintf("finalized at %s", status.HomeSite)
	case status.Takeover != nil:
		heading = fmt.Sprintf("%s has TAKEN OVER from %s, which has not rejoined", status.HomeSite, status.Takeover.LostSite)
	case status.IsLinkUp:
		heading = fmt.Sprintf("migration state at %s, link up", status.HomeSite)
	}
	return fmt.Sprintf("%s\nbatches:   %s\nresources: %s\n", heading,
		cmp.Or(formatCounts(states, batchProblems), "none; run `siteshift plan`, then `siteshift apply`"),
		cmp.Or(formatCounts(owners, resourceProblems), "none"))
}

// formatCounts counts the equal labels of each group, as in "2 moved, 1 pending; 1 NOT REVERSIBLE".
func formatCounts(groups ...[]string) string {
	var groupTexts []string
	for _, labels := range groups {
		counts := map[string]int{}
		for _, label := range labels {
			counts[label]++
		}
		var texts []string
		for _, label := range slices.Sorted(maps.Keys(counts)) {
			texts = append(texts, fmt.Sprintf("%d %s", counts[label], label))
		}
		if len(texts) > 0 {
			groupTexts = append(groupTexts, strings.Join(texts, ", "))
		}
	}
	return strings.Join(groupTexts, "; ")
}

func hasWritableReplica(resource api.ResourceStatus) bool {
	return resource.Primary != "" && slices.ContainsFunc(resource.Replicas, func(replica api.ReplicaStatus) bool { return replica.Writable })
}

func (r statusReport) writeText(writer io.Writer) {
	fmt.Fprint(writer, r.summary)
	tables := []rankedTable{r.buildBatchTable(), r.buildNoteTable(), r.buildResourceTable(), r.buildReplicaTable(), r.buildExternalTable(), r.buildJobTable()}
	isShortened := writeProblems(writer, r.Problems, r.showsAll)
	for _, table := range append(tables, r.buildLinkTables()...) {
		isShortened = table.writeRows(writer, r.showsAll) || isShortened
	}
	if len(r.AuditLog) > 0 {
		fmt.Fprintln(writer)
	}
	for _, event := range r.AuditLog {
		fmt.Fprintln(writer, formatEvent(event))
	}
	hasHazard := slices.ContainsFunc(r.Batches, func(batch api.BatchStatus) bool { return batch.RollbackHazard != "" })
	if r.IsLinkUp && !r.IsFinalized && r.Takeover == nil && !hasHazard && slices.ContainsFunc(r.Batches, func(batch api.BatchStatus) bool { return batch.Weight > 0 && batch.State != api.BatchFinalized }) {
		fmt.Fprintln(writer, "\n`siteshift batch rollback BATCH` brings a batch back")
	}
	if isShortened {
		fmt.Fprintln(writer, "\n`siteshift status NAME` and `siteshift status --all` show what is omitted here")
	}
}

// buildBatchTable ranks a settled batch by its distance from the first one that has not moved.
func (r statusReport) buildBatchTable() rankedTable {
	table := rankedTable{header: "BATCH\tSTATE\tWEIGHT\tEFFECTIVE\tREVERSIBLE\tERRORS\tNEXT ACTION"}
	nextIndex := slices.IndexFunc(r.Batches, func(batch api.BatchStatus) bool { return batch.Weight < 100 })
	if nextIndex < 0 {
		nextIndex = len(r.Batches)
	}
	for index, batch := range r.Batches {
		priority, effectiveWeight, reversible := -max(index-nextIndex, nextIndex-index), "-", "yes"
		if batch.EffectiveWeight != nil {
			effectiveWeight = fmt.Sprintf("%.1f%%", *batch.EffectiveWeight)
		}
		switch {
		case r.IsFinalized || batch.State == api.BatchFinalized:
			reversible = "no"
		case batch.IsRejoining:
			reversible = "rejoining"
		case !batch.IsReversible:
			priority, reversible = priority+len(r.Batches), "NO"
		}
		if batch.Blocker != "" || !slices.Contains([]api.BatchState{api.BatchPending, api.BatchMoved, api.BatchFinalized}, batch.State) {
			priority = len(r.Batches) + 1
		}
		table.addRow(priority, "%s\t%s\t%s\t%s\t%s\t%s\t%s", batch.Name, batch.State, r.formatWeight(batch), effectiveWeight, reversible,
			formatErrorRate(batch.RecentTraffic), cmp.Or(batch.NextAction, "-"))
	}
	return table
}

// formatWeight adds each site's acknowledged weight, unless all equal the requested one.
func (r statusReport) formatWeight(batch api.BatchStatus) string {
	var siteWeights []string
	isAcknowledged := true
	for _, site := range r.Sites {
		weight, isKnown := batch.SiteWeights[site.Name]
		isAcknowledged = isAcknowledged && isKnown && weight == batch.Weight
		if isKnown {
			siteWeights = append(siteWeights, fmt.Sprintf("%s %d%%", site.Name, weight))
		} else {
			siteWeights = append(siteWeights, fmt.Sprintf("%s unknown", site.Name))
		}
	}
	if isAcknowledged {
		return fmt.Sprintf("%d%%", batch.Weight)
	}
	return fmt.Sprintf("%d%% (%s)", batch.Weight, strings.Join(siteWeights, ", "))
}

func formatErrorRate(traffic api.RecentTraffic) string {
	total := traffic.Source.Add(traffic.Target)
	if total.RequestCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(total.ErrorCount)/float64(total.RequestCount))
}

// rankResource is 0 for a healthy resource, and highest for one that is not writable.
func rankResource(resource api.ResourceStatus) int {
	if resource.GetUnmanagedState() != "" {
		return 1
	}
	if !hasWritableReplica(resource) {
		return resource.ReplicaCount + 2
	}
	return resource.ReplicaCount - resource.HealthyReplicaCount + min(len(resource.Blockers), 1)
}

// buildResourceTable ranks healthy resources as their batches are ranked.
func (r statusReport) buildResourceTable() rankedTable {
	batchOf, priorities := map[string]string{}, map[string]int{}
	for index, row := range r.buildBatchTable().rows {
		for _, name := range r.Batches[index].Resources {
			batchOf[name], priorities[name] = r.Batches[index].Name, row.priority-len(r.Batches)-1
		}
	}
	table := rankedTable{header: "RESOURCE\tKIND\tOWNER\tEPOCH\tPRIMARY\tHEALTHY\tBATCH"}
	for _, resource := range r.Resources {
		primary, health := cmp.Or(resource.Primary, "NONE"), fmt.Sprintf("%d/%d", resource.HealthyReplicaCount, resource.ReplicaCount)
		if state := resource.GetUnmanagedState(); state != "" {
			primary, health = "("+state.Describe()+")", "-"
		} else if resource.Primary != "" && !hasWritableReplica(resource) {
			primary += " (UNAVAILABLE)"
		}
		table.addRow(cmp.Or(rankResource(resource), priorities[resource.Name]), "%s\t%s\t%s\t%d\t%s\t%s\t%s",
			resource.Name, resource.Kind, resource.Owner, resource.Epoch,
			primary, health, cmp.Or(batchOf[resource.Name], "-"))
	}
	return table
}

func (r statusReport) buildReplicaTable() rankedTable {
	table := rankedTable{header: "REPLICA OF\tAGENT\tSITE\tSTATE\tPOSITION"}
	if !r.showsReplicas {
		return table
	}
	for _, resource := range r.Resources {
		for _, replica := range slices.Concat(resource.Replicas, resource.ReadReplicas) {
			position := "-"
			if replica.Position != (domain.Position{}) {
				position = replica.Position.String()
			}
			table.addRow(0, "%s\t%s\t%s\t%s\t%s", resource.Name, replica.Agent, replica.Site, describeReplicaState(resource, replica), position)
		}
	}
	return table
}

func describeReplicaState(resource api.ResourceStatus, replica api.ReplicaStatus) string {
	switch {
	case replica.Writable:
		return "primary"
	case replica.Healthy && replica.IsReadReplica:
		return "read replica"
	case replica.Healthy:
		return "standby"
	case resource.GetUnmanagedState() != "":
		return replica.Management.Describe()
	case resource.IsRejoining && replica.Site != resource.Owner:
		return "rejoining"
	default:
		return "UNHEALTHY"
	}
}

func (r statusReport) buildExternalTable() rankedTable {
	table := rankedTable{header: "EXTERNAL RESOURCE\tOWNER\tEPOCH\tSTEP\tLAST FAILURE"}
	for _, resource := range r.ExternalResources {
		priority := 0
		if resource.Step != "" {
			priority = 1
		}
		table.addRow(priority, "%s\t%s\t%d\t%s\t%s", resource.Name, cmp.Or(resource.Owner, "unknown"), resource.Epoch, cmp.Or(resource.Step, "-"), cmp.Or(resource.Failure, "-"))
	}
	return table
}

func (r statusReport) buildJobTable() rankedTable {
	table := rankedTable{header: "JOB\tACTIVE SITE\tEPOCH"}
	for _, job := range r.Jobs {
		priority := 0
		if job.ActiveSite == "" {
			priority = 1
		}
		table.addRow(priority, "%s\t%s\t%d", job.Name, cmp.Or(job.ActiveSite, "-"), job.Epoch)
	}
	return table
}

// buildNoteTable lists what is not a problem, from the widest effect to the narrowest. With showsAll, it
// adds the blockers behind the resources' problems.
func (r statusReport) buildNoteTable() rankedTable {
	const clusterPriority, batchPriority = 100, 7
	table := rankedTable{header: "NOTES"}
	addNote := func(priority int, subject, note string) {
		if note != "" {
			table.addRow(priority, "%s: %s", subject, note)
		}
	}
	if r.Mode == api.ModePaused {
		addNote(clusterPriority, "migration", "paused; `siteshift migrate resume` continues it")
	} else {
		addNote(clusterPriority, "migration", string(r.Mode))
	}
	if r.IsSourceRefusing {
		addNote(clusterPriority, "rehearsal", "the source site refuses all traffic; `siteshift rehearse stop` ends that")
	}
	for _, batch := range r.Batches {
		if batch.HasRunningCommand && batch.State != api.BatchSplit {
			addNote(batchPriority, batch.Name, batch.Blocker)
		}
		addNote(0, batch.Name, batch.EffectiveWeightReason)
	}
	resources := slices.DeleteFunc(slices.Clone(r.Resources), func(resource api.ResourceStatus) bool {
		return !r.showsAll && (resource.Condition.IsProblem() || !r.IsLinkUp && !r.IsFinalized)
	})
	// Of the resources that have the same blocker, the first reports it.
	resourceCounts := map[string]int{}
	for _, resource := range resources {
		for _, blocker := range resource.Blockers {
			resourceCounts[blocker]++
		}
	}
	for _, resource := range slices.SortedStableFunc(slices.Values(resources), func(x, y api.ResourceStatus) int { return rankResource(y) - rankResource(x) }) {
		// Each resource gets one note before any gets a second.
		priority := rankResource(resource)
		for index, blocker := range resource.Blockers {
			if count := resourceCounts[blocker]; r.showsAll || count == 1 {
				addNote(priority, resource.Name, blocker)
			} else if count > 1 {
				addNote(rankResource(resource), fmt.Sprintf("%s and %d more", resource.Name, count-1), blocker)
			}
			priority, resourceCounts[blocker] = -index, 0
		}
	}
	for _, note := range describeRouting(r.Status) {
		table.addRow(0, "%s", note)
	}
	return table
}
