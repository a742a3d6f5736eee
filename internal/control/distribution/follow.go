package distribution

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// retryInterval follows a failure at every address.
	retryInterval = time.Second
	// saveDelay coalesces the versions of one change, and keeps the save from competing with their distribution.
	saveDelay = 1500 * time.Millisecond
)

// Maintain keeps live and its saved copy current, until ctx ends. A control node follows the others too, since it
// may need a later version to join its site store.
func Maintain(ctx context.Context, live *inventory.Live, self *identity.Identity) {
	node := self.GetSelf()
	unsubscribe, _ := live.Subscribe(func(inv *inventory.Inventory) error { // The handler cannot fail.
		self.SetServerNames(inv.MapServerNames(node.Site))
		return nil
	})
	defer unsubscribe()
	var follower sync.WaitGroup
	defer follower.Wait()
	listAddresses := func() []string {
		own, _ := live.Get().FindControl(node.Name)
		return slices.DeleteFunc(live.Get().ListControlAddresses(node.Site, node.Site), func(address string) bool { return address == own.API.Address })
	}
	saver := copySaver{live: live, path: getCopyPath(live.Get(), node.Name), saved: live.GetState()}
	if node.Role == identity.RoleProxy {
		// A proxy serves the listeners of its saved copy without the control nodes, so it acknowledges only that version.
		FollowVersions(ctx, saver.saveLatest, self, listAddresses, saver.installAndSave)
		return
	}
	follower.Go(func() { FollowVersions(ctx, live.GetState, self, listAddresses, live.Install) })
	delay := saveDelay
	if node.Role == identity.RoleControl {
		// This copy replaces a lost site store.
		delay = 0
	}
	saver.saveVersions(ctx, delay)
}

// FollowVersions passes install each version that is later than that of getState, which it acknowledges, until ctx ends.
// It also repeats a version that was applied only in part.
func FollowVersions(ctx context.Context, getState func() *inventory.State, self *identity.Identity,
	listAddresses func() []string, install func(*inventory.Document) error,
) {
	client := rpc.NewClient(self)
	defer client.Close()
	for offset := rand.IntN(1 << 16); ; {
		addresses := listAddresses()
		for index := range addresses {
			var err error
			for err == nil {
				err = pollVersion(ctx, client, addresses[(offset+index)%len(addresses)], getState(), false, install)
			}
			slog.Debug("polling the inventory failed", "error", err)
		}
		if clock.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func pollVersion(ctx context.Context, client *rpc.Client, address string, state *inventory.State, returnsAtOnce bool, install func(*inventory.Document) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxPollDuration+callTimeout)
	defer cancel()
	next := state.Document
	request := rpc.PollInventoryRequest{Version: next.Version, Digest: next.Digest, ReturnsAtOnce: returnsAtOnce}
	if state.Failure != nil {
		request.Failure = state.Failure.Error()
		slog.Warn("part of the inventory is not in effect", "version", next.Version, "error", state.Failure)
	}
	response, err := rpc.PollInventory.Call(ctx, client, address, &request)
	if err != nil || response.Update == nil && state.Failure == nil {
		return err
	}
	if response.Update != nil {
		next, err = next.ApplyUpdate(response.Update)
	}
	if err == nil {
		err = install(next)
	}
	if err != nil {
		slog.Warn("applying the inventory failed", "address", address, "error", err)
		return err
	}
	slog.Info("applied the inventory", "version", next.Version)
	return nil
}

// copySaver writes the versions of live to path. It is not safe for concurrent use.
type copySaver struct {
	live *inventory.Live
	path string
	// saved is the last state that was written, or else the one at the start. savedVersion is 0 until a write.
	saved        *inventory.State
	savedVersion uint64
}

func (s *copySaver) saveState(state *inventory.State) error {
	if state.Document.Version != s.savedVersion {
		if err := durable.WriteFile(s.path, state.Document.Compress()); err != nil {
			slog.Error("cannot save the inventory; a restart without control nodes would use an older one", "error", err)
			return err
		}
	}
	s.saved, s.savedVersion = state, state.Document.Version
	return nil
}

// saveLatest returns the latest state once it is saved, and otherwise the previous one.
func (s *copySaver) saveLatest() *inventory.State {
	_ = s.saveState(s.live.GetState()) // It has logged the error.
	return s.saved
}

func (s *copySaver) installAndSave(document *inventory.Document) error {
	if err := s.live.Install(document); err != nil {
		return err
	}
	return s.saveState(s.live.GetState())
}

// saveVersions writes each applied version after delay, until ctx ends and the last one is written.
func (s *copySaver) saveVersions(ctx context.Context, delay time.Duration) {
	for {
		isLastSave, state := ctx.Err() != nil, s.live.GetState()
		var retry <-chan time.Time
		if s.saveState(state) != nil {
			retry = time.After(maxPollDuration)
		}
		if isLastSave {
			return
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-state.Superseded:
			_ = clock.Sleep(ctx, delay) // The end of ctx leads to the last save.
		}
	}
}
