package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// InventoryKey holds the compressed inventory.Document. It is absent until the first one is applied.
	InventoryKey = "/inventory"

	backupFormat        = "siteshift-store-backup"
	backupFormatVersion = 1
	// maxBackupFileSize allows for the largest response of rpc.BackupStore and the file's header.
	maxBackupFileSize = rpc.MaxMessageSize + 1<<10
)

// backupFile is the stored form of a backup. Checksum is the SHA-256 of Content.
type backupFile struct {
	Format        string          `json:"format"`
	FormatVersion int             `json:"format_version"`
	Checksum      string          `json:"sha256"`
	Content       json.RawMessage `json:"content"`
}

// createBackup reads every key at one revision. Keys with a lease describe running processes, and
// are omitted. So is the inventory, which has passwords, unless the caller is an admin.
func (s *Store) createBackup(ctx context.Context, _ *api.Empty) (*api.StoreBackup, error) {
	backup, err := s.readEntries(ctx, s.member)
	if err == nil && !rpc.GetCaller(ctx).HasRole(rpc.Admin) {
		_, backup.OmitsInventory = backup.Entries[InventoryKey]
		delete(backup.Entries, InventoryKey)
	}
	return backup, err
}

func (s *Store) readEntries(ctx context.Context, source *member, options ...clientv3.OpOption) (*api.StoreBackup, error) {
	response, err := source.client.Get(ctx, "", append(options, clientv3.WithPrefix())...)
	if err != nil {
		return nil, err
	}
	backup := &api.StoreBackup{Site: s.self.Site, ClusterID: s.credential.GetTrust().GetClusterID(), CreatedAt: time.Now().UTC(), Entries: map[string][]byte{}}
	for _, entry := range response.Kvs {
		if key := string(entry.Key); entry.Lease == 0 && !strings.HasPrefix(key, internalPrefix) {
			backup.Entries[key] = entry.Value
		}
	}
	return backup, nil
}

// WriteBackupFile writes backup to path atomically, with a format version and a checksum.
func WriteBackupFile(path string, backup api.StoreBackup) error {
	content, err := json.Marshal(backup)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(backupFile{Format: backupFormat, FormatVersion: backupFormatVersion, Checksum: computeChecksum(content), Content: content})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(encoded, '\n'))
}

func readBackupFile(path string) (backup api.StoreBackup, checksum string, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return backup, "", err
	}
	if info.Size() > maxBackupFileSize {
		return backup, "", fmt.Errorf("%s has %d bytes, which exceeds the limit of %d bytes for a backup", path, info.Size(), maxBackupFileSize)
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return backup, "", err
	}
	var file backupFile
	switch err := json.Unmarshal(encoded, &file); {
	case err != nil:
		return backup, "", fmt.Errorf("%s is truncated or is not a site store backup: %w", path, err)
	case file.Format != backupFormat:
		return backup, "", fmt.Errorf("%s: format is %q, expected %q", path, file.Format, backupFormat)
	case file.FormatVersion != backupFormatVersion:
		return backup, "", fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, file.FormatVersion, backupFormatVersion)
	case computeChecksum(file.Content) != file.Checksum:
		return backup, "", fmt.Errorf("%s is corrupt: the SHA-256 of its content is %s, expected %s", path, computeChecksum(file.Content), file.Checksum)
	}
	if err := json.Unmarshal(file.Content, &backup); err != nil {
		return api.StoreBackup{}, "", fmt.Errorf("%s: %w", path, err)
	}
	if backup.Entries == nil {
		backup.Entries = map[string][]byte{}
	}
	return backup, file.Checksum, nil
}

