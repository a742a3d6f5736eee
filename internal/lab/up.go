package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// upTimeout leaves room for a loaded machine with two cores.
const upTimeout = 4 * time.Minute

// Options configures Up. Only Directory is required.
type Options struct {
	Directory string
	// Size defaults to SizeSmall.
	Size Size
	// Executable is the siteshift binary that the nodes run. The default is the running executable.
	Executable string
	// HasBackupPath gives every cross-site listener a second remote address, which can be cut separately.
	HasBackupPath bool
	// HasEmbeddedProxy runs one more proxy in the process of north's first agent, whose Process.URLs lead to it.
	HasEmbeddedProxy bool
	// HasReadReplicas gives the first database a read replica at each site, on a fourth agent.
	HasReadReplicas bool
	// HasCachePassword makes the caches require the password that their URLs then hold.
	HasCachePassword bool
	// HasMySQL adds MySQLDatabase, which is empty.
	HasMySQL bool
	// MySQLName, if set, is its name instead. It replaces a database of SizeMinimal with that name.
	MySQLName string
	// ExtraDatabases names empty PostgreSQL resources to run besides those of Size.
	ExtraDatabases []string
	// ExtraProxyCount is the number of further proxies at each site, at most 2,500. Each has a listener for the first resource alone.
	ExtraProxyCount int
	// EditInventory, if set, changes the inventory before any node reads it.
	EditInventory func(*inventory.Inventory)
	// Environment holds NAME=value pairs that every process gets, also when it is restarted.
	Environment []string
	// ReportProgress, if set, receives one line for each completed phase.
	ReportProgress func(format string, values ...any)
}

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	if size := Size(text); size != SizeSmall && size != SizeMinimal {
		return fmt.Errorf("size is %q, expected %s or %s", text, SizeSmall, SizeMinimal)
	}
	*s = Size(text)
	return nil
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

func (s Size) String() string { return string(s) }

// Up starts a lab and returns when all its replicas are healthy. It returns a lab that already runs
// in the directory unchanged, and replaces one that is down. On failure it ends the lab's processes
// and keeps their logs.
func Up(ctx context.Context, options Options) (*Lab, error) {
	if err := options.Size.Set(string(cmp.Or(options.Size, SizeSmall))); err != nil {
		return nil, err
	}
	if options.ReportProgress == nil {
		options.ReportProgress = func(string, ...any) {}
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, upTimeout, fmt.Errorf("the lab did not start within %s", upTimeout))
	defer cancel()
	lock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if running, err := reuseOrRemoveLab(ctx, options); err != nil || running != nil {
		return running, err
	}
	l, tools, err := createLab(options)
	if err != nil {
		return nil, err
	}
	if err := l.startCluster(ctx, options, tools); err != nil {
		return nil, errors.Join(err, l.Down(ctx))
	}
	return l, nil
}

// lockDirectory excludes other calls of Up until the returned file is closed.
func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := clock.WaitUntil(ctx, pollInterval, func() error { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		return nil, errors.Join(fmt.Errorf("another lab is starting in %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// reuseOrRemoveLab returns the lab that runs in the directory. Otherwise it removes what is left
// of a previous lab and returns nil.
func reuseOrRemoveLab(ctx context.Context, options Options) (*Lab, error) {
	previous, err := Open(options.Directory)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	members, err := previous.listMembers()
	if err != nil {
		return nil, err
	}
	if previous.state.IsReady && len(members) > 0 {
		if previous.state.Size != options.Size {
			return nil, fmt.Errorf("a lab of size %s runs in %s: run `siteshift lab down` first", previous.state.Size, previous.directory)
		}
		options.ReportProgress("a lab already runs in %s", previous.directory)
		return previous, nil
	}
	if err := previous.Down(ctx); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(directoryEntries, []string{stateFile}) {
		if err := os.RemoveAll(previous.getPath(name)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (l *Lab) startCluster(parent context.Context, options Options, tools serverTools) error {
	startTime := time.Now()
	// The exit of any process cancels ctx, and is a better explanation than the error that follows.
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	spawnRoles := func(roles ...Role) error {
		for _, spec := range l.listSpecs(roles...) {
			if err := l.spawnProcess(spec, nil, fail); err != nil {
				return err
			}
		}
		return nil
	}
	type phase struct {
		result string
		run    func() error
	}
	phases := []phase{
		{"link emulator started", func() error { return l.startLink(ctx, tools, options, fail) }},
		// The control nodes elect their leaders while initdb runs.
		{"databases initialized", func() error {
			return errors.Join(spawnRoles(RoleControl), l.initializeDatabases(ctx, tools.postgresBinDirectory), l.initializeMySQL(ctx))
		}},
		{"control nodes, agents and proxies started", func() error {
			if err := spawnRoles(RoleAgent, RoleProxy); err != nil {
				return err
			}
			return l.waitForListeners(ctx, l.listSpecs(RoleControl, RoleAgent, RoleProxy)...)
		}},
		{"replicas seeded", func() error { return l.WaitUntilHealthy(ctx) }},
	}
	if l.state.Size == SizeSmall {
		phases = append(phases,
			phase{"schemas created", func() error { return l.createSchemas(ctx) }},
			phase{"services started", func() error {
				if err := spawnRoles(RoleService); err != nil {
					return err
				}
				return l.waitForListeners(ctx, l.listSpecs(RoleService)...)
			}},
			phase{"sample traffic traced", func() error { return l.collectTraces(ctx) }},
			phase{"plan computed and applied", func() error { return l.applyPlan(ctx) }},
			phase{"all replicas healthy", func() error { return l.WaitUntilHealthy(ctx) }})
	}
	for _, p := range phases {
		if err := p.run(); err != nil {
			if ctx.Err() != nil && parent.Err() == nil {
				return context.Cause(ctx)
			}
			return err
		}
		options.ReportProgress("%5.1f s  %s", time.Since(startTime).Seconds(), p.result)
	}
	l.state.IsReady = true
	return l.saveState()
}

// startLink claims a loopback range, writes the configuration for it, and passes the claim to the
// link emulator, which holds it from then on.
func (l *Lab) startLink(ctx context.Context, tools serverTools, options Options, reportExit func(error)) error {
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	if err != nil {
		return err
	}
	defer claim.Close()
	claimFile, err := claim.File()
	if err != nil {
		return err
	}
	defer claimFile.Close()
	l.state.Loopback = loopback
	inv := l.buildTopology(tools, options)
	if options.EditInventory != nil {
		options.EditInventory(inv)
	}
	if err := l.writeConfiguration(inv); err != nil {
		return err
	}
	if err := l.spawnProcess(l.listSpecs(RoleLink)[0], claimFile, reportExit); err != nil {
		return err
	}
	return clock.WaitUntil(ctx, pollInterval, func() error {
		_, err := l.ChangeLink(ctx, linkemulator.Change{})
		return err
	})
}
