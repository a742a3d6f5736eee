package access

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/user"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	peerRuleSuffix = " # temporary" + serverconfig.AccessRuleSuffix
	// peerRuleLifetime lets one reload serve all the sessions of a role.
	peerRuleLifetime = 3 * time.Second
	reloadPollDelay  = 10 * time.Millisecond
)

// peerLogins lets the gate continue a session whose password a server with its own listeners no longer accepts. For a moment,
// pg_hba.conf then admits the agent's own system user under that role, who owns the data directory anyway.
type peerLogins struct {
	mutex sync.Mutex
	roles []string
	// rules are the lines of pg_hba.conf for roles.
	rules       string
	removeTimer *time.Timer
	// processIDs has a key for each server process of such a session, which is not a direct client.
	processIDs sync.Map
}

// LogInLocally calls logIn with the path of a Unix socket on which role needs no password.
func (c *Control) LogInLocally(ctx context.Context, role string, logIn func(socketPath string) (processID int, err error)) error {
	isTrusted := c.IsPrivate()
	if !isTrusted {
		if err := c.addPeerRule(ctx, role); err != nil {
			return err
		}
	}
	config := c.Pool.Config().ConnConfig
	_, socketPath := pgconn.NetworkAddress(config.Host, config.Port)
	for {
		processID, err := logIn(socketPath)
		if err == nil {
			c.peerLogins.processIDs.Store(int64(processID), time.Now())
			return nil
		}
		const classInvalidAuthorization = "28"
		refusal, isRefused := errors.AsType[*pgconn.PgError](err)
		if isTrusted || !isRefused || !strings.HasPrefix(refusal.Code, classInvalidAuthorization) || clock.Sleep(ctx, reloadPollDelay) != nil {
			return err
		}
	}
}

func (c *Control) addPeerRule(ctx context.Context, role string) error {
	if strings.HasPrefix(role, "/") || strings.ContainsFunc(role, unicode.IsControl) {
		return fmt.Errorf("pg_hba.conf cannot name role %q", role)
	}
	p := &c.peerLogins
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.removeTimer == nil {
		p.removeTimer = time.AfterFunc(peerRuleLifetime, c.removePeerRules)
	}
	p.removeTimer.Reset(peerRuleLifetime)
	if !slices.Contains(p.roles, role) {
		p.roles = append(p.roles, role)
	}
	return c.writePeerRulesLocked(ctx)
}

func (c *Control) removePeerRules() {
	ctx, cancel := context.WithTimeout(context.Background(), peerRuleLifetime)
	defer cancel()
	c.peerLogins.mutex.Lock()
	defer c.peerLogins.mutex.Unlock()
	c.peerLogins.roles = nil
	if err := c.writePeerRulesLocked(ctx); err != nil {
		slog.Warn("cannot remove the temporary lines of pg_hba.conf and pg_ident.conf", "resource", c.Resource.Name, "error", err)
	}
	// After a detach, nothing calls UpdateRules.
	time.AfterFunc(replacedFileLifetime+time.Second, func() {
		c.peerLogins.mutex.Lock()
		defer c.peerLogins.mutex.Unlock()
		_, _ = c.restoreRuleFilesLocked()
	})
}

func (c *Control) writePeerRulesLocked(ctx context.Context) error {
	systemUser, err := user.Current()
	if err != nil {
		return err
	}
	lines := map[string]string{"hba_file": "", "ident_file": ""}
	for _, role := range c.peerLogins.roles {
		name := pgx.Identifier{role}.Sanitize()
		lines["hba_file"] += "local all " + name + " peer map=siteshift" + peerRuleSuffix
		lines["ident_file"] += "siteshift " + pgx.Identifier{systemUser.Username}.Sanitize() + " " + name + peerRuleSuffix
	}
	c.peerLogins.rules = lines["hba_file"]
	paths, _ := c.Configuration.GetPaths()
	needsReload, err := c.restoreRuleFilesLocked()
	if err != nil {
		return err
	}
	for setting, added := range lines {
		isChanged, err := editRuleFile(ctx, paths[setting], func(content string) string {
			content = removePeerLines(content)
			if setting == "hba_file" {
				return prependRules(added, content)
			}
			return added + content
		})
		if err != nil {
			return err
		}
		needsReload = needsReload || isChanged
	}
	if needsReload {
		_, err = c.Pool.Exec(ctx, "SELECT pg_reload_conf()")
	}
	return err
}

func removePeerLines(content string) string {
	isTemporary := func(line string) bool { return strings.HasSuffix(line, peerRuleSuffix) }
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(content)), isTemporary), "")
}

// IsPeerLogin reports whether LogInLocally has opened connection. A later process may reuse its ID.
func (c *Control) IsPeerLogin(connection engine.Connection) bool {
	loggedInAt, isKnown := c.peerLogins.processIDs.Load(connection.ID)
	return isKnown && connection.StartedAt.Before(loggedInAt.(time.Time))
}
