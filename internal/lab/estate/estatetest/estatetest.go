// Package estatetest runs the sample estate inside a test process, on real PostgreSQL and Redis and
// without siteshift.
package estatetest

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// Shop is a running estate with one instance of each service.
type Shop struct {
	GatewayURL string
	// StoreURLs maps each database and cache to its URL.
	StoreURLs map[string]string
}

// StartShop starts the stores and the services. The gateway reports the site "edge", and every
// other service "north". An empty otlpEndpoint turns tracing off. Unless it is nil, observeCall is
// called before each request from one service to another.
func StartShop(t *testing.T, otlpEndpoint string, observeCall func(*http.Request)) *Shop {
	t.Helper()
	shop := &Shop{StoreURLs: map[string]string{}}
	postgres, redis := testserver.StartPostgres(t, "max_connections=200"), testserver.StartRedis(t)
	for _, database := range estate.ListDatabases() {
		ExecuteSQL(t, postgres.URL, "CREATE DATABASE "+pgx.Identifier{database.Name}.Sanitize())
		shop.StoreURLs[database.Name] = strings.Replace(postgres.URL, "/postgres?", "/"+database.Name+"?", 1)
		ExecuteSQL(t, shop.StoreURLs[database.Name], database.SetupSQL)
	}
	for index, cache := range estate.ListCaches() {
		shop.StoreURLs[cache] = fmt.Sprintf("redis://%s/%d", redis.Address, index)
	}

	listeners := map[string]net.Listener{}
	for _, service := range estate.ListServices() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[service.Name] = listener
	}
	shop.GatewayURL = "http://" + listeners[estate.GetIngressRoutes()["/"]].Addr().String()
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if observeCall != nil {
			observeCall(request.In)
		}
		request.SetURL(&url.URL{Scheme: "http", Host: listeners[request.In.Host].Addr().String()})
	}})
	t.Cleanup(proxy.Close)
	var services sync.WaitGroup
	t.Cleanup(services.Wait)
	for _, service := range estate.ListServices() {
		config := estate.Config{Service: service.Name, Site: "north", ProxyURL: proxy.URL, OTLPEndpoint: otlpEndpoint, StoreURLs: shop.StoreURLs}
		if service.RunsAtBothSites {
			config.Site = "edge"
		}
		services.Go(func() { assert.NoError(t, estate.Serve(t.Context(), listeners[service.Name], config)) })
	}
	return shop
}

// ExecuteSQL runs the statements of sql on a new connection to databaseURL.
func ExecuteSQL(t *testing.T, databaseURL, sql string) {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), databaseURL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), sql)
	require.NoError(t, err)
}
