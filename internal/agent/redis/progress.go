package redis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// ReadProgress implements engine.Engine. The timeline is the start of the replication ID. The checksums
// cover a synchronized standby's position, since acknowledgements and handoffs rely on it.
func (e *Engine) ReadProgress(ctx context.Context) (engine.Progress, error) {
	generation := e.persistence.getGeneration()
	sections, err := e.client.InfoMap(ctx, "replication", "keyspace", "persistence").Result()
	if err != nil {
		return engine.Progress{}, err
	}
	if sections["Persistence"]["loading"] == "0" {
		e.isLoadUnconfirmed.Store(false)
	}
	fields := sections["Replication"]
	progress := engine.Progress{IsStandby: fields["role"] != "master", IsSynchronized: fields["master_link_status"] == "up"}
	for _, database := range sections["Keyspace"] {
		var keyCount uint64
		if _, err := fmt.Sscanf(database, "keys=%d", &keyCount); err != nil {
			return progress, fmt.Errorf("INFO keyspace has %q: %w", database, err)
		}
		progress.KeyCount += keyCount
	}
	// An owner that returns with old disks is checked against this rank, so it must outlast the link and a restart.
	if !e.Resource.Cache && progress.IsStandby && sections["Persistence"]["loading"] == "0" && sections["Persistence"]["async_loading"] == "0" {
		last, err := e.readMarker(ctx)
		if err != nil && (progress.IsSynchronized || ignoreRefusal(err) != nil) {
			return progress, err
		}
		if !e.isForeign(last) {
			progress.SavedRank = last.getSavedRank()
		}
	}
	if fields["master_link_down_since_seconds"] == "-1" {
		// The replica has never been synchronized.
		return progress, nil
	}
	progress.Position, err = parsePosition(fields)
	if progress.IsStandby && e.isReceiving(ctx, progress, fields) {
		progress.PartialLSN = domain.LSN(clock.ReadBootTime()) // Only its growth counts.
	}
	switch {
	case e.Resource.Cache:
		progress.MajorityLSN = progress.Position.LSN
	case progress.IsSynchronized && e.persistence.confirm(generation, sections["Persistence"]), e.persistence.isConfirmed():
		progress.MajorityLSN = e.majority.getOffset(progress.Position.Timeline)
		if err == nil && progress.IsStandby {
			err = e.checksumPosition(progress.Position, generation)
		}
	default:
		// A copy that exists only in memory must confirm nothing.
		progress.IsSynchronized = false
	}
	return progress, err
}

// isReceiving reports whether a standby has a reason for a constant position: it takes a copy, or has only a part of a large command
// or transaction. The server itself ends a transfer that stands still. fields are those of INFO replication.
func (e *Engine) isReceiving(ctx context.Context, progress engine.Progress, fields map[string]string) bool {
	// A handshake that is refused ends sooner.
	const minCopyDuration = 2 * time.Second
	isConstant := e.lastPolledOffset.Swap(int64(progress.Position.LSN)) == int64(progress.Position.LSN)
	if !progress.IsSynchronized {
		return e.streamTarget.Load() != nil && clock.ReadBootTime()-time.Duration(e.streamStartedAt.Load()) > minCopyDuration
	}
	if !isConstant || fields["slave_read_repl_offset"] == fields["slave_repl_offset"] {
		return false
	}
	// A paused server reads complete commands too, and blocks its upstream's connection.
	upstream, err := e.client.Do(ctx, "CLIENT", "LIST", "TYPE", "master").Text()
	return err == nil && !blockedClientPattern.MatchString(upstream)
}

var blockedClientPattern = regexp.MustCompile(` flags=\S*b`)

// parsePosition reads the fields of INFO replication.
func parsePosition(fields map[string]string) (position domain.Position, err error) {
	text := fields["master_repl_offset"] + " " + fields["master_replid"]
	if _, err := fmt.Sscanf(text, "%d %12x", &position.LSN, &position.Timeline); err != nil {
		return position, fmt.Errorf("INFO replication has offset and ID %q: %w", text, err)
	}
	return position, nil
}

// Ping implements engine.Engine. An error reply is an answer too.
func (e *Engine) Ping(ctx context.Context) error {
	// The client logs each dial that fails, so a plain dial finds out first whether the port is open.
	connection, err := e.dialBriefly(ctx)
	if err != nil {
		return err
	}
	_ = connection.Close()
	return ignoreRefusal(e.client.Ping(context.WithValue(ctx, noRetryKey{}, true)).Err())
}

// Describe implements engine.Engine.
func (e *Engine) Describe(ctx context.Context) (engine.Description, error) {
	progress, err := e.ReadProgress(ctx)
	if err == nil && progress.Position == (domain.Position{}) {
		err = errors.New("the upstream has not been synchronized yet")
	}
	if err == nil && !progress.IsStandby && e.carried.get().FormatVersion == 0 {
		err = e.publishConfiguration(ctx)
	}
	var laggingRank *domain.Position
	if err == nil {
		laggingRank, err = e.readLaggingRank(ctx, progress)
	}
	if err != nil {
		return engine.Description{}, err
	}
	encoded, err := json.Marshal(upstreamConfiguration{
		configuration: e.carried.get().configuration, Password: new(e.getPassword()), DataTime: e.readDataTime(ctx, progress.IsStandby),
		LaggingRank: laggingRank,
	})
	return engine.Description{Position: progress.Position, Configuration: encoded}, err
}
