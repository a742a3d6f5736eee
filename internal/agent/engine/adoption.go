package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/durable"
)

const managementFormatVersion = 1

// ErrEpochInUse is returned by a promotion that has changed nothing, and needs a higher epoch.
var ErrEpochInUse = errors.New("another server has used the epoch's timeline")

// Adopter is the part of an Engine that takes over a running server and gives it back.
type Adopter interface {
	// Inspect describes a replica that is not adopted, and changes nothing. primary may be nil.
	Inspect(ctx context.Context, primary *api.Inspection) api.Inspection
	// DescribeOriginal returns what Release needs to restore the running server. It first restarts the
	// server if the settings called restartNames must change.
	DescribeOriginal(ctx context.Context, restartNames []string) (*OriginalServer, error)
	// ReattachStandby takes over a running server that is certain to be a standby with the right
	// settings, and reports whether there was one.
	ReattachStandby(ctx context.Context) bool
	// SuspendPrimary leaves in the server what ResumePrimary needs of the agent's memory.
	SuspendPrimary(ctx context.Context) error
	// ResumePrimary takes over the process id, which the previous run of the agent has left as the primary. It refuses
	// a sealed server, whose release may have been requested.
	ResumePrimary(ctx context.Context, id ProcessID) error
	// AttachPrimary applies the settings to the running primary, except for the quorum.
	AttachPrimary(ctx context.Context) error
	// EnableQuorum makes the commits of an attached primary wait for a majority, once they can.
	EnableQuorum(ctx context.Context) error
	// AssumeEpoch makes an attached primary the primary of epoch, without a promotion.
	AssumeEpoch(epoch domain.Epoch)
	// EnforceSettings undoes changes to an attached server's settings, and opens or closes direct access.
	EnforceSettings(ctx context.Context, isAccessClosed bool) error
	// Release runs one step of a detach while no other method runs, and describes the outcome.
	Release(ctx context.Context, order ReleaseOrder) (string, error)
	// ListConnections returns the server's client connections, except those of the engine.
	ListConnections(ctx context.Context) ([]Connection, error)
	// TerminateConnection closes a connection that ListConnections has returned.
	TerminateConnection(ctx context.Context, connection Connection) error
}

// ReleaseOrder is one step of a detach, for one replica.
type ReleaseOrder struct {
	api.DetachReplicaRequest
	IsPrimary, IsAtOwningSite bool
}

// Connection is a client connection of a server.
type Connection struct {
	ID int64
	// Address is the client's host:port, or "" for a Unix socket.
	Address           string
	User, Application string
	StartedAt         time.Time
}

// Management is what an agent must remember of one replica.
type Management struct {
	// IsFinalized and IsFinalizedAlone are the marks of ownership.Record. They outlive the site store, which then recovers without the other site.
	IsFinalized      bool               `json:"is_finalized,omitempty"`
	IsFinalizedAlone bool               `json:"is_finalized_alone,omitempty"`
	FormatVersion    int                `json:"format_version"`
	IsAdopted        bool               `json:"adopted"`
	Adoption         ownership.Adoption `json:"adoption,omitzero"`
	// DetachedPrimary is the agent that has kept the writable server of a detached resource.
	DetachedPrimary string           `json:"detached_primary,omitempty"`
	DirectAccess    api.DirectAccess `json:"direct_access,omitempty"`
	// ClearedQuorum is the synchronous_standby_names that a detach has cleared, until its confirmation.
	ClearedQuorum string `json:"cleared_quorum,omitempty"`
	// NeedsConfirmation is set from the release of a primary until the last step of its detach has succeeded.
	NeedsConfirmation bool `json:"needs_confirmation,omitempty"`
	// ForwardedEpoch is the epoch whose sessions the gate still forwards to a detached primary.
	ForwardedEpoch domain.Epoch `json:"forwarded_epoch,omitempty"`
	// PreviousForwardedEpoch is the ForwardedEpoch before the last adoption. A detach that undoes that adoption restores it.
	PreviousForwardedEpoch domain.Epoch `json:"previous_forwarded_epoch,omitempty"`
	// Takeovers outlives the site store too. SetAsideEpoch is ownership.ReplicaState.SetAsideEpoch.
	Takeovers     ownership.Takeovers `json:"takeovers,omitzero"`
	SetAsideEpoch domain.Epoch        `json:"set_aside_epoch,omitempty"`
	// SetAsidePath is the destination of the replica's data while that is being set aside.
	SetAsidePath string `json:"set_aside_path,omitempty"`
	// HasAddedChecksums is set once the agent has begun to enable data checksums on the replica.
	HasAddedChecksums bool `json:"has_added_checksums,omitempty"`
	// HasInheritedChecksums is set if a copy, of this replica or of one that it was copied from, has enabled them. It outlasts a detach.
	HasInheritedChecksums bool `json:"has_inherited_checksums,omitempty"`
	// Original is nil unless a server was running at the adoption.
	Original *OriginalServer `json:"original,omitempty"`
	Lineage  Lineage         `json:"lineage,omitzero"`
}

