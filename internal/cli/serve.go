package cli

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	redislogging "github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/agent"
	"siteshift.example/siteshift/internal/agent/fence"
	"siteshift.example/siteshift/internal/control"
	"siteshift.example/siteshift/internal/control/distribution"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/processors"
	"siteshift.example/siteshift/internal/proxy"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// nodeRunner runs the node called name until ctx ends, and then shuts it down gracefully.
type nodeRunner func(ctx context.Context, live *inventory.Live, credential *identity.Identity, name string) error

func newServeCommand(output *printer) *cobra.Command {
	return newCommandGroup("serve", "Run one node of the inventory",
		newServeRoleCommand(output, "control", "Run a control node", control.Run),
		newServeRoleCommand(output, "agent", "Run the agent of a data host", agent.Run),
		newServeRoleCommand(output, "proxy", "Run a proxy", runStandaloneProxy),
		&cobra.Command{Use: fence.CommandName, Hidden: true, Args: cobra.NoArgs, RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			return nil, fence.Run(ctx)
		})},
	)
}

// runStandaloneProxy runs a proxy that shares its process with no agent.
func runStandaloneProxy(ctx context.Context, live *inventory.Live, credential *identity.Identity, name string) error {
	go processors.AdaptToLoad(ctx)
	return proxy.Run(ctx, live, credential, name)
}

func newServeRoleCommand(output *printer, role, summary string, runNode nodeRunner) *cobra.Command {
	var origin distribution.Origin
	var name, proxyName string
	var logging logOptions
	var allowsBusyPolling bool
	command := &cobra.Command{
		Use:   role + " --name NAME {--inventory FILE | --control ADDRESS,...}",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			slog.SetDefault(logging.newLogger(output.stderr, role, name))
			// The Redis client would print each failed dial to stderr, outside the log's format. Its callers log the same errors.
			redislogging.Disable()
			if !allowsBusyPolling {
				eventloop.DisableBusyPolling()
			}
			if proxyName != "" {
				defer startEmbeddedProxy(ctx, origin, proxyName)()
			}
			return nil, serveNode(ctx, origin, role, name, runNode)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&origin.InventoryPath, "inventory", "", "inventory file to start with; an applied inventory takes precedence")
	flags.StringSliceVar(&origin.ControlAddresses, "control", nil, "API addresses of the control nodes that supply the inventory")
	flags.StringVar(&origin.CredentialsDirectory, "credentials-directory", "/etc/siteshift/credentials", "directory of the node's token, with --control")
	addRequiredFlag(command, &name, "name", "name of this node in the inventory")
	if role == "agent" {
		// This saves two of the four wake-ups that siteshift adds to a call. It is off by default, since a restart of the
		// agent then closes the connections of that proxy's clients. Use it for databases with long chains of sequential
		// calls. See journal/database-path.md.
		flags.StringVar(&proxyName, "proxy", "", "name of a proxy of the inventory to run in this process, whose database calls then take one hop less")
	}
	if role != "control" {
		flags.BoolVar(&allowsBusyPolling, "busy-poll", true, "spend idle CPU time, up to about one core, to shorten chains of sequential database calls")
	}
	logging.addFlags(command)
	command.MarkFlagsOneRequired("inventory", "control")
	command.MarkFlagsMutuallyExclusive("inventory", "control")
	command.MarkFlagsMutuallyExclusive("inventory", "credentials-directory")
	return command
}

func serveNode(ctx context.Context, origin distribution.Origin, role, name string, runNode nodeRunner) error {
	live, err := distribution.LoadInventory(origin, name)
	if err == nil {
		err = distribution.WaitForInventory(ctx, live, origin, name)
	}
	if err != nil {
		return err
	}
	if subject, _ := live.Get().FindSubject(name); string(subject.Role) != role {
		return fmt.Errorf("node %q has the role %s in the inventory; run `siteshift serve %[2]s`", name, subject.Role)
	}
	credential, err := enrolment.OpenNode(ctx, live.Get(), name)
	if err != nil {
		return err
	}
	if role == string(identity.RoleProxy) {
		// A listener of the saved inventory may belong to another resource by now.
		distribution.RefreshInventory(ctx, live, credential)
	}
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maintenance.Go(func() { enrolment.Maintain(ctx, live.Get(), credential) })
	maintenance.Go(func() { distribution.Maintain(ctx, live, credential) })
	return runNode(ctx, live, credential, name)
}

// startEmbeddedProxy runs a proxy in an agent's process, where it shares each resource's event loop with the
// gate. Its failure leaves the agent running.
func startEmbeddedProxy(ctx context.Context, origin distribution.Origin, name string) (stop func()) {
	// A longer drain would delay the agent's restart until its peers start an election.
	const drainTimeout = 250 * time.Millisecond
	eventloop.EnableLocalDelivery()
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := serveNode(ctx, origin, "proxy", name, proxy.Run); err != nil {
			slog.Error("the proxy of --proxy has stopped", "proxy", name, "error", err)
		}
	}()
	return func() {
		cancel()
		select {
		case <-stopped:
		case <-time.After(drainTimeout):
		}
	}
}
