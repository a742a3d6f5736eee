package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
)

// serverProcess is what the gate knows of the process behind a server connection.
type serverProcess struct {
	// key is the body of its BackendKeyData.
	key                            []byte
	majorVersion                   int
	application                    string
	dialect                        dialect
	clientEncoding, serverEncoding string
	parseSettings                  parseSettings
	parseLog                       parseLog
	statements                     map[string]*statement
	// isReadOnlyByDefault is the reported default_transaction_read_only.
	isReadOnlyByDefault bool
	// lateTables are the tables that the client's SQL may have created after a named statement.
	lateTables sqlscan.CommitActions
	// plannedCount is the number of statements that WarmCaches has planned.
	plannedCount int
	// settingCount is that of the last search of the memory, by layout, for custom settings.
	settingCount uint32
	layout       *pgdata.SessionLayout
	generator    generatorLog
	libraries    processLibraries
	// snapshot is nil, or describes the process as of the last ApplyState or Capture.
	snapshot *stateSnapshot
	// realAddresses has a key for each floating-point setting in the last listing. Its value is zero, or the result of locateRealSetting.
	realAddresses map[string]uintptr
	// The rest is as of the last ApplyState or Capture.
	stage    driver.Stage
	settings []setting
	modules  []string
	locks    []advisoryLock
	channels []string
	// objects describes the temporary tables and the held cursors, once they exist.
	objects []objectCommand
}

func (p *serverProcess) getPID() int {
	if len(p.key) < 4 {
		return 0
	}
	return int(binary.BigEndian.Uint32(p.key))
}

func (p *serverProcess) observeParameterStatus(body []byte) {
	var status pgproto3.ParameterStatus
	_ = status.Decode(body)
	previous := p.parseSettings
	p.parseSettings = previous.replaceValue(status.Name, status.Value)
	p.parseLog.hasChangedSettings = p.parseLog.hasChangedSettings || len(previous.listDifferences(p.parseSettings)) > 0
	switch status.Name {
	case "server_version":
		_, _ = fmt.Sscanf(status.Value, "%d", &p.majorVersion) // Zero only selects less warming.
	case "application_name":
		p.application = status.Value
	case "default_transaction_read_only":
		p.isReadOnlyByDefault = status.Value == "on"
	case "standard_conforming_strings":
		p.dialect.hasLegacyStrings = status.Value == "off"
	case "client_encoding":
		p.clientEncoding, p.dialect.encoding = status.Value, ambiguousEncodings[status.Value]
	case "server_encoding":
		p.serverEncoding = status.Value
	}
}

// Restore logs in on a new server connection and recreates the captured state.
func (s *Session) Restore(dial driver.Dialer) error {
	server, err := s.Connect(dial)
	if err != nil {
		return err
	}
	return s.ApplyState(server, driver.StageActive)
}

// Connect implements driver.Preparer. A session that Authenticate has just accepted has no state to apply.
func (s *Session) Connect(dial driver.Dialer) (io.ReadWriter, error) {
	s.isVerified = s.isVerified || s.endpoints.IsFromAgent()
	// A session without a server process cannot be terminated, so the rules for its client apply again.
	if !s.isVerified || s.IsLoggedIn() && s.endpoints.Client.Address.IsValid() {
		if err := s.verifyLogin(); err != nil {
			return nil, err
		}
	}
	server, greeting, err := s.connectWithLoginDefaults(dial)
	if err != nil {
		return nil, fmt.Errorf("log in as %q: %w", s.state.Credential.User, err)
	}
	s.attachServer()
	if err := s.drawFirstValues(server); err != nil {
		return nil, fmt.Errorf("%w: start the random number generator: %w", driver.ErrServerUnavailable, err)
	}
	s.driver.observeProcess(s.process.getPID(), s.state.Database)
	if !s.IsLoggedIn() {
		s.state.CancelKey, s.process.stage = s.process.key, driver.StageActive
		s.state.Effects.HasNoSequenceValues = true
		s.deferredReplies = append(s.deferredReplies, greeting...)
	}
	return server, nil
}

// AdoptServer implements driver.Preparer.
func (s *Session) AdoptServer(placeholder driver.Preparer) error {
	previous := placeholder.(*Session)
	if !bytes.Equal(s.state.StartupPacket, previous.state.StartupPacket) || !reflect.DeepEqual(s.state.Credential, previous.state.Credential) {
		return errors.New("the prepared connection belongs to another login")
	}
	if objects := previous.process.objects; len(objects) > 0 && !slices.EqualFunc(objects, s.state.Objects, objectCommand.isEqual) {
		return errors.New("the prepared connection has outdated temporary tables or cursors")
	}
	s.process = previous.process
	s.process.stage = driver.StageConnected
	s.deferredReplies = append(s.deferredReplies, previous.deferredReplies[len(previous.state.Notifications):]...)
	s.attachServer()
	return nil
}

// attachServer starts to follow a server process that has run none of the client's requests.
func (s *Session) attachServer() {
	if s.catalog == nil {
		s.catalog = s.driver.Catalogs.WatchCatalog(s.ctx, s.state.Database)
		s.driver.logins.Store(s.getLogin(), nil)
	}
	s.usage = s.catalog.NewUsage()
	if s.IsLoggedIn() {
		s.usage.MarkRestored()
		s.registerMovedProcess()
	}
	s.hasLeftSequenceValues = s.IsLoggedIn() && !s.state.Effects.HasNoSequenceValues
}

// ApplyState implements driver.Preparer. It sends only what the server process lacks.
func (s *Session) ApplyState(server io.ReadWriter, stage driver.Stage) error {
	if s.process.stage == stage {
		return nil
	}
	isNew := len(s.process.settings) == 0
	if !slices.Equal(s.state.Settings, s.process.settings) || len(s.state.Channels) > 0 {
		s.process.snapshot = nil
	}
	if err := s.applySettings(server); err != nil {
		return fmt.Errorf("restore modules and settings: %w", err)
	}
	if err := s.applyLocks(server, stage); err != nil {
		return fmt.Errorf("restore advisory locks: %w", err)
	}
	if stage == driver.StageActive {
		if err := errors.Join(s.applyChannels(server), s.applyObjects(server)); err != nil {
			return fmt.Errorf("restore LISTEN channels, temporary tables and cursors: %w", err)
		}
	}
	if err := s.applyStatements(server, stage == driver.StageActive); err != nil {
		return err
	}
	// With a snapshot, a rollback need not list the whole state. A prepared connection takes none inside the stall.
	if s.process.snapshot == nil && (isNew || stage == driver.StagePrepared) {
		var err error
		if s.process.snapshot, err = s.takeSnapshot(server); err != nil {
			return err
		}
	}
	// An adopted connection proves the login only once it has worked. It may have been terminated.
	s.process.stage, s.isVerified = stage, true
	return nil
}

// beginRestoreTransaction overrides a default isolation level that a standby would refuse.
func (s *Session) beginRestoreTransaction(requests *batch) {
	isSerializable := func(setting setting) bool {
		return setting.Name == "default_transaction_isolation" && setting.Value == "serializable"
	}
	if len(s.process.settings) == 0 || slices.ContainsFunc(s.process.settings, isSerializable) {
		requests.addQuery(`SET transaction_isolation = 'read committed'`)
	}
}

// PingServer implements driver.Preparer.
func (s *Session) PingServer(server io.ReadWriter) error {
	var requests batch
	requests.closeInternalStatement()
	_, err := s.runBatch(server, &requests)
	return err
}
