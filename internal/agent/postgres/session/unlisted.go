package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/panics"
)

const (
	// A probe outlives the capture that has started it, so that the next capture does not begin a slow one again.
	probeTimeout       = 20 * time.Second
	firstProbeTimeout  = 4 * time.Second
	maxProbeAttempts   = 3
	probeRetryInterval = 20 * time.Millisecond
)

// layoutCache holds the latest layoutProbe.
type layoutCache struct {
	mutex sync.Mutex
	probe *layoutProbe
}

// layoutProbe is one run of pgdata.FindSessionLayout.
type layoutProbe struct {
	postmasterPID int
	// done is closed once layout or err is set.
	done   chan struct{}
	layout *pgdata.SessionLayout
	err    error
}

func (p *layoutProbe) needsRetry() bool {
	select {
	case <-p.done:
		return p.err != nil && !errors.Is(p.err, pgdata.ErrUnreadableMemory)
	default:
		return false
	}
}

// FindLayout returns the memory layout of the server process pid, which is connected to database. The end of ctx
// ends only the wait.
func (d *Driver) FindLayout(ctx context.Context, pid int, database string) (*pgdata.SessionLayout, error) {
	postmasterPID, _, err := readProcessStatus(pid)
	if err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		probe := d.startProbe(postmasterPID, database)
		select {
		case <-probe.done:
		case <-ctx.Done():
			return nil, fmt.Errorf("the probe of the server's memory layout is still running: %w", ctx.Err())
		}
		if !probe.needsRetry() || attemptCount == maxProbeAttempts || clock.Sleep(ctx, probeRetryInterval) != nil {
			return probe.layout, probe.err
		}
	}
}

// PrepareFirstCapture implements driver.CapturePreparer. The captures report a failure.
func (d *Driver) PrepareFirstCapture(ctx context.Context) {
	latest := d.latestProcess.Load()
	if latest == nil {
		return
	}
	select {
	case <-d.startProbe(latest.postmasterPID, latest.database).done:
	case <-time.After(cmp.Or(d.LayoutTimeout, firstProbeTimeout)):
	case <-ctx.Done():
	}
}

// processOrigin has the arguments of startProbe.
type processOrigin struct {
	postmasterPID int
	database      string
}

func (d *Driver) observeProcess(pid int, database string) {
	if postmasterPID, _, err := readProcessStatus(pid); err == nil {
		d.latestProcess.Store(&processOrigin{postmasterPID, database})
	}
}

// startProbe reuses the latest probe of postmasterPID, unless that needs a retry.
func (d *Driver) startProbe(postmasterPID int, database string) *layoutProbe {
	d.layouts.mutex.Lock()
	defer d.layouts.mutex.Unlock()
	if latest := d.layouts.probe; latest != nil && latest.postmasterPID == postmasterPID && !latest.needsRetry() {
		return latest
	}
	probe := &layoutProbe{postmasterPID: postmasterPID, done: make(chan struct{})}
	d.layouts.probe = probe
	go func() {
		defer close(probe.done)
		defer panics.Recover(func(err error) { probe.err = err })
		if probe.layout, probe.err = d.runProbe(postmasterPID, database); errors.Is(probe.err, pgdata.ErrUnreadableMemory) {
			d.Catalogs.RequireLog()
			slog.Warn("custom settings are found only by their names in SQL and stored code", "error", probe.err)
		}
	}()
	return probe
}

func (d *Driver) runProbe(postmasterPID int, database string) (*pgdata.SessionLayout, error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	connection, err := d.Catalogs.Connect(ctx, database)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	return pgdata.FindSessionLayout(ctx, connection, postmasterPID)
}

// awaitProbe returns once the latest probe, if any, has ended.
func (c *layoutCache) awaitProbe() {
	c.mutex.Lock()
	probe := c.probe
	c.mutex.Unlock()
	if probe != nil {
		<-probe.done
	}
}

// observeUnlistedState finds the custom settings, the seed and the sequence values of the server process in its memory, since
// the code that has left them may be gone. Without that memory, the definition log has the names.
func (s *Session) observeUnlistedState() error {
	if !s.hasRunRequests {
		return nil
	}
	s.process.generator.needsCheck = true
	err := s.readProcessMemory()
	s.hasUnreadableMemory = errors.Is(err, pgdata.ErrUnreadableMemory)
	if s.hasUnreadableMemory {
		s.observeSequenceUse()
	} else if err != nil {
		return newBlockingError("custom settings that could not be listed: %s", s.driver.RedactError(err))
	}
	// Such code can also have changed a value.
	if s.hasUnreadableMemory || slices.ContainsFunc(s.state.Settings, func(captured setting) bool { return !storedcode.IsBuiltinSetting(captured.Name) }) {
		s.usage.AddChange(sqlscan.ChangeNamedSettings)
	}
	return nil
}

func (s *Session) findLayout() (err error) {
	if s.process.layout == nil {
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(s.driver.LayoutTimeout, adminTimeout))
		defer cancel()
		s.process.layout, err = s.driver.FindLayout(ctx, s.process.getPID(), s.state.Database)
	}
	return err
}

func (s *Session) readProcessMemory() error {
	if err := s.findLayout(); err != nil {
		return err
	}
	process := &s.process
	summary, err := process.layout.ReadSummary(process.getPID())
	if summary.HasUsedSequences {
		s.observeSequenceUse()
	}
	process.generator.memoryState = summary.Generator
	if err != nil || summary.SettingCount == process.settingCount {
		return err
	}
	names, err := process.layout.ListCustomSettings(process.getPID(), summary)
	if err == nil {
		process.settingCount = summary.SettingCount
		s.addCustomSettings(names)
		process.realAddresses = nil // A module may have defined the new settings.
	}
	return err
}

// addCustomSettings takes names in the server's encoding. The capture needs them in the client's.
func (s *Session) addCustomSettings(names []string) {
	effects := &s.state.Effects
	isASCII := func(name string) bool { return !storedcode.IsEncodingDependent(name) }
	if len(slices.DeleteFunc(slices.Clone(names), isASCII)) > len(slices.DeleteFunc(slices.Collect(maps.Keys(effects.Names)), isASCII)) {
		effects.HiddenState = sqlscan.UnknownSettings
	}
	for _, name := range names {
		if folded := strings.ToLower(name); isASCII(name) && !effects.Names[folded] {
			effects.addName(folded)
			s.usage.AddChange(sqlscan.ChangeNamedSettings)
		}
	}
}

func (s *Session) observeSequenceUse() {
	if s.state.Effects.HasNoSequenceValues {
		s.state.Effects.HasNoSequenceValues, s.encodedState = false, nil
	}
}
