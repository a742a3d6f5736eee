// Package store is the site store: one etcd cluster for each site, embedded in the site's control
// nodes. It holds the ownership record of each resource, which changes only by compare-and-swap,
// and the state of the control package.
package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/link"
)

// Store is one control node's member of the site store. It is safe for concurrent use.
type Store struct {
	etcd         *embed.Etcd
	client       *clientv3.Client
	resources    map[string]bool
	isSourceSite bool
}

// Open starts the member of the control node called name. It returns once the site has a quorum and
// every resource has a record.
func Open(ctx context.Context, inv *inventory.Inventory, _ link.Secret, name string) (*Store, error) {
	self, found := inv.FindControl(name)
	if !found {
		return nil, fmt.Errorf("control node %q is not in the inventory", name)
	}
	var members []string
	for _, control := range inv.Controls {
		if control.Site == self.Site {
			members = append(members, control.Name+"=http://"+control.PeerAddress)
		}
	}
	config := embed.NewConfig()
	config.Name, config.Dir = name, filepath.Join(self.StateDirectory, "etcd")
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: self.PeerAddress}}
	config.AdvertisePeerUrls = config.ListenPeerUrls
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil
	config.InitialCluster, config.InitialClusterToken = strings.Join(members, ","), string(self.Site)
	config.TickMs, config.ElectionMs, config.PreVote = 50, 500, true
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	config.LogLevel = "error"
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, err
	}
	s := &Store{etcd: etcd, client: v3client.New(etcd.Server), resources: map[string]bool{}, isSourceSite: self.Site == inv.SourceSite}
	for _, resource := range inv.Resources {
		s.resources[resource.Name] = true
	}
	select {
	case <-etcd.Server.ReadyNotify():
		err = s.createRecords(ctx)
	case <-s.Done():
		err = errors.New("the site store stopped while starting")
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Client returns the in-process etcd client. It is valid until Done is closed.
func (s *Store) Client() *clientv3.Client { return s.client }

// IsLeader reports whether this member believes that it is the leader. Two members can believe so
// for up to an election timeout, so the result must not replace compare-and-swap.
func (s *Store) IsLeader() bool { return s.etcd.Server.Leader() == s.etcd.Server.MemberID() }

// Done is closed when the member has stopped. The caller then calls Close, and may call Open again.
func (s *Store) Done() <-chan struct{} { return s.etcd.Server.StopNotify() }

// Close stops the member.
func (s *Store) Close() {
	_ = s.client.Close() // An in-process client reports only its own cancellation.
	s.etcd.Close()
}

// RegisterProcedures serves the store's procedures on the control node's API.
func (s *Store) RegisterProcedures(mux *http.ServeMux) {
	api.UpdateRecord.Register(mux, func(ctx context.Context, request *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
		response, err := s.UpdateRecord(ctx, request.Resource, request.Transition)
		return &response, err
	})
}
