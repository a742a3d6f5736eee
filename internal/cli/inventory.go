package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// maxListedNodeCount limits the names in one line of text. JSON output has them all.
const maxListedNodeCount = 10

func newInventoryCommand(output *printer) *cobra.Command {
	return newCommandGroup("inventory", "Change the inventory of the running cluster",
		newInventoryApplyCommand(output), newInventoryStatusCommand(output), newInventoryShowCommand(output))
}

func newInventoryApplyCommand(output *printer) *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Store the file as the next version of the inventory, and wait until every running node uses it",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			change, err := controls.ApplyInventory(ctx, arguments[0], isDryRun)
			if err != nil {
				return nil, err
			}
			result := inventoryChangeReport{InventoryChange: change}
			if len(change.Problems) > 0 {
				return result, withExitCode(exitDeclined, errors.New("nothing has changed:\n  "+strings.Join(change.Problems, "\n  ")))
			}
			if isDryRun {
				return result, nil
			}
			output.setActivity(fmt.Sprintf("waiting for the nodes to apply version %d", change.Version))
			status, isComplete, err := controls.WaitForInventory(ctx, change.Version)
			result.Status = (*inventoryStatusReport)(status)
			if !isComplete || len(status.Failures) > 0 {
				const format = "version %d is stored, but not in effect everywhere; the nodes keep trying, see `siteshift inventory status`"
				return result, withExitCode(exitIncomplete, errors.Join(fmt.Errorf(format, change.Version), err))
			}
			return result, nil
		}),
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the differences, run the checks, and change nothing")
	addReasonFlag(command, &output.reason)
	return command
}

type inventoryChangeReport struct {
	*rpc.InventoryChange
	Status *inventoryStatusReport `json:"status,omitempty"`
}

func (r inventoryChangeReport) writeText(writer io.Writer) {
	for _, difference := range r.Differences {
		fmt.Fprintln(writer, difference.Action, difference.Key)
		for _, field := range difference.Fields {
			fmt.Fprintf(writer, "  %s: %s -> %s", field.Key, cmp.Or(field.Old, "none"), cmp.Or(field.New, "none"))
			if field.RestartOf != "" {
				fmt.Fprintf(writer, "  (NEEDS A RESTART of %s)", field.RestartOf)
			}
			if field.RestartOf != "" && strings.HasPrefix(field.Key, "settings") {
				fmt.Fprint(writer, "; the primary outlives that, so then run `siteshift evacuate` for its agent")
			}
			fmt.Fprintln(writer)
		}
	}
	if len(r.Differences) == 0 {
		fmt.Fprintln(writer, "no differences")
	}
	if r.Status != nil {
		r.Status.writeText(writer)
	}
}

func newInventoryStatusCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the version of the inventory, and the nodes that do not use it",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			status, err := controls.GetInventoryStatus(ctx)
			if err != nil {
				return nil, err
			}
			return (*inventoryStatusReport)(status), nil
		}),
	}
}

type inventoryStatusReport rpc.InventoryStatus

func (r *inventoryStatusReport) writeText(writer io.Writer) {
	if r.Version == 0 {
		fmt.Fprintln(writer, "no inventory has been applied, so each node uses its own file")
	} else {
		fmt.Fprintf(writer, "version %d is in effect on %d nodes\n", r.Version, r.CurrentNodeCount)
	}
	writeNodes := func(description string, names []string) {
		if len(names) > maxListedNodeCount {
			names = append(slices.Clone(names[:maxListedNodeCount]), fmt.Sprintf("and %d more", len(names)-maxListedNodeCount))
		}
		if len(names) > 0 {
			fmt.Fprintf(writer, "%s: %s\n", description, strings.Join(names, ", "))
		}
	}
	writeNodes("still on an earlier version", r.PendingNodes)
	writeNodes("stopped, unreachable or not upgraded", r.SilentNodes)
	for _, name := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(writer, "%s has failed to apply a part: %s\n", name, r.Failures[name])
	}
	for _, description := range r.JoiningReplicas {
		fmt.Fprintln(writer, "the replica of", description)
	}
}

func newInventoryShowCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "show",
		Short: "Print the cluster's inventory, with its patterns expanded and its replicas placed",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			document, err := controls.GetInventory(ctx)
			if err != nil {
				return nil, err
			}
			inv, err := document.Decode()
			if err != nil {
				return nil, err
			}
			text, err := yaml.Marshal(inv)
			return inventoryText{Version: document.Version, YAML: string(text)}, err
		}),
	}
}

type inventoryText struct {
	Version uint64 `json:"version"`
	YAML    string `json:"yaml"`
}

func (r inventoryText) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "# version %d\n%s", r.Version, r.YAML)
}
