package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	upgradeCallTimeout = 5 * time.Second
	// upgradeTimeout bounds the wait for the next run of the agent.
	upgradeTimeout      = time.Minute
	upgradePollInterval = 100 * time.Millisecond
)

// Upgrade replaces a running agent of the first release, which would move its primaries at a graceful stop and
// lose their caches, unlogged tables and logical slots. It runs in a second process on the agent's host. It kills the
// agent, and does what a later release does at its exit: it writes a suspension for each primary, and makes the
// peers wait for the next run.
//
// The agent may begin a handoff just before the kill. It requests a release only after the seal, and
// engine.Adopter.ResumePrimary refuses a sealed server.
type Upgrade struct {
	inventory  *inventory.Inventory
	config     inventory.Agent
	credential *identity.Identity
	store      *storeClient
	// process is nil if the agent already runs this executable.
	process   *os.Process
	primaries []upgradedPrimary
}

type upgradedPrimary struct {
	resource   inventory.Resource
	management *engine.ManagementFile
	record     ownership.Record
	server     engine.ProcessID
}

// PrepareUpgrade inspects the running agent called name, and changes nothing.
func PrepareUpgrade(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) (*Upgrade, error) {
	config, found := inv.FindAgent(name)
	if !found {
		return nil, fmt.Errorf("the inventory has no agent %q", name)
	}
	u := &Upgrade{inventory: inv, config: config, credential: credential, store: newStoreClient(inv, config.Site, credential)}
	pid, err := findDatagramListener(config.API.Address)
	if err != nil {
		return nil, fmt.Errorf("find the process of agent %s: %w", name, err)
	}
	running, runningErr := os.Stat(fmt.Sprintf("/proc/%d/exe", pid))
	own, err := os.Stat("/proc/self/exe")
	if err := errors.Join(runningErr, err); err != nil || os.SameFile(running, own) {
		return u, err
	}
	u.process, err = os.FindProcess(pid)
	if err == nil {
		err = u.findPrimaries(ctx)
	}
	return u, err
}

// findDatagramListener returns the process of this user that has bound the UDP address.
func findDatagramListener(address string) (pid int, err error) {
	expected, resolveErr := net.ResolveUDPAddr("udp", address)
	system, err := procfs.NewDefaultFS()
	if err := errors.Join(resolveErr, err); err != nil {
		return 0, err
	}
	listSockets := system.NetUDP
	if expected.IP.To4() == nil {
		listSockets = system.NetUDP6
	}
	sockets, socketErr := listSockets()
	processes, err := system.AllProcs()
	// A child has the socket too, from its fork to its exec.
	var oldest procfs.ProcStat
	for _, socket := range sockets {
		if !socket.LocalAddr.Equal(expected.IP) || socket.LocalPort != uint64(expected.Port) {
			continue
		}
		for _, process := range processes {
			targets, _ := process.FileDescriptorTargets() // It fails for a process of another user or primary group.
			if !slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.Inode)) {
				continue
			}
			if stat, err := process.Stat(); err == nil && (oldest.PID == 0 || stat.Starttime < oldest.Starttime) {
				oldest = stat
			}
		}
	}
	if oldest.PID == 0 {
		const format = "no process of user ID %d and primary group ID %d on this host listens on UDP address %s; run the command with those of the agent"
		return 0, errors.Join(fmt.Errorf(format, os.Geteuid(), os.Getegid(), address), socketErr, err)
	}
	return oldest.PID, nil
}

// findPrimaries reads each record before and after the agent's report. If it is unchanged, the reported server
// belongs to its incarnation.
func (u *Upgrade) findPrimaries(ctx context.Context) error {
	for _, resource := range u.inventory.Resources {
		if _, found := resource.FindReplica(u.config.Name); !found {
			continue
		}
		record, err := u.readRecord(ctx, resource.Name)
		if err != nil {
			return err
		}
		if record.Role != ownership.RoleFollower && record.Primary == u.config.Name && !record.Detached {
			u.primaries = append(u.primaries, upgradedPrimary{resource: resource, record: record})
		}
	}
	writablePIDs, err := u.listWritableServers(ctx)
	if err != nil {
		return err
	}
	for index, primary := range u.primaries {
		name := primary.resource.Name
		record, err := u.readRecord(ctx, name)
		if err != nil || record != primary.record || writablePIDs[name] == 0 {
			return errors.Join(fmt.Errorf("the primary of %s is not writable, or is changing; wait until `siteshift status` is healthy", name), err)
		}
		replica, _ := primary.resource.FindReplica(u.config.Name)
		if u.primaries[index].management, err = engine.OpenManagementFile(primary.resource.Kind, replica); err != nil {
			return err
		}
		u.primaries[index].server, err = engine.NewProcess(replica.DataDirectory, "", nil).Identify(writablePIDs[name])
		if err != nil {
			return err
		}
	}
	return nil
}

