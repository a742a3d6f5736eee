package postgres

import (
	"context"
	"maps"
	"net"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
)

// BuildAdminConfig returns the settings of a superuser's connection to the server. With dial, which
// may be nil, it reaches the ServeQueries of another replica instead.
func (e *Engine) BuildAdminConfig(dial func(context.Context) (net.Conn, error)) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(e.buildConnectionString(e.port, adminDatabase))
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, adminSettings)
	if dial != nil {
		config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) }
	}
	return config, nil
}

// ServeQueries relays connection to the server until either end closes.
func (e *Engine) ServeQueries(ctx context.Context, connection net.Conn) error {
	server, err := (&net.Dialer{}).DialContext(ctx, "unix", e.getSocketPath(e.port))
	if err != nil {
		return err
	}
	return engine.Relay(ctx, connection, server, engine.CopyBytes, engine.CopyBytes)
}
