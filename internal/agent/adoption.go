package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	observationInterval = 30 * time.Second
	// joinCheckInterval limits how often a replica that its peers expect is inspected.
	joinCheckInterval    = time.Second
	minAutoAdoptionDelay = 50 * time.Millisecond
	inspectionTimeout    = 10 * time.Second
	// commandTimeout limits an adoption or a detach of one replica, which may include a restart.
	commandTimeout    = 10 * time.Minute
	storeAttemptCount = 10
	storeRetryDelay   = 200 * time.Millisecond
)

// adoptionState lets the operator's commands start and stop a replica's node.
type adoptionState struct {
	changed, hasManagedPeer chan struct{}
	lastInspection          atomic.Pointer[api.Inspection]
	autoAdoptionBlocker     atomic.Pointer[string]

	// mutex serializes the commands, and guards stopNode, which returns once the node has stopped.
	mutex    sync.Mutex
	stopNode func()
	// isRetired, which mutex also guards, is set on a replica that a new definition replaces.
	isRetired bool
}

func (r *replica) openManagement() (err error) {
	r.adoption.changed, r.adoption.hasManagedPeer, r.adoption.stopNode = make(chan struct{}, 1), make(chan struct{}, 1), func() {}
	r.forwarding.requested = make(chan struct{}, 1)
	if r.management, err = engine.OpenManagementFile(r.config.Kind, r.placement); err != nil {
		return err
	}
	// adoptAutomatically needs the other agents, and only a replica with a log needs its check.
	marker := r.config.Kind.GetDescriptor().DataMarkerName
	hasLog := marker != "" && files.IsPresent(filepath.Join(r.placement.DataDirectory, marker))
	if r.config.AutoAdopt && r.management.Get().GetState() == api.ManagementObserved && !hasLog {
		return r.management.Update(func(m *engine.Management) { m.IsAdopted = true })
	}
	return nil
}

// run manages the replica while it is adopted and observes it otherwise, until leave is closed.
func (r *replica) run(ctx context.Context, leave <-chan struct{}) {
	defer r.supervisor.engine.Close()
	defer r.drainForwardedSessions(ctx)
	autoAdoptionDelay := minAutoAdoptionDelay
	for isExpected := false; ; {
		if nodeContext, finish := r.prepareNode(ctx, isExpected); finish != nil {
			r.runNode(nodeContext, leave)
			if nodeContext.Err() == nil {
				r.leaveServer(ctx)
			}
			finish()
		}
		hasManagedPeer, timeout := r.adoption.hasManagedPeer, observationInterval
		if r.config.AutoAdopt && r.management.Get().GetState() == api.ManagementObserved {
			hasManagedPeer, timeout = nil, autoAdoptionDelay
			autoAdoptionDelay = min(autoAdoptionDelay*3/2, joinCheckInterval)
		} else if isExpected {
			hasManagedPeer, timeout = nil, joinCheckInterval
		}
		select {
		case <-leave:
			return
		default:
		}
		select {
		case <-leave:
			return
		case <-r.adoption.changed:
		case <-hasManagedPeer:
			isExpected = true
		case <-time.After(timeout):
			isExpected = false
		}
	}
}

// prepareNode creates a new node if the replica is adopted. An empty replica that its peers expect
// adopts itself, since it has nothing to lose.
func (r *replica) prepareNode(ctx context.Context, isExpected bool) (nodeContext context.Context, finish func()) {
	r.adoption.mutex.Lock()
	defer r.adoption.mutex.Unlock()
	if isObserved := r.management.Get().GetState() == api.ManagementObserved && !r.adoption.isRetired; isObserved && r.config.AutoAdopt {
		r.adoptAutomatically(ctx)
	} else if isObserved {
		if r.nodeConfig.IsReadReplica { // It has no peer.
			record := r.agent.store.submitTransition(ctx, r, ownership.Transition{Kind: ownership.Read})
			isExpected = record.Initialized && !record.Detached
		}
		if inspection := r.inspectServer(ctx, nil); isExpected && inspection.Server == api.ServerEmpty && len(inspection.Problems) == 0 {
			_, err := r.binding.resetArchive(ctx, false)
			if err == nil {
				err = r.management.Update(func(m *engine.Management) { m.IsAdopted = true })
			}
			if err != nil {
				r.logger.Warn("cannot join the resource", "error", err)
			}
		}
	}
	r.updateForwarding()
	management := r.management.Get()
	if !management.GetState().IsAdopted() {
		return nil, nil
	}
	r.mutex.Lock()
	config := r.nodeConfig
	config.Adoption, config.Seed, config.StartTime = management.Adoption, rand.Uint64(), time.Now()
	config.IsFinalized, config.IsFinalizedAlone = management.IsFinalized, management.IsFinalizedAlone
	config.Takeovers = management.Takeovers
	r.supervisor.setAsideEpoch.Store(uint64(ownership.MigrateSetAsideEpoch(management.SetAsideEpoch, management.Takeovers, management.Adoption)))
	r.node, r.previous = ownership.NewNode(config, clock.ReadBootTime()), ownership.Output{}
	r.mutex.Unlock()
	r.supervisor.forgetServer()
	r.supervisor.resumePrimary(ctx)
	r.resumeReservations(ctx)
	nodeContext, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	r.adoption.stopNode = func() { cancel(); <-stopped }
	return nodeContext, func() { cancel(); close(stopped) }
}