func computeChecksum(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// ErrOtherCluster reports a backup that was taken under another first certificate authority.
var ErrOtherCluster = errors.New("the backup belongs to another cluster")

// CheckBackupCluster returns ErrOtherCluster unless the backup at path belongs to the cluster of credential, or names none.
func CheckBackupCluster(credential *identity.Identity, path string) error {
	backup, _, err := readBackupFile(path)
	if expected := credential.GetTrust().GetClusterID(); backup.ClusterID != "" && backup.ClusterID != expected {
		return fmt.Errorf("%w: %s has cluster id %s, expected %s", ErrOtherCluster, path, backup.ClusterID, expected)
	}
	return err
}

// StageRestore prepares the stopped control node called name to start from the backup at path, and
// returns the staged content. The site creates a new cluster from it once every node has staged the
// same backup and started. The node's previous member directory is kept as etcd.before-restore.
func StageRestore(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name, path string) (api.StoreBackup, error) {
	s, err := newStore(inv, credential, name)
	if err != nil {
		return api.StoreBackup{}, err
	}
	defer s.peerClient.Close()
	backup, _, err := readBackupFile(path)
	if err != nil {
		return backup, err
	}
	if backup.Site != s.self.Site {
		return backup, fmt.Errorf("%s is a backup of site %q, but control node %s is at site %q", path, backup.Site, name, s.self.Site)
	}
	if err := s.markRecordsUnverified(&backup); err != nil {
		return backup, fmt.Errorf("%s: %w", path, err)
	}
	statuses, _ := s.collectStatuses(ctx, statusRequest{}, peerCallTimeout) // Stopped nodes are expected to fail.
	for _, status := range statuses {
		if status.Phase == phaseVoting {
			return backup, fmt.Errorf("control node %s is running; stop every control node of site %s before a restore", status.Name, s.self.Site)
		}
	}
	listener, err := net.Listen("tcp", s.self.PeerAddress)
	if err != nil {
		return backup, fmt.Errorf("control node %s must be stopped, and the restore must run on its host: %w", name, err)
	}
	defer listener.Close()
	if err := os.MkdirAll(s.self.StateDirectory, 0o700); err != nil {
		return backup, err
	}
	return backup, s.stageBackup(backup)
}

// stageBackup writes the backup first, so that a crash cannot leave a node that looks new.
func (s *Store) stageBackup(backup api.StoreBackup) error {
	if err := WriteBackupFile(s.disk.getStagedBackupPath(), backup); err != nil {
		return err
	}
	if err := inheritOwner(s.disk.getStagedBackupPath()); err != nil {
		return err
	}
	destination := s.disk.getMemberDirectory() + ".before-restore"
	for number := 2; files.IsPresent(destination); number++ {
		destination = fmt.Sprintf("%s.before-restore-%d", s.disk.getMemberDirectory(), number)
	}
	return s.disk.moveMember(destination)
}

// inheritOwner gives the file at path to the owner of its directory, so that the node can read a
// backup that root has staged.
func inheritOwner(path string) error {
	var directory syscall.Stat_t
	if err := syscall.Stat(filepath.Dir(path), &directory); err != nil {
		return fmt.Errorf("stat %s: %w", filepath.Dir(path), err)
	}
	return os.Lchown(path, int(directory.Uid), -1)
}

// markRecordsUnverified marks every record, and adds a marked one for each resource that is newer
// than the backup, because the agents may know later versions of all of them.
func (s *Store) markRecordsUnverified(backup *api.StoreBackup) error {
	records := map[string]ownership.Record{}
	for resource := range s.getResources() {
		records[resource] = ownership.NewRecord(s.isSourceSite)
	}
	for key, value := range backup.Entries {
		if resource, isRecord := strings.CutPrefix(key, RecordPrefix); isRecord {
			var record ownership.Record
			if err := json.Unmarshal(value, &record); err != nil {
				return fmt.Errorf("decode %s: %w", key, err)
			}
			if err := checkRecordFormat(resource, record); err != nil {
				return err
			}
			records[resource] = record
		}
	}
	for resource, record := range records {
		record.Unverified = true
		encoded, err := json.Marshal(record)
		if err != nil {
			return err
		}
		backup.Entries[RecordPrefix+resource] = encoded
	}
	return nil
}
