package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
)

// spareConnectionCount is left for the agents and the check.
const spareConnectionCount = 30

type siteshiftSystem struct {
	*lab.Lab
	keepsLogs bool
}

// buildServerSettings returns the settings that every measured system runs PostgreSQL with.
func buildServerSettings(o options, archiveDirectory string) map[string]string {
	settings := map[string]string{
		"shared_buffers": o.sharedBuffers, "max_connections": strconv.Itoa(o.workload.connectionCount + spareConnectionCount),
		"wal_keep_size": "512MB",
	}
	if o.archives {
		settings["archive_mode"], settings["archive_command"] = "on", fmt.Sprintf("cp %%p '%s/%%f'", archiveDirectory)
	}
	return settings
}

func startSiteshift(ctx context.Context, o options) (system, error) {
	executable, err := filepath.Abs(o.executable)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "siteshift-lab-")
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(directory, 0o755); err != nil {
		return nil, err
	}
	archiveDirectory := filepath.Join(directory, "disks", "archive")
	started, err := lab.Up(ctx, lab.Options{Directory: directory, Executable: executable, Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		index := slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == estate.OrdersDatabase })
		inv.Resources[index].Settings = buildServerSettings(o, archiveDirectory)
	}})
	if err != nil {
		return nil, err
	}
	s := siteshiftSystem{Lab: started, keepsLogs: o.keepsLogs}
	if err := errors.Join(os.Mkdir(archiveDirectory, 0o700), started.GetAccount().GrantOwnership(archiveDirectory)); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s siteshiftSystem) getURL() string { return s.GetURL(estate.OrdersDatabase, lab.North) }

func (s siteshiftSystem) handOver(ctx context.Context, site domain.Site) (map[string]time.Duration, error) {
	output, err := s.BuildCommand(ctx, "resource", "handoff", estate.OrdersDatabase, "--to", string(site), "--json").Output()
	var result api.CommandResult
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		return nil, fmt.Errorf("resource handoff: %w: %s", err, output)
	}
	phases := map[string]time.Duration{}
	for _, report := range result.Handoffs {
		for _, phase := range report.Phases {
			phases[phase.Phase] += phase.Duration
		}
	}
	return phases, nil
}

func (s siteshiftSystem) waitUntilHealthy(ctx context.Context) error { return s.WaitUntilHealthy(ctx) }

func (s siteshiftSystem) close() error {
	err := s.Down(context.Background())
	if s.keepsLogs {
		fmt.Fprintln(os.Stderr, "The logs are in", s.GetDirectory())
		return err
	}
	return errors.Join(err, os.RemoveAll(s.GetDirectory()))
}
