// Package access reads a PostgreSQL server's login rules, and admits a client that the agent has authenticated. A private server
// loads the agent's copy of pg_hba.conf. Only a server with its own listeners has that file edited, for a moment (peerlogin.go).
package access

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/protocol/hba"
)

// Control decides who may log in to one server.
type Control struct {
	*instance.Instance
	Configuration *serverconfig.Configuration
	peerLogins    peerLogins
	policies      hba.Reader
	// copyMutex keeps a login from overtaking the reload of a changed copy.
	copyMutex sync.Mutex
	// refreshedContent is that of pg_hba.conf, with its version count, before the last read by refreshPolicies.
	refreshedContent atomic.Pointer[string]
}

// UpdateRules keeps ReadPolicy current, and removes the lines that an earlier agent has left in pg_hba.conf. Those
// that closed direct access to a server with its own listeners stay while isClosed is set.
func (c *Control) UpdateRules(ctx context.Context, isClosed bool) (isChanged bool, err error) {
	paths, _ := c.Configuration.GetPaths()
	copyErr := c.refreshPolicies(ctx, paths["hba_file"])
	c.peerLogins.mutex.Lock()
	defer c.peerLogins.mutex.Unlock()
	isChanged, err = editRuleFile(ctx, paths["hba_file"], func(content string) string {
		if isClosed && !c.IsPrivate() {
			return prependRules(c.peerLogins.rules, removePeerLines(content))
		}
		return prependRules(c.peerLogins.rules, serverconfig.RemoveAccessRules(content))
	})
	return isChanged, errors.Join(copyErr, err)
}

// reloadRuleCopy applies an edit of pg_hba.conf to a private server. The postmaster handles the signal before it accepts a later connection.
func (c *Control) reloadRuleCopy() error {
	if !c.IsPrivate() || c.Process.GetPID() == 0 {
		return nil
	}
	c.copyMutex.Lock()
	defer c.copyMutex.Unlock()
	if isChanged, err := c.WriteRuleCopy(); !isChanged {
		return err
	}
	return c.Process.Signal(syscall.SIGHUP)
}

// ReadPolicy returns what decides the login of user to database, which may be hba.PhysicalReplication.
func (c *Control) ReadPolicy(ctx context.Context, user, database string) (hba.Policy, error) {
	// UpdateRules reports the error. A server keeps its rules too while it cannot read the file.
	_ = c.reloadRuleCopy()
	policy, err := c.policies.ReadPolicy(ctx, c.Pool, user, database)
	policy.IsSocketTrusted = c.IsPrivate()
	return policy, err
}
