package mysql

import (
	"context"
	"database/sql"
	"errors"
	"time"
)

// privilegePollInterval exceeds the time for which a statement that does not wait for the capture locks the privilege cache.
const privilegePollInterval = 20 * time.Millisecond

var errPrivilegeLock = errors.New("an account statement has locked the privilege cache until its acknowledgement")

// readUnlessLocked abandons read if that waits for a commit which waits for the capture. It does not cancel read, which uses the
// server's own pool: that would close a connection, and a login needs the same lock.
func (c *capture) readUnlessLocked(pool *sql.DB, read func(context.Context, *sql.DB) (map[string]string, error)) (map[string]string, error) {
	var values map[string]string
	result := make(chan error, 1)
	c.server.backgroundTasks.Go(func() {
		var err error
		values, err = read(c.server.lifetime, c.server.admin)
		result <- err
	})
	for deadline := time.Now().Add(annotationTimeout); time.Now().Before(deadline); {
		select {
		case err := <-result:
			return values, err
		case <-time.After(privilegePollInterval):
		}
		var isLocked bool
		err := pool.QueryRowContext(c.ctx, "SELECT EXISTS (SELECT 1 FROM performance_schema.threads "+
			"WHERE PROCESSLIST_STATE = 'Waiting for acl cache lock' AND PROCESSLIST_INFO LIKE 'SELECT%')").Scan(&isLocked)
		if err != nil {
			return nil, err
		} else if isLocked && len(result) == 0 {
			return nil, errPrivilegeLock
		}
	}
	return nil, context.DeadlineExceeded
}
