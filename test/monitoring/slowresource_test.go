package monitoring

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// sendSlowRequests makes a statement that is usually short take 2 s, until stop is called.
func (c cluster) sendSlowRequests(t *testing.T, database string) (stop func()) {
	const query, shortRunCount = "SELECT pg_sleep($1)", 1000
	client := labtest.ConnectPostgres(t, c.GetURL(database, lab.North))
	for range shortRunCount {
		_, err := client.Exec(t.Context(), query, 0)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			if _, err := client.Exec(context.WithoutCancel(ctx), query, 2); !assert.NoError(t, err) {
				return
			}
		}
	})
	stop = func() {
		cancel()
		sender.Wait()
	}
	t.Cleanup(stop)
	return stop
}
