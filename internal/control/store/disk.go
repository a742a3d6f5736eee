package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// voterMarkerContent versions the layout of the member directory.
const voterMarkerContent = "format_version: 1\n"

// disk is the store's part of a control node's state directory.
type disk struct{ stateDirectory string }

// logPosition is the last entry of a member's Raft log. The zero value means that there is no log.
type logPosition struct {
	ClusterID uint64 `json:"cluster_id"`
	Term      uint64 `json:"term"`
	Index     uint64 `json:"index"`
}

// compare orders two logs of one cluster as a Raft election does.
func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (d disk) getMemberDirectory() string { return filepath.Join(d.stateDirectory, "etcd") }
func (d disk) getVoterMarkerPath() string { return filepath.Join(d.getMemberDirectory(), "voter") }
func (d disk) getStagedBackupPath() string {
	return filepath.Join(d.stateDirectory, "staged-backup.json")
}

func (d disk) prepareDirectory() error {
	if err := os.MkdirAll(d.stateDirectory, 0o700); err != nil {
		return err
	}
	// A voter that is about to fail must not start: the others would discard their disks to join it.
	return durable.CheckFreeSpace(d.stateDirectory)
}

// markVoter records that the member may vote from now on. The log of an unmarked member has never
// counted toward a commit, so recovery ignores it.
func (d disk) markVoter() error {
	if err := os.MkdirAll(d.getMemberDirectory(), 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(d.getVoterMarkerPath(), []byte(voterMarkerContent)); err != nil {
		return err
	}
	return durable.SyncDirectory(d.stateDirectory)
}

func (d disk) getRejoinMarkerPath() string { return filepath.Join(d.stateDirectory, "rejoining") }

func (d disk) isRejoining() bool {
	return files.IsPresent(d.getRejoinMarkerPath())
}

func (d disk) markRejoining() error {
	return durable.WriteFile(d.getRejoinMarkerPath(), []byte(voterMarkerContent))
}

func (d disk) clearRejoining() error {
	return errors.Join(os.RemoveAll(d.getRejoinMarkerPath()), durable.SyncDirectory(d.stateDirectory))
}

// discardMember deletes the member directory. The rename keeps a crash from leaving a partial one.
func (d disk) discardMember() error {
	discarded := d.getMemberDirectory() + ".discarded"
	if err := d.moveMember(discarded); err != nil {
		return err
	}
	return os.RemoveAll(discarded)
}

// moveMember replaces destination with the member directory, if there is one.
func (d disk) moveMember(destination string) error {
	if _, err := os.Stat(d.getMemberDirectory()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if err := os.Rename(d.getMemberDirectory(), destination); err != nil {
		return err
	}
	return durable.SyncDirectory(d.stateDirectory)
}

// readLogPosition returns the end of the voter's log, uncommitted entries included.
func (d disk) readLogPosition() (logPosition, error) {
	walDirectory := datadir.ToWALDir(d.getMemberDirectory())
	marker, err := os.ReadFile(d.getVoterMarkerPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return logPosition{}, nil
	case err != nil:
		return logPosition{}, err
	case string(marker) != voterMarkerContent:
		return logPosition{}, fmt.Errorf("%s holds %q, expected %q", d.getVoterMarkerPath(), marker, voterMarkerContent)
	case !wal.Exist(walDirectory):
		return logPosition{}, nil
	}
	snapshot, err := readLastSnapshot(walDirectory)
	if err != nil {
		return logPosition{}, err
	}
	log, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return logPosition{}, fmt.Errorf("open %s: %w", walDirectory, err)
	}
	encodedMetadata, _, entries, err := log.ReadAll()
	_ = log.Close() // A successful ReadAll has already closed the files.
	var metadata etcdserverpb.Metadata
	if err := cmp.Or(err, proto.Unmarshal(encodedMetadata, &metadata)); err != nil {
		return logPosition{}, fmt.Errorf("read %s: %w", walDirectory, err)
	}
	position := logPosition{ClusterID: metadata.GetClusterID(), Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		position.Term, position.Index = last.GetTerm(), last.GetIndex()
	}
	return position, nil
}

func readLastSnapshot(walDirectory string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", walDirectory, err)
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("%s has no snapshot record", walDirectory)
	}
	return snapshots[len(snapshots)-1], nil
}

// commitWholeLog raises the commit index of a stopped member to its last entry. etcd stores that index only with
// a later entry, so the entries above it can include acknowledged writes.
func (d disk) commitWholeLog() (err error) {
	walDirectory := datadir.ToWALDir(d.getMemberDirectory())
	snapshot, err := readLastSnapshot(walDirectory)
	if err != nil {
		return err
	}
	wal.Repair(zap.NewNop(), walDirectory) // This truncates a torn last record. ReadAll reports other damage.
	log, err := wal.Open(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	_, state, entries, err := log.ReadAll()
	if err != nil || len(entries) == 0 {
		return err
	}
	state.Commit = new(max(state.GetCommit(), entries[len(entries)-1].GetIndex()))
	return log.Save(state, nil)
}
