package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
)

const batchName = "databases"

type siteshiftSystem struct {
	*lab.Lab
	options   options
	databases []string
}

func startSiteshift(ctx context.Context, o options, directory string) (system, error) {
	executable, err := filepath.Abs(o.executable)
	if err != nil {
		return nil, err
	}
	s := siteshiftSystem{options: o, databases: []string{estate.OrdersDatabase}}
	for number := 2; number <= o.databaseCount; number++ {
		s.databases = append(s.databases, fmt.Sprintf("shard%d-db", number))
	}
	archiveRoot := filepath.Join(directory, "disks", "archive")
	s.Lab, err = lab.Up(ctx, lab.Options{Directory: directory, Executable: executable, Size: lab.SizeMinimal, ExtraDatabases: s.databases[1:], EditInventory: func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			if slices.Contains(s.databases, resource.Name) {
				inv.Resources[index].Settings = buildServerSettings(o, filepath.Join(archiveRoot, resource.Name))
			}
		}
	}})
	if err != nil {
		return nil, err
	}
	for _, name := range s.databases {
		err = errors.Join(err, os.MkdirAll(filepath.Join(archiveRoot, name), 0o700))
	}
	if err = errors.Join(err, s.GetAccount().GrantOwnership(archiveRoot)); err == nil && o.usesBatch() {
		err = s.applyPlan(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s siteshiftSystem) applyPlan(ctx context.Context) error {
	content, err := json.Marshal(domain.Plan{FormatVersion: domain.PlanFormatVersion, Batches: []domain.Batch{{Name: batchName, Members: s.databases}}})
	if err := errors.Join(err, os.WriteFile(s.GetPlanPath(), content, 0o644)); err != nil {
		return err
	}
	_, err = s.runCommand(ctx, "apply", s.GetPlanPath())
	return err
}

// runCommand returns the command's result also if it has failed.
func (s siteshiftSystem) runCommand(ctx context.Context, arguments ...string) (result api.CommandResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	output, err := s.BuildCommand(ctx, append(arguments, "--json")...).Output()
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		return result, fmt.Errorf("siteshift %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return result, nil
}

func (s siteshiftSystem) listURLs() (urls []string) {
	for _, name := range s.databases {
		urls = append(urls, s.GetURL(name, lab.North))
	}
	return urls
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
	switch {
	case s.options.scenario == scenarioAbort:
		return s.abortHandoff(ctx, site)
	case s.options.scenario == scenarioHandoff:
		result, err = s.moveDatabase(ctx, site)
	case site == lab.Ridge:
		result, err = s.runCommand(ctx, "batch", "advance", batchName, "--to", "100", "--skip-analysis")
	default:
		result, err = s.runCommand(ctx, "batch", "rollback", batchName)
		report.figures = map[string]time.Duration{"rollback_routing": result.RoutingDuration, "rollback_ownership": result.OwnershipDuration}
	}
	report.phases = collectPhases(result.Handoffs)
	return report, err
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
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.WaitUntilHealthy(ctx)
}

func (s siteshiftSystem) close() error { return s.Down(context.Background()) }

func getOtherSite(site domain.Site) domain.Site {
	if site == lab.North {
		return lab.Ridge
	}
	return lab.North
}
