package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const replicaCount = 6

func (b *benchmark) listSteps() map[string]func(context.Context) error {
	buildStep := func(name string, arguments ...string) func(context.Context) error {
		return func(ctx context.Context) error { return b.measureCommand(ctx, name, arguments...) }
	}
	return map[string]func(context.Context) error{
		"adopt": b.adoptServer, "seed": b.seedTarget, "catch-up": b.catchUp, "backup": b.takeBackup, "failover": b.failOver, "recopy": b.copyStandby,
		"seed-beside-bulk": b.seedBesideBulkWork, "cutover-beside-bulk": b.cutOverBesideBulkWork, "finalize": b.finalizeMigration,
		"dry-run":  buildStep("preflight and dry run", "resource", "handoff", database, "--to", "ridge", "--dry-run"),
		"cutover":  buildStep("cutover", "resource", "handoff", database, "--to", "ridge"),
		"rollback": b.rollBack,
		"verify":   buildStep("verify", "verify", database),
		"detach":   buildStep("detach", "detach", database),
	}
}

func (b *benchmark) measureCommand(ctx context.Context, name string, arguments ...string) error {
	return b.measureStep(ctx, name, func() error {
		_, err := b.runCommand(ctx, arguments...)
		return err
	})
}

func (b *benchmark) measureRecovery(ctx context.Context, name string) error {
	return b.measureStep(ctx, name, func() error { return b.waitForReplicas(ctx, "", replicaCount) })
}

func (b *benchmark) adoptServer(ctx context.Context) error {
	if err := b.measureCommand(ctx, "adopt --dry-run", "adopt", database, "--dry-run", "--allow-restart"); err != nil {
		return err
	}
	return b.measureCommand(ctx, "adopt, with 2 local copies", "adopt", database, "--allow-restart")
}

// emptyTarget discards the target site's replicas, and whatever they have received so far.
func (b *benchmark) emptyTarget(ctx context.Context) (err error) {
	servers := b.listServers(ctx, lab.Ridge)
	for _, server := range servers {
		err = errors.Join(err, b.StopProcess(ctx, server.Agent), b.WipeProcess(ctx, server.Name))
	}
	for _, server := range servers {
		err = errors.Join(err, b.StartProcess(ctx, server.Agent))
	}
	return err
}

