package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const statusCallTimeout = 3 * time.Second

// Status describes a lab. Its URLs are those of each site's first proxy.
type Status struct {
	Databases []Store                `json:"databases"`
	Caches    []Store                `json:"caches"`
	Ingress   map[domain.Site]string `json:"ingress"`
	Processes []Process              `json:"processes"`
	// SupportProcesses holds the link emulator.
	SupportProcesses []Process `json:"support_processes"`
	// Link is nil if the link emulator does not answer.
	Link         *linkemulator.State `json:"link,omitempty"`
	ClientConfig string              `json:"client_config"`
}

// Store is a database or a cache.
type Store struct {
	Name string `json:"name"`
	// Batch is the store's batch in the plan that Up applied.
	Batch string                 `json:"batch"`
	URLs  map[domain.Site]string `json:"urls"`
}

// Process describes one process.
type Process struct {
	Name     string      `json:"name"`
	Role     Role        `json:"role"`
	Site     domain.Site `json:"site"`
	Resource string      `json:"resource"`
	// Primary is set on the server whose agent reports an open gate.
	Primary bool `json:"primary"`
	// PID is 0 if the process is not running.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	// DirectURL reaches a server or a service without a proxy. It holds PostgreSQL's superuser.
	DirectURL string `json:"direct_url"`
	// SocketURL is the private Unix socket of a PostgreSQL. It answers without the agent, and can show unsaved or stale data.
	SocketURL string `json:"socket_url,omitempty"`
	Paused    bool   `json:"paused"`
	Address   string `json:"address"`
	// Log is the agent's log for a server.
	Log string `json:"log"`
	// Agent, Healthy and Blocker are set for a server, as in api.ReplicaStatus.
	Agent   string `json:"agent,omitempty"`
	Healthy bool   `json:"healthy,omitempty"`
	Blocker string `json:"blocker,omitempty"`
	// IngressURL and URLs, which is keyed by resource name, are set for a proxy.
	IngressURL string            `json:"ingress_url,omitempty"`
	URLs       map[string]string `json:"urls,omitempty"`
}

// FindProcess returns the process called name.
func (s *Status) FindProcess(name string) (Process, bool) {
	return s.findFirst(func(process Process) bool { return process.Name == name })
}

// FindPrimary returns the server that accepts the writes of resource.
func (s *Status) FindPrimary(resource string) (Process, bool) {
	return s.findFirst(func(process Process) bool { return process.Resource == resource && process.Primary })
}

func (s *Status) findFirst(matches func(Process) bool) (Process, bool) {
	for _, process := range slices.Concat(s.Processes, s.SupportProcesses) {
		if matches(process) {
			return process, true
		}
	}
	return Process{}, false
}

// GetURL returns the URL of resource at the first proxy of site, or "" if there is no such resource.
func (l *Lab) GetURL(resource string, site domain.Site) string {
	return l.getFirstProxy(site).URLs[resource]
}

func (l *Lab) getFirstProxy(site domain.Site) processSpec {
	spec, _ := l.findSpec(fmt.Sprintf("%s-%s-1", site, RoleProxy))
	return spec
}

// GetStatus describes the lab. It needs no process to be running.
func (l *Lab) GetStatus(ctx context.Context) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusCallTimeout)
	defer cancel()
	status := &Status{Ingress: map[domain.Site]string{}, ClientConfig: l.GetClientConfigPath()}
	for _, site := range sites {
		status.Ingress[site] = l.getFirstProxy(site).IngressURL
	}
	batches, err := l.readBatches()
	if err != nil {
		return nil, err
	}
	for _, resource := range l.listResources() {
		store := Store{Name: resource.Name, Batch: batches[resource.Name], URLs: map[domain.Site]string{
			North: l.GetURL(resource.Name, North), Ridge: l.GetURL(resource.Name, Ridge),
		}}
		if resource.Kind != domain.KindRedis {
			status.Databases = append(status.Databases, store)
		} else {
			status.Caches = append(status.Caches, store)
		}
	}
	client, err := l.NewAPIClient(AdminName)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	replicas := l.queryReplicas(ctx, client)
	members, err := l.listMembers()
	if err != nil {
		return nil, err
	}
	for _, spec := range l.state.Processes {
		process := l.describeProcess(l.resolveTarget(spec, members), replicas[spec.Name])
		if spec.Site != "" {
			status.Processes = append(status.Processes, process)
			continue
		}
		status.SupportProcesses = append(status.SupportProcesses, process)
		if spec.Role == RoleLink && process.PID != 0 && !process.Paused {
			status.Link, _ = l.ChangeLink(ctx, linkemulator.Change{})
		}
	}
	return status, nil
}

