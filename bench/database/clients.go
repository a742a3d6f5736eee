package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
)

const (
	keyCount = 10_000
	// valueFactor relates each value to its key.
	valueFactor = 7
	// A large result and a COPY have bulkRowCount rows of bulkRowSize bytes.
	bulkRowCount = 10_000
	bulkRowSize  = 1000
)

// client is one connection.
type client struct {
	// call makes one call and checks its answer.
	call func() error
	// finish runs the checks that need every call, and closes the connection.
	finish func() error
}

// createTables leaves a database unchanged that it has filled before.
func createTables(ctx context.Context, url string) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if checkQuery(connection, valueFactor, "SELECT value FROM items, branches WHERE items.id = 1") == nil {
		return nil
	}
	_, err = connection.Exec(ctx, fmt.Sprintf(`CREATE TABLE items AS SELECT id, id * %d AS value FROM generate_series(0, %d) id;
		ALTER TABLE items ADD PRIMARY KEY (id); ANALYZE items;
		CREATE TABLE entries (client int8, number int) WITH (autovacuum_enabled = off); CREATE INDEX ON entries (client)`, valueFactor, keyCount-1))
	for table, rowCount := range map[string]int{"accounts": accountCount, "tellers": tellerCount, "branches": 1} {
		_, createErr := connection.Exec(ctx, fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, balance int8);
			INSERT INTO %[1]s SELECT generate_series(0, %d), 0; ANALYZE %[1]s`, table, rowCount-1))
		err = errors.Join(err, createErr)
	}
	return err
}

func createKeys(ctx context.Context, url string) error {
	connection, err := connectRedis(url)
	if err != nil {
		return err
	}
	defer connection.Close()
	var pairs []any
	for key := range keyCount {
		pairs = append(pairs, key, key*valueFactor)
	}
	return connection.MSet(ctx, pairs...).Err()
}

func checkAnswer(actual, expected int, err error) error {
	if err == nil && actual != expected {
		return fmt.Errorf("the answer is %d, expected %d", actual, expected)
	}
	return err
}

func checkQuery(connection *pgx.Conn, expected int, query string, arguments ...any) error {
	var actual int
	err := connection.QueryRow(context.Background(), query, arguments...).Scan(&actual)
	return checkAnswer(actual, expected, err)
}

// newKeySource returns a function that draws Zipf-distributed keys.
func newKeySource() func() int {
	keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, keyCount-1)
	return func() int { return int(keys.Uint64()) }
}

// openPostgresClient passes no context to call, since the driver's watch of one costs more than a proxy does.
func openPostgresClient(ctx context.Context, url string, call func(*pgx.Conn) error, finalChecks ...func(*pgx.Conn) error) (client, error) {
	connection, err := pgx.Connect(ctx, url)
	return client{call: func() error { return call(connection) }, finish: func() (err error) {
		for _, check := range finalChecks {
			err = errors.Join(err, check(connection))
		}
		return errors.Join(err, connection.Close(ctx))
	}}, err
}

// newItemReader returns a function that looks up one key.
func newItemReader() func(*pgx.Conn) error {
	drawKey := newKeySource()
	return func(connection *pgx.Conn) error {
		key := drawKey()
		return checkQuery(connection, key*valueFactor, "SELECT value FROM items WHERE id = $1", key)
	}
}

func openQueryClient(ctx context.Context, url string) (client, error) {
	return openPostgresClient(ctx, url, newItemReader())
}

func openResultClient(ctx context.Context, url string) (client, error) {
	expected := bytes.Repeat([]byte("x"), bulkRowSize)
	return openPostgresClient(ctx, url, func(connection *pgx.Conn) error {
		rows, _ := connection.Query(context.Background(), "SELECT $1::bytea FROM generate_series(1, $2)", expected, bulkRowCount)
		matchCount := 0
		for rows.Next() {
			if bytes.Equal(rows.RawValues()[0], expected) {
				matchCount++
			}
		}
		return checkAnswer(matchCount, bulkRowCount, rows.Err())
	})
}

// openCopyClient makes the server parse every row and store the last, so that no disk limits the rate.
func openCopyClient(ctx context.Context, url string) (client, error) {
	var input []byte
	for number := range bulkRowCount {
		input = fmt.Appendf(input, "0\t%*d\n", bulkRowSize-3, number+1)
	}
	statement := fmt.Sprint("COPY entries FROM STDIN WHERE number = ", bulkRowCount)
	return openPostgresClient(ctx, url, func(connection *pgx.Conn) error {
		tag, err := connection.PgConn().CopyFrom(context.Background(), bytes.NewReader(input), statement)
		return checkAnswer(int(tag.RowsAffected()), 1, err)
	})
}

// openConnectingClient logs in anew for each query.
func openConnectingClient(ctx context.Context, url string) (client, error) {
	return client{finish: func() error { return nil }, call: func() error {
		opened, err := openQueryClient(ctx, url)
		if err != nil {
			return err
		}
		return errors.Join(opened.call(), opened.finish())
	}}, nil
}

func connectRedis(url string) (*redis.Client, error) {
	config, err := redis.ParseURL(url)
	if err != nil {
		return nil, err
	}
	config.PoolSize, config.Protocol, config.MaxRetries = 1, 2, -1
	return redis.NewClient(config), nil
}

func openRedisClient(ctx context.Context, url string) (client, error) {
	connection, err := connectRedis(url)
	if err != nil {
		return client{}, err
	}
	drawKey := newKeySource()
	return client{finish: connection.Close, call: func() error {
		key := drawKey()
		value, err := connection.Get(ctx, strconv.Itoa(key)).Int()
		return checkAnswer(value, key*valueFactor, err)
	}}, nil
}

// openRedisWriteClient increments a counter of its own.
func openRedisWriteClient(ctx context.Context, url string) (client, error) {
	connection, err := connectRedis(url)
	if err != nil {
		return client{}, err
	}
	key, expected := fmt.Sprint("counter:", rand.Uint64()), 0
	return client{finish: connection.Close, call: func() error {
		expected++
		value, err := connection.Incr(ctx, key).Result()
		return checkAnswer(int(value), expected, err)
	}}, nil
}
