package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/planner"
)

const calendarTimeLayout = "2006-01-02 15:04"

func newPlanCalendarCommand(output *printer) *cobra.Command {
	var flags modelFlags
	var outputPath, lastMovedBatch string
	command := &cobra.Command{
		Use:   "calendar PLAN FILE... --inventory inventory.yaml",
		Short: "Give each batch its dates, and check the deadline",
		Args:  cobra.MinimumNArgs(2),
		RunE: output.bindAction(func(ctx context.Context, arguments []string) (report, error) {
			moved, plan, err := readPreviousPlan(arguments[0], lastMovedBatch)
			if err != nil {
				return nil, err
			}
			plan.Batches = slices.Concat(moved.Batches, plan.Batches)
			flags.useRoundTripTimeOf(plan)
			model, err := flags.loadModel(ctx, output, arguments[1:])
			if err != nil {
				return nil, err
			}
			calendar, err := model.SchedulePlan(plan.Plan, len(moved.Batches), time.Now())
			if err == nil && outputPath != "" {
				err = writeCalendarFile(outputPath, calendar, len(moved.Batches))
			}
			if err != nil {
				return nil, err
			}
			return calendarReport{calendar}, nil
		}),
	}
	addModelFlags(command, &flags)
	command.Flags().StringVar(&outputPath, "output", "", "CSV file to write, with one row for each member")
	command.Flags().StringVar(&lastMovedBatch, "moved-through", "", "schedule only the batches after this one")
	cobra.CheckErr(command.MarkFlagRequired("inventory"))
	return command
}

func formatBatchTimes(batch planner.ScheduledBatch) (cells []string) {
	for _, instant := range slices.Concat([]time.Time{batch.SeedingStart, batch.SeedingEnd}, batch.StepTimes, []time.Time{batch.End}) {
		cells = append(cells, instant.Format(calendarTimeLayout))
	}
	return cells
}

func formatStages(calendar *planner.Calendar, format string) (headings []string) {
	for _, weight := range calendar.Stages {
		headings = append(headings, fmt.Sprintf(format, weight))
	}
	return headings
}

// escapeFormula keeps a spreadsheet from evaluating a name.
func escapeFormula(name string) string {
	if strings.IndexAny(name, "=+-@\t\r") == 0 {
		return "'" + name
	}
	return name
}

func writeCalendarFile(path string, calendar *planner.Calendar, movedCount int) error {
	leadingColumns := []string{"position", "batch", "member", "kind", "owner", "seeding_start_utc", "seeding_end_utc"}
	rows := [][]string{slices.Concat(leadingColumns, formatStages(calendar, "weight_%d_utc"), []string{"end_utc"})}
	for index, batch := range calendar.Batches {
		position := strconv.Itoa(movedCount + index + 1)
		for _, member := range batch.Members {
			row := []string{position, escapeFormula(batch.Name), escapeFormula(member.Name), string(member.Kind), escapeFormula(member.Owner)}
			rows = append(rows, append(row, formatBatchTimes(batch)...))
		}
	}
	var content bytes.Buffer
	if err := csv.NewWriter(&content).WriteAll(rows); err != nil {
		return err
	}
	return writeOutputFile(path, content.Bytes())
}

type calendarReport struct{ *planner.Calendar }

func formatDays(duration time.Duration) string { return fmt.Sprintf("%.1f days", duration.Hours()/24) }

func (r calendarReport) writeText(writer io.Writer) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "BATCH\tDATA\tSEEDING FROM\tUNTIL\t%s\tEND\n", strings.Join(formatStages(r.Calendar, "%d%%"), "\t"))
	for _, batch := range r.Batches {
		fmt.Fprintf(table, "%s\t%s\t%s\n", batch.Name, humanize.Bytes(uint64(batch.ByteCount)), strings.Join(formatBatchTimes(batch), "\t"))
	}
	_ = table.Flush()
	fmt.Fprintf(writer, "\nThe migration ends at %s UTC.\n", r.End.Format(calendarTimeLayout))
	if r.MissesDeadline {
		fmt.Fprintf(writer, "It misses the deadline by %s.\n", formatDays(r.End.Sub(r.Deadline)))
	} else if !r.Deadline.IsZero() {
		fmt.Fprintf(writer, "It meets the deadline with a margin of %s.\n", formatDays(r.Deadline.Sub(r.End)))
	}
	var lines []string
	for _, period := range r.DegradedRoutes {
		length := "with no end"
		if !period.End.IsZero() {
			length = "for " + formatDays(period.End.Sub(period.Start))
		}
		lines = append(lines, fmt.Sprintf("%s: from %s, %s", period.Route, period.Start.Format(calendarTimeLayout), length))
	}
	writeList(writer, "Routes over their budget", lines)
	writeList(writer, "Warnings", r.Warnings)
}
