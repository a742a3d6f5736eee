package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// maxLag is the replication lag above which a resource has a problem.
const maxLag = 30 * time.Second

// symptomKey is what the resources of one problem have in common.
type symptomKey struct {
	kind  api.ProblemKind
	site  domain.Site
	label string
	// nextAction is empty if the action is to start the symptoms' agents.
	nextAction string
}

// symptom is one problem of one resource.
type symptom struct {
	symptomKey
	detail string
	agents []string
}

// diagnoseResources makes one problem of the resources that have the same symptom.
func (d diagnoser) diagnoseResources() {
	var keys []symptomKey
	problems := map[symptomKey]*api.Problem{}
	for index := range d.Resources {
		resource := &d.Resources[index]
		var symptoms []symptom
		resource.Condition, symptoms = d.diagnoseResource(*resource)
		for _, found := range symptoms {
			problem := problems[found.symptomKey]
			if problem == nil {
				problem = &api.Problem{Kind: found.kind, Site: found.site, Detail: found.detail}
				problems[found.symptomKey] = problem
				keys = append(keys, found.symptomKey)
			}
			problem.Resources = append(problem.Resources, resource.Name)
			problem.Nodes = append(problem.Nodes, found.agents...)
		}
	}
	for _, key := range keys {
		problem := problems[key]
		slices.Sort(problem.Nodes)
		problem.Nodes = slices.Compact(problem.Nodes)
		problem.Title = formatSubject("resource", problem.Resources) + " " + key.label
		problem.Detail = cmp.Or(joinOmittedNames(problem.Resources), problem.Detail)
		problem.NextAction = fmt.Sprintf("%s; see `siteshift status %s`", key.nextAction, problem.Resources[0])
		if key.nextAction == "" {
			problem.NextAction = "start " + joinNames(problem.Nodes)
		}
		d.addProblem(*problem)
	}
}

// diagnoseResource returns the resource's symptoms, the worst first. That one is also its condition.
func (d diagnoser) diagnoseResource(resource api.ResourceStatus) (api.Condition, []symptom) {
	blockers := strings.Join(resource.Blockers, "; ")
	if state := resource.GetUnmanagedState(); state != "" {
		return api.Condition{Severity: api.SeverityNeutral, Label: state.Describe(), Detail: blockers}, nil
	}
	if slices.ContainsFunc(d.Sites, func(site api.SiteStatus) bool { return site.Name == resource.Owner && !site.IsReporting }) {
		// The problem of the link covers it. The resource may well be writable.
		return api.Condition{Severity: api.SeverityWarning, Label: "unknown", Detail: fmt.Sprintf("no control node of %s is reachable", resource.Owner)}, nil
	}
	var primary api.ReplicaStatus
	var copies []api.CopyStatus
	for _, replica := range resource.Replicas {
		copies = append(copies, replica.Copies...)
		if replica.Writable {
			primary = replica
		}
	}
	var symptoms []symptom
	if primary.Writable {
		isSeeding := len(copies) > 0
		symptoms = slices.Concat(d.checkMajority(resource), checkHosts(resource),
			d.checkReplication(resource, primary, isSeeding), d.checkRedundancy(resource, isSeeding), d.checkFindings(resource, primary))
	} else {
		symptoms = []symptom{d.explainUnwritable(resource, blockers)}
	}
	if primary.IsDiskFull {
		symptoms = append(checkDisks(resource), symptoms...)
	} else {
		symptoms = append(symptoms, checkDisks(resource)...)
	}
	switch {
	case len(symptoms) > 0:
		return api.Condition{Severity: GetSeverity(symptoms[0].kind), Label: symptoms[0].label, Detail: symptoms[0].detail}, symptoms
	case d.isLinkDown():
		// The problem of the link covers it. A stream's own failure shows only after its timeout.
		return api.Condition{Severity: api.SeverityWarning, Label: "replication unknown", Detail: "the sites' control nodes cannot reach each other"}, nil
	case len(copies) > 0:
		return api.Condition{Severity: api.SeverityActive, Label: "seeding", Detail: cmp.Or(copies[0].Blocker, copies[0].Reason)}, nil
	case resource.IsRejoining:
		return api.Condition{Severity: api.SeverityActive, Label: "rejoining", Detail: blockers}, nil
	default:
		return api.Condition{Severity: api.SeverityGood, Label: "healthy", Detail: cmp.Or(primary.Replication, &api.ReplicationStatus{}).HandoffBlocker}, nil
	}
}

// explainUnwritable prefers the agents that are down to blockers, which then only report failed connections.
func (d diagnoser) explainUnwritable(resource api.ResourceStatus, blockers string) symptom {
	if resource.IsReleased && d.isLinkDown() {
		const nextAction = "restore the link, or carry the records with `siteshift record export` and `siteshift record import`"
		return symptom{symptomKey{api.ProblemReleaseStuck, resource.Owner, "released without a verdict", nextAction}, "writes wait or fail", nil}
	}
	key := symptomKey{api.ProblemResourceNotWritable, resource.Owner, "not writable", "if this outlasts a failover or a handoff, remove the blocker"}
	return d.attributeToDownAgents(resource, symptom{symptomKey: key, detail: blockers})
}

// attributeToDownAgents replaces the detail and the action of found, if the resource has agents that are down at its site.
func (d diagnoser) attributeToDownAgents(resource api.ResourceStatus, found symptom) symptom {
	for _, agent := range resource.UnreachableAgents {
		if d.siteOfDownAgent[agent] == found.site {
			found.agents = append(found.agents, agent)
		}
	}
	if len(found.agents) > 0 {
		found.nextAction, found.detail = "", "agents that are down or unreachable: "+joinNames(found.agents)
	}
	return found
}

