package redis

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/agent/engine"
)

var errOtherRelease = errors.New("the replica is not started")

// checkRelease returns errOtherRelease unless a server of version may replicate a primary of release. Until the
// finalization, any replica can become the primary, and the other site must be able to load what it writes.
func (e *Engine) checkRelease(version, release string) error {
	if release == "" || releasePattern.FindString(version) == release || e.Management.Get().IsFinal() || slices.Contains(e.ListWaivers(), versionWaiver) {
		return nil
	}
	return fmt.Errorf("%w: %w", errOtherRelease, e.checkSameRelease(e.serverPath, version, release))
}

// checkExecutableRelease is checkRelease for the next start.
func (e *Engine) checkExecutableRelease(ctx context.Context) error {
	release := e.carried.get().Release
	if release == "" {
		return nil
	}
	version, err := e.readExecutableVersion(ctx)
	if err != nil {
		return err
	}
	return e.checkRelease(version, release)
}

// hasOtherRelease reports whether the running server fails checkRelease.
func (e *Engine) hasOtherRelease(ctx context.Context, release string) bool {
	version, err := e.readServerVersion(ctx)
	return err == nil && e.checkRelease(version, release) != nil
}

// updateRelease starts the server if the primary has changed to its release while it was stopped.
func (e *Engine) updateRelease(ctx context.Context, upstream engine.Upstream, refusal error) error {
	expected, err := describeUpstream(ctx, upstream)
	if err != nil || expected.Release == e.carried.get().Release {
		return refusal
	}
	e.carried.mutex.Lock()
	next := e.carried.get()
	next.Release = expected.Release
	err = e.storeConfigurationLocked(next)
	e.carried.mutex.Unlock()
	if err != nil {
		return err
	}
	return e.ensureReplica(ctx)
}

func describeUpstream(ctx context.Context, upstream engine.Upstream) (upstreamConfiguration, error) {
	connection, description, err := upstream.Dial(ctx, false)
	if err != nil {
		return upstreamConfiguration{}, err
	}
	_ = connection.Close()
	return decodeConfiguration(description.Configuration)
}
