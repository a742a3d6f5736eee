// Package snapshot distributes a site's dynamic state: control nodes turn successive snapshots into
// deltas with Diff, and proxies and agents reassemble them with Watch. Snapshots are immutable and
// may share their maps and plan, so no caller may modify one.
package snapshot

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"siteshift.example/siteshift/api"
)

// Diff returns the delta that Merge applies to previous to obtain next. A delta cannot remove the
// plan, the affinity corrections, the pinning policy, a service, a route or a record, nor a weight while
// there is no plan.
func Diff(previous, next api.Snapshot) api.Snapshot {
	delta := api.Snapshot{
		Weights:   diffEntries(previous.Weights, next.Weights),
		Routes:    diffEntries(previous.Routes, next.Routes),
		Records:   diffEntries(previous.Records, next.Records),
		Instances: DiffInstances(previous, next),
	}
	delta.ExternalRoutes = diffEntries(previous.ExternalRoutes, next.ExternalRoutes)
	delta.ResourceWeights = diffEntries(previous.ResourceWeights, next.ResourceWeights)
	if !reflect.DeepEqual(previous.Affinity, next.Affinity) {
		delta.Affinity = next.Affinity
	}
	if !reflect.DeepEqual(previous.Pinning, next.Pinning) {
		delta.Pinning = next.Pinning
	}
	if !reflect.DeepEqual(previous.Plan, next.Plan) || hasRemovedKey(previous.Weights, next.Weights) {
		delta.Plan, delta.Weights = next.Plan, next.Weights
	}
	if next.RoutingVersion != previous.RoutingVersion || delta.Plan != nil || len(delta.Weights) > 0 {
		delta.RoutingVersion, delta.IsRefusing, delta.RefusalDeadline, delta.Steps = next.RoutingVersion, next.IsRefusing, next.RefusalDeadline, next.Steps
	}
	return delta
}

// DiffInstances returns the instances of the services for which next differs from previous.
func DiffInstances(previous, next api.Snapshot) map[string][]string {
	// Most changes leave the map of instances itself unchanged.
	if reflect.ValueOf(previous.Instances).UnsafePointer() == reflect.ValueOf(next.Instances).UnsafePointer() {
		return nil
	}
	return diffEntriesFunc(previous.Instances, next.Instances, func(first, second []string) bool {
		// An unchanged service keeps its slice, whose elements then need not be loaded.
		return len(first) == len(second) && (len(first) == 0 || &first[0] == &second[0] || slices.Equal(first, second))
	})
}

// Merge returns base with delta applied. It modifies neither argument.
func Merge(base, delta api.Snapshot) api.Snapshot {
	if delta.RoutingVersion != 0 {
		base.RoutingVersion, base.IsRefusing, base.RefusalDeadline, base.Steps = delta.RoutingVersion, delta.IsRefusing, delta.RefusalDeadline, delta.Steps
	}
	if delta.Plan != nil {
		base.Plan, base.Weights = delta.Plan, nil
	}
	base.Affinity = cmp.Or(delta.Affinity, base.Affinity)
	base.Pinning = cmp.Or(delta.Pinning, base.Pinning)
	base.Instances = mergeEntries(base.Instances, delta.Instances)
	base.Weights = mergeEntries(base.Weights, delta.Weights)
	base.Routes = mergeEntries(base.Routes, delta.Routes)
	base.ExternalRoutes = mergeEntries(base.ExternalRoutes, delta.ExternalRoutes)
	base.Records = mergeEntries(base.Records, delta.Records)
	base.ResourceWeights = mergeEntries(base.ResourceWeights, delta.ResourceWeights)
	return base
}

// IsEmpty reports whether delta changes nothing, as a heartbeat does.
func IsEmpty(delta api.Snapshot) bool {
	return delta.RoutingVersion == 0 && delta.Plan == nil && delta.Affinity == nil && delta.Pinning == nil &&
		len(delta.Instances)+len(delta.Weights)+len(delta.Routes)+len(delta.ExternalRoutes)+len(delta.Records)+len(delta.ResourceWeights) == 0
}

func diffEntries[Value comparable](previous, next map[string]Value) map[string]Value {
	return diffEntriesFunc(previous, next, func(first, second Value) bool { return first == second })
}

func diffEntriesFunc[Value any](previous, next map[string]Value, isEqual func(first, second Value) bool) map[string]Value {
	var changed map[string]Value
	for key, value := range next {
		if previousValue, found := previous[key]; found && isEqual(previousValue, value) {
			continue
		}
		if changed == nil {
			changed = map[string]Value{}
		}
		changed[key] = value
	}
	return changed
}

func hasRemovedKey[Value any](previous, next map[string]Value) bool {
	for key := range previous {
		if _, found := next[key]; !found {
			return true
		}
	}
	return false
}

func mergeEntries[Value any](base, changed map[string]Value) map[string]Value {
	if len(changed) == 0 {
		return base
	}
	if len(base) == 0 {
		return changed
	}
	merged := maps.Clone(base)
	maps.Copy(merged, changed)
	return merged
}
