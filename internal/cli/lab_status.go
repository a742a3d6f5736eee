package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab"
)

type labStatusReport struct{ *lab.Status }

func newLabStatusCommand(output *printer) *cobra.Command {
	return bindLabAction(output, &cobra.Command{Use: "status", Short: "List the lab's URLs and processes", Args: cobra.NoArgs},
		func(ctx context.Context, l *lab.Lab, _ []string) (report, error) {
			status, err := l.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			return labStatusReport{status}, nil
		})
}

func (r labStatusReport) writeText(writer io.Writer) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROCESS\tROLE\tPID\tADDRESS\tSTATE")
	for _, process := range slices.Concat(r.Processes, r.SupportProcesses) {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", process.Name, process.Role, process.PID, process.Address, describeLabProcess(process))
	}
	fmt.Fprintln(table, "\nNAME\tBATCH\tNORTH\tRIDGE")
	for _, store := range slices.Concat([]lab.Store{{Name: "ingress", URLs: r.Ingress}}, r.Databases, r.Caches) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", store.Name, store.Batch, store.URLs[lab.North], store.URLs[lab.Ridge])
	}
	fmt.Fprintln(table)
	_ = table.Flush()
	if r.Link != nil {
		labLinkReport{r.Link}.writeText(writer)
	}
}

func describeLabProcess(process lab.Process) string {
	switch {
	case process.PID == 0:
		return "dead"
	case process.Paused:
		return "paused"
	case process.Primary:
		return "primary"
	case process.Healthy:
		return "standby"
	case process.Blocker != "":
		return "waiting: " + process.Blocker
	default:
		return "running"
	}
}
