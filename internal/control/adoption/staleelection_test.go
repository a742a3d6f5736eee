package adoption

import (
	"testing"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugOneManagedReplicaLetsADetachedResourceBeAdoptedWithoutItsPrimary(t *testing.T) {
	isAccepted := func(kind domain.ResourceKind, firstServer api.ServerState) bool {
		replicas := []api.Inspection{
			{Agent: "0", Management: api.ManagementDetached, Server: firstServer},
			{Agent: "1", Management: api.ManagementDetached, Server: api.ServerStopped},
			{Agent: "2", Management: api.ManagementManaged},
		}
		return len(buildPlan(inventory.Resource{Kind: kind}, replicas, false).Problems) == 0
	}
	knownbug.Expect(t, "L67", isAccepted(domain.KindRedis, api.ServerStopped), "adopt is accepted although the detached primary is stopped")
	knownbug.Expect(t, "L68", isAccepted(domain.KindPostgres, api.ServerStandby), "adopt is accepted although the detached primary's host was replaced")
}
