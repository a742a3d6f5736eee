package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// maxFaultDelay is about the time that the commands of one direction take.
	maxFaultDelay = 4 * time.Second
	faultDuration = 5 * time.Second
)

// faultKinds are injected in turn. A restart hides a leak, so ridge's agents and control nodes and north's proxies are never killed.
var faultKinds = []struct {
	name string
	// findProcess returns the name of the process to kill. It is nil for a cut of the link.
	findProcess func(*runner, context.Context, *lab.Status) (string, error)
}{
	{"primary", (*runner).findPrimary},
	{"agent", (*runner).findAgent},
	{"proxy", (*runner).findProxy},
	{"control leader", (*runner).findControlLeader},
	{"link", nil},
}

// runNextFault returns once the fault has ended, and all replicas are healthy.
func (r *runner) runNextFault(ctx context.Context) error {
	kind := faultKinds[len(r.faultWindows)%len(faultKinds)]
	if err := clock.Sleep(ctx, time.Duration(r.random.Int64N(int64(maxFaultDelay)))); err != nil {
		return err
	}
	inject, repair := func() error { return r.lab.CutLink(ctx, linkemulator.Selector{}) }, func() error { return r.lab.HealLink(ctx) }
	var name string
	if kind.findProcess != nil {
		status, err := r.lab.GetStatus(ctx)
		if err == nil {
			name, err = kind.findProcess(r, ctx, status)
		}
		if err != nil {
			return err
		}
		inject, repair = func() error { return r.lab.KillProcess(ctx, name) }, func() error { return r.lab.StartProcess(ctx, name) }
	}
	window := faultWindow{kind: kind.name, start: r.generator.GetElapsed()}
	err := errors.Join(inject(), clock.Sleep(ctx, faultDuration), repair(), r.lab.WaitUntilHealthy(ctx))
	window.end = r.generator.GetElapsed()
	r.faultWindows = append(r.faultWindows, window)
	fmt.Fprintf(os.Stderr, "%s: fault of %s %s, healthy after %s\n", window.start.Round(time.Millisecond), kind.name, name, (window.end - window.start).Round(time.Millisecond))
	return err
}

func (r *runner) pickProcess(status *lab.Status, isCandidate func(lab.Process) bool) (lab.Process, error) {
	candidates := slices.DeleteFunc(slices.Clone(status.Processes), func(process lab.Process) bool { return !isCandidate(process) })
	if len(candidates) == 0 {
		return lab.Process{}, errors.New("no process is a candidate for the fault")
	}
	return candidates[r.random.IntN(len(candidates))], nil
}

// findPrimary waits if a handoff has closed every primary.
func (r *runner) findPrimary(ctx context.Context, status *lab.Status) (string, error) {
	var primary lab.Process
	err := clock.WaitUntil(ctx, 10*time.Millisecond, func() (err error) {
		if primary, err = r.pickProcess(status, func(p lab.Process) bool { return p.Role == lab.RolePostgres && p.Primary }); err != nil {
			if next, err := r.lab.GetStatus(ctx); err == nil {
				status = next
			}
		}
		return err
	})
	return primary.Name, err
}

// findAgent prefers an agent with a primary.
func (r *runner) findAgent(_ context.Context, status *lab.Status) (string, error) {
	server, err := r.pickProcess(status, func(p lab.Process) bool { return p.Site == lab.North && p.Primary })
	if err != nil {
		server, err = r.pickProcess(status, func(p lab.Process) bool { return p.Site == lab.North && p.Role == lab.RolePostgres })
	}
	return server.Agent, err
}

// findProxy returns the proxy through which the load enters ridge.
func (*runner) findProxy(context.Context, *lab.Status) (string, error) { return "ridge-proxy-1", nil }

func (r *runner) findControlLeader(ctx context.Context, _ *lab.Status) (string, error) {
	inv, inventoryError := inventory.Load(r.lab.GetInventoryPath())
	admin, err := identity.Load(r.lab.GetCredentialDirectory(lab.AdminName))
	if err := errors.Join(inventoryError, err); err != nil {
		return "", err
	}
	for _, target := range monitoring.ListTargets(inv) {
		if target.Role == identity.RoleControl && target.Site == lab.North {
			if values, err := monitoring.ReadMetrics(ctx, admin, target); err != nil || values["siteshift_control_leader"] == 1 {
				return target.Name, err
			}
		}
	}
	return "", fmt.Errorf("no control node of %s is the leader", lab.North)
}
