package cli

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/agent"
	"siteshift.example/siteshift/internal/control"
	"siteshift.example/siteshift/internal/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy"
)

// nodeRunner runs the node called name until ctx ends, and then shuts it down gracefully.
type nodeRunner func(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) error

func newServeCommand(output *printer) *cobra.Command {
	return newCommandGroup("serve", "Run one node of the inventory",
		newServeRoleCommand(output, "control", "Run a control node", control.Run),
		newServeRoleCommand(output, "agent", "Run the agent of a data host", agent.Run),
		newServeRoleCommand(output, "proxy", "Run a proxy", proxy.Run),
	)
}

func newServeRoleCommand(output *printer, role, summary string, runNode nodeRunner) *cobra.Command {
	var inventoryPath, name string
	var logging logOptions
	command := &cobra.Command{
		Use:   role + " --inventory FILE --name NAME",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			inv, err := inventory.LoadDeployment(inventoryPath)
			if err != nil {
				return nil, err
			}
			if subject, found := inv.FindSubject(name); found && string(subject.Role) != role {
				return nil, fmt.Errorf("node %q has the role %s in the inventory; run `siteshift serve %[2]s`", name, subject.Role)
			}
			slog.SetDefault(logging.newLogger(output.stderr, role, name))
			credential, err := enrolment.OpenNode(ctx, inv, name)
			if err != nil {
				return nil, err
			}
			var maintenance sync.WaitGroup
			defer maintenance.Wait()
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			maintenance.Go(func() { enrolment.Maintain(ctx, inv, credential) })
			return nil, runNode(ctx, inv, credential, name)
		}),
	}
	command.Flags().StringVar(&inventoryPath, "inventory", "", "inventory file")
	command.Flags().StringVar(&name, "name", "", "name of this node in the inventory")
	logging.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("inventory"))
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}
