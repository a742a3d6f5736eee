// Command fleet measures a deployment with many proxies on one machine. Every proxy, agent, control node, database and `status`
// command is a real process. The services are listeners in this process, which answer with the name of their site.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
)

const (
	// The clients use database and the first service, which are in the first batch.
	database  = estate.OrdersDatabase
	batchName = "batch-0"
	// baseProxyCount and baseDatabaseCount are those of a minimal lab.
	baseProxyCount, baseDatabaseCount = 4, 2
)

type options struct {
	executable                                                      string
	proxyCount, serviceCount, databaseCount, batchCount, cycleCount int
	keepsLogs                                                       bool
}

// benchmark holds the state of one run.
type benchmark struct {
	options
	lab      *lab.Lab
	inv      *inventory.Inventory
	operator *client.Client
	clients  *clientFleet
}

func main() {
	var o options
	flag.StringVar(&o.executable, "siteshift", "bin/siteshift", "the siteshift binary")
	flag.IntVar(&o.proxyCount, "proxies", 1000, "proxies at both sites together, each with one client")
	flag.IntVar(&o.serviceCount, "services", 1800, "services in the inventory")
	flag.IntVar(&o.databaseCount, "databases", 32, "databases, each with three servers a site")
	flag.IntVar(&o.batchCount, "batches", 4, "batches of the plan")
	flag.IntVar(&o.cycleCount, "cycles", 3, "times that the first batch is moved to 100 and rolled back")
	flag.BoolVar(&o.keepsLogs, "keep", false, "keep the lab's directory after a successful run too")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}

func getServiceName(index int) string { return fmt.Sprint("service-", index) }

// startServices serves one instance of each at each site, until this process exits. On a shared address, the probes would exhaust the local ports.
func startServices(count int) (services []inventory.Service, _ error) {
	for index := range count {
		service := inventory.Service{Name: getServiceName(index), Instances: map[domain.Site][]string{}}
		for _, site := range []domain.Site{lab.North, lab.Ridge} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			go func() {
				_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, site) }))
			}()
			service.Instances[site] = []string{listener.Addr().String()}
		}
		services = append(services, service)
	}
	return services, nil
}

func buildLabOptions(o options) (lab.Options, error) {
	if o.proxyCount < baseProxyCount || o.databaseCount < baseDatabaseCount || min(o.serviceCount, o.batchCount) < 1 || o.serviceCount < o.batchCount {
		return lab.Options{}, errors.New("expected at least 4 -proxies, 2 -databases and 1 -batches, and one of -services for each batch")
	}
	services, serviceError := startServices(o.serviceCount)
	executable, pathError := filepath.Abs(o.executable)
	directory, err := os.MkdirTemp("", "siteshift-fleet-")
	result := lab.Options{Directory: directory, Executable: executable, Size: lab.SizeMinimal, ExtraProxyCount: (o.proxyCount - baseProxyCount) / 2}
	for index := baseDatabaseCount; index < o.databaseCount; index++ {
		result.ExtraDatabases = append(result.ExtraDatabases, fmt.Sprintf("shard%d-db", index))
	}
	result.ReportProgress = func(format string, values ...any) { fmt.Fprintf(os.Stderr, format+"\n", values...) }
	result.EditInventory = func(inv *inventory.Inventory) {
		inv.Resources[0].Settings["max_connections"] = strconv.Itoa(o.proxyCount + 100)
		inv.Services = services
		// The link emulator needs four descriptors for each connection, so those of the proxies bypass it. Replication and the calls of
		// agents and control nodes cross it.
		for index := range inv.Agents {
			inv.Agents[index].Gate.RemoteAddresses = nil
		}
		for index := range inv.Proxies {
			inv.Proxies[index].Peer.RemoteAddresses = nil
		}
	}
	return result, errors.Join(serviceError, pathError, err, os.Chmod(directory, 0o755))
}

func runBenchmark(ctx context.Context, o options) error {
	labOptions, err := buildLabOptions(o)
	if err != nil {
		return err
	}
	b := &benchmark{options: o}
	if b.lab, err = lab.Up(ctx, labOptions); err == nil {
		err = errors.Join(b.runPhases(ctx), b.lab.Down(context.WithoutCancel(ctx)))
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, labOptions.Directory)
	} else if o.keepsLogs {
		return nil
	}
	return os.RemoveAll(labOptions.Directory)
}

func (b *benchmark) applyPlan(ctx context.Context) error {
	plan := &domain.Plan{FormatVersion: domain.PlanFormatVersion, Batches: make([]domain.Batch, b.batchCount)}
	addMember := func(index int, name string) {
		batch := &plan.Batches[index%b.batchCount]
		batch.Name, batch.Members = fmt.Sprint("batch-", index%b.batchCount), append(batch.Members, name)
	}
	for index, resource := range b.inv.Resources {
		addMember(index, resource.Name)
	}
	for index, service := range b.inv.Services {
		addMember(index, service.Name)
	}
	_, err := b.runCommand(ctx, api.Command{Kind: api.CommandApply, Plan: plan})
	return err
}

// runCommand returns an error unless command is done, and every proxy has acknowledged its routing.
func (b *benchmark) runCommand(ctx context.Context, command api.Command) (api.CommandResult, error) {
	result, err := b.operator.RunCommand(ctx, command, nil)
	if len(result.UnroutedSites) > 0 {
		err = fmt.Errorf("the sites %v have not acknowledged the routing", result.UnroutedSites)
	}
	if err := errors.Join(err, result.GetError()); err != nil {
		return result, fmt.Errorf("%s: %w", command.Kind, err)
	}
	return result, nil
}

func (b *benchmark) setWeight(ctx context.Context, weight domain.Weight) (api.CommandResult, error) {
	if weight == 0 {
		return b.runCommand(ctx, api.Command{Kind: api.CommandRollback, Batch: batchName})
	}
	return b.runCommand(ctx, api.Command{Kind: api.CommandAdvance, Batch: batchName, Weight: &weight, SkipAnalysis: true})
}
