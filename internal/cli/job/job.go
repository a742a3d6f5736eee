package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/processgroup"
)

const (
	pollInterval   = 250 * time.Millisecond
	requestTimeout = 3 * time.Second
	// firstSignalTimeout lets a single run outlast the election of a control leader.
	firstSignalTimeout = 10 * time.Second
	// Without a renewal, the command gets SIGTERM when this share of its lease is left.
	terminationShare = 0.2
	maxSignalSize    = 4 << 10
)

var (
	// ErrNotActive reports that the command was not started.
	ErrNotActive = errors.New("this site is not the job's active site")
	// ErrStopped reports that the command was ended.
	ErrStopped = errors.New("the command was stopped")

	errNoSignal   = errors.New("the proxy gave no signal in time")
	errUnknownJob = errors.New("the job is not in the inventory")
)

// Runner runs one job's command.
type Runner struct {
	Job string
	// ProxyAddress is the egress address of a proxy at this site.
	ProxyAddress string
	// BuildCommand returns a new command that has not been started.
	BuildCommand func() *exec.Cmd
	// IsUntraced lets the command use ptrace and set-user-ID programs. It is off by default, because a descendant
	// can then outlive the lease (journal entry W19).
	IsUntraced bool
	// ReportProgress receives a line each time that the command starts or is stopped.
	ReportProgress func(format string, values ...any)
}

// transport ignores HTTP_PROXY, which services have set.
var transport = &http.Transport{}

// lease is a signal, and the time before which it was requested.
type lease struct {
	api.JobSignal
	requestedAt time.Time
}

// getRemaining returns the time until share of the lease is left.
func (l lease) getRemaining(share float64) time.Duration {
	return time.Duration((1-share)*float64(l.GetLease())) - time.Since(l.requestedAt)
}

func (l lease) getExpiry() time.Time { return l.requestedAt.Add(l.GetLease()) }

func (r Runner) readSignal(ctx context.Context) (current lease, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current.requestedAt = time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.ProxyAddress+api.JobSignalPath+url.PathEscape(r.Job), nil)
	if err != nil {
		return current, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return current, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNotFound:
		return current, fmt.Errorf("job %q at proxy %s: %w", r.Job, r.ProxyAddress, errUnknownJob)
	case http.StatusOK, http.StatusConflict:
		return current, json.NewDecoder(io.LimitReader(response.Body, maxSignalSize)).Decode(&current.JobSignal)
	default:
		return current, fmt.Errorf("proxy %s answered with status %d, so the active site is unknown", r.ProxyAddress, response.StatusCode)
	}
}

// RunOnce runs the command if this site is active, and returns its error, ErrNotActive or ErrStopped.
func (r Runner) RunOnce(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		current, err := r.readSignal(ctx)
		switch {
		case err == nil && !current.IsActive:
			return fmt.Errorf("%w: site %s, active site %q, epoch %d", ErrNotActive, current.Site, current.ActiveSite, current.Epoch)
		case err == nil && current.getRemaining(terminationShare) > 0:
			return r.runCommand(ctx, current)
		case errors.Is(err, errUnknownJob):
			return err
		case time.Since(startedAt) > firstSignalTimeout || clock.Sleep(ctx, pollInterval) != nil:
			return errors.Join(errNoSignal, err)
		}
	}
}

// RunWhileActive starts the command whenever this site becomes active, until the command exits by
// itself or ctx ends.
func (r Runner) RunWhileActive(ctx context.Context) error {
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; delay = pollInterval {
		err := r.RunOnce(ctx)
		if errors.Is(err, ErrStopped) || errors.Is(err, errNoSignal) {
			r.ReportProgress("job %s: %v", r.Job, err)
		} else if !errors.Is(err, ErrNotActive) {
			return err
		}
	}
	return nil
}

func (r Runner) runCommand(ctx context.Context, current lease) error {
	command := r.BuildCommand()
	command.Env = append(os.Environ(), "SITESHIFT_JOB="+r.Job, "SITESHIFT_SITE="+string(current.Site), fmt.Sprint("SITESHIFT_EPOCH=", current.Epoch))
	startGroup := processgroup.StartTraced
	if r.IsUntraced {
		startGroup = processgroup.Start
	}
	group, err := startGroup(command, current.getExpiry())
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errNoSignal
	}
	if err != nil {
		return err
	}
	r.ReportProgress("job %s: running at site %s in epoch %d", r.Job, current.Site, current.Epoch)
	reason := r.renewLease(ctx, &current, group)
	if reason == "" {
		// The command's descendants hold no lease.
		return group.Kill()
	}
	group.SendSignal(syscall.SIGTERM)
	select {
	case <-group.AllExited:
	case <-time.After(current.getRemaining(0)):
	}
	_ = group.Kill() // The reason explains the command's error.
	return fmt.Errorf("%w: %s", ErrStopped, reason)
}

// renewLease keeps current and the deadline of group up to date. It returns why the command must stop, or "" once it has exited.
func (r Runner) renewLease(ctx context.Context, current *lease, group *processgroup.Group) (reason string) {
	const expired = "the lease expired while the wrapper was paused"
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals := make(chan lease)
	go func() {
		for clock.Sleep(pollContext, pollInterval) == nil {
			if next, err := r.readSignal(pollContext); err == nil {
				select {
				case renewals <- next:
				case <-pollContext.Done():
				}
			}
		}
	}()
	for {
		select {
		case <-group.Exited:
			if current.getRemaining(0) <= 0 {
				return expired
			}
			return ""
		case <-ctx.Done():
			return "the wrapper was interrupted"
		case <-time.After(current.getRemaining(terminationShare)):
			return "the proxy did not renew the lease"
		case next := <-renewals:
			if !next.IsActive || next.Epoch != current.Epoch {
				return fmt.Sprintf("epoch %d has ended", current.Epoch)
			}
			group.SetDeadline(next.getExpiry())
			if current.getRemaining(0) <= 0 {
				return expired
			}
			*current = next
		}
	}
}
