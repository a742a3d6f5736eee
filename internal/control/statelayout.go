package control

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
// transaction writes stateKey and the changed parts, and the revision of stateKey guards them all.
const (
	stateKey        = "/migration"
	planKey         = stateKey + "/plan"
	operationPrefix = stateKey + "/operations/"
	eventPrefix     = stateKey + "/events/"

	// In singleKeyLayout, stateKey holds the whole state. It is converted once every control node of the
	// site reads partitionedLayout.
	singleKeyLayout   = 1
	partitionedLayout = 2
)

// stateRoot is the value of stateKey. Its FormatVersion is that of the layout.
type stateRoot struct {
	rollout.SiteState
	OperationIDs []string `json:"operation_ids,omitempty"`
}

// stateParts maps each key of the state to a pointer to its decoded value. It is immutable.
type stateParts map[string]any

func splitState(state rollout.SiteState) stateParts {
	root, migration := &stateRoot{SiteState: state}, state.Migration
	root.FormatVersion, root.Migration.Plan, root.Migration.Operations, root.Migration.AuditLog = partitionedLayout, nil, nil, nil
	parts := stateParts{stateKey: root}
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

// buildNextParts returns the parts that store state after p.
func (p stateParts) buildNextParts(state rollout.SiteState, canConvert bool) stateParts {
	if root, found := p[stateKey].(*stateRoot); found && root.FormatVersion == singleKeyLayout && !canConvert {
		state.FormatVersion = singleKeyLayout
		return stateParts{stateKey: &stateRoot{SiteState: state}}
	}
	return splitState(state)
}

// joinState is the inverse of splitState.
func (p stateParts) joinState() (rollout.SiteState, error) {
	root, found := p[stateKey].(*stateRoot)
	if !found {
		return rollout.SiteState{}, nil
	}
	state := root.SiteState
	if state.FormatVersion != singleKeyLayout && state.FormatVersion != partitionedLayout {
		return state, fmt.Errorf("the migration state has format_version %d, but this build reads versions %d and %d", state.FormatVersion, singleKeyLayout, partitionedLayout)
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

// listWrites returns the writes that turn the stored parts p into next.
func (p stateParts) listWrites(next stateParts) (writes []clientv3.Op, _ error) {
	for key, part := range next {
		if key != stateKey && reflect.DeepEqual(part, p[key]) {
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

// applyEntries returns the parts that result from entries, whose keys start with stateKey.
func (p stateParts) applyEntries(entries []*mvccpb.KeyValue) (stateParts, error) {
	next := make(stateParts, len(p))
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
