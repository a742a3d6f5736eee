package linkemulator

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// ApplyChange applies a Change and returns the resulting state. The zero Change only reads.
var ApplyChange = rpc.NewUnary[Change, State]("/siteshift.v1.LabLink/ApplyChange", rpc.Control)

const maxRTT = 10 * time.Second

// Path names one route between the sites. All paths share the delay and the bandwidth caps.
type Path string

// The paths.
const (
	PathPrimary Path = "primary"
	PathBackup  Path = "backup"
)

// Route relays the clients at ClientSite from ListenAddress to ServerAddress at the other site.
type Route struct {
	Name          string      `json:"name"`
	Path          Path        `json:"path"`
	ClientSite    domain.Site `json:"client_site"`
	ListenAddress string      `json:"listen_address"`
	ServerAddress string      `json:"server_address"`
}

// Config describes the link at its start.
type Config struct {
	Sites     [2]domain.Site   `json:"sites"`
	RTT       time.Duration    `json:"rtt"`
	Bandwidth domain.Bandwidth `json:"bandwidth"`
	Routes    []Route          `json:"routes"`
}

// Selector selects what one site sends on one path. An empty field matches every value.
type Selector struct {
	From domain.Site `json:"from,omitempty"`
	Path Path        `json:"path,omitempty"`
}

// Change lists the settings to change. Absent fields keep their values.
type Change struct {
	Cut       *Selector        `json:"cut,omitempty"`
	Heal      *Selector        `json:"heal,omitempty"`
	RTT       *time.Duration   `json:"rtt,omitempty"`
	Bandwidth domain.Bandwidth `json:"bandwidth,omitempty"`
}

// State holds the link's settings and counters. The counters count delivered payload bytes.
type State struct {
	RTTMilliseconds float64          `json:"rtt_ms"`
	Bandwidth       domain.Bandwidth `json:"bandwidth_bits_per_second"`
	// Cuts lists the directions that drop traffic.
	Cuts []Selector `json:"cuts"`
	// SentBytes is keyed by the sending site.
	SentBytes map[domain.Site]uint64 `json:"sent_bytes"`
	// RouteBytes is keyed by route name, and sums both directions and all paths.
	RouteBytes map[string]uint64 `json:"route_bytes"`
}

type emulator struct {
	sites      [2]domain.Site
	directions [2]*direction
	paths      map[Path]*pathState
	relays     []*relay
	rtt        atomic.Int64
	bandwidth  atomic.Uint64
	// changeMutex serializes changes.
	changeMutex sync.Mutex
}

// Serve relays config.Routes and serves ApplyChange on apiListener until ctx ends.
func Serve(ctx context.Context, apiListener net.Listener, credential *identity.Identity, config Config) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := &emulator{sites: config.Sites, paths: map[Path]*pathState{}}
	if _, err := e.applyChange(ctx, &Change{RTT: &config.RTT, Bandwidth: config.Bandwidth}); err != nil {
		return err
	}
	for index := range e.directions {
		timer, err := newPreciseTimer(ctx)
		if err != nil {
			return err
		}
		d := &direction{emulator: e, senderIndex: index, datagrams: make(chan datagram, maxQueuedDatagramCount)}
		e.directions[index] = d
		workers.Go(func() { d.deliverDatagrams(ctx, timer) })
	}
	for _, route := range config.Routes {
		r, err := e.openRelay(ctx, route)
		if err != nil {
			return fmt.Errorf("route %s: %w", route.Name, err)
		}
		workers.Go(func() { link.ServeConnections(ctx, r.listener, r.relayConnection) })
		workers.Go(func() { r.relayDatagrams(ctx) })
	}
	mux := http.NewServeMux()
	ApplyChange.Register(mux, e.applyChange)
	return rpc.Serve(ctx, apiListener, credential, mux)
}

func (e *emulator) getRTT() time.Duration { return time.Duration(e.rtt.Load()) }

func (e *emulator) applyChange(_ context.Context, change *Change) (*State, error) {
	e.changeMutex.Lock()
	defer e.changeMutex.Unlock()
	if err := e.checkChange(change); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if change.RTT != nil {
		e.rtt.Store(int64(*change.RTT))
	}
	if change.Bandwidth != 0 {
		e.bandwidth.Store(uint64(change.Bandwidth))
	}
	for name, path := range e.paths {
		for index, site := range e.sites {
			if change.Cut.matchesDirection(site, name) {
				path.setCut(index, true)
			} else if change.Heal.matchesDirection(site, name) {
				path.setCut(index, false)
			}
		}
	}
	return e.getState(), nil
}

func (e *emulator) checkChange(change *Change) error {
	if change.RTT != nil && (*change.RTT < 0 || *change.RTT > maxRTT) {
		return fmt.Errorf("RTT is %s, expected 0s to %s", *change.RTT, maxRTT)
	}
	for _, selector := range []*Selector{change.Cut, change.Heal} {
		switch {
		case selector == nil:
		case selector.From != "" && selector.From != e.sites[0] && selector.From != e.sites[1]:
			return fmt.Errorf("site is %q, expected %s or %s", selector.From, e.sites[0], e.sites[1])
		case selector.Path != "" && e.paths[selector.Path] == nil:
			return fmt.Errorf("the link has no path %q", selector.Path)
		}
	}
	return nil
}

func (s *Selector) matchesDirection(from domain.Site, path Path) bool {
	return s != nil && (s.From == "" || s.From == from) && (s.Path == "" || s.Path == path)
}

func (e *emulator) getState() *State {
	state := &State{
		RTTMilliseconds: float64(e.getRTT()) / float64(time.Millisecond), Bandwidth: domain.Bandwidth(e.bandwidth.Load()),
		Cuts: []Selector{}, SentBytes: map[domain.Site]uint64{}, RouteBytes: map[string]uint64{},
	}
	for index, site := range e.sites {
		for _, name := range []Path{PathPrimary, PathBackup} {
			if path := e.paths[name]; path != nil && path.isCutFrom[index].Load() {
				state.Cuts = append(state.Cuts, Selector{From: site, Path: name})
			}
		}
		for _, r := range e.relays {
			byteCount := r.sentBytes[index].Load()
			state.SentBytes[site] += byteCount
			state.RouteBytes[r.route.Name] += byteCount
		}
	}
	return state
}
