package agent

import (
	"context"
	"errors"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// redisBinding is the engineBinding of Redis.
type redisBinding struct {
	*replica
	server *redis.Engine
}

func newRedisBinding(r *replica, config engine.Config) (engineBinding, error) {
	server, err := redis.New(config)
	return redisBinding{replica: r, server: server}, err
}

func (b redisBinding) getEngine() engine.Engine { return b.server }

func (redisBinding) configureNode(config *ownership.Config) {
	if !config.IsCache() {
		config.GetDurableRank = redis.GetDurableRank
	}
}

func (b redisBinding) configureGate(config *gate.Config) {
	config.Driver, config.GetServerAddress = &b.server.Driver, b.server.GetServerAddress
	b.server.Direct = b.buildRedisHooks(config.StartBarrier)
	b.lease.GetMajorityLSN = b.server.GetMajorityOffset
	b.server.RootCertificate = b.agent.credential.GetTrust().Authorities[0].Certificate
	b.server.OnEmptied = func() { b.gate.LimitRefill() }
}

func (b redisBinding) createMaintainer() engine.Maintainer {
	return redisMaintenance{supervisor: b.supervisor, server: b.server}
}

func (redisBinding) needsWatchdog() bool { return false }

func (b redisBinding) isPrivate() bool { return b.server.IsPrivate() }

func (b redisBinding) refreshListeners() {
	_ = b.server.RefreshListeners() // The next call repeats it, and the server's next start reports it.
}

func (b redisBinding) queryRole(ctx context.Context) (api.MemberState, error) {
	return b.server.QueryMemberState(ctx)
}

func (redisBinding) updateSubscriptions(context.Context) error                   { return nil }
func (redisBinding) watchServer(context.Context)                                 {}
func (redisBinding) describeAdopted(*api.Inspection)                             {}
func (redisBinding) findDivergedLogs(*api.InspectReplicaRequest) []string        { return nil }
func (redisBinding) resetArchive(context.Context, bool) (domain.Timeline, error) { return 0, nil }
func (redisBinding) needsRestartForRelease() bool                                { return false }

func (r *replica) buildRedisHooks(startBarrier barrierStarter) *redis.DirectHooks {
	return &redis.DirectHooks{
		IsStreaming: func() bool {
			return r.supervisor.getReport().IsStreaming || r.supervisor.getTunnelPolicy().Takeovers.IsDeposed()
		},
		AwaitBarrier: func(ctx context.Context) error {
			if !r.supervisor.isLeading() {
				return lease.ErrNotPrimary
			}
			return lease.AwaitBarrier(ctx, startBarrier)
		},
	}
}

// closeListeners also ends the direct connections that the server has accepted itself.
func (b redisBinding) closeListeners(ctx context.Context, _ bool) error {
	server := b.server
	if server.IsPrivate() {
		return nil
	}
	if err := server.CloseOwnListeners(ctx); err != nil || !server.IsPrivate() {
		return err
	}
	connections, err := server.ListConnections(ctx)
	for _, connection := range connections {
		if !b.supervisor.directClients.IsGateAddress(connection.Address) {
			err = errors.Join(err, server.TerminateConnection(ctx, connection))
		}
	}
	return err
}
