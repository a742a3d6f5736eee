// Command seeding measures copies across the link of a local lab.
//
//	go run ./bench/seeding -executable bin/siteshift copy    # throughput, bytes, latency, memory, pg_basebackup
//	go run ./bench/seeding -executable bin/siteshift stall   # a handoff's write stall beside a copy
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"siteshift.example/siteshift/internal/domain"
)

type options struct {
	executable        string
	gigabyteCount     int
	bandwidth, budget domain.Bandwidth
	steps             string
	roundCount        int
}

func main() {
	o := options{bandwidth: domain.Gbit}
	flag.StringVar(&o.executable, "executable", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.gigabyteCount, "gigabytes", 10, "size of the copied database; twice as much disk is needed")
	flag.Var(&o.bandwidth, "bandwidth", "capacity of the link")
	flag.Var(&o.budget, "budget", "seeding budget (default half of the bandwidth)")
	flag.StringVar(&o.steps, "steps", "copy,kill,zstd,plain", "for copy: which of the four transfers to run, in order")
	flag.IntVar(&o.roundCount, "rounds", 3, "for stall: labs with pacing on, and with pacing off")
	flag.Parse()
	run := map[string]func(context.Context, options) error{"copy": measureCopies, "stall": measureStalls}[flag.Arg(0)]
	if run == nil || flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: seeding [flags] copy|stall")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "seeding:", err)
		os.Exit(1)
	}
}
