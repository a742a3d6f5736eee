package adoption

import (
	"context"
	"errors"
	"os"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
)

// ManagedServerCondition is the eventtrigger.Installer.Condition that recognizes the agent's primary_conninfo, which no backup has.
const ManagedServerCondition = `current_setting('primary_conninfo') ~ ' port=` + instance.StreamTunnelPort + ` .* dbname=''replication'' '`

var allTriggers = []eventtrigger.Trigger{subscriptions.GuardTrigger, storedcode.LogTrigger}

// NeedsDefinitionLog reports whether the agent may not read the server's memory. A restrictive Yama counts too, since it
// denies that to the agent's next run, and to those of the standbys on similar hosts.
func (a *Adopter) NeedsDefinitionLog() bool {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	pid := a.Process.GetPID()
	return strings.Trim(string(scope), "0\n") != "" || pid != 0 && !pgdata.IsMemoryReadable(pid)
}

// InstallDefinitionLog does nothing once a detach has begun.
func (a *Adopter) InstallDefinitionLog(ctx context.Context) error {
	if !a.Management.Get().GetState().IsAdopted() {
		return nil
	}
	return a.Triggers.InstallTriggers(ctx, storedcode.LogTrigger)
}

func (a *Adopter) listRequiredTriggers() []eventtrigger.Trigger {
	if a.NeedsDefinitionLog() {
		return allTriggers
	}
	return []eventtrigger.Trigger{subscriptions.GuardTrigger}
}

// CheckTriggers installs the event triggers that a primary lacks, such as one of an earlier release. It limits its own rate.
func (a *Adopter) CheckTriggers(ctx context.Context) error {
	return a.Triggers.CheckTriggers(ctx, a.listRequiredTriggers)
}

// TakeOverDatabases precedes the first epoch marker of a primary that may not have had an agent. That marker then saves the
// event triggers, and all rows that a subscription has confirmed without the relay.
func (a *Adopter) TakeOverDatabases(ctx context.Context) error {
	return errors.Join(a.Triggers.InstallTriggers(ctx, a.listRequiredTriggers()...), a.Subscriptions.RouteSubscriptions(ctx))
}
