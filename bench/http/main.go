// Command http measures what one HTTP hop costs through a siteshift proxy that holds the routes of a
// full estate, beside HAProxy, httputil.ReverseProxy and a relay that only copies bytes. With -overloads it
// measures the goodput of an overloaded service instead. Every response is checked.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	executables, systems, workloads, transport, overloads string
	usesGRPC                                              bool
	proxyCount                                            int
	proxyCoreCount, runCount                              int
	duration                                              time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.executables, "siteshift", "bin/siteshift", "siteshift binaries to measure, separated by commas")
	flag.StringVar(&o.systems, "peers", "direct,relay,haproxy,reverseproxy", "other systems to measure")
	flag.StringVar(&o.workloads, "workloads", "", "workloads to run, separated by commas (default: all)")
	flag.IntVar(&o.proxyCoreCount, "proxy-cores", 1, "cores of the proxy; the clients and instances get the others")
	flag.IntVar(&o.runCount, "runs", 3, "alternating runs of each system")
	flag.DurationVar(&o.duration, "duration", 2*time.Second, "duration of one run")
	flag.StringVar(&o.transport, "transport", transportHTTP, "http, tls for mutual TLS on both sides, or tcp")
	flag.StringVar(&o.overloads, "overloads", "", "instead of the workloads, overload one service with these multiples of its capacity, separated by commas")
	flag.IntVar(&o.proxyCount, "proxies", 1, "proxies that share the overloaded service")
	flag.BoolVar(&o.usesGRPC, "grpc", false, "overload it with gRPC calls")
	certificatePath := flag.String("certificate", "", "the TLS file of a child process")
	role := flag.String("role", "", "run as a child process of the benchmark")
	flag.Parse()

	var err error
	if *role != "" {
		err = serveRole(*role, *certificatePath, flag.Args())
	} else {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = runBenchmark(ctx, o)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "http:", err)
		os.Exit(1)
	}
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(character rune) bool { return character == ',' })
}

func selectWorkloads(names []string) (selected []workload, err error) {
	if len(names) == 0 {
		return workloads, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })
		if index < 0 {
			return nil, fmt.Errorf("-workloads has %q, which is not a workload", name)
		}
		selected = append(selected, workloads[index])
	}
	return selected, nil
}

func runBenchmark(ctx context.Context, o options) (err error) {
	selected, err := selectWorkloads(splitList(o.workloads))
	if err != nil {
		return err
	}
	if o.runCount < 1 || o.proxyCount < 1 || o.duration <= 0 {
		return fmt.Errorf("-runs is %d, -proxies is %d and -duration is %s, expected positive values", o.runCount, o.proxyCount, o.duration)
	}
	if !slices.Contains([]string{transportHTTP, transportTLS, transportTCP}, o.transport) {
		return fmt.Errorf("-transport is %q, expected http, tls or tcp", o.transport)
	}
	peers := slices.DeleteFunc(splitList(o.systems), func(name string) bool { return name == reverseProxyRole && o.transport != transportHTTP })
	host, err := newHost(o.proxyCoreCount, o.transport)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.close()) }()
	if host.isOverloaded = o.overloads != ""; host.isOverloaded {
		return runOverloads(ctx, host, o)
	}
	config, err := loadTLSConfig(host.certificatePath)
	if err != nil {
		return err
	}
	systems, err := host.startSystems(ctx, peers, splitList(o.executables))
	if err != nil {
		return err
	}
	printMemory("after the start", systems)
	printTableHeader()
	for _, w := range selected {
		results := make([][]result, len(systems))
		for range o.runCount {
			for index, s := range systems {
				if w.crossesSites && !s.isSiteshift {
					continue
				}
				measured, err := w.measure(ctx, s, config, o.duration)
				if err != nil {
					return fmt.Errorf("workload %s through %s: %w", w.name, s.name, err)
				}
				results[index] = append(results[index], measured)
			}
		}
		for index, s := range systems {
			printResults(w, s, results[index])
		}
		if w.name == saturatedWorkload {
			printMemory("under load", systems)
		}
	}
	return nil
}