// adoptAutomatically needs adoption.mutex. The status shows why it has not succeeded.
func (r *replica) adoptAutomatically(ctx context.Context) {
	err := r.supervisor.maintenance.CheckAutoAdoption(ctx)
	if err == nil {
		err = r.management.Update(func(m *engine.Management) { m.IsAdopted = true })
	}
	if err != nil {
		r.adoption.autoAdoptionBlocker.Store(new(err.Error()))
	}
}

// storeAdoption returns once adoption is durable, or ctx has ended.
func (r *replica) storeAdoption(ctx context.Context, adoption ownership.Adoption) {
	for r.management.Get().Adoption != adoption {
		if err := r.management.Update(func(m *engine.Management) { m.Adoption = adoption }); err != nil {
			r.logger.Warn("cannot store the state of the adoption", "error", err)
			// Only the end of an attachment is needed for safety.
			if r.management.Get().Adoption.Primary == adoption.Primary || clock.Sleep(ctx, storeRetryDelay) != nil {
				return
			}
		}
	}
}

// inspectServer needs adoption.mutex.
func (r *replica) inspectServer(ctx context.Context, primary *api.Inspection) api.Inspection {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	var inspection api.Inspection
	management := r.management.Get()
	switch state := management.GetState(); {
	case state.IsAdopted():
		inspection.AdoptedPrimary, inspection.PID = management.Adoption.Primary, r.supervisor.process.GetPID()
		r.binding.describeAdopted(&inspection)
	case management.IsAdopted:
		inspection.Server, inspection.Problems = api.ServerUnknown, []string{api.IncompleteDetachBlocker}
	default:
		inspection = r.supervisor.engine.Inspect(ctx, primary)
		inspection.Problems = append(r.findPatroniProblems(), inspection.Problems...)
		if blocker := r.adoption.autoAdoptionBlocker.Load(); blocker != nil && state == api.ManagementObserved {
			// The empty replicas are adopted already, so the command would take this one for a replaced host.
			inspection.Problems = append(inspection.Problems, *blocker)
		}
		if err := r.management.CheckWritable(); err != nil {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
	}
	inspection.Agent, inspection.Site, inspection.Management = r.agent.config.Name, r.agent.config.Site, management.GetState()
	inspection.DetachedPrimary, inspection.MinEpoch = management.DetachedPrimary, management.Adoption.MinEpoch
	r.adoption.lastInspection.Store(&inspection)
	return inspection
}

func (r *replica) describeUnadopted(state api.ManagementState) api.ReplicaStatus {
	status := api.ReplicaStatus{Resource: r.resource, Agent: r.agent.config.Name, Site: r.agent.config.Site, Management: state, Blocker: string(state)}
	status.IsReadReplica = r.nodeConfig.IsReadReplica
	if management := r.management.Get(); state == api.ManagementDetached && (management.IsAdopted || management.NeedsConfirmation) {
		status.Blocker = api.IncompleteDetachBlocker
	}
	if seen := r.adoption.lastInspection.Load(); seen != nil && state == api.ManagementObserved {
		status.PID, status.Position, status.Blocker = seen.PID, seen.Position, "not adopted; found "+seen.DescribeServer()
	}
	if blocker := r.adoption.autoAdoptionBlocker.Load(); blocker != nil && state == api.ManagementObserved {
		status.Blocker = "not adopted; " + *blocker
	}
	return status
}

// findOrAddReplica reads the inventory file again if the agent does not know resource, unless an inventory was applied.
func (a *agent) findOrAddReplica(resource string) (*replica, error) {
	if replica, err := a.findReplica(resource); err == nil || a.inventory.Get().Version > 0 {
		return replica, err
	}
	current, err := inventory.LoadDeployment(a.inventory.Get().Path)
	if err != nil {
		return nil, err
	}
	added, found := current.FindResource(resource)
	if !found {
		return nil, fmt.Errorf("%s on the host of agent %s has no resource %q", a.inventory.Get().Path, a.config.Name, resource)
	}
	for _, placement := range added.ListServers() {
		if _, isKnown := a.inventory.Get().FindAgent(placement.Agent); !isKnown {
			return nil, fmt.Errorf("agent %s was added to the inventory after agent %s had started; restart the latter", placement.Agent, a.config.Name)
		}
	}
	if err := a.addReplicas([]inventory.Resource{added}); err != nil {
		return nil, err
	}
	return a.findReplica(resource)
}

// lockReplica finds a replica and excludes other commands until unlock is called.
func (a *agent) lockReplica(resource string) (r *replica, unlock func(), err error) {
	if r, err = a.findOrAddReplica(resource); err != nil {
		return nil, nil, err
	}
	r.adoption.mutex.Lock()
	if r.adoption.isRetired {
		r.adoption.mutex.Unlock()
		return nil, nil, fmt.Errorf("the inventory has just changed resource %q; repeat the command", resource)
	}
	return r, r.adoption.mutex.Unlock, nil
}

// changeReplica calls change on a locked replica. Its context outlives the caller's, so that a lost
// connection does not leave a server partly changed.
func (a *agent) changeReplica(ctx context.Context, resource string, change func(context.Context, *replica) error) error {
	r, unlock, err := a.lockReplica(resource)
	if err != nil {
		return err
	}
	defer unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commandTimeout)
	defer cancel()
	return change(ctx, r)
}

