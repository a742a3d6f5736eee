package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	burstRequestCount = 100
	// maxBatchSize is the size of the sample estate's largest group of tightly coupled nodes.
	maxBatchSize = 9
)

// collectTraces sends sample traffic, and returns once every service has exported spans and the
// trace file has stopped growing.
func (l *Lab) collectTraces(ctx context.Context) error {
	if err := load.SendBurst(ctx, l.getFirstProxy(North).IngressURL, burstRequestCount); err != nil {
		return fmt.Errorf("send sample traffic: %w; see the logs in %s", err, l.getPath(logsEntry))
	}
	previousSize := 0
	return waitUntil(ctx, 3*estate.TraceExportInterval, func() error {
		content, err := os.ReadFile(l.GetTracePath())
		if err != nil {
			return err
		}
		if len(content) != previousSize {
			previousSize = len(content)
			return errors.New("spans are still arriving")
		}
		for _, service := range estate.ListServices() {
			if !bytes.Contains(content, fmt.Appendf(nil, `{"key":"service.name","value":{"stringValue":%q}}`, service.Name)) {
				return fmt.Errorf("%s holds no span of service %s", l.GetTracePath(), service.Name)
			}
		}
		return nil
	})
}

func (l *Lab) applyPlan(ctx context.Context) error {
	for _, arguments := range [][]string{
		{"plan", l.GetTracePath(), "--inventory", l.GetInventoryPath(), "--rtt", DefaultRTT.String(), "--max-batch-size", strconv.Itoa(maxBatchSize), "--output", l.GetPlanPath()},
		{"apply", l.GetPlanPath()},
	} {
		if output, err := l.BuildCommand(ctx, arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("siteshift %s: %w: %s", arguments[0], err, output)
		}
	}
	return nil
}

// BuildCommand returns a siteshift command that operates on the lab's cluster.
func (l *Lab) BuildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, l.state.Executable, arguments...)
	command.Env = append(os.Environ(), "SITESHIFT_CONFIG="+l.GetClientConfigPath())
	return command
}
