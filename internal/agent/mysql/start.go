package mysql

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// identityFileName holds server_uuid. The agent removes it after each start, so a server that anybody else starts creates one.
	identityFileName = "auto.cnf"
	supportedRelease = "8.4."
	// relaxApplierStatement lets a standby repeat what a session has done without that mode. The threads of its applier keep the value of their start.
	relaxApplierStatement = "SET GLOBAL innodb_strict_mode = OFF"
)

var plainNamePattern = regexp.MustCompile(`^\w+$`)

var errUnsupervisedRun = fmt.Errorf("%w: a server has run on its data without the agent; empty the data directory, or remove %s from it if that server has written nothing",
	engine.ErrNeedsOperator, identityFileName)

// ensureServer starts a read-only server, or continues a start whose context has ended. It needs data.
func (e *Engine) ensureServer(ctx context.Context) (*server, error) {
	running := e.server.Load()
	if running == nil || running.HasOwnListeners || e.Process.GetPID() == 0 {
		e.Reset()
		if err := e.launchServer(); err != nil {
			return nil, err
		}
		running = e.server.Load()
	}
	if running.isReady.Load() {
		return running, nil
	}
	if err := running.awaitStart(ctx, e.Process); err != nil {
		if ctx.Err() == nil {
			e.failedStarts.count++
		}
		return nil, err
	}
	e.failedStarts = failedStarts{}
	if err := e.configureServer(ctx, running); err != nil {
		return nil, err
	}
	running.isReady.Store(true)
	return running, nil
}

func (e *Engine) launchServer() error {
	if err := e.openLog(); err != nil {
		return err
	}
	if err := e.checkSupervision(); err != nil {
		return err
	}
	if err := errors.Join(e.rewindBinlog(), e.applyEnvironment()); err != nil {
		return err
	}
	host, err := engine.SelectPrivateHost(e.Replica)
	if err != nil {
		return err
	}
	running, err := e.newServer(e.getSocketPath(), "SET GLOBAL super_read_only = ON;\n")
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(e.Replica.Address) // the inventory has validated it
	running.Address, running.ConfigurationDigest = net.JoinHostPort(host, port), e.computeConfigurationDigest()
	e.server.Store(running)
	if err := e.writeIdentity(running.UUID); err != nil {
		return err
	}
	overrides := e.readBinlogPaths().getSettings()
	overrides["bind-address"], overrides["port"] = host, port
	arguments := e.buildServerArguments(running, e.Replica.DataDirectory, overrides)
	if err := e.Process.Start(e.getServerPath(), arguments); err != nil {
		return err
	}
	e.Process.ResetOOMScore()
	return nil
}

// checkSupervision returns errUnsupervisedRun if the identity file is not the copy that the agent has kept.
func (e *Engine) checkSupervision() error {
	found, err := files.ReadIfPresent(e.getPath(identityFileName))
	if err != nil || found == "" || e.log.Load() == nil {
		return err
	}
	expected, err := files.ReadIfPresent(e.getPath(logDirectoryName, identityFileName))
	if err == nil && found != expected {
		return errUnsupervisedRun
	}
	return err
}

func formatIdentity(uuid string) []byte { return []byte("[auto]\nserver-uuid=" + uuid + "\n") }

func (e *Engine) writeIdentity(uuid string) error {
	if err := errors.Join(e.removeIdentity(), os.MkdirAll(e.getPath(logDirectoryName), 0o700)); err != nil {
		return err
	}
	content := formatIdentity(uuid)
	if err := durable.WriteFile(e.getPath(logDirectoryName, identityFileName), content); err != nil {
		return err
	}
	return durable.WriteFile(e.getPath(identityFileName), content)
}

func (e *Engine) removeIdentity() error {
	return errors.Join(files.RemoveIfPresent(e.getPath(identityFileName)), durable.SyncDirectory(e.Replica.DataDirectory))
}

// configureServer checks a server that has just started.
func (e *Engine) configureServer(ctx context.Context, running *server) (err error) {
	var version string
	if err := running.admin.QueryRowContext(ctx, "SELECT VERSION()").Scan(&version); err != nil {
		return err
	}
	if !strings.HasPrefix(version, supportedRelease) {
		return fmt.Errorf("%s has version %s, expected MySQL %sx; set mysql_server_path", e.getServerPath(), version, supportedRelease)
	}
	if err := errors.Join(e.removeIdentity(), files.RemoveIfPresent(running.getInitFilePath())); err != nil {
		return err
	}
	if running.Defaults, err = session.ReadDefaults(ctx, running.Inspector); err != nil {
		return err
	}
	filters, err := running.listNames(ctx, "SELECT LOWER(FILTER_NAME) FROM performance_schema.replication_applier_global_filters "+
		"UNION SELECT LOWER(FILTER_NAME) FROM performance_schema.replication_applier_filters")
	if err == nil && len(filters) > 0 {
		err = fmt.Errorf("%w: the option %s would keep saved writes from its server; remove it", engine.ErrNeedsOperator, filters[0])
	}
	if err != nil {
		return err
	}
	if err := e.removeOrphanedSchemas(ctx, running); err != nil {
		return err
	}
	running.Process = e.Process.GetID()
	running.fillPools(ctx)
	return e.writeRun(running, running.Defaults)
}

// removeOrphanedSchemas removes the empty directory that a crash during CREATE DATABASE leaves. The statement would fail on it when it
// is repeated. The server escapes other characters in a directory's name.
func (e *Engine) removeOrphanedSchemas(ctx context.Context, running *server) error {
	schemas, err := running.listNames(ctx, "SELECT LOWER(SCHEMA_NAME) FROM information_schema.SCHEMATA")
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(e.Replica.DataDirectory)
	for _, entry := range entries {
		if entry.IsDir() && plainNamePattern.MatchString(entry.Name()) && !slices.Contains(schemas, strings.ToLower(entry.Name())) {
			_ = os.Remove(e.getPath(entry.Name())) // A directory with files is not the server's.
		}
	}
	return err
}

// configureSource makes the agent the server's source, and discards the relay log. The server stays connected while it is the primary.
func (e *Engine) configureSource(ctx context.Context, running *server) error {
	source := e.sourceListener.Addr().(*net.TCPAddr)
	// A canceled statement would go on in the server, concurrently with the next attempt.
	return running.runStatements(context.WithoutCancel(ctx), relaxApplierStatement, "STOP REPLICA", "RESET REPLICA ALL", fmt.Sprintf(
		"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d, SOURCE_USER = '%s', SOURCE_AUTO_POSITION = 1, "+
			"SOURCE_HEARTBEAT_PERIOD = 0, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 0", source.IP, source.Port, adminUser))
}
