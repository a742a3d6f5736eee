package control

import (
	"context"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/monitoring"
)

// Every control node exports these.
var (
	leaderMetric     = monitoring.NewGauge("control_leader", "1 on the leader of the site store.")
	revisionMetric   = monitoring.NewGauge("control_store_revision", "Revision of the site store that the node has applied.")
	linkUpMetric     = monitoring.NewGauge("link_up", "1 while the site hears the other site's control nodes.")
	credentialMetric = monitoring.NewGauge("credential_expiry_timestamp_seconds",
		"Expiry of the certificate of a holder other than a node.", "holder", "holder_role")
)

// Only the leader of each site exports these, since they need an answer from every agent.
var (
	problemMetric         = monitoring.NewGauge("problem", "1 for each problem that status lists.", "kind", "severity", "batch", "resource", "host")
	weightMetric          = monitoring.NewGauge("batch_weight_ratio", "Requested share of sessions at the target site.", "batch")
	effectiveWeightMetric = monitoring.NewGauge("batch_effective_weight_ratio",
		"Share of calls that the target site served since the last routing change.", "batch")
	batchStateMetric   = monitoring.NewGauge("batch_state", "1 for the batch's current state.", "batch", "state")
	reversibleMetric   = monitoring.NewGauge("batch_reversible", "1 if nothing is known that would keep a rollback from completing.", "batch")
	ownedMetric        = monitoring.NewGauge("resource_owned", "1 if this site owns the resource.", "resource")
	epochMetric        = monitoring.NewGauge("resource_epoch", "Epoch of the resource's owner.", "resource")
	replicaCountMetric = monitoring.NewGauge("resource_replicas", "Replicas that the inventory places at this site.", "resource")
	healthyCountMetric = monitoring.NewGauge("resource_healthy_replicas", "Healthy replicas at this site.", "resource")
	holdMetric         = monitoring.NewGauge("resource_last_hold_seconds", "Time for which the resource's most recent handoff held writes.", "resource")

	webhookFailureMetric = monitoring.NewGauge("webhook_failing_seconds", "Time for which the leader's deliveries to a webhook have been failing.", "destination")
)

// nodeMonitor implements monitoring.Node, also while the node has no store member.
type nodeMonitor struct {
	router     *memberRouter
	credential *identity.Identity
}

func (m nodeMonitor) CheckReadiness() error {
	member, err := m.router.getMember()
	if err == nil && !member.node.hasQuorum.Load() {
		return errQuorumLost
	}
	return err
}

func (m nodeMonitor) CollectMetrics(ctx context.Context, scrape monitoring.Scrape) {
	expiries := map[identity.Subject]time.Time{}
	for _, credential := range m.credential.GetTrust().Credentials {
		if !credential.Role.IsNode() && credential.Generation > 0 && credential.IsUsable() && credential.ExpiresAt.After(expiries[credential.Subject]) {
			expiries[credential.Subject] = credential.ExpiresAt
		}
	}
	for subject, expiry := range expiries {
		scrape.AddValue(credentialMetric, float64(expiry.Unix()), subject.Name, string(subject.Role))
	}
	if member, err := m.router.getMember(); err == nil {
		member.node.collectMetrics(ctx, scrape)
	}
}

func (n *node) collectMetrics(ctx context.Context, scrape monitoring.Scrape) {
	current, isLeader := n.views.GetLatest(), n.store.IsLeader()
	scrape.AddFlag(leaderMetric, isLeader)
	scrape.AddValue(revisionMetric, float64(current.Revision))
	if _, isLinkUp := n.reports.GetPeerReport(); !current.State.Migration.IsFinalized {
		scrape.AddFlag(linkUpMetric, isLinkUp)
	}
	if !isLeader {
		return
	}
	n.collectWebhookMetrics(scrape)
	// IsForwarded selects this site's own view. A node without a quorum has none, and is not ready.
	status, err := n.getStatus(ctx, &api.GetStatusRequest{IsForwarded: true, IncludeAuditLog: true})
	if err != nil {
		return
	}
	collectBatchMetrics(scrape, status)
	collectProblemMetrics(scrape, status)
	for _, resource := range status.Resources {
		if record := current.Records[n.self.Site][resource.Name]; record.Initialized && !record.Detached {
			n.collectResourceMetrics(scrape, resource)
		}
	}
}

// collectProblemMetrics omits the problems of the other site, whose own leader exports them.
func collectProblemMetrics(scrape monitoring.Scrape, status *api.Status) {
	series := map[[5]string]bool{}
	for _, problem := range status.Problems {
		if problem.Site != "" && problem.Site != status.Site {
			continue
		}
		kind, severity := string(problem.Kind), string(problem.Severity)
		for _, batch := range problem.Batches {
			series[[5]string{kind, severity, batch, ""}] = true
		}
		var host string
		if problem.Kind == api.ProblemHostSlow {
			host = problem.Nodes[0]
		}
		for _, resource := range problem.Resources {
			series[[5]string{kind, severity, "", resource, host}] = true
		}
		if len(problem.Batches)+len(problem.Resources) == 0 {
			series[[5]string{kind, severity}] = true
		}
	}
	for labels := range series {
		scrape.AddValue(problemMetric, 1, labels[:]...)
	}
}

func collectBatchMetrics(scrape monitoring.Scrape, status *api.Status) {
	for _, batch := range status.Batches {
		scrape.AddValue(weightMetric, float64(batch.Weight)/100, batch.Name)
		scrape.AddValue(batchStateMetric, 1, batch.Name, string(batch.State))
		if batch.State != api.BatchFinalized {
			scrape.AddFlag(reversibleMetric, batch.IsReversible, batch.Name)
		}
		if batch.EffectiveWeight != nil {
			scrape.AddValue(effectiveWeightMetric, *batch.EffectiveWeight/100, batch.Name)
		}
	}
	holds := map[string]time.Duration{}
	for _, event := range status.AuditLog {
		if event.Handoff != nil && event.Handoff.HoldDuration > 0 {
			holds[event.Handoff.Resource] = event.Handoff.HoldDuration
		}
	}
	for resource, duration := range holds {
		scrape.AddValue(holdMetric, duration.Seconds(), resource)
	}
}

func (n *node) collectResourceMetrics(scrape monitoring.Scrape, resource api.ResourceStatus) {
	healthyCount := 0
	for _, replica := range resource.Replicas {
		if replica.Site == n.self.Site && replica.Healthy {
			healthyCount++
		}
	}
	definition, _ := n.getInventory().FindResource(resource.Name)
	scrape.AddFlag(ownedMetric, resource.Owner == n.self.Site, resource.Name)
	scrape.AddValue(epochMetric, float64(resource.Epoch), resource.Name)
	scrape.AddValue(replicaCountMetric, float64(len(n.getInventory().ListReplicaAgents(definition, n.self.Site))), resource.Name)
	scrape.AddValue(healthyCountMetric, float64(healthyCount), resource.Name)
}
