package mysql

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/link"
)

// A copy is a CLONE INSTANCE by a temporary, empty server. Its connections to the upstream's server pass through both agents,
// which pace them. The first carries the files, and the others only control messages.

const (
	// copyDirectoryName exists from before the first file is removed until the last one of the copy is in place.
	copyDirectoryName = "#siteshift_copy"
	dataMarkerName    = "mysql.ibd"
)

// keptNames are the entries of a data directory that a copy does not replace.
var keptNames = []string{copyDirectoryName, optionFileName, "lost+found"}

// copyRequest begins each connection of a copy.
type copyRequest struct {
	Reason string `json:"reason"`
	// IsProbe asks only for copyOffer.Blocker. It needs engine.CopyWAL, since the other part sends nothing before its admission.
	IsProbe bool `json:"is_probe,omitempty"`
	// MinLSN is the least that the copy must have applied.
	MinLSN domain.LSN `json:"min_lsn,omitempty"`
}

// copyOffer answers it, once the copy is admitted.
type copyOffer struct {
	// Blocker says why a copy would be of no use. No other field is then set.
	Blocker string `json:"blocker,omitempty"`
	// Base is a state of the log whose transactions are all in the copy.
	Base     txlog.State `json:"base"`
	User     string      `json:"user"`
	Password string      `json:"password"`
	// Options is the content of the upstream's option file, for a replica that has none.
	Options string `json:"options,omitempty"`
}

// IsEmpty implements engine.Engine.
func (e *Engine) IsEmpty() bool {
	return !files.IsPresent(e.getPath(dataMarkerName)) || files.IsPresent(e.getPath(copyDirectoryName))
}

