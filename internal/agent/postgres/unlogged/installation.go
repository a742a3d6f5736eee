package unlogged

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// scriptPath is in the directory that PostgreSQL empties at its start.
	scriptPath = "base/pgsql_tmp/pgsql_tmp_siteshift"
	// statusPath has the epoch and the sealed position of an installation. It outlasts a restart of the agent, but not of the server.
	statusPath   = scriptPath + ".status"
	statusFormat = "%d %d %d\n"
	// InstallCommand is the recovery_end_command of every server.
	InstallCommand = "test ! -e " + scriptPath + " || . " + scriptPath

	manifestPath          = "base/" + stagingDirectory + "/manifest.json"
	manifestFormatVersion = 1
)

// manifest describes a complete transfer. It outlasts a restart of the agent or the server, but not of the host, since no file is synced.
type manifest struct {
	FormatVersion  int             `json:"format_version"`
	BootID         string          `json:"boot_id"`
	SealedPosition domain.Position `json:"sealed_position"`
	Files          []stagedFile    `json:"files"`
}

type stagedFile struct {
	Path        string    `json:"path"`
	StagingPath string    `json:"staging_path"`
	Size        int64     `json:"size"`
	ModifiedAt  time.Time `json:"modified_at"`
}

// installation is the transfer that the promotion into epoch installs.
type installation struct {
	manifest
	epoch domain.Epoch
}

// completeTransferLocked writes the manifest. No later message can change the files.
func (s *Server) completeTransferLocked(sealed domain.Position) error {
	paths := s.staged.paths
	s.staged = stagedTransfer{}
	bootID, err := clock.ReadBootID()
	if err != nil {
		return err
	}
	complete := manifest{FormatVersion: manifestFormatVersion, BootID: bootID, SealedPosition: sealed}
	for path, stagingPath := range paths {
		info, err := os.Stat(filepath.Join(s.DataDirectory, stagingPath))
		if err != nil {
			return err
		}
		complete.Files = append(complete.Files, stagedFile{Path: path, StagingPath: stagingPath, Size: info.Size(), ModifiedAt: info.ModTime()})
	}
	content, err := json.Marshal(complete)
	if err != nil {
		return err
	}
	// Every staged file may be in another tablespace.
	path := filepath.Join(s.DataDirectory, manifestPath)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// findManifest returns the transfer that has ended at logEnd, if its files are unchanged.
func (s *Server) findManifest(logEnd domain.Position) (stored manifest, found bool, err error) {
	content, err := files.ReadIfPresent(filepath.Join(s.DataDirectory, manifestPath))
	if err != nil || json.Unmarshal([]byte(content), &stored) != nil || stored.FormatVersion != manifestFormatVersion || stored.SealedPosition != logEnd {
		return stored, false, err
	}
	for _, file := range stored.Files {
		info, err := os.Stat(filepath.Join(s.DataDirectory, file.StagingPath))
		if errors.Is(err, os.ErrNotExist) {
			return stored, false, nil
		}
		if err != nil || info.Size() != file.Size || !info.ModTime().Equal(file.ModifiedAt) {
			return stored, false, err
		}
	}
	bootID, err := clock.ReadBootID()
	return stored, err == nil && bootID == stored.BootID, err
}

// PrepareInstallation precedes the signal for the promotion into epoch. Without a transfer that has ended at logEnd, it writes nothing.
func (s *Server) PrepareInstallation(logEnd domain.Position, epoch domain.Epoch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.installation.Store(nil)
	path := filepath.Join(s.DataDirectory, scriptPath)
	stored, found, err := s.findManifest(logEnd)
	if !found {
		return errors.Join(err, files.RemoveIfPresent(path))
	}
	s.scheduleDiscardLocked()
	s.installation.Store(&installation{manifest: stored, epoch: epoch})
	sources := map[string][]string{}
	for _, file := range stored.Files {
		sources[filepath.Dir(file.Path)] = append(sources[filepath.Dir(file.Path)], file.StagingPath)
	}
	var script []byte
	for directory, paths := range sources {
		// A status above 125 stops the server, which must not open with a table that does not match its index.
		script = fmt.Appendf(script, "mv -f %s %s || exit 126\n", strings.Join(paths, " "), directory)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// Only a warning depends on this file.
	status := fmt.Appendf(nil, statusFormat, epoch, logEnd.Timeline, logEnd.LSN)
	_ = os.WriteFile(filepath.Join(s.DataDirectory, statusPath), status, 0o600)
	return os.WriteFile(path, script, 0o600)
}

// FinishInstallation follows the promotion. It syncs the installed files, which no shutdown checkpoint would.
func (s *Server) FinishInstallation() (failures error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.discardStagedLocked()
	for _, file := range s.getInstallation().Files {
		if files.IsPresent(filepath.Join(s.DataDirectory, file.StagingPath)) {
			s.installation.Store(nil)
			return errors.Join(errors.New("recovery_end_command has not run, so they are empty"), files.RemoveIfPresent(filepath.Join(s.DataDirectory, statusPath)))
		}
		if installed, err := os.Open(filepath.Join(s.DataDirectory, file.Path)); err == nil {
			failures = errors.Join(failures, installed.Sync(), installed.Close())
		} else if !errors.Is(err, os.ErrNotExist) { // A client may have dropped the relation.
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (s *Server) getInstallation() *installation {
	return cmp.Or(s.installation.Load(), &installation{})
}

// GetInstalledPosition returns the sealed position of the transfer that the promotion into epoch has installed, or zero.
func (s *Server) GetInstalledPosition(epoch domain.Epoch) domain.Position {
	if last := s.getInstallation(); last.epoch == epoch {
		return last.SealedPosition
	}
	var installedEpoch domain.Epoch
	var sealed domain.Position
	status, _ := os.ReadFile(filepath.Join(s.DataDirectory, statusPath))
	if _, err := fmt.Sscanf(string(status), statusFormat, &installedEpoch, &sealed.Timeline, &sealed.LSN); err != nil || installedEpoch != epoch {
		return domain.Position{}
	}
	return sealed
}
