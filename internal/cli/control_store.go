package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/distribution"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// backupCallTimeout limits the call to one control node.
const backupCallTimeout = 10 * time.Second

// backupReport is the result of control backup and control restore.
type backupReport struct {
	Site      domain.Site `json:"site"`
	File      string      `json:"file"`
	CreatedAt time.Time   `json:"created_at"`
	KeyCount  int         `json:"key_count"`
	// OmitsInventory is api.StoreBackup.OmitsInventory.
	OmitsInventory bool `json:"omits_inventory,omitempty"`
	// NextAction is set by a restore, which is complete only once every node has started.
	NextAction string `json:"next_action,omitempty"`
}

func newBackupReport(path string, backup api.StoreBackup) backupReport {
	return backupReport{Site: backup.Site, File: path, CreatedAt: backup.CreatedAt, KeyCount: len(backup.Entries), OmitsInventory: backup.OmitsInventory}
}

func (r backupReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "%s: %d keys of site %s at %s\n", r.File, r.KeyCount, r.Site, r.CreatedAt.Format(time.RFC3339))
	if r.OmitsInventory {
		fmt.Fprintln(writer, "warning: the backup lacks the applied inventory, which only an admin's backup has")
	}
	if r.NextAction != "" {
		fmt.Fprintf(writer, "next: %s\n", r.NextAction)
	}
}

func newControlBackupCommand(output *printer) *cobra.Command {
	var site, outputPath string
	command := &cobra.Command{
		Use:   "backup --site SITE --output FILE",
		Short: "Write a consistent copy of a site store to a file",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			backup, err := fetchBackup(ctx, controls.API(), domain.Site(site), controls.ListAddresses(domain.Site(site)))
			if err != nil {
				return nil, err
			}
			if err := store.WriteBackupFile(outputPath, *backup); err != nil {
				return nil, err
			}
			return newBackupReport(outputPath, *backup), nil
		}),
	}
	addRequiredFlag(command, &site, "site", "site whose store to copy")
	addRequiredFlag(command, &outputPath, "output", "file to write")
	return command
}

// fetchBackup returns the answer of the first of addresses that gives one.
func fetchBackup(ctx context.Context, apiClient *rpc.Client, site domain.Site, addresses []string) (*api.StoreBackup, error) {
	if len(addresses) == 0 {
		return nil, fmt.Errorf("the client configuration lists no control node of site %q", site)
	}
	failures := []error{fmt.Errorf("no control node of site %s returned a backup", site)}
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, backupCallTimeout)
		backup, err := rpc.BackupStore.Call(callContext, apiClient, address, &api.Empty{})
		cancel()
		if err == nil && backup.Site != site {
			return nil, fmt.Errorf("the client configuration lists %s under site %q, but it belongs to site %q", address, site, backup.Site)
		}
		if err == nil {
			return backup, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return nil, errors.Join(failures...)
}

func newControlRestoreCommand(output *printer) *cobra.Command {
	var inventoryPath, name string
	var acceptsOtherCluster bool
	command := &cobra.Command{
		Use:   "restore FILE --inventory FILE --name NAME",
		Short: "Prepare a stopped control node to start from a backup; run it on every control node of the site",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindAction(func(ctx context.Context, arguments []string) (report, error) {
			live, err := distribution.LoadInventory(distribution.Origin{InventoryPath: inventoryPath}, name)
			if err != nil {
				return nil, err
			}
			credential, err := enrolment.Open(ctx, live.Get().GetCredentialDirectory(name))
			if err == nil && !acceptsOtherCluster {
				err = store.CheckBackupCluster(credential, arguments[0])
			}
			if errors.Is(err, store.ErrOtherCluster) {
				err = fmt.Errorf("%w; if `siteshift credential init` has given this cluster a new id since the backup, add --accept-other-cluster", err)
			}
			if err != nil {
				return nil, err
			}
			backup, err := store.StageRestore(ctx, live.Get(), credential, name, arguments[0])
			if err != nil {
				return nil, err
			}
			result := newBackupReport(arguments[0], backup)
			result.NextAction = fmt.Sprintf("run this command with the same file on the other control nodes of site %s, then start them all", backup.Site)
			return result, nil
		}),
	}
	addRequiredFlag(command, &inventoryPath, "inventory", "inventory file")
	addRequiredFlag(command, &name, "name", "name of this control node in the inventory")
	command.Flags().BoolVar(&acceptsOtherCluster, "accept-other-cluster", false, "accept a backup from before a repeated credential init")
	return command
}