func (a *agent) inspectReplica(ctx context.Context, request *api.InspectReplicaRequest) (*api.Inspection, error) {
	r, unlock, err := a.lockReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	defer unlock()
	inspection := r.inspectServer(ctx, request.Primary)
	if request.StopPatroni {
		r.planPatroniStop(ctx, &inspection)
	}
	record, err := r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Read})
	if err != nil && !inspection.Management.IsAdopted() {
		inspection.Problems = append(inspection.Problems, err.Error())
	}
	inspection.IsRecordDetached, inspection.Takeovers = record.Detached, new(r.mergeTakeovers(record, ownership.Takeovers{}))
	inspection.IsAtOwningSite = inspection.Management.IsAdopted() &&
		record.Initialized && !record.Unverified && !record.Detached && record.Role != ownership.RoleFollower
	if inspection.Management == api.ManagementDetached || record.Detached {
		inspection.HighestEpoch = max(record.Epoch, record.HighestUsedEpoch, r.readDetachedEpoch())
	}
	if request.Primary != nil {
		if err := a.checkReplicationPath(ctx, request.Primary.Agent); err != nil && !inspection.Management.IsAdopted() {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
		if inspection.Server == api.ServerPrimary || inspection.IsManagedPrimary {
			inspection.Problems = append(inspection.Problems, r.binding.findDivergedLogs(request)...)
		}
	}
	return &inspection, nil
}

// readDetachedEpoch returns the last epoch that a detached replica has seen, which a restored record may lack, or else 0.
func (r *replica) readDetachedEpoch() domain.Epoch {
	management := r.management.Get()
	if management.GetState() != api.ManagementDetached {
		return 0
	}
	// The other agents have copies of an unreadable route.
	route, _ := readRoute(r.getRoutePath())
	return max(management.ForwardedEpoch, route.Epoch)
}

// checkReplicationPath matters most for a synchronous standby: it leaves its direct stream at the
// adoption, and the primary's commits wait until it has the agents' stream.
func (a *agent) checkReplicationPath(ctx context.Context, primaryName string) error {
	primary, _ := a.inventory.Get().FindAgent(primaryName)
	connection, err := link.DialNode(ctx, a.credential, identity.RoleAgent, primary.Replication.GetAddresses(a.config.Site, primary.Site))
	if err != nil {
		return fmt.Errorf("the replication endpoint of %s is unreachable from here; open that port: %w", primaryName, err)
	}
	_ = connection.Close()
	return nil
}

func (a *agent) adoptReplica(ctx context.Context, request *api.AdoptReplicaRequest) (*api.Empty, error) {
	return &api.Empty{}, a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) error { return r.adoptServer(ctx, request) })
}

