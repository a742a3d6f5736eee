package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// DefaultRate is the default of Config.Rate.
	DefaultRate = 200
	// routingPollInterval is how often a running rollback is asked whether its weight is applied.
	routingPollInterval = 5 * time.Second
)

// Resource locates one database or cache. The scheme of its URLs, postgres, mysql or redis, gives its kind.
type Resource struct {
	Name      string
	ProxyURLs []string
	// ServerURLs reach the replicas of a database directly, with the proxies' role or a superuser.
	ServerURLs []string
	// HoldsData makes a Redis take the list workload and the checks of a database.
	HoldsData bool
}

func (r Resource) isCache() bool { return r.isRedis() && !r.HoldsData }

func (r Resource) isRedis() bool { return strings.HasPrefix(r.ProxyURLs[0], "redis") }

func (r Resource) isMySQL() bool { return strings.HasPrefix(r.ProxyURLs[0], "mysql") }

// Config describes a recording.
type Config struct {
	Resources        []Resource
	ClientConfigPath string
	Routes           []Route
	// SourceSite and ProxySites are copied to the History.
	SourceSite domain.Site
	ProxySites map[string]domain.Site
	// Rate is the number of operations a second on each resource.
	Rate float64
	Seed uint64
	// ListsAllFaults says that the caller reports every fault to BeginFault.
	ListsAllFaults bool
}

// Recorder runs the clients and records their operations. It is safe for concurrent use.
type Recorder struct {
	config    Config
	controls  *client.Client
	lastValue atomic.Int64
	// stopClients ends the schedule. Operations in flight run to their result.
	stopClients context.CancelFunc
	isStopped   <-chan struct{}
	clients     sync.WaitGroup

	mutex   sync.Mutex
	history History
}

// StartRecording creates the recording's tables and starts the clients. The caller must call Finish.
func StartRecording(ctx context.Context, config Config) (*Recorder, error) {
	config.Rate = cmp.Or(config.Rate, DefaultRate)
	if err := config.checkFields(); err != nil {
		return nil, err
	}
	controls, err := client.Load(config.ClientConfigPath)
	if err != nil {
		return nil, err
	}
	r := &Recorder{config: config, controls: controls, history: History{
		FormatVersion: FormatVersion, ID: "history_" + strings.ToLower(rand.Text()[:8]), ListsAllFaults: config.ListsAllFaults,
		ServerSites: map[string]domain.Site{}, FinalStates: map[string]FinalState{}, SourceSite: config.SourceSite, ProxySites: config.ProxySites,
	}}
	err = r.learnServerSites(ctx)
	for _, resource := range config.Resources {
		if err == nil && resource.isMySQL() {
			err = createMySQLTables(ctx, resource, r.history.ID)
		} else if err == nil && !resource.isRedis() {
			err = createTables(ctx, resource, r.history.ID)
		}
	}
	if err != nil {
		controls.Close()
		return nil, err
	}
	r.history.StartedAt = time.Now()
	ctx, r.stopClients = context.WithCancel(context.WithoutCancel(ctx))
	r.isStopped = ctx.Done()
	for _, c := range r.buildClients() {
		r.clients.Go(func() { c.runSchedule(ctx) })
	}
	return r, nil
}

func (c Config) checkFields() error {
	if len(c.Resources) == 0 || c.Rate <= 0 {
		return fmt.Errorf("a recording needs a resource and a positive rate, but has %d resources and rate %g", len(c.Resources), c.Rate)
	}
	for _, resource := range c.Resources {
		if len(resource.ProxyURLs) == 0 {
			return fmt.Errorf("resource %q has no proxy URL", resource.Name)
		}
		for _, text := range slices.Concat(resource.ProxyURLs, resource.ServerURLs) {
			if parsed, err := url.Parse(text); err != nil || parsed.Hostname() == "" || !slices.Contains([]string{"postgres", "postgresql", "mysql", "redis"}, parsed.Scheme) {
				return fmt.Errorf("a URL of resource %q is not of the form postgres://USER:PASSWORD@HOST:PORT/DATABASE or redis://HOST:PORT", resource.Name)
			}
		}
	}
	for _, route := range c.Routes {
		if _, err := url.Parse(route.URL); err != nil {
			return fmt.Errorf("a route of batch %q: %w", route.Batch, err)
		}
	}
	return nil
}

func (r *Recorder) learnServerSites(ctx context.Context) error {
	status, err := r.controls.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, resource := range status.Resources {
		for _, replica := range resource.Replicas {
			r.history.ServerSites[replica.Agent] = replica.Site
		}
	}
	return nil
}

// GetControls returns the recorder's client of the control nodes.
func (r *Recorder) GetControls() *client.Client { return r.controls }

// GetTime returns the current time on the history's clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.history.StartedAt) }

