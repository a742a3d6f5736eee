package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// renewalsPerTTL lets two renewals fail before a registration expires.
const renewalsPerTTL = 3

func newInstanceCommand(output *printer) *cobra.Command {
	return newCommandGroup("instance", "Manage the instances of services",
		newRegisterCommand(output), newDeregisterCommand(output), newInstanceListCommand(output), newInstanceReloadCommand(output))
}

// newRegistrationCommand returns a command that passes its service, address and site to action.
func newRegistrationCommand(
	output *printer, name, summary string, action func(context.Context, *client.Client, *api.Registration) (report, error),
) *cobra.Command {
	var registration api.Registration
	command := &cobra.Command{
		Use:   name + " SERVICE HOST:PORT --site SITE",
		Short: summary,
		Args:  cobra.ExactArgs(2),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			registration.Service, registration.Address = arguments[0], arguments[1]
			return action(ctx, controls, &registration)
		}),
	}
	command.Flags().StringVar((*string)(&registration.Site), "site", "", "site of the instance")
	cobra.CheckErr(command.MarkFlagRequired("site"))
	return command
}

func newRegisterCommand(output *printer) *cobra.Command {
	var ttl time.Duration
	var keepAlive bool
	command := newRegistrationCommand(output, "register", "Add an instance until its TTL ends, or renew it",
		func(ctx context.Context, controls *client.Client, registration *api.Registration) (report, error) {
			registration.TTLSeconds = int64(ttl / time.Second)
			if _, err := client.CallSite(ctx, controls, registration.Site, rpc.RegisterInstance, registration); err != nil {
				return nil, err
			}
			if !keepAlive {
				return registrationReport{*registration, true}, nil
			}
			output.setActivity("")
			output.printProgress("registered %s; renewing it until interrupted", registration.Address)
			for renewals := time.Tick(ttl / renewalsPerTTL); ; {
				select {
				case <-ctx.Done():
					return deregisterInstance(context.WithoutCancel(ctx), controls, registration)
				case <-renewals:
				}
				if _, err := client.CallSite(ctx, controls, registration.Site, rpc.RegisterInstance, registration); err != nil && ctx.Err() == nil {
					output.printProgress("warning: the renewal failed: %v", err)
				}
			}
		})
	command.Flags().DurationVar(&ttl, "ttl", 30*time.Second, "time after which the registration expires, from 2s to 720h")
	command.Flags().BoolVar(&keepAlive, "keep-alive", false, "renew the registration until SIGINT or SIGTERM, and then remove it")
	return command
}

func newDeregisterCommand(output *printer) *cobra.Command {
	return newRegistrationCommand(output, "deregister", "Remove a registered instance", deregisterInstance)
}

func deregisterInstance(ctx context.Context, controls *client.Client, registration *api.Registration) (report, error) {
	if _, err := client.CallSite(ctx, controls, registration.Site, rpc.DeregisterInstance, registration); err != nil {
		return nil, err
	}
	return registrationReport{*registration, false}, nil
}

type registrationReport struct {
	api.Registration
	IsRegistered bool `json:"registered"`
}

func (r registrationReport) writeText(writer io.Writer) {
	state := "not registered"
	if r.IsRegistered {
		state = fmt.Sprintf("registered for %s", time.Duration(r.TTLSeconds)*time.Second)
	}
	fmt.Fprintf(writer, "%s of %s at site %s is %s\n", r.Address, r.Service, r.Site, state)
}

func newInstanceListCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "list [SERVICE]",
		Short: "Show the instances that proxies use, with their source",
		Args:  cobra.MaximumNArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			var result instanceListReport
			var failure error
			for _, site := range controls.ListSites() {
				list, err := client.CallSite(ctx, controls, site, rpc.ListInstances, &api.Empty{})
				if err != nil {
					if !controls.IsSiteClosed(ctx, site) {
						failure = errors.Join(failure, fmt.Errorf("site %s: %w", site, err))
					}
					continue
				}
				result.Services = append(result.Services, slices.DeleteFunc(list.Services, func(entry api.ServiceInstances) bool {
					return len(arguments) > 0 && entry.Service != arguments[0]
				})...)
			}
			if failure == nil && len(arguments) > 0 && len(result.Services) == 0 {
				return nil, fmt.Errorf("service %q is not in the inventory; `siteshift instance list` lists the services", arguments[0])
			}
			slices.SortStableFunc(result.Services, func(x, y api.ServiceInstances) int { return strings.Compare(x.Service, y.Service) })
			return result, failure
		}),
	}
}

type instanceListReport struct{ api.InstanceList }

func (r instanceListReport) writeText(writer io.Writer) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVICE\tSITE\tHEALTHY\tINSTANCES")
	for _, entry := range r.Services {
		health, sources := "-", []string{}
		if entry.Count != nil {
			health = fmt.Sprintf("%d/%d", entry.Count.Healthy, entry.Count.Total)
		}
		if len(entry.Inventory) > 0 {
			sources = append(sources, fmt.Sprint("inventory ", entry.Inventory))
		}
		for _, name := range slices.Sorted(maps.Keys(entry.DNS)) {
			source := fmt.Sprint(name, " ", entry.DNS[name].Addresses)
			if entry.DNS[name].IsStale {
				source += " (the latest lookup failed)"
			}
			sources = append(sources, source)
		}
		for _, name := range slices.Sorted(maps.Keys(entry.Kubernetes)) {
			source := fmt.Sprint(name, " ", entry.Kubernetes[name].Addresses)
			if problem := entry.Kubernetes[name].Problem; problem != "" {
				source += " (" + problem + ")"
			}
			sources = append(sources, source)
		}
		if len(entry.Registered) > 0 {
			sources = append(sources, fmt.Sprint("registered ", entry.Registered))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", entry.Service, entry.Site, health, strings.Join(sources, ", "))
	}
	table.Flush()
}

func newInstanceReloadCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "reload",
		Short: "Make the control nodes read the services' instances and DNS names from their inventory again",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			results, err := controls.ReloadInstances(ctx)
			return reloadReport{results}, err
		}),
	}
}

type reloadReport struct {
	Nodes []api.ReloadResult `json:"nodes"`
}

func (r reloadReport) writeText(writer io.Writer) {
	for _, result := range r.Nodes {
		if result.NeedsRestart {
			fmt.Fprintf(writer, "%s has reloaded the instances; the file's other changes need a restart\n", result.Node)
		} else {
			fmt.Fprintf(writer, "%s has reloaded the instances\n", result.Node)
		}
	}
}
