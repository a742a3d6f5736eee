package proxy

import (
	"context"
	"net"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/proxy/mysqlproxy"
	"siteshift.example/siteshift/internal/proxy/pgproxy"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
)

// protocolServers has the server of each kind's client protocol.
var protocolServers = map[domain.ResourceKind]func(context.Context, net.Listener, relay.Config){
	domain.KindPostgres: pgproxy.Serve,
	domain.KindMySQL:    mysqlproxy.Serve,
	domain.KindRedis:    redisproxy.Serve,
}
