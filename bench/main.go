// Command bench measures the write stall and the added checkout latency on a local lab, with every
// answer checked. Its last line holds both figures as name=value pairs.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"siteshift.example/siteshift/internal/lab/demo"
	"siteshift.example/siteshift/internal/lab/load"
)

func printProgress(format string, values ...any) { fmt.Fprintf(os.Stderr, format+"\n", values...) }

func main() {
	options := demo.Options{Load: load.GetDefaultOptions(), ReportProgress: printProgress}
	options.AddFlags(flag.CommandLine)
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := demo.RunBench(ctx, options)
	stop()
	if err != nil {
		printProgress("bench: %v", err)
	}
	if report != nil {
		report.WriteText(os.Stdout)
		fmt.Println(report.FormatSummaryLine())
	}
	if err != nil {
		os.Exit(1)
	}
}
