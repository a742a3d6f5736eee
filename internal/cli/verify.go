package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

func newVerifyCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "verify [RESOURCE...]",
		Short: "Compare each PostgreSQL's data at both sites in one snapshot, while writes continue",
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, names []string) (report, error) {
			names, err := selectPostgresResources(ctx, controls, names)
			if err != nil {
				return nil, err
			}
			result := verifyReport{Resources: []api.Verification{}}
			for index, name := range names {
				output.setActivity(fmt.Sprintf("comparing %s, resource %d of %d", name, index+1, len(names)))
				verified, err := controls.VerifyResource(ctx, name, func(partial api.Verification) {
					output.printProgress("%s: %d tables and %d rows so far", name, partial.TableCount, partial.RowCount)
				})
				if err != nil {
					return result, errors.Join(result.findFailure(), err)
				}
				result.Resources = append(result.Resources, verified)
			}
			return result, result.findFailure()
		}),
	}
}

// selectPostgresResources checks names, and returns every PostgreSQL if there is none.
func selectPostgresResources(ctx context.Context, controls *client.Client, names []string) ([]string, error) {
	status, err := controls.QueryStatus(ctx, api.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	var known []string
	for _, resource := range status.Resources {
		if resource.Kind == domain.KindPostgres {
			known = append(known, resource.Name)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("%q is not a PostgreSQL resource", name)
		}
	}
	if len(names) == 0 {
		return known, nil
	}
	return names, nil
}

type verifyReport struct {
	Resources []api.Verification `json:"resources"`
}

func (r verifyReport) findFailure() error {
	var differing, incomplete []string
	for _, result := range r.Resources {
		if len(result.Differences) > 0 {
			differing = append(differing, result.Resource)
		} else if len(result.Skipped)+len(result.AbsentReplicas) > 0 {
			incomplete = append(incomplete, result.Resource)
		}
	}
	if len(differing) > 0 {
		return fmt.Errorf("replicas of %s differ from the primary", strings.Join(differing, ", "))
	}
	if len(incomplete) > 0 {
		return withExitCode(exitIncomplete, fmt.Errorf("part of %s was not compared; run the command again", strings.Join(incomplete, ", ")))
	}
	return nil
}

func (r verifyReport) writeText(writer io.Writer) {
	for _, result := range r.Resources {
		fmt.Fprintf(writer, "%s: compared %d tables and %d rows with %d standbys, %d differences\n", result.Resource, result.TableCount, result.RowCount, len(result.Replicas), len(result.Differences))
		for _, database := range result.Databases {
			indexes := "indexes not checked (no amcheck extension)"
			if database.HasCheckedIndexes {
				indexes = "B-tree indexes checked"
			}
			fmt.Fprintf(writer, "  database %s at %s, %s\n", database.Name, database.Position, indexes)
		}
		for _, finding := range result.Differences {
			fmt.Fprintf(writer, "  DIFFERS on %s: %s.%s: %s\n", finding.Replica, finding.Database, finding.Table, finding.Detail)
		}
		for _, finding := range result.Skipped {
			fmt.Fprintf(writer, "  skipped %s.%s: %s\n", finding.Database, finding.Table, finding.Detail)
		}
		for _, agent := range slices.Sorted(maps.Keys(result.AbsentReplicas)) {
			fmt.Fprintf(writer, "  skipped %s: %s\n", agent, result.AbsentReplicas[agent])
		}
	}
}
