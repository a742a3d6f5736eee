package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

func newVerifyCommand(output *printer) *cobra.Command {
	var selection resourceSelection
	var resumePath string
	command := &cobra.Command{
		Use:   "verify [RESOURCE... | --batch BATCH | --all]",
		Short: "Compare each PostgreSQL's or MySQL's data at both sites, while writes continue",
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			if err := checkVerifiable(ctx, controls, arguments); err != nil {
				return nil, err
			}
			names, err := selection.listNames(ctx, controls, arguments, isVerifiable)
			if err != nil {
				return nil, err
			}
			v := &verifier{printer: output, controls: controls, resumeFile: io.Discard}
			if resumePath != "" {
				file, err := v.openResumeFile(resumePath)
				if err != nil {
					return nil, err
				}
				defer file.Close()
			}
			return buildVerifyReport(output.runForEach(ctx, names, selection.concurrency, v.verifyResource))
		}),
	}
	selection.addFlags(command, 2)
	command.Args = func(command *cobra.Command, names []string) error {
		selection.selectsAll = selection.selectsAll || len(names) == 0 && selection.batch == ""
		return selection.checkArguments(command, names)
	}
	command.Flags().StringVar(&resumePath, "resume", "", "file that lists the resources that have passed; they are skipped, and others are added")
	return command
}

func isVerifiable(resource api.ResourceStatus) bool {
	return resource.Kind.GetDescriptor().CanVerify
}

func checkVerifiable(ctx context.Context, controls *client.Client, names []string) error {
	status, err := controls.QueryStatus(ctx, api.GetStatusRequest{})
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool { return resource.Name == name && isVerifiable(resource) }) {
			return fmt.Errorf("%q is not a PostgreSQL or MySQL resource", name)
		}
	}
	return nil
}

type verifier struct {
	*printer
	controls *client.Client
	// resumeFile receives the name of each resource that passes, and passedNames is its earlier content.
	resumeFile  io.Writer
	passedNames []string
}

func (v *verifier) openResumeFile(path string) (*os.File, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	v.resumeFile, v.passedNames = file, strings.Fields(string(content))
	return file, err
}

func (v *verifier) verifyResource(ctx context.Context, name string) (resourceReport, error) {
	if slices.Contains(v.passedNames, name) {
		return verifyReport{}, nil
	}
	v.setActivity("comparing " + name)
	verified, err := v.controls.VerifyResource(ctx, name, func(partial api.Verification) {
		v.printProgress("%s: %d tables and %d rows so far", name, partial.TableCount, partial.RowCount)
	})
	if err != nil {
		return verifyReport{}, err
	}
	result := verifyReport{Resources: []api.Verification{verified}}
	if err := result.findFailure(); err != nil {
		return result, err
	}
	_, err = fmt.Fprintln(v.resumeFile, name)
	return result, err
}

type verifyReport struct {
	Resources []api.Verification `json:"resources"`
	resultTable
}

// buildVerifyReport moves the verifications out of the rows of table.
func buildVerifyReport(table resultTable) (verifyReport, error) {
	merged := verifyReport{Resources: []api.Verification{}, resultTable: table}
	for index, row := range table.Results {
		result, _ := row.Result.(verifyReport)
		merged.Resources = append(merged.Resources, result.Resources...)
		table.Results[index].Result = nil
	}
	if len(merged.Resources) == len(table.Results) {
		return merged, cmp.Or(merged.findFailure(), table.findFailure())
	}
	return merged, table.findFailure()
}

func (r verifyReport) summarizeResult() string {
	if len(r.Resources) == 0 {
		return "skipped, since it has passed in an earlier run"
	}
	return fmt.Sprintf("%d tables and %d rows are equal", r.Resources[0].TableCount, r.Resources[0].RowCount)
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
		fmt.Fprintf(writer, "%s: compared %d tables and %d rows with %d standbys, %d differences\n",
			result.Resource, result.TableCount, result.RowCount, len(result.Replicas), len(result.Differences))
		for _, database := range result.Databases {
			indexes := "indexes not checked (no amcheck extension)"
			if database.HasCheckedIndexes {
				indexes = "B-tree indexes checked"
			} else if database.HasNoIndexCheck {
				indexes = "indexes not checked"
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
	r.resultTable.writeText(writer)
}
