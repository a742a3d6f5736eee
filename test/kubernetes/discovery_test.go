package kubernetes

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const ready, starting, terminating = "ready: true", "ready: false", "ready: false, serving: true, terminating: true"

// writeInventory returns the lab's inventory with a cluster at north, and a service for each of names.
func writeInventory(s *apiServer, l *labtest.Lab, names ...string) (inv *inventory.Inventory, path string) {
	inv, err := inventory.LoadDeployment(l.GetInventoryPath())
	require.NoError(s.t, err)
	inv.KubernetesClusters = []inventory.KubernetesCluster{{Name: "main", Site: lab.North, Kubeconfig: s.writeKubeconfig(s.issueControlToken())}}
	for _, name := range names {
		reference := inventory.KubernetesService("siteshift/" + name + ":http")
		inv.Services = append(inv.Services, inventory.Service{Name: name, Kubernetes: map[domain.Site][]inventory.KubernetesService{lab.North: {reference}}})
	}
	content, err := yaml.Marshal(inv)
	require.NoError(s.t, err)
	path = l.GetInventoryPath() + ".next"
	require.NoError(s.t, os.WriteFile(path, content, 0o644))
	return inv, path
}

// pod serves HTTP. Its end closes its connections, whether or not they have open calls.
type pod struct {
	server    http.Server
	callCount atomic.Int64
}

func startPod(t *testing.T, index int) *pod {
	listener, err := net.Listen("tcp", formatPodIP(index)+":8080")
	require.NoError(t, err)
	p := &pod{}
	p.server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		p.callCount.Add(1)
		body, _ := io.ReadAll(request.Body)
		time.Sleep(5 * time.Millisecond)
		_, _ = writer.Write(body)
	})
	go func() { _ = p.server.Serve(listener) }()
	t.Cleanup(func() { _ = p.server.Close() })
	return p
}

func callService(proxyAddress, body string) error {
	request, err := http.NewRequest(http.MethodPost, "http://"+proxyAddress, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Host = "web"
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if string(content) != body {
		return fmt.Errorf("status %d with body %q, expected %q", response.StatusCode, content, body)
	}
	return err
}

// load sends rounds of concurrent POST requests, which no proxy may repeat.
type load struct {
	t          *testing.T
	roundCount atomic.Int64
}

func startLoad(t *testing.T, proxyAddress string) *load {
	l, done := &load{t: t}, make(chan struct{})
	t.Cleanup(func() { <-done })
	go func(ctx context.Context) {
		defer close(done)
		for ; ctx.Err() == nil && !t.Failed(); l.roundCount.Add(1) {
			var calls errgroup.Group
			for index := range 4 {
				calls.Go(func() error { return callService(proxyAddress, fmt.Sprint(l.roundCount.Load(), index)) })
			}
			if err := calls.Wait(); err != nil {
				t.Error(err)
			}
		}
	}(t.Context())
	return l
}

// waitForTraffic waits until p gets a call, or until it has got none in 20 rounds.
func (l *load) waitForTraffic(p *pod, isExpected bool) {
	l.t.Helper()
	callCount, firstRound := p.callCount.Load(), l.roundCount.Load()
	labtest.WaitUntil(l.t, func() error {
		require.False(l.t, l.t.Failed())
		round, isCalled := l.roundCount.Load(), p.callCount.Load() > callCount
		if isCalled == isExpected && (isCalled || round > firstRound+20) {
			return nil
		} else if isCalled {
			callCount, firstRound = p.callCount.Load(), l.roundCount.Load()
		}
		return fmt.Errorf("the pod gets calls: %t, expected %t", !isExpected, isExpected)
	})
}

func TestRollingReplacementAndAnAPIServerOutageFailNoCall(t *testing.T) {
	s := startAPIServer(t)
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	inv, path := writeInventory(s, l, "web")
	waitForInstances := func(pattern string) {
		labtest.WaitUntil(t, func() error {
			if output := l.RunCommand(t, "instance", "list", "web").Stdout; !regexp.MustCompile(pattern).MatchString(output) {
				return fmt.Errorf("the instances are %q, expected %s", output, pattern)
			}
			return nil
		})
	}
	s.writeFile("kubeconfig", "clusters: 7")
	require.Contains(t, labtest.RunCommand(t, "validate", path).RequireExitCode(t, 1).Stderr, "of Kubernetes cluster main")
	s.writeKubeconfig("unprivileged")
	require.Contains(t, l.RunCommand(t, "inventory", "apply", path, "--dry-run").RequireExitCode(t, 1).Stderr, `cannot list resource "endpointslices"`)
	s.writeKubeconfig(s.issueControlToken())
	l.MustRunCommand(t, "inventory", "apply", path)
	waitForInstances("no EndpointSlice of this Service")

	const replacementCount = 8
	var pods []*pod
	for index := range replacementCount + 2 {
		pods = append(pods, startPod(t, index))
	}
	s.mustSendRequest(http.MethodPost, slicesPath, formatSlice("web", []string{formatEndpoint(0, ready), formatEndpoint(1, ready)}))
	labtest.WaitUntil(t, func() error { return callService(inv.Proxies[0].EgressAddress, "first") })
	traffic := startLoad(t, inv.Proxies[0].EgressAddress)
	for oldest := range replacementCount {
		setConditions := func(oldestConditions, newestConditions string) {
			endpoints := []string{formatEndpoint(oldest, oldestConditions), formatEndpoint(oldest+1, ready), formatEndpoint(oldest+2, newestConditions)}
			s.mustSendRequest(http.MethodPut, slicesPath+"/web", formatSlice("web", endpoints))
		}
		setConditions(ready, starting)
		traffic.waitForTraffic(pods[oldest+2], false)
		require.Zero(t, pods[oldest+2].callCount.Load())
		setConditions(terminating, ready)
		traffic.waitForTraffic(pods[oldest+2], true)
		traffic.waitForTraffic(pods[oldest], false)
		require.NoError(t, pods[oldest].server.Close())
		if oldest != replacementCount/2 {
			continue
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), "name: main", "name: renamed", 1)), 0o644))
		l.MustRunCommand(t, "inventory", "apply", path)
		waitForInstances(`\d +renamed/`)
		// A leader that has never reached the API server keeps the stored addresses too.
		s.kill()
		waitForInstances(`:8080 .*:8080\] \(the watch has failed`)
		for _, control := range inv.Controls {
			if control.Site == lab.North {
				require.NoError(t, l.StopProcess(t.Context(), control.Name))
				require.NoError(t, l.StartProcess(t.Context(), control.Name))
				l.RequireHealthy(t)
			}
		}
		waitForInstances(`:8080 .*:8080\] \(the watch has failed.*connection refused`)
		s.start()
	}
}
