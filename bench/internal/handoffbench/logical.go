package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const logicalSystemName = "logical"

// logicalSystem is two writable Patroni clusters, of which the follower subscribes to the owner. It shows
// what a handoff without a promotion costs. It carries no DDL or sequences, and fences nothing.
type logicalSystem struct {
	*patroniSystem
	// leaders is empty until the first handoff is prepared, since the workload creates the tables.
	leaders map[domain.Site]*pgx.Conn
}

func startLogical(ctx context.Context, o options, directory string) (system, error) {
	clusters, err := startPatroni(ctx, o, directory)
	if err != nil {
		return nil, err
	}
	return &logicalSystem{patroniSystem: clusters.(*patroniSystem), leaders: map[domain.Site]*pgx.Conn{}}, nil
}

func (s *logicalSystem) runStatements(ctx context.Context, site domain.Site, statements ...string) error {
	for _, statement := range statements {
		if _, err := s.leaders[site].Exec(ctx, statement); err != nil {
			return fmt.Errorf("at %s: %w", site, err)
		}
	}
	return nil
}

func (s *logicalSystem) createSubscriptions(ctx context.Context) (err error) {
	sites := []domain.Site{lab.North, lab.Ridge}
	for _, site := range sites {
		s.leaders[site], err = pgx.Connect(ctx, formatURL(toolchain.PostgresSuperuser, s.password, s.getAddress(site, leaderNumber, postgresPort), applicationName))
		if err != nil {
			return err
		}
		if err := s.runStatements(ctx, site, "CREATE TABLE markers (id int8)", "CREATE PUBLICATION shop FOR ALL TABLES"); err != nil {
			return err
		}
	}
	schema := strings.Join(s.options.workload.listSchemaStatements(), "")
	tables := strings.Join(s.options.workload.formatInGroups(func(table int) string { return ", " + formatTableName(table) }), "")
	err = s.runStatements(ctx, lab.Ridge, "SET ROLE "+applicationName, schema, "TRUNCATE tellers, branches"+tables, "RESET ROLE")
	for _, site := range sites {
		publisher := formatURL(toolchain.PostgresSuperuser, s.password, s.getAddress(getOtherSite(site), 0, linkPort), applicationName)
		err = errors.Join(err, s.runStatements(ctx, site,
			fmt.Sprintf("CREATE SUBSCRIPTION shop CONNECTION '%s' PUBLICATION shop WITH (enabled = %t, copy_data = %[2]t)", publisher, site != s.owner)))
	}
	return err
}

func (s *logicalSystem) prepareHandoff(ctx context.Context, site domain.Site) error {
	if len(s.leaders) == 0 {
		if err := s.createSubscriptions(ctx); err != nil {
			return err
		}
	}
	return errors.Join(waitForCondition(ctx, s.leaders[site], "NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')"),
		s.pooler.fillPool(ctx, site, warmUpSQL))
}

// waitUntilHealthy returns once the follower has applied everything that the owner had committed.
func (s *logicalSystem) waitUntilHealthy(ctx context.Context) error {
	id := time.Now().UnixNano()
	if err := s.runStatements(ctx, s.owner, fmt.Sprintf("INSERT INTO markers VALUES (%d)", id)); err != nil {
		return err
	}
	return waitForCondition(ctx, s.leaders[getOtherSite(s.owner)], fmt.Sprintf("EXISTS (SELECT FROM markers WHERE id = %d)", id))
}

func (s *logicalSystem) handOver(ctx context.Context, site domain.Site) (handoffReport, error) {
	// The reverse subscription starts after the last change that the target has applied.
	var reversePosition string
	return s.runPhases(ctx, site, []scriptPhase{
		{"catch_up", s.waitUntilHealthy},
		{"pause", func(ctx context.Context) error { return s.pooler.runAdminCommand(ctx, "PAUSE") }},
		{"confirm", s.waitUntilHealthy},
		{"resume", func(ctx context.Context) error {
			return errors.Join(s.leaders[site].QueryRow(ctx, "SELECT pg_logical_emit_message(true, 'stall', '')::text").Scan(&reversePosition),
				s.pooler.routeTo(ctx, site), s.pooler.runAdminCommand(ctx, "RESUME"))
		}},
		{"reverse", func(ctx context.Context) error {
			return errors.Join(s.runStatements(ctx, site, "ALTER SUBSCRIPTION shop DISABLE",
				fmt.Sprintf("SELECT pg_replication_slot_advance('shop', '%s')", reversePosition)),
				s.runStatements(ctx, s.owner, "ALTER SUBSCRIPTION shop ENABLE"))
		}},
	})
}
