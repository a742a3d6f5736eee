package conformance

import (
	"context"
	"database/sql"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// subjects has the lab's resource and a client for each kind.
var subjects = map[domain.ResourceKind]subject{
	domain.KindPostgres: {resource: "orders-db", connect: connectPostgres},
	domain.KindMySQL:    {resource: lab.MySQLDatabase, connect: connectMySQL},
	domain.KindRedis:    {resource: "catalog-cache", connect: connectRedis},
}

type subject struct {
	resource string
	connect  func(ctx context.Context, url string) (setClient, error)
}

// setClient stores a set of integers, over one connection that it never reopens.
type setClient interface {
	createSet(ctx context.Context) error
	addMember(ctx context.Context, member int) error
	listMembers(ctx context.Context) ([]int, error)
	close()
}

type postgresClient struct{ connection *pgx.Conn }

func connectPostgres(ctx context.Context, url string) (setClient, error) {
	connection, err := pgx.Connect(ctx, url)
	return postgresClient{connection}, err
}

func (c postgresClient) createSet(ctx context.Context) error {
	_, err := c.connection.Exec(ctx, "CREATE TABLE IF NOT EXISTS public.members (member int PRIMARY KEY)")
	return err
}

func (c postgresClient) addMember(ctx context.Context, member int) error {
	_, err := c.connection.Exec(ctx, "INSERT INTO public.members VALUES ($1) ON CONFLICT DO NOTHING", member)
	return err
}

func (c postgresClient) listMembers(ctx context.Context) ([]int, error) {
	rows, _ := c.connection.Query(ctx, "SELECT member FROM public.members")
	return pgx.CollectRows(rows, pgx.RowTo[int])
}

func (c postgresClient) close() { _ = c.connection.PgConn().Conn().Close() }

type redisClient struct {
	pool       *redis.Client
	connection *redis.Conn
}

func connectRedis(ctx context.Context, url string) (setClient, error) {
	options, err := redis.ParseURL(url)
	if err != nil {
		return nil, err
	}
	options.MaxRetries, options.ReadTimeout, options.ContextTimeoutEnabled = -1, -1, true
	pool := redis.NewClient(options)
	client := redisClient{pool, pool.Conn()}
	if err := client.connection.Ping(ctx).Err(); err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	return client, nil
}

func (redisClient) createSet(context.Context) error { return nil }

func (c redisClient) addMember(ctx context.Context, member int) error {
	return c.connection.SAdd(ctx, "members", member).Err()
}

func (c redisClient) listMembers(ctx context.Context) (members []int, err error) {
	reply := c.connection.SMembers(ctx, "members")
	err = errors.Join(reply.Err(), reply.ScanSlice(&members))
	return members, err
}

func (c redisClient) close() { _ = c.pool.Close() }

type mysqlClient struct {
	pool       *sql.DB
	connection *sql.Conn
}

func connectMySQL(ctx context.Context, url string) (setClient, error) {
	pool, err := labtest.OpenMySQL(url)
	if err != nil {
		return nil, err
	}
	connection, err := pool.Conn(ctx)
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	return mysqlClient{pool, connection}, nil
}

func (c mysqlClient) createSet(ctx context.Context) error {
	_, err := c.connection.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS members (id int PRIMARY KEY)")
	return err
}

func (c mysqlClient) addMember(ctx context.Context, member int) error {
	_, err := c.connection.ExecContext(ctx, "INSERT IGNORE INTO members VALUES (?)", member)
	return err
}

func (c mysqlClient) listMembers(ctx context.Context) (members []int, err error) {
	rows, err := c.connection.QueryContext(ctx, "SELECT id FROM members")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for member := 0; err == nil && rows.Next(); members = append(members, member) {
		err = rows.Scan(&member)
	}
	return members, errors.Join(err, rows.Err())
}

func (c mysqlClient) close() { _, _ = c.connection.Close(), c.pool.Close() }
