package access

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/files"
)

// WriteRuleCopy updates the hba_file of a private server from the operator's pg_hba.conf. The copy begins with a rule that trusts the
// private Unix socket, which only the owner of the data directory can open. It keeps any error, so that the server reports that.
func (c *Control) WriteRuleCopy() (isChanged bool, err error) {
	paths, _ := c.Configuration.GetPaths()
	source, err := os.ReadFile(paths["hba_file"])
	if errors.Is(err, fs.ErrNotExist) {
		return false, files.RemoveIfPresent(c.Configuration.GetRuleCopyPath())
	} else if err != nil {
		return false, err
	}
	content := serverconfig.RemoveAccessRules(string(source))
	// Without a leading comment, each rule keeps its line number.
	if first, rest, _ := strings.Cut(content, "\n"); !entryPattern.MatchString(first) && !strings.Contains(first, `\`) {
		content = rest
	}
	trustRule := "local all,replication all trust # This file is generated. Edit " + paths["hba_file"] + serverconfig.AccessRuleSuffix
	return serverconfig.EditFile(c.Configuration.GetRuleCopyPath(), func(string) string { return prependRules(trustRule, content) })
}

var copyFailureLog = rate.Sometimes{Interval: time.Minute}

// reloadRuleCopy applies an edit of pg_hba.conf to a private server. The postmaster handles the signal before it accepts a later connection.
func (c *Control) reloadRuleCopy() {
	if !c.IsPrivate() || c.Process.GetPID() == 0 {
		return
	}
	isChanged, err := c.WriteRuleCopy()
	if isChanged {
		err = c.Process.Signal(syscall.SIGHUP)
	}
	if err != nil {
		copyFailureLog.Do(func() {
			slog.Warn("an edit of pg_hba.conf may not be in effect", "resource", c.Resource.Name, "error", err)
		})
	}
}