func (b *benchmark) seedTarget(ctx context.Context) error {
	if err := b.emptyTarget(ctx); err != nil {
		return err
	}
	throttleContext, cancel := context.WithCancel(ctx)
	var throttle sync.WaitGroup
	throttle.Go(func() { b.throttleReplay(throttleContext) })
	err := b.measureStep(ctx, "seed across the link", func() error {
		servers := b.listServers(ctx, lab.Ridge)
		hasControlFile := func(server lab.Process) bool {
			return files.IsPresent(filepath.Join(server.DataDirectory, "global", "pg_control"))
		}
		for !slices.ContainsFunc(servers, hasControlFile) {
			if err := clock.Sleep(ctx, pollInterval); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = b.measureStep(ctx, "  replay of its WAL", func() error { return b.waitForReplicas(ctx, lab.Ridge, 1) })
	}
	cancel()
	throttle.Wait()
	if err != nil {
		return err
	}
	return b.measureRecovery(ctx, "seed within the target")
}

// catchUp writes a twentieth of the data while the link is cut.
func (b *benchmark) catchUp(ctx context.Context) error {
	statements := []string{"CREATE TABLE backlog AS " + fmt.Sprintf(rowsSQL, 1, b.getRowCount()/20), "DROP TABLE backlog", "SELECT pg_sleep(1)"}
	if err := errors.Join(b.CutLink(ctx, linkemulator.Selector{}), executeSQL(ctx, b.GetURL(database, lab.North), statements...), b.HealLink(ctx)); err != nil {
		return err
	}
	return b.measureRecovery(ctx, "catch up after a link cut")
}

func (b *benchmark) rollBack(ctx context.Context) error {
	if err := b.measureCommand(ctx, "rollback", "resource", "handoff", database, "--to", "north"); err != nil {
		return err
	}
	return b.measureRecovery(ctx, "  until all are current")
}

// takeBackup discards the backup.
func (b *benchmark) takeBackup(ctx context.Context) error {
	primary, findError := b.waitForPrimary(ctx)
	deployment, err := inventory.LoadDeployment(b.GetInventoryPath())
	if err := errors.Join(findError, err); err != nil {
		return err
	}
	agent, _ := deployment.FindAgent(primary.Agent)
	command := exec.CommandContext(ctx, filepath.Join(agent.PostgresBinDirectory, "pg_basebackup"), "--dbname", primary.DirectURL,
		"--pgdata=-", "--format=tar", "--wal-method=none", "--checkpoint=fast", "--no-manifest")
	return b.measureStep(ctx, "pg_basebackup", command.Run)
}

// failOver gives the primary a commit that no standby has, so that it needs a rewind.
func (b *benchmark) failOver(ctx context.Context) error {
	primary, err := b.waitForPrimary(ctx)
	if err != nil {
		return err
	}
	err = b.measureStep(ctx, "failover", func() error {
		err := errors.Join(b.KillProcess(ctx, primary.Agent),
			executeSQL(ctx, primary.SocketURL, "SET synchronous_commit = local", "CREATE TABLE unsaved ()"), b.KillProcess(ctx, primary.Name))
		_, waitError := b.waitForPrimary(ctx)
		return errors.Join(err, waitError)
	})
	if err != nil {
		return err
	}
	return b.measureStep(ctx, "rewind", func() error {
		return errors.Join(b.StartProcess(ctx, primary.Agent), b.waitForReplicas(ctx, "", replicaCount))
	})
}

func (b *benchmark) copyStandby(ctx context.Context) error {
	for _, server := range b.listServers(ctx, lab.North) {
		if !server.Primary {
			return b.measureStep(ctx, "copy a standby again", func() error {
				return errors.Join(b.StopProcess(ctx, server.Agent), b.WipeProcess(ctx, server.Name), b.StartProcess(ctx, server.Agent), b.waitForReplicas(ctx, "", replicaCount))
			})
		}
	}
	return errors.New("no standby at north")
}

type bulkStatement struct{ name, sql string }

// listBulkStatements loads a tenth of the data again, and indexes and vacuums the large table. Each can be repeated.
func (b *benchmark) listBulkStatements() []bulkStatement {
	return []bulkStatement{
		{"a bulk load", "CREATE TABLE loaded AS " + fmt.Sprintf(rowsSQL, 1, b.getRowCount()/10)},
		{"an index build", "CREATE INDEX CONCURRENTLY customers ON payments (customer_id)"},
		{"a VACUUM", "VACUUM (FREEZE, DISABLE_PAGE_SKIPPING, INDEX_CLEANUP on) payments"},
	}
}

// checkBulkWork also compares the replicas, and removes the results.
func (b *benchmark) checkBulkWork(ctx context.Context) error {
	const query = "SELECT count(*) = $1 AND (SELECT indisvalid FROM pg_index WHERE indexrelid = 'customers'::regclass) FROM loaded"
	url := b.GetURL(database, lab.North)
	if isComplete, err := queryValue[bool](ctx, url, query, b.getRowCount()/10); !isComplete {
		return errors.Join(errors.New("the loaded table or the index is incomplete"), err)
	}
	return errors.Join(b.measureCommand(ctx, "  verify", "verify", database), executeSQL(ctx, url, "DROP TABLE loaded", "DROP INDEX CONCURRENTLY customers"))
}

func (b *benchmark) seedBesideBulkWork(ctx context.Context) error {
	if err := b.emptyTarget(ctx); err != nil {
		return err
	}
	err := b.measureStep(ctx, "seed beside bulk work", func() error {
		for _, statement := range b.listBulkStatements() {
			if err := executeSQL(ctx, b.GetURL(database, lab.North), statement.sql); err != nil {
				return fmt.Errorf("%s: %w", statement.name, err)
			}
		}
		return b.waitForReplicas(ctx, "", replicaCount)
	})
	if err != nil {
		return err
	}
	return b.checkBulkWork(ctx)
}

// cutOverBesideBulkWork repeats a handoff until it succeeds. Its -transaction-timeout is short, since the statements take hours at full size.
func (b *benchmark) cutOverBesideBulkWork(ctx context.Context) error {
	const startDelay = 100 * time.Millisecond
	for index, statement := range b.listBulkStatements() {
		site := []domain.Site{lab.Ridge, lab.North}[index%2]
		err := b.measureStep(ctx, "cutover beside "+statement.name, func() error {
			var statements errgroup.Group
			statements.Go(func() error { return executeSQL(ctx, b.GetURL(database, lab.North), statement.sql) })
			_ = clock.Sleep(ctx, startDelay)
			err := clock.WaitUntil(ctx, pollInterval, func() error {
				output, err := b.runCommand(ctx, "resource", "handoff", database, "--to", string(site), "--transaction-timeout", "1s")
				if err != nil {
					fmt.Printf("    %s: %.260s\n", errors.Unwrap(err), output[strings.LastIndex(output, "\n")+1:])
				}
				return err
			})
			return errors.Join(err, statements.Wait())
		})
		if err = errors.Join(err, b.waitForReplicas(ctx, "", replicaCount)); err != nil {
			return fmt.Errorf("%s: %w", statement.name, err)
		}
	}
	return b.checkBulkWork(ctx)
}

func (b *benchmark) finalizeMigration(ctx context.Context) error {
	const plan = `{"batches": [{"name": "all", "members": ["orders-db", "payments-db", "catalog-cache"]}]}`
	writeError := os.WriteFile(b.GetPlanPath(), []byte(plan), 0o600)
	if _, err := b.runCommand(ctx, "apply", b.GetPlanPath()); err != nil {
		return errors.Join(writeError, err)
	}
	if err := b.measureCommand(ctx, "migrate --skip-analysis", "migrate", "--skip-analysis"); err != nil {
		return err
	}
	return b.measureStep(ctx, "finalize", func() error {
		return clock.WaitUntil(ctx, pollInterval, func() error {
			_, err := b.runCommand(ctx, "finalize", "--yes")
			return err
		})
	})
}
