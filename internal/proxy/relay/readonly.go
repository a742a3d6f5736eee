package relay

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// isReadOnly reports whether the relay serves a read-only address, whose gates are those of this site's standbys.
func (r *Relay) isReadOnly() bool { return strings.HasSuffix(r.Resource, inventory.ReadOnlySuffix) }

// listSessionRoutes returns the routes of the gates that may have sessions of the relay.
func (r *Relay) listSessionRoutes() []domain.Route {
	if r.isReadOnly() {
		return r.listReaderRoutes("")
	}
	route, _ := r.Table.GetRoute(r.Resource)
	return []domain.Route{route}
}

// listReaderRoutes has the same order for all sessions of client, which may share a snapshot, as those of pg_dump --jobs do.
func (r *Relay) listReaderRoutes(client string) (routes []domain.Route) {
	for _, agent := range r.Table.RankReaderAgents(r.Resource, crc32.ChecksumIEEE([]byte(r.id+client))) {
		routes = append(routes, domain.Route{Epoch: gatewire.ReadOnlyEpoch, Agent: agent})
	}
	return routes
}

// attemptStandbys is attemptRoute for a read-only address. It offers the session to each gate until one has served it.
func (s *session) attemptStandbys() error {
	var refusals []string
	for isTried := map[string]bool{}; ; {
		// An attempt lasts for as long as its gate serves the session, and the primary can change meanwhile.
		routes := s.listReaderRoutes(describeClient(s.client).Address.String() + s.clientName)
		routes = slices.DeleteFunc(routes, func(route domain.Route) bool { return isTried[route.Agent] })
		if len(routes) == 0 {
			break
		}
		route := routes[0]
		isTried[route.Agent] = true
		// No route supersedes that of a standby.
		failure := s.runAtGate(route, make(chan struct{}))
		if errors.Is(failure, errOutcomeUnknown) {
			return failure
		}
		if s.unsent.Len() == 0 && !s.reconnectsAtOnce {
			return nil
		}
		refusals = append(refusals, fmt.Sprintf("%s: %v", route.Agent, failure))
	}
	if time.Since(s.heldSince) < s.getHoldTimeout()-queryTimeout {
		return clock.Sleep(s.ctx, retryInterval)
	}
	err := fmt.Errorf("no standby of this site serves %q: %s", s.Resource, strings.Join(refusals, "; "))
	_, _ = s.client.Write(s.encodeError(err.Error()))
	return err
}

// watchStandby abandons a gate that is paused or cut off. It needs several checks in a row, since this process may have been paused itself.
func (s *session) watchStandby(ctx context.Context, abandon func(), shared *sharedConnection) {
	const checkCount = 3
	for silentCount := 0; silentCount < checkCount; {
		if clock.Sleep(ctx, clock.UntilTick(supersededTimeout)) != nil {
			return
		}
		silentCount++
		if !shared.isSilentFor(gatewire.SilenceTimeout) || s.awaitsClient.Load() {
			silentCount = 0
		}
	}
	slog.Info("abandoning the silent gate of a standby", "resource", s.Resource)
	abandon()
}
