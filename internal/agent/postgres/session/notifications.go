package session

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

const (
	notificationQueueQuery = `SELECT pg_backend_pid(), extract(epoch FROM pg_postmaster_start_time())::text, current_setting('server_version_num')::int / 10000,
		max(off) FILTER (WHERE name = 'Async Queue Control') - max(off) FILTER (WHERE name = 'Proc Header') FROM pg_get_shmem_allocations()`
	// A transaction holds the lock on database 0 from before it appends its notifications until listeners can read them.
	notifierLockQuery = `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND objid = 0)`
)

var _ driver.MessageWatcher = (*Driver)(nil)

// WatchMessages implements driver.MessageWatcher. A mark is the server's start time and the head of its notification queue.
func (d *Driver) WatchMessages(ctx context.Context, earlierMark string) (mark string, hasNewMessage func() bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	rows, err := d.QueryAsAdmin(ctx, notificationQueueQuery)
	if err != nil {
		return "", nil, err
	}
	server, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[struct {
		PID          int
		StartTime    string
		MajorVersion int
		Distance     int64
	}])
	if err != nil {
		return "", nil, err
	}
	queue, err := pgdata.LocateNotificationQueue(server.PID, server.Distance, server.MajorVersion)
	if err != nil {
		return "", nil, err
	}
	head, isSameServer := strings.CutPrefix(earlierMark, server.StartTime+" ")
	if !isSameServer {
		if head, err = d.readCommittedHead(ctx, queue); err != nil {
			return "", nil, err
		}
	}
	return server.StartTime + " " + head, func() bool {
		current, err := queue.ReadHead()
		return err == nil && current != head
	}, nil
}

// readCommittedHead returns "", which equals no head, while a notification before the head may be uncommitted.
func (d *Driver) readCommittedHead(ctx context.Context, queue pgdata.NotificationQueue) (string, error) {
	head, err := queue.ReadHead()
	if err != nil {
		return "", err
	}
	rows, err := d.QueryAsAdmin(ctx, notifierLockQuery)
	if err != nil {
		return "", err
	}
	if isLocked, err := pgx.CollectOneRow(rows, pgx.RowTo[bool]); err != nil || isLocked {
		return "", err
	}
	return head, nil
}
