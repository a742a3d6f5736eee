// Package fence stops a deposed primary that still has its own listeners, while its agent is paused or dead. A shell waits for
// the agent's timer, and only then starts the process that reads the site store. A primary that is not deposed keeps running.
package fence

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// CommandName is the subcommand of `siteshift serve` that calls Run.
	CommandName = "fence"
	// orderVariable holds an Order as JSON.
	orderVariable = "SITESHIFT_FENCE_ORDER"

	// The interval grows, since most elections begin within seconds.
	minPollInterval, maxPollInterval = 25 * time.Millisecond, 250 * time.Millisecond
	callTimeout                      = time.Second
)

// Order names the primaries of one run of an agent, and tells how to reach its site store.
type Order struct {
	AgentPID            int               `json:"agent_pid"`
	AgentAddress        string            `json:"agent_address"`
	CredentialDirectory string            `json:"credential_directory"`
	ControlAddresses    []string          `json:"control_addresses"`
	ServerNames         map[string]string `json:"server_names"`
	Primaries           []Primary         `json:"primaries"`
}

// Primary is the server that writes Epoch.
type Primary struct {
	Resource      string           `json:"resource"`
	DataDirectory string           `json:"data_directory"`
	Process       engine.ProcessID `json:"process"`
	Epoch         domain.Epoch     `json:"epoch"`
}

// Run carries out the order in the environment, until its primaries have exited or the next run of the agent has started.
func Run(ctx context.Context) error {
	var order Order
	if err := json.Unmarshal([]byte(os.Getenv(orderVariable)), &order); err != nil {
		return fmt.Errorf("%s, which the agent sets: %w", orderVariable, err)
	}
	credential, err := identity.Load(order.CredentialDirectory)
	if err != nil {
		return err
	}
	credential.SetServerNames(order.ServerNames)
	client := rpc.NewClient(credential)
	defer client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		order.awaitNextAgent(ctx)
	}()
	var watchers sync.WaitGroup
	for _, primary := range order.Primaries {
		watchers.Go(func() {
			if primary.awaitDeposition(ctx, client, order.ControlAddresses) {
				slog.Warn("stopping the deposed primary of a silent agent", "resource", primary.Resource, "epoch", primary.Epoch)
				if err := primary.killServer(ctx, order.AgentPID); err != nil {
					slog.Error("the deposed primary may still run", "resource", primary.Resource, "error", err)
				}
			}
		})
	}
	watchers.Wait()
	return nil
}

func (o Order) awaitNextAgent(ctx context.Context) {
	for clock.Sleep(ctx, maxPollInterval) == nil {
		// A paused agent's listener accepts connections too.
		if os.Getppid() == o.AgentPID {
			continue
		}
		if connection, err := net.DialTimeout("tcp", o.AgentAddress, callTimeout); err == nil {
			_ = connection.Close()
			return
		}
	}
}

// awaitDeposition returns false once ctx has ended, the server has exited or the resource is detached.
func (p Primary) awaitDeposition(ctx context.Context, client *rpc.Client, addresses []string) (isDeposed bool) {
	request := &api.UpdateRecordRequest{Resource: p.Resource, Transition: ownership.Transition{Kind: ownership.Read}}
	process, startedAt := engine.NewProcess(p.DataDirectory, "", nil), time.Now()
	for index := 0; ctx.Err() == nil; _ = clock.Sleep(ctx, min(minPollInterval+time.Since(startedAt)/100, maxPollInterval)) {
		if current, err := process.Identify(p.Process.PID); current != p.Process && !files.IsExhaustion(err) {
			break
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := rpc.UpdateRecord.Call(callContext, client, addresses[index], request)
		cancel()
		if err != nil {
			index = (index + 1) % len(addresses)
		} else if record := response.Record; record.Initialized && !record.Unverified && (record.Detached || record.Epoch > p.Epoch) {
			return !record.Detached
		}
	}
	return false
}

// killServer signals only this server's processes, since the agent may return and start another at any time.
func (p Primary) killServer(ctx context.Context, agentPID int) error {
	process := engine.NewProcess(p.DataDirectory, "", func() {})
	if err := process.Attach(p.Process); err != nil {
		return err
	}
	// A child that saw its parent exit would stop waiting for a standby, and might confirm its commit.
	pauseErr := process.Pause()
	// A paused agent would take the server's exit for a crash, and lose its vote. It kills the suspended server itself.
	for os.Getppid() == agentPID && ctx.Err() == nil {
		_ = clock.Sleep(ctx, maxPollInterval)
	}
	if process.GetPID() == 0 {
		return nil
	}
	children, err := engine.ListChildren(p.Process.PID)
	for _, pid := range children {
		// A suspended parent reaps no child, so the pid is not reused.
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	return errors.Join(pauseErr, err, process.Signal(syscall.SIGKILL))
}
