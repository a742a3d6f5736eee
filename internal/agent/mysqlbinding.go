package agent

import (
	"context"
	"errors"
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

const mysqlMaintenanceInterval = 10 * time.Second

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
	return &mysqlMaintenance{supervisor: b.supervisor, server: b.server}
}

// needsWatchdog is false, since the server listens only on a private address from its first start.
func (mysqlBinding) needsWatchdog() bool { return false }

func (mysqlBinding) isPrivate() bool { return true }

func (b mysqlBinding) refreshListeners() {
	if err := b.server.RefreshListener(); err != nil {
		b.logger.Debug("cannot listen for direct clients", "error", err)
	}
}

// queryRole fails, so that no proxy passes sessions to a MySQL with another manager. The agent has no account there.
func (mysqlBinding) queryRole(context.Context) (api.MemberState, error) {
	return api.MemberState{}, errors.ErrUnsupported
}

func (mysqlBinding) closeListeners(context.Context, bool) error                  { return nil }
func (mysqlBinding) updateSubscriptions(context.Context) error                   { return nil }
func (mysqlBinding) watchServer(context.Context)                                 {}
func (mysqlBinding) describeAdopted(*api.Inspection)                             {}
func (mysqlBinding) findDivergedLogs(*api.InspectReplicaRequest) []string        { return nil }
func (mysqlBinding) resetArchive(context.Context, bool) (domain.Timeline, error) { return 0, nil }
func (mysqlBinding) needsRestartForRelease() bool                                { return false }

// mysqlMaintenance is the engine.Maintainer of a MySQL.
type mysqlMaintenance struct {
	noMaintenance
	supervisor *supervisor
	server     *mysql.Engine
	findings   atomic.Pointer[[]domain.Finding]
}

func (m *mysqlMaintenance) Run(ctx context.Context) {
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

// StartHandoff checks the findings in the task that a dry run has too. None of them loses data, so none declines a rollback.
func (m *mysqlMaintenance) StartHandoff(_ context.Context, order ownership.HandoffOrder, _ func(string)) engine.TaskRunner {
	return func(ctx context.Context, kind ownership.TaskKind) error {
		if kind != ownership.TaskCheck || order.IsReturn {
			return nil
		}
		return m.server.CheckFindings(ctx)
	}
}

func (m *mysqlMaintenance) GetFindings() []domain.Finding {
	if findings := m.findings.Load(); findings != nil {
		return *findings
	}
	return nil
}
