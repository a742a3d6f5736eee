package slots

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// markerFileName, in a slot's directory, distinguishes a replicated slot from one that a user has created on a standby.
	markerFileName     = "siteshift_replicated"
	stateFileName      = "state"
	snapshotNameFormat = "%X-%X.snap"
	// maxSnapshotCount covers a new slot, whose first snapshot can follow its restart position.
	maxSnapshotCount = 16
)

var namePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

func (s *Server) getSlotPath(elements ...string) string {
	return filepath.Join(s.DataDirectory, "pg_replslot", filepath.Join(elements...))
}

func (s *Server) getSnapshotPath(lsn domain.LSN) string {
	return filepath.Join(s.DataDirectory, "pg_logical", "snapshots", fmt.Sprintf(snapshotNameFormat, uint32(lsn>>32), uint32(lsn)))
}

// IsReplicated reports whether the slot name is a copy, or an original that a round has seen.
func (s *Server) IsReplicated(name string) bool {
	return files.IsPresent(s.getSlotPath(name, markerFileName))
}

// readMarkers returns the incarnation of each replicated slot. After an error it may lack some, and so must decide no drop.
func (s *Server) readMarkers() (map[string]string, error) {
	incarnations := map[string]string{}
	entries, err := os.ReadDir(s.getSlotPath())
	if errors.Is(err, fs.ErrNotExist) { // An empty replica has no slot.
		return incarnations, nil
	}
	for _, entry := range entries {
		switch content, readErr := os.ReadFile(s.getSlotPath(entry.Name(), markerFileName)); {
		case readErr == nil:
			incarnations[entry.Name()] = string(content)
		case !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, syscall.ENOTDIR):
			err = errors.Join(err, readErr)
		}
	}
	return incarnations, err
}

func (s *Server) listReplicatedNames() ([]string, error) {
	incarnations, err := s.readMarkers()
	return slices.Sorted(maps.Keys(incarnations)), err
}

// ListNames returns the slots of every kind that the server would load.
func (s *Server) ListNames() (names []string, err error) {
	entries, err := os.ReadDir(s.getSlotPath())
	for _, entry := range entries {
		if namePattern.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (s *Server) readState(name string) (state []byte, restartLSN domain.LSN, err error) {
	state, err = os.ReadFile(s.getSlotPath(name, stateFileName))
	if err != nil {
		return nil, 0, err
	}
	restartLSN, err = pgdata.ParseSlotRestartLSN(state)
	return state, restartLSN, err
}

// ReadMinRestartLSN returns the lowest LSN that a slot other than RetentionSlotName needs after a restart of the server, or pgdata.NoLimit.
func (s *Server) ReadMinRestartLSN() (domain.LSN, error) {
	minLSN := pgdata.NoLimit
	names, err := s.ListNames()
	for _, name := range names {
		if name == RetentionSlotName {
			continue
		}
		_, restartLSN, stateErr := s.readState(name)
		if err = errors.Join(err, stateErr); restartLSN != 0 {
			minLSN = min(minLSN, restartLSN)
		}
	}
	return minLSN, err
}

func (s *Server) readFiles(name string) (api.SlotFiles, error) {
	state, restartLSN, err := s.readState(name)
	if err != nil {
		return api.SlotFiles{}, err
	}
	snapshots, snapshotError := s.readSnapshots(restartLSN)
	mappings, err := s.readMappings()
	if err := errors.Join(snapshotError, err); err != nil {
		return api.SlotFiles{}, err
	}
	// A checkpoint removes the snapshots that precede the restart position.
	_, currentLSN, err := s.readState(name)
	if err == nil && currentLSN != restartLSN {
		err = fmt.Errorf("its restart_lsn has moved from %s to %s during the copy", restartLSN, currentLSN)
	}
	return api.SlotFiles{Name: name, State: state, Snapshots: snapshots, Mappings: mappings}, err
}

func (s *Server) readSnapshots(minLSN domain.LSN) (map[uint64][]byte, error) {
	entries, err := os.ReadDir(filepath.Dir(s.getSnapshotPath(0)))
	if err != nil {
		return nil, err
	}
	var positions []domain.LSN
	for _, entry := range entries {
		var high, low uint64
		_, _ = fmt.Sscanf(entry.Name(), snapshotNameFormat, &high, &low)
		lsn := domain.LSN(high<<32 | low)
		if lsn >= minLSN && entry.Name() == filepath.Base(s.getSnapshotPath(lsn)) {
			positions = append(positions, lsn)
		}
	}
	slices.Sort(positions)
	snapshots := map[uint64][]byte{}
	for _, lsn := range positions[:min(len(positions), maxSnapshotCount)] {
		snapshots[uint64(lsn)], err = os.ReadFile(s.getSnapshotPath(lsn))
		if err != nil {
			return nil, err
		}
	}
	return snapshots, nil
}

func (s *Server) getMappingDirectory() string {
	return filepath.Join(s.DataDirectory, "pg_logical", "mappings")
}

// readMappings returns the records of catalog rewrites, which the server keeps only while a slot needs them.
func (s *Server) readMappings() (map[string][]byte, error) {
	entries, err := os.ReadDir(s.getMappingDirectory())
	mappings := map[string][]byte{}
	for _, entry := range entries {
		if mappings[entry.Name()], err = os.ReadFile(filepath.Join(s.getMappingDirectory(), entry.Name())); err != nil {
			break
		}
	}
	return mappings, err
}

// writeMappings keeps what the replay has appended to a file since the primary has read it.
func (s *Server) writeMappings(mappings map[string][]byte) error {
	for name, content := range mappings {
		path := filepath.Join(s.getMappingDirectory(), filepath.Base(name))
		existing, err := files.ReadIfPresent(path)
		if err == nil {
			err = durable.WriteFile(path, slices.Concat(content, []byte(existing[min(len(content), len(existing)):])))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeFiles needs a stopped server, which removes a directory with the suffix .tmp at its start.
func (s *Server) writeFiles(files api.SlotFiles) error {
	// The last restartpoint may have removed further segments.
	if missing, err := s.listMissingSegments(files); err != nil || len(missing) > 0 {
		return errors.Join(fmt.Errorf("slot %s still lacks %d WAL segments", files.Name, len(missing)), err)
	}
	return s.installFiles(files)
}

// installFiles is writeFiles for a slot that may lack WAL.
func (s *Server) installFiles(files api.SlotFiles) error {
	if err := errors.Join(s.installFetchedSegments(), s.writeMappings(files.Mappings)); err != nil {
		return err
	}
	for lsn, content := range files.Snapshots {
		if err := durable.WriteFile(s.getSnapshotPath(domain.LSN(lsn)), content); err != nil {
			return err
		}
	}
	temporaryName := files.Name + ".tmp"
	err := errors.Join(os.MkdirAll(s.getSlotPath(temporaryName), 0o700),
		durable.WriteFile(s.getSlotPath(temporaryName, stateFileName), files.State), durable.WriteFile(s.getSlotPath(temporaryName, markerFileName), []byte(files.Incarnation)))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(s.getSlotPath(temporaryName), s.getSlotPath(files.Name)), durable.SyncDirectory(s.getSlotPath()))
}