// listDataEntries returns the names in the data directory that a copy replaces.
func (e *Engine) listDataEntries() (names []string, err error) {
	entries, err := os.ReadDir(e.Replica.DataDirectory)
	for _, entry := range entries {
		if !slices.Contains(keptNames, entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return names, err
}

// checkForeignFiles returns an error if an empty replica has files that are no remains of a copy.
func (e *Engine) checkForeignFiles() error {
	names, err := e.listDataEntries()
	if len(names) > 0 && !files.IsPresent(e.getPath(copyDirectoryName)) {
		return fmt.Errorf("%w: %s has %s but no %s; empty it", engine.ErrNeedsOperator, e.Replica.DataDirectory, names[0], dataMarkerName)
	}
	return err
}

// rebuildReplica replaces data that has defect.
func (e *Engine) rebuildReplica(ctx context.Context, upstream engine.Upstream, defect error) error {
	connection, expected, err := dialUpstream(ctx, upstream)
	if err != nil {
		return errors.Join(defect, err)
	}
	_ = connection.Close()
	if err := probeDonor(ctx, upstream, 0); err != nil {
		return errors.Join(defect, err)
	}
	// Without a readable log, the replica may have acknowledged all that the upstream has.
	request, backupNames := engine.RebuildRequest{Position: expected.GetEnd()}, []string(nil)
	if log := e.log.Load(); log != nil {
		own := log.GetState()
		if own.SystemID != expected.SystemID {
			return fmt.Errorf("%w: %w, and the upstream has another system identifier", engine.ErrNeedsOperator, defect)
		}
		request.Position = own.GetPosition(own.FindFork(expected))
	}
	request.CreateBackup = func(context.Context) (err error) { backupNames, err = e.listDataEntries(); return err }
	if err := upstream.AwaitRebuild(ctx, request); err != nil {
		return errors.Join(defect, err)
	}
	return e.replaceData(ctx, upstream, defect, backupNames)
}

// probeDonor returns an error unless a copy of upstream would be complete, and would have applied the log up to minLSN.
func probeDonor(ctx context.Context, upstream engine.Upstream, minLSN domain.LSN) error {
	connection, _, err := upstream.DialCopy(ctx, engine.CopyWAL)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	_, err = requestOffer(connection, copyRequest{IsProbe: true, MinLSN: minLSN})
	return err
}

func requestOffer(connection net.Conn, request copyRequest) (offer copyOffer, err error) {
	if err = errors.Join(link.WriteFrame(connection, request), link.ReadFrame(connection, &offer)); err == nil && offer.Blocker != "" {
		err = errors.New(offer.Blocker)
	}
	if err != nil {
		return offer, fmt.Errorf("the upstream has offered no copy: %w", err)
	}
	return offer, nil
}

// replaceData follows Upstream.AwaitRebuild. It keeps the entries called backupNames until the copy is complete.
func (e *Engine) replaceData(ctx context.Context, upstream engine.Upstream, defect error, backupNames []string) error {
	slog.Warn("replacing the data by a copy", "resource", e.Resource.Name, "reason", defect)
	e.failedStarts = failedStarts{isCopyUntested: e.failedStarts.count >= maxFailedStartCount}
	upstream.ReportRebuild()
	e.Downstreams.Reset()
	e.Reset()
	if err := e.beginCopy(); err != nil {
		return err
	}
	backupNames = slices.DeleteFunc(backupNames, func(name string) bool { return !files.IsPresent(e.getPath(name)) })
	if err := moveEntries(e.Replica.DataDirectory, e.getPath(copyDirectoryName, "backup"), backupNames); err != nil {
		return err
	}
	return e.copyUpstream(ctx, upstream, defect.Error())
}

func (e *Engine) beginCopy() error {
	return errors.Join(os.MkdirAll(e.getPath(copyDirectoryName), 0o700), durable.SyncDirectory(e.Replica.DataDirectory))
}

func moveEntries(source, destination string, names []string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDirectory(destination), durable.SyncDirectory(source))
}

// copyUpstream fills an empty replica. An interrupted copy starts again from its beginning.
func (e *Engine) copyUpstream(ctx context.Context, upstream engine.Upstream, reason string) error {
	e.Reset()
	if err := e.checkForeignFiles(); err != nil {
		return err
	}
	if err := errors.Join(e.beginCopy(), e.initializeRecipient(ctx)); err != nil {
		return err
	}
	if err := probeDonor(ctx, upstream, 0); err != nil {
		return err
	}
	connection, _, err := upstream.DialCopy(ctx, engine.CopyFiles)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	offer, err := requestOffer(connection, copyRequest{Reason: reason})
	if err != nil {
		return err
	}
	if offer.Options != "" && !files.IsPresent(e.getPath(optionFileName)) {
		// The options can apply to the initialization of the recipient too.
		e.hasRecipient = false
		return durable.WriteFile(e.getPath(optionFileName), []byte(offer.Options))
	}
	upstream.ReportRebuild()
	cloned := e.getPath(copyDirectoryName, "data")
	names, err := e.listDataEntries()
	for _, name := range append(names, filepath.Join(copyDirectoryName, "data")) {
		err = errors.Join(err, os.RemoveAll(e.getPath(name)))
	}
	if err != nil {
		return err
	}
	if err := e.runClone(ctx, upstream, connection, offer, cloned); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(cloned, logDirectoryName)), txlog.Create(filepath.Join(cloned, logDirectoryName), offer.Base)); err != nil {
		return err
	}
	entries, err := os.ReadDir(cloned)
	names = nil
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if err := errors.Join(err, moveEntries(cloned, e.Replica.DataDirectory, names)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(e.getPath(copyDirectoryName)), durable.SyncDirectory(e.Replica.DataDirectory))
}

// recipientSettings keep the temporary server small.
var recipientSettings = map[string]string{
	"innodb-buffer-pool-size": "32M", "innodb-redo-log-capacity": "8M", "innodb-doublewrite": "OFF", "innodb-dedicated-server": "OFF",
	"skip-networking": "ON", "auto-generate-certs": "OFF", "caching-sha2-password-auto-generate-rsa-keys": "OFF", "sha256-password-auto-generate-rsa-keys": "OFF",
	// It has no time zone tables and no certificate, and a clone needs packets of 2 MiB.
	"default-time-zone": "+00:00", "require-secure-transport": "OFF", "tls-certificates-enforced-validation": "OFF", "transaction-read-only": "OFF", "max-allowed-packet": "64M",
	// Its initialization prepares statements.
	"max-prepared-stmt-count": "1024",
}