// callStore tries each control node of the site, since one that has just been upgraded may not serve yet.
func callStore[Request, Response any](ctx context.Context, store *storeClient, procedure rpc.Unary[Request, Response], request *Request) (*Response, error) {
	var lastErr error
	for _, address := range store.addresses {
		callContext, cancel := context.WithTimeout(ctx, upgradeCallTimeout)
		response, err := procedure.Call(callContext, store.client, address, request)
		cancel()
		if err == nil {
			return response, nil
		}
		lastErr = err
	}
	return nil, lastErr
}

func (u *Upgrade) readRecord(ctx context.Context, resource string) (ownership.Record, error) {
	request := &api.UpdateRecordRequest{Resource: resource, Transition: ownership.Transition{Kind: ownership.Read}}
	response, err := callStore(ctx, u.store, rpc.UpdateRecord, request)
	if err != nil {
		return ownership.Record{}, fmt.Errorf("read the record of %s: %w", resource, err)
	}
	return response.Record, nil
}

// listWritableServers maps the resource of each writable primary of the running agent to its process ID.
func (u *Upgrade) listWritableServers(ctx context.Context) (map[string]int, error) {
	list, err := callStore(ctx, u.store, rpc.ListOwnReplicas, &api.Empty{})
	if err != nil {
		return nil, fmt.Errorf("list the replicas of %s through an upgraded control node: %w", u.config.Name, err)
	}
	pids := map[string]int{}
	for _, replica := range list.Replicas {
		if replica.Writable {
			pids[replica.Resource] = replica.PID
		}
	}
	return pids, nil
}

// ReplaceAgent ends the agent, and waits until its service manager has started the next run. It returns the
// resources whose primary that run has kept, and an error unless those are all.
func (u *Upgrade) ReplaceAgent(ctx context.Context) (keptResources []string, err error) {
	if u.process == nil {
		return nil, nil
	}
	datagrams := &peers.DatagramSocket{Credential: u.credential}
	datagrams.UDPConn, err = net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	defer datagrams.Close()
	if err := datagrams.SetDestinations(u.inventory, u.config.Site); err != nil {
		return nil, err
	}
	// This exceeds the sequence numbers of the first release. Those of the next run start later, and supersede it.
	sequence := uint64(clock.ReadBootTime().Microseconds())
	if err := u.endAgent(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	go u.deferElections(ctx, datagrams, sequence)
	err = clock.WaitUntil(ctx, upgradePollInterval, func() (err error) {
		keptResources, err = u.checkNextRun(ctx)
		return err
	})
	return keptResources, err
}

func (u *Upgrade) endAgent() (err error) {
	if len(u.primaries) == 0 {
		return u.process.Signal(syscall.SIGUSR2)
	}
	for _, primary := range u.primaries {
		suspended := suspension{Process: primary.server, Incarnation: primary.record.Incarnation, Epoch: primary.record.Epoch}
		err = errors.Join(err, writeSuspension(primary.management.GetSuspensionPath(), suspended))
	}
	if err == nil {
		err = u.process.Kill()
	}
	if err != nil {
		for _, primary := range u.primaries {
			_ = os.Remove(primary.management.GetSuspensionPath())
		}
	}
	return err
}

// deferElections repeats the status of a primary with a lease for ownership.RestartTimeout, since a peer of the first
// release does not wait for a restart. Such a status only delays an election.
func (u *Upgrade) deferElections(ctx context.Context, datagrams *peers.DatagramSocket, sequence uint64) {
	ctx, cancel := context.WithTimeout(ctx, ownership.RestartTimeout)
	defer cancel()
	for err := error(nil); err == nil; err = clock.Sleep(ctx, upgradePollInterval) {
		sequence++
		for _, primary := range u.primaries {
			announcement := ownership.Announcement{Incarnation: primary.record.Incarnation, Record: primary.record, Leased: true, Renewed: true}
			status := ownership.Status{Agent: u.config.Name, Sequence: sequence, SentAt: clock.ReadBootTime(), Announcement: announcement}
			localPeers, _ := listPeers(u.inventory, primary.resource, u.config)
			for _, peer := range localPeers {
				datagrams.SendMessages(primary.resource.Name, []ownership.Message{{To: peer, Status: status}})
			}
		}
	}
}

func (u *Upgrade) checkNextRun(ctx context.Context) (keptResources []string, err error) {
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/exe", u.process.Pid)); err == nil {
		return nil, fmt.Errorf("process %d of agent %s has not exited", u.process.Pid, u.config.Name)
	}
	writablePIDs, err := u.listWritableServers(ctx)
	for _, primary := range u.primaries {
		if writablePIDs[primary.resource.Name] == primary.server.PID {
			keptResources = append(keptResources, primary.resource.Name)
		} else {
			err = errors.Join(err, fmt.Errorf("process %d is not the writable primary of %s", primary.server.PID, primary.resource.Name))
		}
	}
	return keptResources, err
}
