package handoffbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
)

const batchName = "databases"

// siteshiftSystem uses only the command line, so that it can measure any build.
type siteshiftSystem struct {
	// Lab is nil on separate hosts.
	*lab.Lab
	options          options
	databases        []string
	urls             [][]string
	clientConfigPath string
}

func startSiteshift(ctx context.Context, o options, directory string) (system, error) {
	s := siteshiftSystem{options: o, databases: o.listDatabases()}
	var err error
	if o.hostsDirectory == "" {
		err = s.startLab(ctx, directory)
	} else {
		err = s.attachToHosts(ctx)
	}
	if err == nil && o.usesBatch() {
		err = s.applyPlan(ctx, filepath.Join(directory, "plan.json"))
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *siteshiftSystem) startLab(ctx context.Context, directory string) error {
	executable, err := filepath.Abs(s.options.executable)
	if err != nil {
		return err
	}
	if executable, err = pinProcesses(ctx, s.options, executable, directory); err != nil {
		return err
	}
	archiveRoot := filepath.Join(directory, "disks", "archive")
	editInventory := func(inv *inventory.Inventory) {
		// No analysis runs, and an earlier release rejects its newer keys.
		inv.Analysis = inventory.Analysis{}
		for index, resource := range inv.Resources {
			if slices.Contains(s.databases, resource.Name) {
				inv.Resources[index].QueueTimeout = s.options.queueTimeout
				inv.Resources[index].Settings = buildServerSettings(s.options, filepath.Join(archiveRoot, resource.Name))
			}
		}
	}
	s.Lab, err = lab.Up(ctx, lab.Options{
		Directory: directory, Executable: executable, Size: lab.SizeMinimal, ExtraDatabases: s.databases[1:], EditInventory: editInventory,
	})
	if err != nil {
		return err
	}
	s.clientConfigPath = s.GetClientConfigPath()
	for _, name := range s.databases {
		s.urls = append(s.urls, []string{s.GetURL(name, lab.North)})
		err = errors.Join(err, os.MkdirAll(filepath.Join(archiveRoot, name), 0o700))
	}
	return errors.Join(err, s.GetAccount().GrantOwnership(archiveRoot))
}

func (s siteshiftSystem) applyPlan(ctx context.Context, path string) error {
	content, err := json.Marshal(object{"format_version": 1, "batches": []object{{"name": batchName, "members": s.databases}}})
	if err := errors.Join(err, os.WriteFile(path, content, 0o644)); err != nil {
		return err
	}
	_, err = s.runCommand(ctx, "apply", path)
	return err
}

// decodeOutput runs a command, and decodes its output into result also if it has failed.
func (s siteshiftSystem) decodeOutput(ctx context.Context, result any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, s.options.executable, append(arguments, "--json")...)
	command.Env = append(os.Environ(), "SITESHIFT_CONFIG="+s.clientConfigPath)
	output, err := command.Output()
	if err := errors.Join(err, json.Unmarshal(output, result)); err != nil {
		return fmt.Errorf("siteshift %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func (s siteshiftSystem) runCommand(ctx context.Context, arguments ...string) (result api.CommandResult, err error) {
	err = s.decodeOutput(ctx, &result, arguments...)
	return result, err
}

func (s siteshiftSystem) listURLs() [][]string { return s.urls }

// getDestination returns ridge if north owns every database.
func (s siteshiftSystem) getDestination(ctx context.Context) (domain.Site, error) {
	var status api.Status
	err := s.decodeOutput(ctx, &status, "status")
	if slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool { return resource.Owner == lab.Ridge }) {
		return lab.North, err
	}
	return lab.Ridge, err
}

func (s siteshiftSystem) countFailovers(ctx context.Context, start time.Time) (count int, err error) {
	var audit struct{ Entries []api.AuditEntry }
	err = s.decodeOutput(ctx, &audit, "audit", "--since", time.Since(start).String())
	for _, entry := range audit.Entries {
		if entry.Kind == api.AuditFailover {
			count++
		}
	}
	return count, err
}

// killPrimary sends SIGKILL to the primary's server, which its agent then restarts.
func (s siteshiftSystem) killPrimary(ctx context.Context) error {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	primary, isFound := status.FindPrimary(s.databases[0])
	if !isFound {
		return fmt.Errorf("%s has no primary", s.databases[0])
	}
	return s.KillProcess(ctx, primary.Name)
}

// prepareHandoff moves the database between two aborts, so that these alternate in direction.
func (s siteshiftSystem) prepareHandoff(ctx context.Context, site domain.Site) (err error) {
	if s.options.scenario == scenarioAbort {
		_, err = s.moveDatabase(ctx, getOtherSite(site))
	}
	return err
}

func (s siteshiftSystem) moveDatabase(ctx context.Context, site domain.Site) (api.CommandResult, error) {
	return s.runCommand(ctx, "resource", "handoff", s.databases[0], "--to", string(site))
}

func (s siteshiftSystem) handOver(ctx context.Context, site domain.Site) (report handoffReport, err error) {
	var result api.CommandResult
	if s.options.slowCore != "" {
		slowSite, slowdown := site, make(chan error, 1)
		if s.options.scenario == scenarioIdle {
			slowSite = getOtherSite(site)
		}
		go func() { slowdown <- s.slowDownPrimary(ctx, slowSite) }()
		defer func() { err = errors.Join(err, <-slowdown) }()
	}
	switch {
	case s.options.scenario == scenarioAbort:
		return s.abortHandoff(ctx, site)
	case s.options.scenario == scenarioIdle:
		return report, nil
	case s.options.scenario == scenarioCrash:
		return report, s.killPrimary(ctx)
	case s.options.scenario == scenarioDryRun:
		result, err = s.runCommand(ctx, "resource", "handoff", s.databases[0], "--to", string(site), "--dry-run")
	case s.options.scenario == scenarioHandoff:
		result, err = s.moveDatabase(ctx, site)
	case site == lab.Ridge:
		result, err = s.runCommand(ctx, "batch", "advance", batchName, "--to", "100", "--skip-analysis")
	default:
		result, err = s.runCommand(ctx, "batch", "rollback", batchName)
		report.figures = map[string]time.Duration{"rollback_routing": result.RoutingDuration, "rollback_ownership": result.OwnershipDuration}
	}
	report.phases = collectPhases(result.Handoffs)
	report.addReportedStalls(result.Handoffs)
	if result.Outcome != "" {
		if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
			report.exitCode = exit.ExitCode()
		}
		report.commandError, report.warnings = result.GetError(), result.Warnings
		return report, nil
	}
	return report, err
}

