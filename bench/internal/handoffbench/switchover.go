package handoffbench

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
)

// approvalFile is a FIFO. Patroni's pre_promote script succeeds once it has read a line from it.
const approvalFile = "approval"

// The layout of pg_control in PostgreSQL 15 to 18.
const (
	controlStateOffset      = 16
	controlCheckpointOffset = 32
	controlStateShutDown    = 1
)

// switchover is one run of the script that exchanges the roles of the two Patroni clusters.
type switchover struct {
	*patroniSystem
	source, target          domain.Site
	sourceLeader, newLeader *pgx.Conn
	approval                *os.File
	// finalPosition is the start of the source's shutdown checkpoint, which is its last record.
	finalPosition string
}

// prepareHandoff opens the server connections to site.
func (s *patroniSystem) prepareHandoff(ctx context.Context, site domain.Site) error {
	// The first wait lets the schema reach a standby.
	return errors.Join(s.waitUntilHealthy(ctx),
		waitUntil(ctx, slowPollInterval, func(ctx context.Context) error { return s.pooler.fillPool(ctx, site, warmUpSQL) }))
}

func (s *patroniSystem) handOver(ctx context.Context, site domain.Site) (report handoffReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	w := &switchover{patroniSystem: s, source: getOtherSite(site), target: site}
	if w.sourceLeader, err = s.connectToMember(ctx, w.source, leaderNumber); err != nil {
		return report, err
	}
	defer w.sourceLeader.Close(ctx)
	if w.newLeader, err = s.connectToMember(ctx, w.target, leaderNumber); err != nil {
		return report, err
	}
	defer w.newLeader.Close(ctx)
	defer func() { _ = w.approval.Close() }()
	return s.runPhases(ctx, site, []scriptPhase{
		{"arm", w.armPromotion},
		{"checkpoint", w.runCheckpoints},
		{"catch_up", w.waitForCatchUp},
		{"pause", func(ctx context.Context) error { return s.pooler.runAdminCommand(ctx, "PAUSE") }},
		{"shutdown", w.shutDownSource},
		{"confirm", func(ctx context.Context) error { return w.waitForReplay(ctx, ">", w.finalPosition) }},
		{"promote", w.exchangeRoles},
		{"resume", func(ctx context.Context) error { return s.pooler.runAdminCommand(ctx, "RESUME") }},
	})
}

type scriptPhase struct {
	name string
	run  func(context.Context) error
}

// runPhases makes site the owner.
func (s *patroniSystem) runPhases(ctx context.Context, site domain.Site, phases []scriptPhase) (handoffReport, error) {
	report := handoffReport{phases: map[string]time.Duration{}}
	for _, phase := range phases {
		start := time.Now()
		if err := phase.run(ctx); err != nil {
			// Paused clients would wait for ever.
			return report, errors.Join(fmt.Errorf("switchover to %s, phase %s: %w", site, phase.name, err), s.StopProcesses())
		}
		report.phases[phase.name] = time.Since(start)
	}
	s.owner = site
	return report, nil
}

// armPromotion takes Patroni's own latency out of the stall: the target's leader runs up to its pre_promote script.
func (w *switchover) armPromotion(ctx context.Context) error {
	if !w.options.usesPrePromote {
		return nil
	}
	if err := w.setStandbyConfig(ctx, w.target, nil); err != nil {
		return err
	}
	return waitUntil(ctx, slowPollInterval, func(context.Context) (err error) {
		// This fails until the script has opened the FIFO.
		w.approval, err = os.OpenFile(w.GetPath(approvalFile), os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
}

// runCheckpoints shortens the shutdown. The second checkpoint writes what was dirtied during the first.
func (w *switchover) runCheckpoints(ctx context.Context) error {
	statements := "CHECKPOINT; CHECKPOINT"
	// After a promotion, the standbys stream the current segment again from its start. With archiving, the
	// shutdown starts a new segment anyway, and its padding crosses the link during the pause.
	if w.options.switchesWAL && !w.options.archives {
		statements = "CHECKPOINT; SELECT pg_switch_wal(); CHECKPOINT"
	}
	_, err := w.sourceLeader.Exec(ctx, statements)
	return err
}

func (w *switchover) waitForCatchUp(ctx context.Context) error {
	var position string
	if err := w.sourceLeader.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&position); err != nil {
		return err
	}
	return w.waitForReplay(ctx, ">=", position)
}

func (w *switchover) waitForReplay(ctx context.Context, operator, position string) error {
	return waitForCondition(ctx, w.newLeader, fmt.Sprintf("pg_last_wal_replay_lsn() %s '%s'", operator, position))
}

func waitForCondition(ctx context.Context, server *pgx.Conn, condition string) error {
	return waitUntil(ctx, fastPollInterval, func(ctx context.Context) error {
		var isTrue bool
		if err := server.QueryRow(ctx, "SELECT "+condition, pgx.QueryExecModeSimpleProtocol).Scan(&isTrue); err != nil || isTrue {
			return err
		}
		return fmt.Errorf("%s is false at %s", condition, server.Config().Host)
	})
}

// shutDownSource signals a fast shutdown, and reads the final position without waiting for the exit. Patroni's own
// demotion is an immediate stop, which can leave unshipped WAL and then needs a rewind.
func (w *switchover) shutDownSource(ctx context.Context) error {
	dataDirectory := w.GetPath(formatMemberName(w.source, leaderNumber))
	content, err := os.ReadFile(filepath.Join(dataDirectory, "postmaster.pid"))
	if err != nil {
		return err
	}
	var pid int
	if _, err := fmt.Sscan(string(content), &pid); err != nil {
		return fmt.Errorf("postmaster.pid in %s: %w", dataDirectory, err)
	}
	if err := errors.Join(syscall.Kill(pid, syscall.SIGINT), w.pooler.routeTo(ctx, w.target)); err != nil {
		return err
	}
	return waitUntil(ctx, fastPollInterval, func(context.Context) error {
		control, err := os.ReadFile(filepath.Join(dataDirectory, "global", "pg_control"))
		if err != nil {
			return err
		}
		if state := binary.NativeEndian.Uint32(control[controlStateOffset:]); state != controlStateShutDown {
			return fmt.Errorf("the state in pg_control is %d, expected %d", state, controlStateShutDown)
		}
		w.finalPosition = domain.LSN(binary.NativeEndian.Uint64(control[controlCheckpointOffset:])).String()
		return nil
	})
}

// exchangeRoles demotes the source cluster while the target promotes. Clients resume only after both.
func (w *switchover) exchangeRoles(ctx context.Context) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error { return w.setStandbyConfig(ctx, w.source, w.buildStandbyConfig(w.source)) })
	steps.Go(func() error {
		if !w.options.usesPrePromote {
			return w.setStandbyConfig(ctx, w.target, nil)
		}
		_, err := w.approval.WriteString("\n")
		return err
	})
	steps.Go(func() error {
		return waitForCondition(ctx, w.newLeader, "NOT pg_is_in_recovery() AND current_setting('synchronous_standby_names') <> ''")
	})
	return steps.Wait()
}

// setStandbyConfig also wakes the leader's loop. A nil config promotes the cluster.
func (w *switchover) setStandbyConfig(ctx context.Context, site domain.Site, config object) error {
	body, err := json.Marshal(object{"standby_cluster": config})
	return errors.Join(err, sendRequest(ctx, http.MethodPatch, "http://"+w.getAddress(site, leaderNumber, restPort)+"/config", string(body)))
}
