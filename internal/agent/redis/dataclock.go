package redis

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	clockOffsetFileName = "siteshift-clock.json"
	clockSampleInterval = 5 * time.Second
	// descriptionPart names no data, so the upstream only describes itself.
	descriptionPart engine.CopyPart = "description"
)

// dataClock is a standby's estimate of the data time: the primary's wall clock, minus the sum of all shifts of the
// expiry times. A promotion keeps that time continuous. The estimate runs on the boot clock, which no step of the
// standby's own wall clock affects.
type dataClock struct {
	mutex sync.Mutex
	// bootTime is the data time at which the host has booted, give or take uncertainty. It is zero without a sample.
	bootTime    time.Time
	uncertainty time.Duration
}

// addSample takes a data time that was read after the boot clock showed requestedAt. A slow answer does not replace a better one that it agrees with.
func (c *dataClock) addSample(dataTime time.Time, requestedAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	uncertainty := (clock.ReadBootTime() - requestedAt) / 2
	bootTime := dataTime.Round(0).Add(-requestedAt - uncertainty)
	if uncertainty <= c.uncertainty || bootTime.Sub(c.bootTime).Abs() > uncertainty+c.uncertainty {
		c.bootTime, c.uncertainty = bootTime, uncertainty
	}
}

func (c *dataClock) clearSamples() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bootTime = time.Time{}
}

// estimateTime returns the zero time without a sample.
func (c *dataClock) estimateTime() (dataTime time.Time, uncertainty time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bootTime.IsZero() {
		return time.Time{}, 0
	}
	return c.bootTime.Add(clock.ReadBootTime()), c.uncertainty
}

// readDataTime returns the zero time if it is unknown, or too uncertain to pass on.
func (e *Engine) readDataTime(ctx context.Context, isStandby bool) time.Time {
	if isStandby {
		if dataTime, uncertainty := e.dataClock.estimateTime(); uncertainty < maxClockOffset {
			return dataTime
		}
	} else if totalShift, err := e.readTotalShift(ctx); err == nil {
		return e.ReadTime(ctx).Add(-totalShift)
	}
	return time.Time{}
}

// measureClockOffset returns how far the server's wall clock is ahead of the data time.
func (e *Engine) measureClockOffset(ctx context.Context) (offset, uncertainty time.Duration, isKnown bool) {
	requestedAt, uncertainty := e.dataClock.estimateTime()
	if requestedAt.IsZero() {
		return 0, 0, false
	}
	startedAt := time.Now()
	serverTime := e.ReadTime(ctx)
	delay := time.Since(startedAt) / 2
	return serverTime.Sub(requestedAt) - delay, uncertainty + delay, true
}

// recordDataTime takes a data time that was requested when the boot clock showed requestedAt. It ignores the zero time.
func (e *Engine) recordDataTime(ctx context.Context, dataTime time.Time, requestedAt time.Duration) {
	if !dataTime.IsZero() && ctx.Err() == nil {
		e.dataClock.addSample(dataTime, requestedAt)
		e.storeClock(ctx)
	}
}

// trackOwnTime keeps the estimate of a primary current for its next promotion, until ctx ends.
func (e *Engine) trackOwnTime(ctx context.Context) {
	for clock.Sleep(ctx, clockSampleInterval) == nil {
		requestedAt := clock.ReadBootTime()
		e.recordDataTime(ctx, e.readDataTime(ctx, false), requestedAt)
	}
}

// trackDataTime samples the data time of upstream until ctx ends. A failure keeps the last sample.
func (e *Engine) trackDataTime(ctx context.Context, upstream engine.Upstream) {
	for clock.Sleep(ctx, clockSampleInterval) == nil {
		requestedAt := clock.ReadBootTime()
		if connection, description, err := upstream.DialCopy(ctx, descriptionPart); err == nil {
			described, _ := decodeConfiguration(description.Configuration)
			e.recordDataTime(ctx, described.DataTime, requestedAt)
			_ = connection.Close()
		}
	}
}

func (e *Engine) getClockOffsetPath() string {
	return filepath.Join(e.Replica.DataDirectory, clockOffsetFileName)
}

// storedClock is the content of clockOffsetFileName. Only Offset outlives a reboot.
type storedClock struct {
	// Offset is the result of measureClockOffset.
	Offset      time.Duration `json:"offset"`
	BootID      string        `json:"boot_id"`
	BootTime    time.Time     `json:"boot_time"`
	Uncertainty time.Duration `json:"uncertainty"`
}

// readStoredClock returns the zero value for a missing or damaged file.
func (e *Engine) readStoredClock() (stored storedClock, err error) {
	content, err := callWithFaults(files.ReadIfPresent, e.getClockOffsetPath())
	_ = json.Unmarshal([]byte(content), &stored) // The next sample from the upstream replaces it.
	return stored, err
}

// restoreClock continues the estimate of an earlier run of the agent.
func (e *Engine) restoreClock() error {
	stored, err := e.readStoredClock()
	if bootID, err := clock.ReadBootID(); err == nil && stored.BootID == bootID {
		e.dataClock.bootTime, e.dataClock.uncertainty = stored.BootTime, stored.Uncertainty
	}
	return err
}

// storeClock writes the estimate, if it has changed.
func (e *Engine) storeClock(ctx context.Context) {
	offset, uncertainty, isKnown := e.measureClockOffset(ctx)
	bootID, _ := clock.ReadBootID()
	e.dataClock.mutex.Lock()
	next := storedClock{Offset: offset, BootID: bootID, BootTime: e.dataClock.bootTime, Uncertainty: e.dataClock.uncertainty}
	e.dataClock.mutex.Unlock()
	stored, _ := e.readStoredClock() // An unreadable file is written again.
	difference := max((offset - stored.Offset).Abs(), next.BootTime.Sub(stored.BootTime).Abs(), stored.Uncertainty)
	if !isKnown || ctx.Err() != nil || difference <= uncertainty+maxClockOffset/4 {
		return
	}
	content, _ := json.Marshal(next)
	if err := durable.WriteFile(e.getClockOffsetPath(), content); err != nil {
		slog.Warn("cannot store the offset of the wall clock", "resource", e.Resource.Name, "offset", offset, "error", err)
	}
}
