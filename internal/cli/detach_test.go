package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestDetachSelectsAResourceUntilEveryAgentHasCompletedIt(t *testing.T) {
	detached := []api.ReplicaStatus{{Management: api.ManagementDetached}}
	require.False(t, needsDetach(api.ResourceStatus{Replicas: detached}))
	require.False(t, needsDetach(api.ResourceStatus{Replicas: []api.ReplicaStatus{{Management: api.ManagementObserved}}, UnreachableAgents: []string{"second"}}))
	require.True(t, needsDetach(api.ResourceStatus{Replicas: detached, UnreachableAgents: []string{"second"}}))
	require.True(t, needsDetach(api.ResourceStatus{Replicas: detached, ReadReplicas: []api.ReplicaStatus{{Management: api.ManagementManaged}}}))
	require.True(t, needsDetach(api.ResourceStatus{Replicas: []api.ReplicaStatus{{Management: api.ManagementDetached, Blocker: api.IncompleteDetachBlocker}}}))
}
