package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
	"siteshift.example/siteshift/internal/link"
)

// getRebuildFlagPath returns the file that marks the data directory as unusable. It lies beside the
// directory, because pg_rewind allows no foreign file inside.
func (e *Engine) getRebuildFlagPath() string { return filepath.Clean(e.dataDirectory) + ".rebuilding" }

func (e *Engine) isRebuilding() bool {
	return isPresent(e.getRebuildFlagPath()) || seeding.IsUnfinished(e.dataDirectory)
}

func (e *Engine) isDataDirectory() bool {
	return isPresent(filepath.Join(e.dataDirectory, "PG_VERSION"))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// IsEmpty implements engine.Engine.
func (e *Engine) IsEmpty() bool { return e.isRebuilding() || !e.isDataDirectory() }

func (e *Engine) beginRebuild(upstream engine.Upstream) error {
	upstream.ReportRebuild()
	e.Downstreams.Reset()
	e.killServer()
	e.highestPosition, e.missingWALCount = domain.Position{}, 0
	e.failedStartCount.Store(0)
	e.isRewound.Store(false)
	if err := os.MkdirAll(e.dataDirectory, 0o700); err != nil {
		return err
	}
	return errors.Join(os.Chmod(e.dataDirectory, 0o700), durable.WriteFile(e.getRebuildFlagPath(), nil))
}

func (e *Engine) finishRebuild() error {
	e.isRewound.Store(false)
	return errors.Join(removeIfPresent(e.getRebuildFlagPath()), durable.SyncDirectory(filepath.Dir(e.getRebuildFlagPath())))
}

// hasForeignFiles ignores what the agent and a dying server write into a directory that has just
// been emptied.
func (e *Engine) hasForeignFiles() bool {
	entries, _ := os.ReadDir(e.dataDirectory)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		name := strings.TrimPrefix(entry.Name(), ".")
		return !slices.ContainsFunc([]string{"standby.signal", "promote", "postmaster.", "lost+found", "pg_hba.conf", autoFileName}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// withCopyTunnel calls use with a connection string whose connections reach the upstream.
// copyReplies forwards what the upstream sends.
func (e *Engine) withCopyTunnel(ctx context.Context, upstream engine.Upstream, copyReplies engine.CopyFunc, use func(connectionString string) error) error {
	listener, err := e.listenOnSocket(copyTunnelPort)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var server sync.WaitGroup
	defer server.Wait()
	defer cancel()
	server.Go(func() {
		link.ServeConnections(ctx, listener, func(ctx context.Context, client net.Conn) {
			if connection, _, err := upstream.Dial(ctx, true); err == nil {
				_ = engine.Relay(ctx, client, connection, engine.CopyBytes, copyReplies)
			}
		})
	})
	return use(e.buildConnectionString(copyTunnelPort, adminDatabase))
}
