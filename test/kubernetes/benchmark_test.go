package kubernetes

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// BenchmarkChangingEndpoints replaces one pod in each iteration, and reports the usage of the busiest control node.
func BenchmarkChangingEndpoints(b *testing.B) {
	const serviceCount, endpointCount, changesPerSecond = 1800, 20000, 200
	s := startAPIServer(b)
	l := labtest.StartLab(b, lab.Options{Size: lab.SizeMinimal})
	random := rand.New(rand.NewPCG(1, 2))
	names, endpoints, serviceOfPod := make([]string, serviceCount), make([][]string, serviceCount), make([]int, endpointCount)
	sizes := rand.NewZipf(random, 1.1, 10, serviceCount-1)
	for index := range endpointCount {
		if serviceOfPod[index] = index % serviceCount; index >= 2*serviceCount {
			serviceOfPod[index] = int(sizes.Uint64())
		}
		endpoints[serviceOfPod[index]] = append(endpoints[serviceOfPod[index]], formatEndpoint(index, ready))
	}
	var writes errgroup.Group
	writes.SetLimit(16)
	writeSlice := func(method, path string, service int) {
		body := formatSlice(names[service], endpoints[service])
		writes.Go(func() error {
			_, err := s.sendRequest(method, path, body)
			return err
		})
	}
	for service := range serviceCount {
		names[service] = fmt.Sprint("service-", service)
		writeSlice(http.MethodPost, slicesPath, service)
	}
	require.NoError(b, writes.Wait())
	inv, path := writeInventory(s, l, names...)
	l.MustRunCommand(b, "inventory", "apply", path)
	readUsages := func() (usages []procfs.ProcStat) {
		for _, control := range inv.Controls {
			process, err := procfs.NewProc(l.GetProcess(b, control.Name).PID)
			require.NoError(b, err)
			usage, err := process.Stat()
			require.NoError(b, err)
			usages = append(usages, usage)
		}
		return usages
	}
	before, ticks := readUsages(), time.Tick(time.Second/changesPerSecond)
	for b.Loop() {
		<-ticks
		service := serviceOfPod[random.IntN(endpointCount)]
		endpoints[service] = append(endpoints[service][1:], formatEndpoint(endpointCount+random.IntN(2*endpointCount), ready))
		writeSlice(http.MethodPut, slicesPath+"/"+names[service], service)
	}
	require.NoError(b, writes.Wait())
	var cpuSeconds, residentBytes float64
	for index, usage := range readUsages() {
		cpuSeconds, residentBytes = max(cpuSeconds, usage.CPUTime()-before[index].CPUTime()), max(residentBytes, float64(usage.ResidentMemory()))
	}
	require.Contains(b, l.MustRunCommand(b, "instance", "list", names[serviceCount-1]).Stdout, ":8080]")
	b.ReportMetric(cpuSeconds/b.Elapsed().Seconds(), "cores")
	b.ReportMetric(residentBytes/(1<<20), "MiB")
}
