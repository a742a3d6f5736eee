// Package security tests credentials, authorization, malformed input and logs on a running lab.
package security

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/labtest"
)

const (
	database, cache = estate.OrdersDatabase, estate.CatalogCache
	probeTimeout    = 30 * time.Second
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

type cluster struct {
	*labtest.Lab
	inv *inventory.Inventory
}

// TestLab shares one lab, so its parts run in order.
func TestLab(t *testing.T) {
	c := cluster{Lab: labtest.StartLab(t, lab.Options{HasCachePassword: true})}
	var err error
	c.inv, err = inventory.Load(c.GetInventoryPath())
	require.NoError(t, err)
	t.Run("every port refuses a client without credentials", c.testEveryPortRefuses)
	t.Run("malformed input harms no other connection", c.testMalformedInput)
	t.Run("each role is limited to its own calls", c.testRoles)
	t.Run("only a replica's agent can sign its status", c.testForgedStatus)
	t.Run("the audit log has actors, reasons, epochs and positions", c.testAuditLog)
	t.Run("a new CA drops no connection", c.testAuthorityRotation)
	t.Run("a revoked node is cut off until it has a new token", c.testRevocation)
	t.Run("nodes restart with an empty disk and without control nodes", c.testRestarts)
	t.Run("no log holds a secret or a payload", c.testLogs)
}

// runWhileServing calls action while one connection each to a database, a cache and an ingress is
// in use. They cross the link, and none may fail.
func (c cluster) runWhileServing(t *testing.T, action func()) {
	postgres := labtest.ConnectPostgres(t, c.GetURL(database, lab.Ridge))
	_, err := postgres.Exec(t.Context(), "CREATE TABLE IF NOT EXISTS heartbeats (id serial)")
	require.NoError(t, err)
	cacheConnection, ingress := c.connectCache(t), c.MustGetStatus(t).Ingress[lab.Ridge]
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	actionContext, endAction := context.WithCancel(ctx)
	steps := []func() error{
		func() error { return postgres.PgConn().Exec(ctx, "INSERT INTO heartbeats DEFAULT VALUES").Close() },
		func() error { return cacheConnection.Incr(ctx, "heartbeats").Err() },
		func() error { return checkResponse(http.Get(ingress + "/browse")) },
	}
	failures := make([]error, len(steps))
	var clients sync.WaitGroup
	defer clients.Wait()
	defer endAction()
	for index, step := range steps {
		clients.Go(func() {
			// The last step starts after the action has ended.
			for isLast := false; !isLast && failures[index] == nil; time.Sleep(20 * time.Millisecond) {
				isLast, failures[index] = actionContext.Err() != nil, step()
			}
		})
	}
	action()
	endAction()
	clients.Wait()
	require.NoError(t, errors.Join(failures...))
}

func (c cluster) connectCache(t *testing.T) *redis.Conn {
	options, err := redis.ParseURL(c.GetURL(cache, lab.Ridge))
	require.NoError(t, err)
	options.MaxRetries, options.ReadTimeout = -1, probeTimeout
	client := redis.NewClient(options)
	t.Cleanup(func() { _ = client.Close() })
	return client.Conn()
}

func checkResponse(response *http.Response, err error) error {
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d, expected 200", response.Request.URL, response.StatusCode)
	}
	return nil
}
