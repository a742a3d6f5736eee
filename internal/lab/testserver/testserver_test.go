package testserver

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestPostgresRequiresPasswordOnlyOverTCP(t *testing.T) {
	server := StartPostgres(t, "work_mem=7MB")
	for _, url := range []string{server.URL, server.SocketURL} {
		connection, err := pgx.Connect(t.Context(), url)
		require.NoError(t, err)
		var workMemory string
		require.NoError(t, connection.QueryRow(t.Context(), "SHOW work_mem").Scan(&workMemory))
		require.Equal(t, "7MB", workMemory)
		require.NoError(t, connection.Close(t.Context()))
	}
	_, err := pgx.Connect(t.Context(), strings.Replace(server.URL, server.Password, "incorrect", 1))
	require.ErrorContains(t, err, "28P01")
}

func TestRedisAcceptsWrites(t *testing.T) {
	client := redis.NewClient(&redis.Options{Addr: StartRedis(t).Address})
	defer client.Close()
	require.EqualValues(t, 1, client.Incr(t.Context(), "counter").Val())
}
