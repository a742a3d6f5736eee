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

func TestDetachIsIncompleteIfAnAgentOfTheOtherSiteRefuses(t *testing.T) {
	report := detachReport{&api.DetachResult{Replicas: []api.DetachedReplica{
		{Agent: "first", Primary: "first", Site: "north"}, {Agent: "second", Site: "ridge", Error: "failure"},
	}}}
	require.NoError(t, report.checkCompletion())
	report.Replicas[1].HasRefused = true
	require.ErrorContains(t, report.checkCompletion(), "an agent of site ridge has failed")
}