// checkMajority covers a writable primary whose commits wait, because too few standbys of its site follow it. Unreachable
// agents alone prove nothing, since the primary's lease comes from one of them.
func (d diagnoser) checkMajority(resource api.ResourceStatus) []symptom {
	var needed []string
	healthyCount := 0
	for _, replica := range resource.Replicas {
		switch {
		case replica.Site != resource.Owner:
		case replica.Healthy:
			healthyCount++
		default:
			needed = append(needed, replica.Agent)
		}
	}
	if len(needed) == 0 || resource.IsCache {
		return nil
	}
	key := symptomKey{api.ProblemResourceNotWritable, resource.Owner, "unable to save writes", "start or repair the standbys at " + string(resource.Owner)}
	needed = append(needed, d.attributeToDownAgents(resource, symptom{symptomKey: key}).agents...)
	if healthyCount > len(needed) {
		return nil
	}
	return []symptom{{key, "every commit waits for the replicas on " + joinNames(needed), needed}}
}

func checkDisks(resource api.ResourceStatus) (symptoms []symptom) {
	for _, replica := range resource.Replicas {
		if replica.IsDiskFull {
			key := symptomKey{api.ProblemDiskFull, replica.Site, "out of disk space on " + replica.Agent, "free or extend the disk of " + replica.Agent}
			detail := "that replica cannot become the primary"
			if replica.Writable {
				detail = "writes fail or are about to"
			}
			symptoms = append(symptoms, symptom{key, detail, []string{replica.Agent}})
		}
	}
	return symptoms
}

func checkHosts(resource api.ResourceStatus) (symptoms []symptom) {
	for _, replica := range resource.Replicas {
		if slowness := replica.SlowHost; slowness != nil {
			nextAction := fmt.Sprintf("check the %s of %s; a primary whose clients wait leaves by itself", slowness.Component, replica.Agent)
			key := symptomKey{api.ProblemHostSlow, replica.Site, "on the slow host " + replica.Agent, nextAction}
			symptoms = append(symptoms, symptom{key, slowness.Detail, []string{replica.Agent}})
		}
	}
	return symptoms
}

func (d diagnoser) checkReplication(resource api.ResourceStatus, primary api.ReplicaStatus, isSeeding bool) []symptom {
	stream := primary.Replication
	if stream == nil || d.IsFinalized || resource.IsFinalized || resource.IsRejoining || stream.IsStreaming && stream.Lag <= maxLag || !stream.IsStreaming && isSeeding {
		return nil
	}
	key := symptomKey{api.ProblemReplicationLag, resource.Owner, "lagging", "if the lag grows, stop bulk writes and other traffic on the link"}
	if !stream.IsStreaming {
		key.label, key.nextAction = "not replicating", "repair the replicas at the other site"
	}
	if d.Takeover != nil && !stream.IsStreaming {
		key.nextAction = describeRejoin(d.Takeover.LostSite)
	} else if d.isLinkDown() {
		key.nextAction = "restore the link"
	}
	return []symptom{{symptomKey: key, detail: fmt.Sprintf("the other site is %s behind", stream.Lag.Round(time.Second))}}
}

// checkRedundancy exempts the follower site's replicas while they are seeded or rejoin, unless their agent is down.
func (d diagnoser) checkRedundancy(resource api.ResourceStatus, isSeeding bool) (symptoms []symptom) {
	blockers := map[domain.Site][]string{}
	for _, agent := range resource.UnreachableAgents {
		if site, isDown := d.siteOfDownAgent[agent]; isDown {
			blockers[site] = nil
		}
	}
	for _, replica := range slices.Concat(resource.Replicas, resource.ReadReplicas) {
		// A running read replica falls behind whenever its replay waits for a dump.
		isHealthy := replica.Healthy || replica.IsReadReplica && replica.PID != 0
		if !isHealthy && (replica.Site == resource.Owner || !isSeeding && !resource.IsRejoining) {
			blockers[replica.Site] = append(blockers[replica.Site], replica.Agent+": "+cmp.Or(replica.Blocker, "its server is stopped, does not answer, or has no stream"))
		}
	}
	for _, site := range slices.Sorted(maps.Keys(blockers)) {
		key := symptomKey{api.ProblemRedundancyLost, site, "degraded at " + string(site), "wait for the agents to repair the replicas, unless a blocker names a host"}
		if d.Takeover != nil && d.Takeover.LostSite == site {
			key.nextAction = describeRejoin(site)
		}
		symptoms = append(symptoms, d.attributeToDownAgents(resource, symptom{symptomKey: key, detail: strings.Join(blockers[site], "; ")}))
	}
	return symptoms
}

func (d diagnoser) checkFindings(resource api.ResourceStatus, primary api.ReplicaStatus) []symptom {
	var findings []string
	for _, finding := range primary.Findings {
		if finding.Blocking {
			findings = append(findings, finding.String())
		}
	}
	if len(findings) == 0 || d.IsFinalized || resource.IsFinalized {
		return nil
	}
	key := symptomKey{api.ProblemHandoffBlocked, resource.Owner, "blocked from handoff", "apply the remedy of each finding"}
	return []symptom{{symptomKey: key, detail: strings.Join(findings, "; ")}}
}
