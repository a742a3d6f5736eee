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
		if states = append(states, string(batch.State)); !batch.IsReversible && !batch.IsRejoining && !status.IsFinalized {
			batchProblems = append(batchProblems, "NOT REVERSIBLE")
		}
	}
	for _, resource := range status.Resources {
		owners = append(owners, "at "+string(resource.Owner))
		switch state := resource.GetUnmanagedState(); {
		case state != "":
			resourceProblems = append(resourceProblems, state.Describe())
		case !hasWritableReplica(resource):
			resourceProblems = append(resourceProblems, "UNWRITABLE OR UNREACHABLE")
		case resource.IsRejoining:
			resourceProblems = append(resourceProblems, "rejoining after a handoff")
		case resource.HealthyReplicaCount < resource.ReplicaCount:
			resourceProblems = append(resourceProblems, "with unhealthy replicas")
		}
	}
	heading := fmt.Sprintf("migration state at %s, link DOWN", status.HomeSite)
	if status.IsFinalized {
		heading = fmt.Sprintf("finalized at %s", status.HomeSite)
	} else if status.IsLinkUp {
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
	tables := []rankedTable{r.buildBatchTable(), r.buildNoteTable(), r.buildResourceTable(), r.buildReplicaTable(), r.buildJobTable()}
	isShortened := false
	for _, table := range append(tables, r.buildLinkTables()...) {
		isShortened = table.writeRows(writer, r.showsAll) || isShortened
	}
	if len(r.AuditLog) > 0 {
		fmt.Fprintln(writer)
	}
	for _, event := range r.AuditLog {
		fmt.Fprintln(writer, formatEvent(event))
	}
	if !r.IsLinkUp && slices.ContainsFunc(r.Batches, func(batch api.BatchStatus) bool { return batch.State == api.BatchMoved }) {
		fmt.Fprintln(writer, "\ndo not roll back a moved batch while the link is down: its traffic would return without its data")
	} else if !r.IsFinalized && slices.ContainsFunc(r.Batches, func(batch api.BatchStatus) bool { return batch.Weight > 0 }) {
		fmt.Fprintln(writer, "\n`siteshift batch rollback BATCH` brings a batch back")
	}
	if isShortened {
		fmt.Fprintln(writer, "\n`siteshift status NAME` and `siteshift status --all` show what is omitted here")
	}
}

// buildBatchTable ranks a settled batch by its distance from the first one that has not moved.
func (r statusReport) buildBatchTable() rankedTable {
	table := rankedTable{header: "BATCH\tSTATE\tWEIGHT\tEFFECTIVE\tREVERSIBLE\tNEXT ACTION"}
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
		case r.IsFinalized:
			reversible = "no"
		case batch.IsRejoining:
			reversible = "rejoining"
		case !batch.IsReversible:
			priority, reversible = priority+len(r.Batches), "NO"
		}
		if batch.Blocker != "" || !slices.Contains([]api.BatchState{api.BatchPending, api.BatchMoved, api.BatchFinalized}, batch.State) {
			priority = len(r.Batches) + 1
		}
		table.addRow(priority, "%s\t%s\t%d%%\t%s\t%s\t%s", batch.Name, batch.State, batch.Weight, effectiveWeight, reversible, cmp.Or(batch.NextAction, "-"))
	}
	return table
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
		table.addRow(cmp.Or(rankResource(resource), priorities[resource.Name]), "%s\t%s\t%s\t%d\t%s\t%s\t%s", resource.Name, resource.Kind, resource.Owner, resource.Epoch,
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
		for _, replica := range resource.Replicas {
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

// buildNoteTable lists what blocks or endangers the migration, from the widest effect to the narrowest.
func (r statusReport) buildNoteTable() rankedTable {
	const clusterPriority, batchPriority = 100, 6
	table := rankedTable{header: "NOTES"}
	addNote := func(priority int, subject, note string) {
		if note != "" {
			table.addRow(priority, "%s: %s", subject, note)
		}
	}
	addNote(clusterPriority, "control", r.Blocker)
	if r.Mode == api.ModePaused {
		addNote(clusterPriority, "migration", "paused; `siteshift migrate resume` continues it")
	} else {
		addNote(clusterPriority, "migration", string(r.Mode))
	}
	if r.IsSourceDark {
		addNote(clusterPriority, "rehearsal", "the source site refuses all traffic; `siteshift rehearse stop` ends that")
	}
	addNote(clusterPriority, "control nodes that are down, cut off or rejoining", strings.Join(r.UnavailableControls, ", "))
	for _, batch := range r.Batches {
		addNote(batchPriority+1, batch.Name, batch.Blocker)
		if !r.IsFinalized && !batch.IsRejoining {
			addNote(batchPriority, batch.Name+" is not reversible", strings.Join(batch.IrreversibleReasons, "; "))
		}
		addNote(0, batch.Name, batch.EffectiveWeightReason)
	}
	// A failed agent gives all its resources the same blocker, which the first of them reports.
	resourceCounts := map[string]int{}
	for _, resource := range r.Resources {
		for _, blocker := range resource.Blockers {
			resourceCounts[blocker]++
		}
	}
	for _, resource := range slices.SortedStableFunc(slices.Values(r.Resources), func(x, y api.ResourceStatus) int { return rankResource(y) - rankResource(x) }) {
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
