package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	routeFormatVersion = 1
	routeRetryDelay    = 5 * time.Second
)

// storedRoute is the content of a routeFile.
type storedRoute struct {
	FormatVersion int          `json:"format_version"`
	Route         domain.Route `json:"route"`
}

// routeFile stores ownership.Node.GetLastRoute. It is written in the background, so that no handoff or
// election waits for its fsync.
type routeFile struct {
	// queued belongs to the run loop.
	queued  domain.Route
	pending chan domain.Route
}

func (r *replica) getRoutePath() string {
	return filepath.Join(r.agent.config.StateDirectory, r.resource+".route.json")
}

// openRouteFile passes the stored route to the node, and stores its successors until ctx ends.
func (r *replica) openRouteFile(ctx context.Context, tasks *sync.WaitGroup) {
	path := r.getRoutePath()
	route, err := readRoute(path)
	if err != nil {
		r.logger.Warn("cannot read the last route; a recovery of the site store uses the other agents' copies", "error", err)
	}
	pending := make(chan domain.Route, 1)
	r.lastRoute = routeFile{queued: route, pending: pending}
	r.updateNode(func(node *ownership.Node, _ time.Duration) { node.ObserveStoredRoute(route) })
	tasks.Go(func() {
		var retry <-chan time.Time
		for {
			select {
			case route = <-pending:
			case <-retry:
			case <-ctx.Done():
				return
			}
			retry = nil
			if err := writeRoute(path, route); err != nil {
				r.logger.Warn("cannot store the last route", "error", err)
				retry = time.After(routeRetryDelay)
			}
		}
	})
}

// queueWrite replaces the route that waits to be written. It never blocks.
func (f *routeFile) queueWrite(route domain.Route) {
	if route == f.queued {
		return
	}
	select {
	case <-f.pending:
	default:
	}
	select {
	case f.pending <- route:
		f.queued = route
	default:
	}
}

// readRoute returns the zero route if path does not exist.
func readRoute(path string) (domain.Route, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return domain.Route{}, nil
	}
	var stored storedRoute
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil {
		return domain.Route{}, fmt.Errorf("read %s: %w", path, err)
	}
	if stored.FormatVersion != routeFormatVersion {
		return domain.Route{}, fmt.Errorf("%s has format_version %d, but this build reads version %d", path, stored.FormatVersion, routeFormatVersion)
	}
	return stored.Route, nil
}

func writeRoute(path string, route domain.Route) error {
	content, err := json.Marshal(storedRoute{FormatVersion: routeFormatVersion, Route: route})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}
