package fault_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

const (
	// ext4Shutdown is EXT4_IOC_SHUTDOWN. With ext4NoLogFlush, the file system discards all that it has not yet written to its device.
	ext4Shutdown   = 0x8004587d
	ext4NoLogFlush = 2
	diskImageSize  = "2G"
)

// TestPromisesHoldOnFailingFileSystems gives each agent and each replica of database an ext4 file system on a loop device.
func TestPromisesHoldOnFailingFileSystems(t *testing.T) {
	var scenarios []scenario
	for _, subject := range []struct {
		name          string
		selectServers func(e *experiment) []lab.Process
		build         func(e *experiment, servers []lab.Process) fault
	}{
		{"power_loss/primary", selectReplicas(1, lab.North), (*experiment).buildPowerLossFault},
		{"power_loss/owner_site", selectReplicas(3, lab.North), (*experiment).buildPowerLossFault},
		{"power_loss/both_sites", selectReplicas(3, lab.North, lab.Ridge), (*experiment).buildPowerLossFault},
		{"no_space/primary", selectReplicas(1, lab.North), (*experiment).buildNoSpaceFault},
		{"no_space/owner_site", selectReplicas(3, lab.North), (*experiment).buildNoSpaceFault},
	} {
		scenarios = append(scenarios,
			scenario{name: subject.name, prepare: placeBatchAtNorth, run: func(e *experiment) {
				f := subject.build(e, subject.selectServers(e))
				e.keepLoad(2 * time.Second)
				e.injectFault(f)
				e.keepLoad(maxFaultDuration)
			}},
			scenario{name: subject.name + "_at_release", prepare: placeBatchAtNorth, run: func(e *experiment) {
				e.runAimedFault(aim{"advance", "release"}, subject.build(e, subject.selectServers(e)))
			}})
	}
	scenarios = selectScenarios(t, scenarios)
	if *shardIndex != 0 || os.Geteuid() != 0 {
		t.Skip("the first shard runs these scenarios, and needs root for its mounts")
	}
	c := startCluster(t, "")
	c.mountDiskImages(t)
	for _, s := range scenarios {
		if !t.Run(s.name, func(t *testing.T) { c.requireScenario(t, s) }) {
			return
		}
	}
}

// selectReplicas selects the first count results of listReplicas at each of sites.
func selectReplicas(count int, sites ...domain.Site) func(*experiment) []lab.Process {
	return func(e *experiment) (servers []lab.Process) {
		for _, site := range sites {
			servers = append(servers, e.listReplicas(database, site)[:count]...)
		}
		return servers
	}
}

func runProgram(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func mountDiskImage(ctx context.Context, directory string) error {
	return runProgram(ctx, "mount", "-o", "loop,noauto_da_alloc", directory+".img", directory)
}

// listMountPoints returns the data directories among processes that mountDiskImages replaces.
func listMountPoints(processes []lab.Process) (directories []string) {
	for _, process := range processes {
		if process.Role == lab.RoleAgent || process.Resource == database {
			directories = append(directories, process.DataDirectory)
		}
	}
	return directories
}

// mountDiskImages moves the files of one host at a time, while that is down.
func (c *cluster) mountDiskImages(t *testing.T) {
	e := &experiment{cluster: c, t: t}
	for _, server := range e.selectProcesses(func(p lab.Process) bool { return p.Resource == database }) {
		processes := e.listHostProcesses(server)
		for _, process := range processes {
			require.NoError(t, c.KillProcess(t.Context(), process.Name))
		}
		for _, directory := range listMountPoints(processes) {
			require.NoError(t, runProgram(t.Context(), "mkfs.ext4", "-q", "-m", "0", "-d", directory, directory+".img", diskImageSize))
			require.NoError(t, mountDiskImage(t.Context(), directory))
			t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
			require.NoError(t, errors.Join(os.Remove(filepath.Join(directory, "lost+found")), os.Chmod(directory, 0o700), c.account.GrantOwnership(directory)))
		}
		require.NoError(t, c.StartProcess(t.Context(), server.Agent))
		c.RequireHealthy(t)
	}
}

// buildHostFault is a fault on the hosts of servers, which is exempt from the stall limit if they are a site's majority.
func (e *experiment) buildHostFault(servers []lab.Process) fault {
	if len(servers) > 1 {
		return e.buildMajorityLossFault(actionKill, e.listHostProcesses(servers...)...)
	}
	return e.buildProcessFault(actionKill, e.listHostProcesses(servers...)...)
}

// buildPowerLossFault kills the hosts of servers, which lose every write that they have not flushed.
func (e *experiment) buildPowerLossFault(servers []lab.Process) fault {
	f := e.buildHostFault(servers)
	kill, restart, directories := f.inject, f.heal, listMountPoints(f.processes)
	f.Description = "cut the power and " + f.Description
	f.inject = func(ctx context.Context) error {
		err := kill(ctx)
		e.fenceLogs = nil // They become unreadable, and no server is left to stop.
		for _, directory := range directories {
			err = errors.Join(err, shutDownFileSystem(directory))
		}
		return err
	}
	f.heal = func(ctx context.Context) (err error) {
		for _, directory := range directories {
			// An open file keeps the old file system on its loop device, so a copy of the image is mounted.
			image := directory + ".img"
			err = errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH), runProgram(ctx, "cp", "--sparse=always", image, image+".copy"),
				os.Rename(image+".copy", image), mountDiskImage(ctx, directory))
		}
		return errors.Join(err, restart(ctx))
	}
	return f
}

func shutDownFileSystem(directory string) error {
	root, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4NoLogFlush)
}

// buildNoSpaceFault allocates every free block on the hosts of servers, so that their writes fail with ENOSPC.
func (e *experiment) buildNoSpaceFault(servers []lab.Process) fault {
	f := e.buildHostFault(servers)
	directories := listMountPoints(f.processes)
	var fillers []*os.File
	f.Description = fmt.Sprint("leave no space in ", directories)
	f.inject = func(context.Context) error {
		for _, directory := range directories {
			filler, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
			if err != nil {
				return err
			}
			fillers = append(fillers, filler)
			if err := fillFileSystem(filler); !errors.Is(err, unix.ENOSPC) {
				return err
			}
		}
		for _, process := range f.processes {
			e.allowCrashes(actionFillDisk, process)
		}
		return nil
	}
	restart := f.heal
	f.heal = func(ctx context.Context) (err error) {
		for _, filler := range fillers {
			err = errors.Join(err, filler.Close())
		}
		return errors.Join(err, restart(ctx))
	}
	return f
}

// fillFileSystem extends filler until that fails for a single block.
func fillFileSystem(filler *os.File) (err error) {
	const blockSize = 4096
	for offset, size := int64(0), int64(1<<30); size >= blockSize; {
		if err = unix.Fallocate(int(filler.Fd()), 0, offset, size); err == nil {
			offset += size
		} else {
			size /= 2
		}
	}
	return err
}
