package snapshot

import (
	"encoding/json"
	"maps"

	"github.com/cespare/xxhash/v2"

	"siteshift.example/siteshift/api"
)

func findShard(service string) uint64 { return xxhash.Sum64String(service) % api.InstanceShardCount }

// ComputeDigests summarizes the parts of current that grow with the number of services.
func ComputeDigests(current api.Snapshot) (digests api.SnapshotDigests) {
	if current.Plan != nil {
		encoded, _ := json.Marshal(current.Plan) // A plan has only types that encode.
		digests.Plan = xxhash.Sum64(encoded)
	}
	var encoded []byte
	for service, addresses := range current.Instances {
		encoded = append(encoded[:0], service...)
		for _, address := range addresses {
			encoded = append(append(encoded, ' '), address...)
		}
		digests.Instances[findShard(service)] += xxhash.Sum64(encoded)
	}
	return digests
}

// OmitKnown returns the first message of a stream: current, whose digests are actual, without what a
// watcher with the digests known already has.
func OmitKnown(current api.Snapshot, actual, known api.SnapshotDigests) api.Snapshot {
	if current.Plan != nil && actual.Plan == known.Plan {
		current.Plan, current.IsPlanOmitted = nil, true
	}
	if actual.Instances == known.Instances {
		current.Instances = nil
	}
	current.Instances = maps.Clone(current.Instances)
	maps.DeleteFunc(current.Instances, func(service string, _ []string) bool {
		shard := findShard(service)
		return actual.Instances[shard] == known.Instances[shard]
	})
	return current
}

// RestoreKnown is the inverse of OmitKnown for a watcher that holds known. It also keeps the instances
// of a service that the sender lacks, as a new site store does until its leader has looked them up.
func RestoreKnown(first, known api.Snapshot) api.Snapshot {
	if first.IsPlanOmitted {
		first.Plan = known.Plan
	}
	return Merge(api.Snapshot{Instances: known.Instances, ExternalRoutes: known.ExternalRoutes}, first)
}
