package upgrade

import (
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/labtest"
)

func (c cluster) listPrimaryPIDs(t *testing.T) map[string]int {
	pids := map[string]int{}
	for _, resource := range c.readStatus(t).Resources {
		pids[resource.Name] = c.WaitForPrimary(t, resource.Name).PID
	}
	return pids
}

func (c cluster) restartAgentsInPlace(t *testing.T, site domain.Site) {
	for _, node := range c.MustGetStatus(t).Processes {
		if node.Role == lab.RoleAgent && node.Site == site {
			c.restartNode(t, node, syscall.SIGUSR2) // RestartKillSignal of the agent's unit
			c.RequireHealthy(t)
		}
	}
}

// upgradeAgentsInPlace upgrades the agents of site, which owns the catalog, while that has contents that a change of primary discards.
func (c cluster) upgradeAgentsInPlace(t *testing.T, site domain.Site) {
	expectedPIDs, databaseURL := c.listPrimaryPIDs(t), c.GetURL(estate.CatalogDatabase, site)
	_, err := labtest.ConnectPostgres(t, databaseURL).Exec(t.Context(), "CREATE UNLOGGED TABLE notes AS SELECT 'kept' AS note")
	require.NoError(t, err)
	options, err := redis.ParseURL(c.GetURL(estate.CatalogCache, site))
	require.NoError(t, err)
	cache := redis.NewClient(options)
	defer cache.Close()
	require.NoError(t, cache.Set(t.Context(), "note", "kept", 0).Err())

	c.restartAgentsInPlace(t, site)

	require.Equal(t, expectedPIDs, c.listPrimaryPIDs(t))
	note, err := cache.GetDel(t.Context(), "note").Result()
	require.NoError(t, err)
	require.Equal(t, "kept", note)
	connection := labtest.ConnectPostgres(t, databaseURL)
	require.NoError(t, connection.QueryRow(t.Context(), "TABLE notes").Scan(&note))
	_, err = connection.Exec(t.Context(), "DROP TABLE notes")
	require.NoError(t, err)
}