// addReportedStalls adds the product's own figures, for comparison with the measured stall.
func (r *handoffReport) addReportedStalls(reports []api.HandoffReport) {
	if r.figures == nil {
		r.figures = map[string]time.Duration{}
	}
	for _, report := range reports {
		r.figures["reported_stall"] = max(r.figures["reported_stall"], report.Stall)
		r.figures["predicted_stall"] = max(r.figures["predicted_stall"], report.PredictedStall)
	}
}

// collectPhases returns the longest time that any one resource spent in each phase, over all its attempts.
func collectPhases(reports []api.HandoffReport) map[string]time.Duration {
	longest, totals := map[string]time.Duration{}, map[[2]string]time.Duration{}
	for _, report := range reports {
		for _, phase := range report.Phases {
			key := [2]string{report.Resource, phase.Phase}
			totals[key] += phase.Duration
			longest[phase.Phase] = max(longest[phase.Phase], totals[key])
		}
	}
	return longest
}

func (s siteshiftSystem) waitUntilHealthy(ctx context.Context) error {
	return waitUntil(ctx, statusPollInterval, func(ctx context.Context) error {
		var status api.Status
		err := s.decodeOutput(ctx, &status, "status")
		for _, resource := range status.Resources {
			if resource.Primary == "" || resource.HealthyReplicaCount < len(sites)*replicaCount {
				return fmt.Errorf("%s has primary %q and %d healthy replicas: %v", resource.Name, resource.Primary, resource.HealthyReplicaCount, resource.Blockers)
			}
		}
		return err
	})
}

func (s siteshiftSystem) close() error {
	if s.Lab == nil {
		return nil
	}
	return s.Down(context.Background())
}

func getOtherSite(site domain.Site) domain.Site {
	if site == lab.North {
		return lab.Ridge
	}
	return lab.North
}
