package store

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"siteshift.example/siteshift/internal/identity"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// electionTimeout is the lower bound. Raft draws each timeout from one to two times this value.
	electionTimeout = 500 * time.Millisecond
	// historyRetention is how far back a watch can resume.
	historyRetention = 30 * time.Second
	// snapshotEntryCount bounds the Raft log in memory and on disk. An entry of a large cutover has
	// 100 KB, so etcd's default of 10,000 entries can take a gigabyte.
	snapshotEntryCount = 250
	// logFileCount is the number of 64 MB log files above which etcd deletes those that a snapshot covers.
	logFileCount = 1
	// maxRequestSize limits one write, in bytes. It is the largest size that etcd recommends.
	maxRequestSize = 10 << 20
	// maxTransactionLength lets one transaction replace every part of the migration state.
	maxTransactionLength = 8192
	// bootstrapProbeTimeout shortens etcd's own check for an existing cluster, which the coordinator
	// has already made.
	bootstrapProbeTimeout = 10 * time.Millisecond
)

// member is a running etcd server.
type member struct {
	server      *etcdserver.EtcdServer
	client      *clientv3.Client
	guard       *readGuard
	peerHandler http.Handler
}

// memberOrigin says which cluster a member with an empty directory becomes part of. A member that
// restarts from its disk takes the zero value.
type memberOrigin struct {
	peerAddresses []string
	// bootstrapToken seeds the ids of a new cluster. It is empty when the member joins a running one.
	bootstrapToken string
}

// startMember starts etcd without listeners. The peer server passes it the Raft traffic.
func (s *Store) startMember(origin memberOrigin) (*member, error) {
	// etcd matches the initial members by name, and a peer address is the one name that all nodes know.
	initialMembers := types.URLsMap{}
	for _, address := range origin.peerAddresses {
		initialMembers[address] = buildPeerURLs(address)
	}
	// etcd reads the credential for each connection, and the CAs once.
	credentialPath, authoritiesPath := s.credential.GetPath(identity.CredentialFile), s.credential.GetPath(identity.AuthoritiesFile)
	defaults := embed.NewConfig()
	server, err := etcdserver.NewServer(config.ServerConfig{
		Name:     s.self.PeerAddress,
		DataDir:  s.disk.getMemberDirectory(),
		PeerURLs: buildPeerURLs(s.self.PeerAddress),
		PeerTLSInfo: transport.TLSInfo{
			CertFile: credentialPath, KeyFile: credentialPath, TrustedCAFile: authoritiesPath, ServerName: identity.ControlHostName,
		},
		InitialPeerURLsMap:  initialMembers,
		InitialClusterToken: origin.bootstrapToken,
		NewCluster:          origin.bootstrapToken != "",
		BootstrapTimeout:    bootstrapProbeTimeout,
		Logger:              newEtcdLogger(),

		TickMs:                     uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:              int(electionTimeout / heartbeatInterval),
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		AutoCompactionMode:         embed.CompactorModePeriodic,
		AutoCompactionRetention:    historyRetention,
		SnapshotCount:              snapshotEntryCount,
		SnapshotCatchUpEntries:     snapshotEntryCount,
		MaxTxnOps:                  maxTransactionLength,
		MaxWALFiles:                logFileCount,
		MaxRequestBytes:            maxRequestSize,
		QuotaBackendBytes:          noQuota,
		// The strict check refuses membership changes for 5 s after a peer connects. admitNode proves
		// the quorum with a write instead.
		StrictReconfigCheck: false,
		MaxLearners:         len(s.nodes),

		MaxSnapFiles:                defaults.MaxSnapFiles,
		AuthToken:                   defaults.AuthToken,
		BcryptCost:                  defaults.BcryptCost,
		WarningApplyDuration:        defaults.WarningApplyDuration,
		WarningUnaryRequestDuration: defaults.WarningUnaryRequestDuration,
		DowngradeCheckTime:          defaults.DowngradeCheckTime,
		CompactHashCheckTime:        defaults.CompactHashCheckTime,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
	})
	if err != nil {
		return nil, err
	}
	server.Start()
	client, guard := v3client.New(server), newReadGuard(adapter.KvServerToKvClient(v3rpc.NewQuotaKVServer(server)))
	go func() {
		<-server.StoppingNotify()
		guard.beginStop()
	}()
	client.KV = clientv3.NewKVFromKVClient(guard, client)
	running := &member{server: server, client: client, guard: guard, peerHandler: etcdhttp.NewPeerHandler(server.Logger(), server)}
	go s.isolateRevokedMembers(running)
	go running.maintainSpace()
	return running, nil
}

func (m *member) isLeader() bool  { return m.server.Leader() == m.server.MemberID() }
func (m *member) hasLeader() bool { return m.server.Lead() != 0 }

// catchUp returns once the member has applied every write that was committed before the call.
func (m *member) catchUp(ctx context.Context) error {
	_, err := m.client.Get(ctx, initializedKey)
	return err
}

// stop stops the server. A leader first gets one election timeout to transfer its leadership.
func (m *member) stop() {
	m.guard.endReads()
	_ = m.client.Close() // An in-process client reports only its own cancellation.
	transferred := make(chan struct{})
	go func() {
		defer close(transferred)
		_ = m.server.TryTransferLeadershipOnShutdown() // After a failure the other members hold an election.
	}()
	select {
	case <-transferred:
	case <-time.After(electionTimeout):
	}
	m.server.HardStop()
}

func buildPeerURLs(address string) types.URLs {
	return types.URLs{url.URL{Scheme: "https", Host: address}}
}

// newEtcdLogger forwards etcd's errors to slog.
func newEtcdLogger() *zap.Logger {
	writer := slog.NewLogLogger(slog.Default().With("component", "etcd").Handler(), slog.LevelWarn).Writer()
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " ", EncodeDuration: zapcore.StringDurationEncoder})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(writer), zapcore.ErrorLevel))
}
