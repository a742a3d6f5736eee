package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/control/client"
)

// nameLookupTimeout limits the time for which a completion blocks the shell.
const nameLookupTimeout = 2 * time.Second

// nameKind is a set of kinds of names that the cluster knows.
type nameKind int

const (
	batchNames nameKind = 1 << iota
	resourceNames
	siteNames
)

// argumentNames maps a command to the kind of its arguments.
var argumentNames = map[string]nameKind{
	"status": batchNames | resourceNames, "batch advance": batchNames, "batch rollback": batchNames, "batch finalize": batchNames,
	"resource handoff": resourceNames, "record export": resourceNames,
	"adopt": resourceNames, "onboard": resourceNames, "detach": resourceNames, "verify": resourceNames,
}

// getSubcommandPath returns the path of command without the program's name.
func getSubcommandPath(command *cobra.Command) string {
	return strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
}

// fetchNames returns names, each with a description after a tab. It returns none after an error.
func fetchNames(ctx context.Context, controls *client.Client, kind nameKind) (names []cobra.Completion) {
	if kind == siteNames {
		for _, site := range controls.ListSites() {
			names = append(names, string(site))
		}
		return names
	}
	ctx, cancel := context.WithTimeout(ctx, nameLookupTimeout)
	defer cancel()
	status, err := controls.GetStatus(ctx)
	if err != nil {
		return nil
	}
	if kind&batchNames != 0 {
		for _, batch := range status.Batches {
			names = append(names, cobra.CompletionWithDesc(batch.Name, fmt.Sprintf("%s, %d%%", batch.State, batch.Weight)))
		}
	}
	if kind&resourceNames != 0 {
		for _, resource := range status.Resources {
			names = append(names, cobra.CompletionWithDesc(resource.Name, fmt.Sprintf("%s at %s", resource.Kind, resource.Owner)))
		}
	}
	return names
}

func completeNames(kind nameKind) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, prefix string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		if controls, err := loadClient(); err == nil {
			defer controls.Close()
			names = slices.DeleteFunc(fetchNames(command.Context(), controls, kind), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		}
		return names, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
	}
}

// addCompletions completes the arguments in argumentNames, and every --site.
func addCompletions(root *cobra.Command) {
	for command := range walkCommands(root) {
		if kind, found := argumentNames[getSubcommandPath(command)]; found {
			command.ValidArgsFunction = func(_ *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
				if command.ValidateArgs(append(arguments, prefix)) != nil {
					return nil, cobra.ShellCompDirectiveNoFileComp
				}
				return completeNames(kind)(command, arguments, prefix)
			}
		}
		if command.Flags().Lookup("site") != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc("site", completeNames(siteNames)))
		}
	}
}

// suggestNames adds to err the names that resemble the first argument that the cluster does not know.
func suggestNames(command *cobra.Command, controls *client.Client, arguments []string, err error) error {
	kind, found := argumentNames[getSubcommandPath(command)]
	if !found || len(arguments) == 0 {
		return err
	}
	names := fetchNames(command.Context(), controls, kind)
	for index := range names {
		names[index], _, _ = strings.Cut(names[index], "\t")
	}
	index := slices.IndexFunc(arguments, func(argument string) bool { return !slices.Contains(names, argument) })
	if index < 0 || len(names) == 0 {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isSimilarName(arguments[index], name) })
	if len(names) == 0 {
		return fmt.Errorf("%w; `siteshift status --all` lists the names", err)
	}
	return addSuggestions(err, names)
}