func (e *Engine) getRecipientDirectory() string { return e.getPath(copyDirectoryName, "recipient") }

func (e *Engine) newRecipientProcess() *engine.Process {
	process := engine.NewProcess(e.getRecipientDirectory(), e.Process.GetLogPath(), func() {})
	process.SetOwned(true)
	return process
}

// initializeRecipient runs once for each run of the agent, since it syncs nothing. It precedes the wait for the upstream.
func (e *Engine) initializeRecipient(ctx context.Context) error {
	directory, process := e.getRecipientDirectory(), e.newRecipientProcess()
	if e.hasRecipient && files.IsPresent(filepath.Join(directory, dataMarkerName)) {
		return nil
	}
	process.Kill(processName)
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	arguments := e.buildArguments(recipientSettings, map[string]string{"datadir": directory, "innodb-flush-method": "nosync"})
	err := process.RunTool(ctx, e.getServerPath(), append(arguments, "--initialize-insecure")...)
	e.hasRecipient = err == nil
	return err
}

// runClone creates the directory destination. filesConnection has been admitted.
func (e *Engine) runClone(ctx context.Context, upstream engine.Upstream, filesConnection net.Conn, offer copyOffer, destination string) error {
	directory, process := e.getRecipientDirectory(), e.newRecipientProcess()
	e.hasRecipient = false // It is killed in the end.
	listener, err := engine.ListenForServer(process.GetPID)
	if err != nil {
		return err
	}
	defer listener.Close()
	recipient, err := e.newServer(filepath.Join(e.getSocketDirectory(), "copy.sock"), "")
	if err != nil {
		return err
	}
	defer recipient.close()
	defer process.Kill(processName)
	if err := process.Start(e.getServerPath(), e.buildServerArguments(recipient, directory, recipientSettings)); err != nil {
		return err
	}
	if err := recipient.awaitStart(ctx, process); err != nil {
		return err
	}
	var relays sync.WaitGroup
	defer relays.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relays.Go(func() { relayClone(ctx, listener, upstream, filesConnection, &relays) })
	address := listener.Addr().(*net.TCPAddr)
	err = recipient.runStatements(ctx, fmt.Sprintf("SET GLOBAL clone_valid_donor_list = '%s', GLOBAL clone_enable_compression = %t", address, upstream.IsRemote()))
	if err == nil {
		_, err = recipient.admin.ExecContext(ctx, "CLONE INSTANCE FROM ?@?:? IDENTIFIED BY ? DATA DIRECTORY = ? REQUIRE NO SSL",
			offer.User, address.IP.String(), address.Port, offer.Password, destination)
	}
	if err != nil {
		return fmt.Errorf("clone the upstream: %w", err)
	}
	return nil
}

// relayClone leaves the report of a failure to the recipient's statement.
func relayClone(ctx context.Context, listener *engine.ServerListener, upstream engine.Upstream, donor net.Conn, relays *sync.WaitGroup) {
	for ; ; donor = nil {
		recipient, err := listener.AwaitConnection(ctx)
		if err != nil {
			return
		}
		if donor == nil {
			if donor, _, err = upstream.DialCopy(ctx, engine.CopyWAL); err == nil {
				_ = link.WriteFrame(donor, copyRequest{}) // The relay notices a failure.
			}
		}
		if err != nil {
			_ = recipient.Close()
			continue
		}
		connection := donor
		relays.Go(func() {
			_, _ = connection.Write([]byte{0}) // The relay notices a failure.
			_ = engine.Relay(ctx, recipient, connection, engine.CopyBytes, engine.CopyBytes)
		})
	}
}
