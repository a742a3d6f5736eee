package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

// competitorCount is the number of busy processes that share the core of a slow host.
const competitorCount = 3

// slowDownPrimary waits for a primary at site, and confines its host to options.slowCore for options.window. It prints when the
// primary has left and when the status has named the host.
func (s siteshiftSystem) slowDownPrimary(ctx context.Context, site domain.Site) error {
	var status *lab.Status
	var primary lab.Process
	err := waitUntil(ctx, 10*time.Millisecond, func(ctx context.Context) (err error) {
		if status, err = s.GetStatus(ctx); err != nil {
			return err
		}
		if primary, _ = status.FindPrimary(s.databases[0]); primary.Site != site {
			return fmt.Errorf("%s has no primary at %s", s.databases[0], site)
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.window)
	defer cancel()
	start := time.Now()
	for range competitorCount {
		competitor := exec.CommandContext(ctx, "taskset", "-c", s.options.slowCore, "sh", "-c", "while :; do :; done")
		competitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
		if err := competitor.Start(); err != nil {
			return err
		}
		defer competitor.Wait() //nolint:errcheck // The end of ctx kills it.
	}
	for _, process := range status.Processes {
		if process.Name == primary.Agent || process.Agent == primary.Agent {
			err = errors.Join(err, confineProcessTree(process.PID, s.options.slowCore))
		}
	}
	leftAfter, namedAfter := s.watchSlowHost(ctx, primary.Agent, start)
	fmt.Printf("slow_host=%s primary_left_after=%s status_named_after=%s\n", primary.Agent, leftAfter, namedAfter)
	return err
}

func confineProcessTree(pid int, core string) error {
	output, err := exec.Command("taskset", "-acp", core, strconv.Itoa(pid)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("-slow-core is %q: %w: %s", core, err, output)
	}
	children, _ := engine.ListChildren(pid)
	for _, child := range children {
		_ = confineProcessTree(child, core) // It may have exited.
	}
	return nil
}

// watchSlowHost returns when ctx ends.
func (s siteshiftSystem) watchSlowHost(ctx context.Context, agent string, start time.Time) (leftAfter, namedAfter string) {
	const never, pollInterval = "never", 250 * time.Millisecond
	leftAfter, namedAfter = never, never
	_ = waitUntil(ctx, pollInterval, func(ctx context.Context) error {
		var status api.Status
		err := s.decodeOutput(ctx, &status, "status")
		elapsed := time.Since(start).Round(10 * time.Millisecond).String()
		hasLeft := func(r api.ResourceStatus) bool {
			return r.Name == s.databases[0] && r.Primary != "" && r.Primary != agent
		}
		if leftAfter == never && slices.ContainsFunc(status.Resources, hasLeft) {
			leftAfter = elapsed
		}
		isNamed := func(p api.Problem) bool { return p.Kind == api.ProblemHostSlow && slices.Contains(p.Nodes, agent) }
		if namedAfter == never && slices.ContainsFunc(status.Problems, isNamed) {
			namedAfter = elapsed
		}
		if leftAfter == never || namedAfter == never {
			return errors.Join(err, errors.New("the primary has not left, or the host is not named"))
		}
		return nil
	})
	<-ctx.Done()
	return leftAfter, namedAfter
}
