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
	flag.StringVar(&options.Executable, "siteshift", "bin/siteshift", "siteshift binary to measure")
	flag.StringVar(&options.Directory, "directory", "", "directory of the lab (default: a temporary one, kept only after a failure)")
	flag.IntVar(&options.Load.Rate, "rate", options.Load.Rate, "HTTP requests a second, over both ingresses")
	flag.Uint64Var(&options.Load.Seed, "seed", options.Load.Seed, "seed of the arrival times and keys")
	flag.DurationVar(&options.StateDuration, "state-duration", 0, "how long to sample each state (default: 800 checkouts, within 3s to 30s)")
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
