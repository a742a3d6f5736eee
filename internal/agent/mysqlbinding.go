package agent

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/mysql"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	mysqlMaintenanceInterval = 10 * time.Second
	mysqlRepairInterval      = 250 * time.Millisecond
	// mysqlComparisonTimeout is how long a handoff waits for a pending comparison of the replicas.
	mysqlComparisonTimeout = 15 * time.Second
)

// mysqlBinding is the engineBinding of MySQL.
type mysqlBinding struct {
	*replica
	server *mysql.Engine
}

func newMySQLBinding(r *replica, config engine.Config) (engineBinding, error) {
	server, err := mysql.New(config)
	return mysqlBinding{replica: r, server: server}, err
}

func (b mysqlBinding) getEngine() engine.Engine { return b.server }

func (mysqlBinding) configureNode(*ownership.Config) {}

func (b mysqlBinding) configureGate(config *gate.Config) {
	config.Driver, config.GetServerAddress, config.ObserveDial = &b.server.Driver, b.server.GetServerAddress, nil
	startBarrier := config.StartBarrier
	b.server.IsDeposed = func() bool { return b.supervisor.getTunnelPolicy().Takeovers.IsDeposed() }
	b.server.AwaitRelease = func(ctx context.Context) error {
		if !b.supervisor.isLeading() {
			return lease.ErrNotPrimary
		}
		return lease.AwaitBarrier(ctx, startBarrier)
	}
}

func (b mysqlBinding) createMaintainer() engine.Maintainer {
	return &mysqlMaintenance{supervisor: b.supervisor, server: b.server, findStandbys: b.findStandbys}
}

func (b mysqlBinding) findStandbys(ctx context.Context) engine.StandbyDialers {
	standbys, _ := b.findVerifiableStandbys(ctx)
	return standbys
}

func (b mysqlBinding) needsWatchdog() bool { return !b.isPrivate() }

func (b mysqlBinding) isPrivate() bool { return !b.server.HasOwnListeners() }

func (b mysqlBinding) needsRestartForRelease() bool { return b.isPrivate() }

// refreshListeners leaves the address of an adopted primary free, even if that has stopped.
func (b mysqlBinding) refreshListeners() {
	if !b.isPrivate() || b.management.Get().Adoption.Primary == b.agent.config.Name {
		return
	}
	if err := b.server.RefreshListener(); err != nil {
		b.logger.Debug("cannot listen for direct clients", "error", err)
	}
}

// closeListeners moves an adopted primary. Every other replica is a copy, and so is private.
func (b mysqlBinding) closeListeners(ctx context.Context, includesPrimary bool) error {
	switch {
	case b.isPrivate() || !includesPrimary:
		return nil
	case b.management.Get().GetState() != api.ManagementManaged:
		return errors.New("the adoption is not complete")
	case b.isOwnerPrimary():
		b.logger.Info("moving the primary to close its own listeners")
		if err := b.runOnboardingSwitchover(ctx); err != nil {
			return err
		}
	}
	return b.awaitPrivateStandby(ctx)
}

func (b mysqlBinding) queryRole(ctx context.Context) (api.MemberState, error) {
	return b.server.QueryMemberState(ctx, !b.management.Get().IsAdopted)
}

func (mysqlBinding) updateSubscriptions(context.Context) error                   { return nil }
func (mysqlBinding) watchServer(context.Context)                                 {}
func (mysqlBinding) describeAdopted(*api.Inspection)                             {}
func (mysqlBinding) findDivergedLogs(*api.InspectReplicaRequest) []string        { return nil }
func (mysqlBinding) resetArchive(context.Context, bool) (domain.Timeline, error) { return 0, nil }

// mysqlMaintenance is the engine.Maintainer of a MySQL.
type mysqlMaintenance struct {
	noMaintenance
	supervisor   *supervisor
	server       *mysql.Engine
	findStandbys func(context.Context) engine.StandbyDialers
	findings     atomic.Pointer[[]domain.Finding]
}

// repeatRepair waits twice as long after each failure in a row, up to mysqlMaintenanceInterval.
func (m *mysqlMaintenance) repeatRepair(ctx context.Context, failureMessage string, repair func(context.Context) error) {
	for interval := mysqlRepairInterval; clock.Sleep(ctx, clock.UntilTick(interval)) == nil; {
		if err := repair(ctx); err == nil {
			interval = mysqlRepairInterval
		} else if interval = min(2*interval, mysqlMaintenanceInterval); ctx.Err() == nil {
			m.supervisor.logger.Warn(failureMessage, "error", err)
		}
	}
}

func (m *mysqlMaintenance) Run(ctx context.Context) {
	var repairs sync.WaitGroup
	defer repairs.Wait()
	repairs.Go(func() { m.repeatRepair(ctx, "cannot convert a table to InnoDB", m.server.ConvertTables) })
	repairs.Go(func() {
		m.repeatRepair(ctx, "cannot compare the replicas", func(ctx context.Context) error { return m.server.RunComparisons(ctx, m.findStandbys) })
	})
	for clock.Sleep(ctx, clock.UntilTick(mysqlMaintenanceInterval)) == nil {
		if err := m.server.PurgeLog(); err != nil {
			m.supervisor.logger.Warn("cannot purge the transaction log", "error", err)
		}
		if !m.supervisor.isLeading() {
			m.findings.Store(nil)
		} else if findings, err := m.server.ListFindings(ctx); err == nil {
			m.findings.Store(&findings)
		}
	}
}

// StartHandoff checks the findings in the task that a dry run has too. Only a pending comparison can lose data, and so decline a rollback.
func (m *mysqlMaintenance) StartHandoff(_ context.Context, order ownership.HandoffOrder, _ func(string)) engine.TaskRunner {
	return func(ctx context.Context, kind ownership.TaskKind) error {
		if kind != ownership.TaskCheck {
			return nil
		}
		if err := m.awaitComparisons(ctx); err != nil || order.IsReturn {
			return err
		}
		return m.server.CheckFindings(ctx)
	}
}

func (m *mysqlMaintenance) awaitComparisons(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mysqlComparisonTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, mysqlRepairInterval, func() error { return m.server.CheckComparisons(ctx) })
}

// CheckSuccessors implements engine.Maintainer. A successor gets the settings and the events. Without agents, writes are held, and the seal follows.
func (m *mysqlMaintenance) CheckSuccessors(ctx context.Context, agents []string) error {
	if len(agents) == 0 {
		return nil
	}
	return m.awaitComparisons(ctx)
}

func (m *mysqlMaintenance) GetFindings() []domain.Finding {
	if findings := m.findings.Load(); findings != nil {
		return *findings
	}
	return nil
}

func (m *mysqlMaintenance) CheckAutoAdoption(context.Context) error {
	return m.server.CheckAutoAdoption()
}

func (m *mysqlMaintenance) PrepareDetach(ctx context.Context) (needsRestart bool, err error) {
	if m.server.HasOwnListeners() {
		return false, nil
	}
	return true, m.server.FlushBuffers(ctx)
}
