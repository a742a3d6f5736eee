package redis

import (
	"context"
	"maps"
	"net"
	"os"
	"slices"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/clock"
)

// buildSettings returns the settings that every server of the resource runs with.
func (e *Engine) buildSettings() map[string]string {
	host, port, _ := net.SplitHostPort(e.Replica.Address) // the inventory has validated it
	settings := map[string]string{"repl-backlog-size": "16mb"}
	if !e.Resource.Cache {
		maps.Copy(settings, map[string]string{"appendfsync": "always", "appenddirname": "appendonlydir", "appendfilename": "appendonly.aof"})
	}
	maps.Copy(settings, e.Resource.Settings)
	maps.Copy(settings, map[string]string{
		"bind": host, "port": port, "dir": e.Replica.DataDirectory, "pidfile": "redis.pid", "daemonize": "no",
		"save": "", "appendonly": "no", "repl-backlog-ttl": "0", "masterauth": settings["requirepass"], "replica-read-only": "yes",
		"repl-diskless-sync": "yes", "repl-diskless-sync-delay": "0", "repl-diskless-load": "swapdb", "replica-serve-stale-data": "yes",
	})
	if !e.Resource.Cache {
		settings["appendonly"] = "yes"
	}
	return settings
}

func (e *Engine) startServer(ctx context.Context) error {
	settings := e.buildSettings()
	if !e.Resource.Cache && !e.hasAppendOnlyFile(settings) {
		settings["appendonly"] = "no" // until enablePersistence
	}
	tunnelHost, tunnelPort := e.getTunnelAddress()
	arguments := []string{"--replicaof", tunnelHost, tunnelPort}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		arguments = append(arguments, "--"+name, settings[name])
	}
	if err := os.MkdirAll(e.Replica.DataDirectory, 0o700); err != nil {
		return err
	}
	if err := e.Process.Start(e.serverPath, arguments); err != nil {
		return err
	}
	for e.Ping(ctx) != nil {
		if err := clock.Sleep(ctx, startPollDelay); err != nil {
			return err
		}
	}
	// Redis 8 would take the snapshot over a second connection, but the tunnel carries only one.
	// Earlier versions and Valkey reject this setting, and do not need it.
	if err := e.client.ConfigSet(ctx, "repl-rdb-channel", "no").Err(); !goredis.HasErrorPrefix(err, "Unknown option") {
		return err
	}
	return nil
}