// GetState returns the agent's relation to the replica.
func (m Management) GetState() api.ManagementState {
	switch {
	case m.DetachedPrimary != "":
		return api.ManagementDetached
	case !m.IsAdopted:
		return api.ManagementObserved
	case m.Adoption.Primary != "":
		return api.ManagementAdopting
	default:
		return api.ManagementManaged
	}
}

// OriginalServer describes a server as the adoption found it.
type OriginalServer struct {
	Process ProcessID `json:"process"`
	// Primary is the agent of the primary at the time.
	Primary string `json:"primary"`
	// CommandLine holds the settings of the command line, and Locations those of files and sockets.
	CommandLine map[string]string `json:"command_line,omitempty"`
	Locations   map[string]string `json:"locations,omitempty"`
	LogPath     string            `json:"log_path,omitempty"`
	// Replaced maps each setting that the agent has changed to the text that restores it.
	Replaced map[string]string `json:"replaced,omitempty"`
	// Slots are the replication slots that the adopted standbys used.
	Slots []string `json:"slots,omitempty"`
	// MinRewindTimeline is the first timeline on which the server has logged all its hint bits.
	MinRewindTimeline domain.Timeline `json:"min_rewind_timeline,omitempty"`
}

// ManagementFile stores a Management. It is safe for concurrent use.
type ManagementFile struct {
	path string
	// mutex serializes the updates, and is held during their fsync.
	mutex   sync.Mutex
	current atomic.Pointer[Management]
}

// OpenManagementFile reads the file of replica, if there is one. It lies beside a PostgreSQL data
// directory, which copies and rewinds replace, and inside that of a Redis.
func OpenManagementFile(kind domain.ResourceKind, replica inventory.Replica) (*ManagementFile, error) {
	file := &ManagementFile{path: filepath.Clean(replica.DataDirectory) + ".siteshift.json"}
	if !kind.GetDescriptor().ReplacesDataDirectory {
		file.path = filepath.Join(replica.DataDirectory, "siteshift.json")
	}
	stored := &Management{}
	file.current.Store(stored)
	content, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err == nil {
		err = json.Unmarshal(content, stored)
	}
	if err == nil && stored.FormatVersion != managementFormatVersion {
		err = fmt.Errorf("format_version is %d, but this build reads version %d", stored.FormatVersion, managementFormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.path, err)
	}
	return file, nil
}

// CheckWritable returns an error if Update would lack the permission to create the file.
func (f *ManagementFile) CheckWritable() error {
	directory := filepath.Dir(f.path)
	err := unix.Access(directory, unix.W_OK)
	for ; errors.Is(err, fs.ErrNotExist); err = unix.Access(directory, unix.W_OK) {
		directory = filepath.Dir(directory)
	}
	if err != nil {
		return fmt.Errorf("the agent cannot create %s; let its user write to %s: %w", f.path, directory, err)
	}
	return nil
}

// Get returns the stored value, which the caller must not change. It does not wait for a running Update.
func (f *ManagementFile) Get() Management {
	if current := f.current.Load(); current != nil {
		return *current
	}
	return Management{}
}

// Update passes a deep copy of the stored value to change, and stores the result durably if it differs.
func (f *ManagementFile) Update(change func(*Management)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var next Management
	previous, err := json.MarshalIndent(f.Get(), "", "  ")
	if err := errors.Join(err, json.Unmarshal(previous, &next)); err != nil {
		return err
	}
	change(&next)
	next.FormatVersion = managementFormatVersion
	content, err := json.MarshalIndent(next, "", "  ")
	if err != nil || string(content) == string(previous) {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(f.path), 0o700), durable.WriteFile(f.path, content)); err != nil {
		return err
	}
	f.current.Store(&next)
	return nil
}

// IsFinal reports whether the resource has left the source site for good.
func (m Management) IsFinal() bool { return m.IsFinalized || m.IsFinalizedAlone }

// DescendsFromDataWithoutChecksums reports whether siteshift has enabled the replica's data checksums.
func (m Management) DescendsFromDataWithoutChecksums() bool {
	return m.HasAddedChecksums || m.HasInheritedChecksums
}
