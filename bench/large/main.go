// Command large takes one large PostgreSQL through every step of a migration on a local lab, under checked writes.
// It needs eight times -megabytes in TMPDIR. journal/large-data.md has the results.
//
//	go run ./bench/large -executable bin/siteshift -megabytes 3000
//	go run ./bench/large -executable bin/siteshift -megabytes 30 -tables 10000
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

type options struct {
	executable                string
	megabyteCount, tableCount int
	writeRate, updateCount    int
	retentionPercent          int
	replayPercent             int
	budget                    domain.Bandwidth
	stepNames                 []string
	stepTimeout               time.Duration
	keepsLab                  bool
}

const defaultSteps = "adopt,seed,catch-up,dry-run,cutover,rollback,verify,backup,failover,recopy,seed-beside-bulk,cutover-beside-bulk,finalize,detach"

func main() {
	o := options{budget: 500 * domain.Mbit}
	flag.StringVar(&o.executable, "executable", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.megabyteCount, "megabytes", 300, "size of the large table with its index")
	flag.IntVar(&o.tableCount, "tables", 0, "number of further small tables, each with an index")
	flag.IntVar(&o.writeRate, "rate", 200, "checked writes a second")
	flag.IntVar(&o.updateCount, "updates", 1, "random rows of the large table that each write updates")
	flag.IntVar(&o.retentionPercent, "retention", 0, "WAL that a server can retain, in percent of -megabytes (default: until the disk is full)")
	flag.IntVar(&o.replayPercent, "replay", 100, "percent of the time in which a new copy at the target may replay, to emulate a slower disk")
	flag.Var(&o.budget, "budget", "seeding budget")
	flag.DurationVar(&o.stepTimeout, "timeout", 10*time.Minute, "timeout of each step")
	flag.BoolVar(&o.keepsLab, "keep", false, "keep the lab's directory with its logs")
	steps := flag.String("steps", defaultSteps, "the steps in order, beginning with adopt,seed")
	flag.Parse()
	o.stepNames = strings.Split(*steps, ",")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "large:", err)
		os.Exit(1)
	}
}
