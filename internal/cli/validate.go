package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/control/discovery/kubernetes"
	"siteshift.example/siteshift/internal/control/external"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

func newValidateCommand(output *printer) *cobra.Command {
	var skipsMissingFiles bool
	command := &cobra.Command{
		Use:   "validate FILE",
		Short: "Check an inventory as every node does at its start; needs no cluster",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindAction(func(_ context.Context, arguments []string) (report, error) {
			inv, err := inventory.LoadDeployment(arguments[0])
			if err != nil {
				return nil, err
			}
			if err := errors.Join(servicetls.CheckFiles(inv, skipsMissingFiles), checkKubeconfigs(inv, skipsMissingFiles), checkExternalHooks(inv, skipsMissingFiles)); errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("%w\nuse --skip-missing-files if only the nodes' hosts have a file", err)
			} else if err != nil {
				return nil, err
			}
			return validationReport{len(inv.Controls), len(inv.Agents), len(inv.Proxies), len(inv.Services), len(inv.Resources)}, nil
		}),
	}
	command.Flags().BoolVar(&skipsMissingFiles, "skip-missing-files", false, "do not check the TLS files, kubeconfigs and hooks that this host lacks")
	return command
}

func checkKubeconfigs(inv *inventory.Inventory, skipsMissingFiles bool) (joined error) {
	for _, cluster := range inv.KubernetesClusters {
		if err := kubernetes.CheckKubeconfig(cluster); !skipsMissingFiles || !errors.Is(err, fs.ErrNotExist) {
			joined = errors.Join(joined, err)
		}
	}
	return joined
}

func checkExternalHooks(inv *inventory.Inventory, skipsMissingFiles bool) (joined error) {
	for _, service := range inv.ListExternalResources() {
		for _, err := range external.CheckHookFiles(service) {
			if !skipsMissingFiles || !errors.Is(err, fs.ErrNotExist) {
				joined = errors.Join(joined, err)
			}
		}
	}
	return joined
}

type validationReport struct {
	ControlCount  int `json:"control_count"`
	AgentCount    int `json:"agent_count"`
	ProxyCount    int `json:"proxy_count"`
	ServiceCount  int `json:"service_count"`
	ResourceCount int `json:"resource_count"`
}

func (r validationReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "the inventory is valid: control nodes %d, agents %d, proxies %d, services %d, resources %d\n",
		r.ControlCount, r.AgentCount, r.ProxyCount, r.ServiceCount, r.ResourceCount)
}
