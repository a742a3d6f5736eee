package access

import (
	"context"
	"errors"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const (
	ruleCheckInterval = 500 * time.Millisecond
	ruleReadTimeout   = 2 * time.Second
)

// Control decides who may log in to one server.
type Control struct {
	*instance.Instance
	Configuration   *serverconfig.Configuration
	peerLogins      peerLogins
	policies        hba.Reader
	preparePolicies sync.Once
}

// UpdateRules removes the lines that an earlier agent has left in pg_hba.conf. Those
// that closed direct access to a server with its own listeners stay while isClosed is set.
func (c *Control) UpdateRules(ctx context.Context, isClosed bool) (isChanged bool, err error) {
	paths, _ := c.Configuration.GetPaths()
	c.peerLogins.mutex.Lock()
	defer c.peerLogins.mutex.Unlock()
	isRestored, restoreErr := c.restoreRuleFilesLocked()
	isChanged, err = editRuleFile(ctx, paths["hba_file"], func(content string) string {
		if isClosed && !c.IsPrivate() {
			return prependRules(c.peerLogins.rules, removePeerLines(content))
		}
		return prependRules(c.peerLogins.rules, serverconfig.RemoveAccessRules(content))
	})
	return isChanged || isRestored, errors.Join(restoreErr, err)
}

func (c *Control) getReader() *hba.Reader {
	c.preparePolicies.Do(func() { c.policies.PrepareFiles = c.reloadRuleCopy })
	return &c.policies
}

// WatchRules reads each version of the rules as soon as it is written, until ctx ends. A later error in a file then leaves the latest valid rules in force.
func (c *Control) WatchRules(ctx context.Context) {
	for known := (ruleVersion{}); ctx.Err() == nil; {
		version := c.policies.Versions.GetVersion()
		if c.Process.GetPID() != 0 {
			known = c.refreshRules(ctx, known)
		}
		waitContext, cancel := context.WithTimeout(ctx, clock.UntilTick(ruleCheckInterval))
		c.policies.Versions.AwaitVersion(waitContext, version)
		cancel()
	}
}

// ruleVersion identifies the rules also on a host that has no inotify instance left.
type ruleVersion struct {
	number  uint64
	content string
}

// refreshRules returns known after a failed read, so that the next call repeats it.
func (c *Control) refreshRules(ctx context.Context, known ruleVersion) ruleVersion {
	paths, _ := c.Configuration.GetPaths()
	var current ruleVersion
	current.number = c.policies.Versions.WatchFiles(hba.RuleFiles{Edited: paths["hba_file"], Loaded: c.Configuration.GetRuleCopyPath(), UserMap: paths["ident_file"]})
	current.content, _ = files.ReadIfPresent(paths["hba_file"])
	ctx, cancel := context.WithTimeout(ctx, ruleReadTimeout)
	defer cancel()
	if current == known || c.getReader().RefreshRules(ctx, c.Pool) != nil {
		return known
	}
	return current
}

// ReadPolicy returns what decides the login of user to database, which may be hba.PhysicalReplication.
func (c *Control) ReadPolicy(ctx context.Context, user, database string) (hba.Policy, error) {
	policy, err := c.getReader().ReadPolicy(ctx, c.Pool, user, database)
	policy.IsSocketTrusted = c.IsPrivate()
	return policy, err
}