func (r *Recorder) updateHistory(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

// FindOperation returns the operation that ended first among those that started after start and match.
func (r *Recorder) FindOperation(start time.Duration, matches func(*Operation) bool) (operation Operation, found bool) {
	r.updateHistory(func(h *History) {
		for index := len(h.Operations) - 1; index >= 0 && h.Operations[index].End >= start; index-- {
			if candidate := &h.Operations[index]; candidate.Start >= start && matches(candidate) {
				operation, found = *candidate, true
			}
		}
	})
	return operation, found
}

// BeginFault records that fault starts now. It lasts until endFault is called, or until Finish.
// markHealed records that its healing begins.
func (r *Recorder) BeginFault(fault Fault) (markHealed, endFault func()) {
	var index int
	fault.Interval = Interval{Start: r.GetTime(), End: never}
	r.updateHistory(func(h *History) { index, h.Faults = len(h.Faults), append(h.Faults, fault) })
	return func() { r.updateHistory(func(h *History) { h.Faults[index].HealedAt = r.GetTime() }) },
		func() { r.updateHistory(func(h *History) { h.Faults[index].End = r.GetTime() }) }
}

// AddOverload adds interval to History.Overloads.
func (r *Recorder) AddOverload(interval Interval) {
	r.updateHistory(func(h *History) { h.Overloads = append(h.Overloads, interval) })
}

// CheckRoutingSettled returns an error while a route that no active fault exempts has neither followed a
// rollback nor exceeded MaxRoutingDuration, so that Check could not judge it yet.
func (r *Recorder) CheckRoutingSettled() error {
	var snapshot History
	r.updateHistory(func(h *History) {
		snapshot = *h
		snapshot.Faults, snapshot.Commands, snapshot.Duration = slices.Clone(h.Faults), slices.Clone(h.Commands), r.GetTime()
	})
	for _, route := range snapshot.listRolledBackRoutes() {
		if route.firstAtSource == nil && route.End == snapshot.Duration && route.Start <= route.End && route.getDuration() <= MaxRoutingDuration {
			return fmt.Errorf("%s: the source site has not answered yet", route)
		}
	}
	return nil
}

// RunCommand runs an operator command to its result, and records it.
func (r *Recorder) RunCommand(ctx context.Context, command api.Command) (result api.CommandResult, err error) {
	command.ID = cmp.Or(command.ID, rand.Text())
	record := Command{Command: command, Interval: Interval{Start: r.GetTime(), End: never}}
	var index int
	r.updateHistory(func(h *History) { index, h.Commands = len(h.Commands), append(h.Commands, record) })
	for isDetached := true; isDetached && ctx.Err() == nil; {
		attemptCtx, cancel := ctx, func() {}
		if command.Kind == api.CommandRollback && record.RoutedAt == 0 && r.GetTime()-record.Start <= MaxRoutingDuration {
			attemptCtx, cancel = context.WithTimeout(ctx, routingPollInterval)
		}
		result, err = r.controls.RunCommand(attemptCtx, command, nil)
		isDetached = attemptCtx.Err() != nil
		cancel()
		if record.RoutedAt == 0 && isRouted(command, result) {
			record.RoutedAt = r.GetTime()
		}
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		record.Error = err.Error()
	}
	record.End, record.Result = r.GetTime(), result
	r.updateHistory(func(h *History) { h.Commands[index] = record })
	return result, err
}

func isRouted(command api.Command, result api.CommandResult) bool {
	var expected domain.Weight
	if command.Weight != nil {
		expected = *command.Weight
	}
	return command.Kind == api.CommandRollback && len(result.UnroutedSites) == 0 && result.Weight != nil && *result.Weight <= expected
}

// Finish stops the clients and reads the final state of each database, retrying until ctx ends. It
// returns the history even with an error, and Check then reports the missing final state.
func (r *Recorder) Finish(ctx context.Context) (*History, error) {
	defer r.controls.Close()
	duration := r.GetTime()
	r.stopClients()
	r.clients.Wait()
	var failures []error
	for _, resource := range r.config.Resources {
		if resource.isCache() {
			continue
		}
		if state, err := r.readFinalState(ctx, resource); err != nil {
			failures = append(failures, fmt.Errorf("read the final state of %s: %w", resource.Name, err))
		} else {
			r.updateHistory(func(h *History) { h.FinalStates[resource.Name] = state })
		}
	}
	r.updateHistory(func(h *History) { h.Duration = duration })
	return &r.history, errors.Join(failures...)
}

// readFinalState reads the content of resource through each proxy in turn, until one answers.
func (r *Recorder) readFinalState(ctx context.Context, resource Resource) (state FinalState, err error) {
	keyLimit := int64(r.GetTime()/keyLifetime+1) * keyCount
	for attempt := 0; ; attempt++ {
		proxyURL := resource.ProxyURLs[attempt%len(resource.ProxyURLs)]
		attemptCtx, cancel := context.WithTimeout(ctx, 4*operationTimeout)
		switch {
		case resource.isRedis():
			state, err = readRedisLists(attemptCtx, proxyURL, r.history.ID, keyLimit)
		case resource.isMySQL():
			state, err = readMySQLTables(attemptCtx, proxyURL, r.history.ID)
		default:
			state, err = readTables(attemptCtx, proxyURL, r.history.ID)
		}
		cancel()
		if err == nil {
			return state, nil
		}
		select {
		case <-ctx.Done():
			return state, err
		case <-time.After(retryDelay):
		}
	}
}

// FindFollowerSite returns the site that does not own resource, according to the control nodes.
func (r *Recorder) FindFollowerSite(ctx context.Context, resource string) (domain.Site, error) {
	status, err := r.controls.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	for _, candidate := range status.Resources {
		for _, site := range r.history.ServerSites {
			if candidate.Name == resource && candidate.Owner != "" && site != candidate.Owner {
				return site, nil
			}
		}
	}
	return "", fmt.Errorf("the status names no owner of resource %q", resource)
}
