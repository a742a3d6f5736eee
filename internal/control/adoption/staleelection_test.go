package adoption

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// describeProblems calls the agents of replicas 0, 1 and so on.
func describeProblems(kind domain.ResourceKind, replicas ...api.Inspection) string {
	for index := range replicas {
		replicas[index].Agent = strconv.Itoa(index)
	}
	return strings.Join(buildPlan(inventory.Resource{Kind: kind}, replicas, false).Problems, "\n")
}

func buildDetachedReplica(server api.ServerState) api.Inspection {
	return api.Inspection{Management: api.ManagementDetached, Server: server, DetachedPrimary: "0", HighestEpoch: 4}
}

func TestADetachedResourceIsNotAdoptedWithoutItsPrimary(t *testing.T) {
	stopped, empty := buildDetachedReplica(api.ServerStopped), buildDetachedReplica(api.ServerEmpty)
	managed := api.Inspection{Management: api.ManagementManaged, MinEpoch: 4}
	for name, replicas := range map[string][]api.Inspection{
		"stopped primary":     {stopped, stopped, managed},
		"replaced primary":    {buildDetachedReplica(api.ServerStandby), stopped, managed},
		"emptied primary":     {empty, empty, managed},
		"no detached replica": {{Management: api.ManagementObserved, Server: api.ServerEmpty, IsRecordDetached: true, HighestEpoch: 4}, managed, managed},
		"undone adoption":     {stopped, stopped, {Management: api.ManagementAdopting, AdoptedPrimary: "replaced", MinEpoch: 5}},
	} {
		for _, kind := range []domain.ResourceKind{domain.KindRedis, domain.KindPostgres} {
			assert.Contains(t, describeProblems(kind, replicas...), "2 still manage replicas that may be outdated", "%s of %s", name, kind)
		}
	}
}

func TestAnotherRedisDoesNotReplaceTheStoppedDetachedPrimary(t *testing.T) {
	primary := buildDetachedReplica(api.ServerPrimary)
	assert.Contains(t, describeProblems(domain.KindRedis, buildDetachedReplica(api.ServerStopped), primary), "the detached primary on 0 is stopped")
	assert.Empty(t, describeProblems(domain.KindRedis, buildDetachedReplica(api.ServerStandby), primary))
}

func TestAnInterruptedSecondAdoptionCanBeRepeated(t *testing.T) {
	stopped, empty := buildDetachedReplica(api.ServerStopped), buildDetachedReplica(api.ServerEmpty)
	readopted := api.Inspection{Management: api.ManagementManaged, MinEpoch: 5}
	for name, replicas := range map[string][]api.Inspection{
		"owning site":            {{Management: api.ManagementManaged, IsAtOwningSite: true}, stopped, stopped},
		"attached primary":       {{Management: api.ManagementAdopting, AdoptedPrimary: "0"}, stopped, {Management: api.ManagementManaged}},
		"adopted stopped server": {readopted, empty, empty},
		"adopted empty replica":  {stopped, readopted, empty},
	} {
		assert.Empty(t, describeProblems(domain.KindPostgres, replicas...), name)
	}
}