func (l *Lab) describeProcess(t target, replica api.ReplicaStatus) Process {
	process := Process{
		Name: t.Name, Role: t.Role, Site: t.Site, Resource: t.Resource, PID: t.main.PID, Paused: t.main.isPaused(),
		DataDirectory: t.DataDirectory, Address: t.Address, Log: l.getLogPath(t.Name), Agent: t.Agent, IngressURL: t.IngressURL, URLs: t.URLs,
	}
	switch {
	case t.isServer():
		process.DirectURL, process.Log = l.formatURL(t.Role, toolchain.PostgresSuperuser, t.Address), l.getLogPath(t.Agent)
		process.Primary, process.Healthy, process.Blocker = replica.Writable && t.main.PID != 0, replica.Healthy && t.main.PID != 0, replica.Blocker
		if _, port, _ := net.SplitHostPort(t.Address); t.Role == RolePostgres {
			parameters := url.Values{"host": {filepath.Join(l.getSocketDirectory(), t.Agent, t.Resource)}, "port": {port}}
			process.SocketURL = process.DirectURL + "&" + parameters.Encode()
		}
	case t.Role == RoleService:
		process.DirectURL = "http://" + t.Address
	}
	return process
}

// readBatches maps each member of the lab's plan to its batch name.
func (l *Lab) readBatches() (map[string]string, error) {
	content, err := os.ReadFile(l.GetPlanPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var plan domain.Plan
	if err = errors.Join(err, json.Unmarshal(content, &plan)); err != nil {
		return nil, fmt.Errorf("%s: %w", l.GetPlanPath(), err)
	}
	batches := map[string]string{}
	for _, batch := range plan.Batches {
		for _, name := range batch.Members {
			batches[name] = batch.Name
		}
	}
	return batches, nil
}

// queryReplicas asks the agents about their servers. The result is keyed by process name.
func (l *Lab) queryReplicas(ctx context.Context, client *rpc.Client) map[string]api.ReplicaStatus {
	replicas := map[string]api.ReplicaStatus{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, agent := range l.listSpecs(RoleAgent) {
		calls.Go(func() {
			list, err := &api.ReplicaList{}, errors.New("it is dead or paused")
			if main := l.resolveTarget(agent, nil).main; main.PID != 0 && !main.isPaused() {
				list, err = rpc.ListReplicas.Call(ctx, client, agent.Address, &api.Empty{})
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, server := range l.state.Processes {
				if server.Agent != agent.Name {
					continue
				}
				if err != nil {
					replicas[server.Name] = api.ReplicaStatus{Blocker: fmt.Sprintf("%s does not answer: %v", agent.Name, err)}
				} else if index := slices.IndexFunc(list.Replicas, func(r api.ReplicaStatus) bool { return r.Resource == server.Resource }); index >= 0 {
					replicas[server.Name] = list.Replicas[index]
				}
			}
		})
	}
	calls.Wait()
	return replicas
}

// WaitUntilHealthy returns when every resource has exactly one writable replica and all its
// replicas are healthy. If ctx ends first, the error names a replica and its blocker.
func (l *Lab) WaitUntilHealthy(ctx context.Context) error {
	client, err := l.NewAPIClient(AdminName)
	if err != nil {
		return err
	}
	defer client.Close()
	return clock.WaitUntil(ctx, 10*pollInterval, func() error {
		callCtx, cancel := context.WithTimeout(ctx, statusCallTimeout)
		defer cancel()
		replicas := l.queryReplicas(callCtx, client)
		primaryCounts := map[string]int{}
		for _, spec := range l.listSpecs(serverRoles...) {
			if !replicas[spec.Name].Healthy {
				return fmt.Errorf("%s is not healthy (blocker: %q); see %s", spec.Name, replicas[spec.Name].Blocker, l.getLogPath(spec.Agent))
			}
			if replicas[spec.Name].Writable {
				primaryCounts[spec.Resource]++
			}
		}
		for _, resource := range l.listResources() {
			if count := primaryCounts[resource.Name]; count != 1 {
				return fmt.Errorf("%s has %d writable replicas, expected 1", resource.Name, count)
			}
		}
		return nil
	})
}
