package view

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/rollout"
)

// The site's rollout.SiteState is stored in parts, so that a change writes only what it changes. One
// transaction writes StateKey and the changed parts, and the revision of StateKey guards them all.
const (
	StateKey        = "/migration"
	planKey         = StateKey + "/plan"
	operationPrefix = StateKey + "/operations/"
	eventPrefix     = StateKey + "/events/"

	// In singleKeyLayout, StateKey holds the whole state. The next write converts it.
	singleKeyLayout = 1
	// partitionedLayout is the version of this layout.
	partitionedLayout = 2
)

// stateRoot is the value of StateKey. Its FormatVersion is that of the layout.
type stateRoot struct {
	rollout.SiteState
	OperationIDs []string `json:"operation_ids,omitempty"`
}

// StateParts maps each key of the state to a pointer to its decoded value. It is immutable.
type StateParts map[string]any

// SplitState returns state as it is stored.
func SplitState(state rollout.SiteState) StateParts {
	root, migration := &stateRoot{SiteState: state}, state.Migration
	root.FormatVersion, root.Migration.Plan, root.Migration.Operations, root.Migration.AuditLog = partitionedLayout, nil, nil, nil
	parts := StateParts{StateKey: root}
	if migration.Plan != nil {
		parts[planKey] = migration.Plan
	}
	for index := range migration.Operations {
		operation := &migration.Operations[index]
		parts[operationPrefix+operation.Command.ID], root.OperationIDs = operation, append(root.OperationIDs, operation.Command.ID)
	}
	for index := range migration.AuditLog {
		event := &migration.AuditLog[index]
		parts[fmt.Sprintf("%s%020d", eventPrefix, event.Sequence)] = event
	}
	return parts
}

// joinState is the inverse of SplitState.
func (p StateParts) joinState() (rollout.SiteState, error) {
	root, found := p[StateKey].(*stateRoot)
	if !found {
		return rollout.SiteState{}, nil
	}
	state := root.SiteState
	if state.FormatVersion != singleKeyLayout && state.FormatVersion != partitionedLayout {
		return state, fmt.Errorf("the migration state has format_version %d, but this build reads versions %d and %d",
			state.FormatVersion, singleKeyLayout, partitionedLayout)
	}
	state.FormatVersion = rollout.FormatVersion
	if plan, found := p[planKey].(*domain.Plan); found {
		state.Migration.Plan = plan
	}
	for _, id := range root.OperationIDs {
		operation, found := p[operationPrefix+id].(*rollout.Operation)
		if !found {
			return state, fmt.Errorf("the site store lacks operation %q of the migration state", id)
		}
		state.Migration.Operations = append(state.Migration.Operations, *operation)
	}
	for _, key := range slices.Sorted(maps.Keys(p)) {
		if event, isEvent := p[key].(*api.Event); isEvent {
			state.Migration.AuditLog = append(state.Migration.AuditLog, *event)
		}
	}
	return state, nil
}

// ListWrites returns the writes that turn the stored parts p into next.
func (p StateParts) ListWrites(next StateParts) (writes []clientv3.Op, _ error) {
	for key, part := range next {
		if key != StateKey && reflect.DeepEqual(part, p[key]) {
			continue
		}
		encoded, err := json.Marshal(part)
		if err != nil {
			return nil, err
		}
		writes = append(writes, clientv3.OpPut(key, string(encoded)))
	}
	for key := range p {
		if next[key] == nil {
			writes = append(writes, clientv3.OpDelete(key))
		}
	}
	return writes, nil
}

// applyEntries returns the parts that result from entries, whose keys start with StateKey.
func (p StateParts) applyEntries(entries []*mvccpb.KeyValue) (StateParts, error) {
	next := make(StateParts, len(p))
	maps.Copy(next, p)
	for _, entry := range entries {
		key := string(entry.Key)
		switch {
		case len(entry.Value) == 0:
			delete(next, key)
			continue
		case key == planKey:
			next[key] = &domain.Plan{}
		case strings.HasPrefix(key, operationPrefix):
			next[key] = &rollout.Operation{}
		case strings.HasPrefix(key, eventPrefix):
			next[key] = &api.Event{}
		default:
			next[key] = &stateRoot{}
		}
		if err := json.Unmarshal(entry.Value, next[key]); err != nil {
			return nil, fmt.Errorf("decode %s from the site store: %w", key, err)
		}
	}
	return next, nil
}