// adoptServer checks the plan again, since the server may have changed after its inspection.
func (r *replica) adoptServer(ctx context.Context, request *api.AdoptReplicaRequest) error {
	inspection := r.inspectServer(ctx, nil)
	isPrimary, restartNames := request.Primary == r.agent.config.Name, inspection.ListRestartSettings()
	switch {
	case inspection.Management.IsAdopted():
		return nil
	case len(inspection.Problems) > 0:
		return errors.New(strings.Join(inspection.Problems, "; "))
	case isPrimary && r.nodeConfig.IsReadReplica:
		return errors.New("a read replica cannot be the primary")
	case isPrimary != (inspection.Server == api.ServerPrimary):
		return fmt.Errorf("found %s, but the primary is to be on agent %q", inspection.DescribeServer(), request.Primary)
	case len(restartNames) > 0 && !request.AllowRestart:
		return fmt.Errorf("the settings %v need a restart", restartNames)
	}
	forwardedEpoch := r.getForwardingEpoch()
	record, err := r.resetRecord(ctx, request.Primary != "", request.Takeovers[r.agent.config.Site])
	if err != nil {
		return err
	}
	if isPrimary && record.Initialized {
		return fmt.Errorf("the site store has a record of epoch %d, so this primary may be outdated; detach the resource first, or stop the server", record.Epoch)
	}
	archivedTimeline, err := r.binding.resetArchive(ctx, isPrimary)
	if err != nil {
		return err
	}
	adoption := ownership.Adoption{Primary: request.Primary, MinEpoch: max(request.MinEpoch, request.MinEpoch.WithTimeline(archivedTimeline))}
	var original *engine.OriginalServer
	if inspection.PID != 0 {
		if original, err = r.supervisor.engine.DescribeOriginal(ctx, restartNames); err != nil {
			return err
		}
		original.Primary = request.Primary
		if isPrimary {
			original.Slots = slices.Clone(request.Slots)
		}
	}
	takeovers := r.mergeTakeovers(record, request.Takeovers[r.agent.config.Site])
	data := ownership.AdoptedData{IsOrigin: isPrimary || request.StoppedPrimary == r.agent.config.Name, IsRunningStandby: inspection.Server == api.ServerStandby}
	defer sendSignal(r.adoption.changed)
	r.logger.Info("adopting the replica", "found", inspection.DescribeServer(), "primary", request.Primary)
	return r.management.Update(func(m *engine.Management) {
		*m = engine.Management{
			IsAdopted: true, Adoption: adoption, Original: original, PreviousForwardedEpoch: forwardedEpoch,
			IsFinalized: request.IsFinalized, IsFinalizedAlone: request.IsFinalizedAlone, HasInheritedChecksums: m.HasInheritedChecksums,
			Takeovers: takeovers, SetAsideEpoch: data.GetSetAsideEpoch(ownership.MigrateSetAsideEpoch(m.SetAsideEpoch, m.Takeovers, m.Adoption), takeovers),
		}
	})
}

// resetRecord makes a detached record new again. hasPlainPrimary says that the control node has found no replica that manages the resource.
func (r *replica) resetRecord(ctx context.Context, hasPlainPrimary bool, takeovers ownership.Takeovers) (ownership.Record, error) {
	record, err := r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Read})
	if err != nil || r.nodeConfig.IsReadReplica {
		return record, err
	}
	// A detached replica runs no node that would verify a restored record.
	if record.Unverified && hasPlainPrimary && r.management.Get().GetState() == api.ManagementDetached {
		if record, err = r.submitUntilAnswered(ctx, record.BuildDetachedVerification()); err != nil {
			return record, err
		}
	}
	return r.submitUntilAnswered(ctx, ownership.Transition{Kind: ownership.Reset, Takeovers: r.mergeTakeovers(record, takeovers)})
}

// submitUntilAnswered returns the record after transition, accepted or not.
func (r *replica) submitUntilAnswered(ctx context.Context, transition ownership.Transition) (ownership.Record, error) {
	for range storeAttemptCount {
		if record := r.agent.store.submitTransition(ctx, r, transition); record != (ownership.Record{}) {
			return record, nil
		}
		if clock.Sleep(ctx, storeRetryDelay) != nil {
			break
		}
	}
	return ownership.Record{}, fmt.Errorf("the store of site %s has not answered; its control nodes need a quorum, and resource %q in their inventory",
		r.agent.config.Site, r.resource)
}

// forgetServer prepares the supervisor for a new node, and leaves any server running.
func (s *supervisor) forgetServer() {
	s.process.Forget()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.goal, s.resumedGoal, s.tunnelPolicy = ownership.Goal{}, ownership.Goal{}, ownership.TunnelPolicy{}
	s.report = supervision.Report{ReplicaState: ownership.ReplicaState{Incarnation: ownership.Incarnation(rand.Uint64())}}
}
