package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestTheStatusOfAnUnmanagedResourceSaysThatTheProxiesCarryItsSessions(t *testing.T) {
	for _, management := range []api.ManagementState{api.ManagementObserved, api.ManagementDetached} {
		resource := api.ResourceStatus{Name: "orders", Replicas: []api.ReplicaStatus{{Management: management}}}
		summarizeUnadopted(&resource)
		require.Len(t, resource.Blockers, 1)
		require.Contains(t, resource.Blockers[0], "the proxies and agents still carry")
	}
}
