package api

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// ManagementState is an agent's relation to a replica.
type ManagementState string

// The management states. An agent changes nothing of an observed or a detached replica.
const (
	ManagementObserved ManagementState = "observed"
	ManagementAdopting ManagementState = "adopting"
	ManagementManaged  ManagementState = "managed"
	ManagementDetached ManagementState = "detached"
)

// Describe returns the state as messages name it.
func (s ManagementState) Describe() string {
	if s == ManagementObserved {
		return "not adopted"
	}
	return string(s)
}

// IsAdopted reports whether the agent acts on the replica.
func (s ManagementState) IsAdopted() bool { return s == ManagementAdopting || s == ManagementManaged }

// ServerState is what an agent finds in a data directory.
type ServerState string

// The server states.
const (
	ServerEmpty   ServerState = "empty"
	ServerStopped ServerState = "stopped"
	ServerPrimary ServerState = "primary"
	ServerStandby ServerState = "standby"
	// ServerUnknown is a server that the agent cannot query, or the server of an unreachable agent.
	ServerUnknown ServerState = "unknown"
)

// ChangeEffect says when a changed setting takes effect.
type ChangeEffect string

// The effects.
const (
	EffectReload ChangeEffect = "reload"
	// EffectRestart needs a restart before the adoption.
	EffectRestart ChangeEffect = "restart"
	// EffectNextStart waits for the first handoff or failover that restarts the server.
	EffectNextStart ChangeEffect = "next_start"
)

// SettingChange is one line of a configuration diff.
type SettingChange struct {
	Name     string       `json:"name"`
	Current  string       `json:"current"`
	Required string       `json:"required"`
	Effect   ChangeEffect `json:"effect"`
}

// Inspection describes one replica, and what its adoption would change.
type Inspection struct {
	Agent      string          `json:"agent"`
	Site       domain.Site     `json:"site"`
	Management ManagementState `json:"management"`
	// AdoptedPrimary is the agent that a replica in ManagementAdopting waits for.
	AdoptedPrimary string          `json:"adopted_primary,omitempty"`
	Server         ServerState     `json:"server"`
	PID            int             `json:"pid,omitempty"`
	Version        string          `json:"version,omitempty"`
	SystemID       uint64          `json:"system_id,omitempty,string"`
	Position       domain.Position `json:"position,omitzero"`
	Changes        []SettingChange `json:"changes,omitempty"`
	// IsManagedPrimary is set on an adopted PostgreSQL that takes writes.
	IsManagedPrimary bool `json:"managed_primary,omitempty"`
	// HighestEpoch is the last epoch that the site of a detached replica has used.
	HighestEpoch domain.Epoch `json:"highest_epoch,omitempty"`
	// DetachedPrimary is the agent that has kept the writable server, on a replica in ManagementDetached.
	DetachedPrimary string `json:"detached_primary,omitempty"`
	// IsRecordDetached is set if the record of the replica's site is detached.
	IsRecordDetached bool `json:"record_detached,omitempty"`
	// IsAtOwningSite is set if the replica is adopted, and that record is verified, not detached and not a follower's.
	IsAtOwningSite bool `json:"at_owning_site,omitempty"`
	// MinEpoch is that of the AdoptReplicaRequest that has adopted the replica.
	MinEpoch domain.Epoch `json:"min_epoch,omitempty"`
	// Takeovers are the marks of the replica's host and of its site's record. Release 8fd8432b omits them.
	Takeovers *ownership.Takeovers `json:"takeovers,omitempty"`
	// IsInRecovery is set on a stopped server that would start as a standby or continue a restore.
	IsInRecovery bool `json:"in_recovery,omitempty"`
	// LogTail identifies the last records of a PostgreSQL that is stopped or a standby.
	LogTail LogTail `json:"log_tail,omitzero"`
	// Slot is the replication slot that a standby uses on its upstream.
	Slot string `json:"slot,omitempty"`
	// RequiredFiles are outside the data directory, and needed by every copy of the server.
	RequiredFiles []string `json:"required_files,omitempty"`
	// RequiredVariables names the environment variables that every copy of the server needs.
	RequiredVariables []string `json:"required_variables,omitempty"`
	// HasPatroni is set if the request has StopPatroni, and the replica has a member to stop.
	HasPatroni bool `json:"has_patroni,omitempty"`
	// Problems block the adoption. Each names its remedy.
	Problems []string `json:"problems,omitempty"`
}

// LogTail is a checksum of the WAL records that precede End.
type LogTail = domain.LogTail

// IncompleteDetachBlocker is the ReplicaStatus.Blocker of a replica on which a step of the detach has not succeeded.
const IncompleteDetachBlocker = "its detach is incomplete; run it again"

// LogComparison is the request and the reply of CompareLogs.
type LogComparison struct {
	// IsUnmatched is set by a standby whose own log no upstream has confirmed since it started.
	IsUnmatched bool   `json:"is_unmatched,omitempty"`
	Resource    string `json:"resource"`
	// Tail is that of the sender, and zero if it has no log.
	Tail LogTail `json:"tail,omitzero"`
	// HasDiverged is set in a reply if the caller's log has records that the other lacks.
	HasDiverged bool `json:"has_diverged,omitempty"`
	// HasPrimary is set in the reply of a replica that is or follows a primary.
	HasPrimary bool `json:"has_primary,omitempty"`
}

// DescribeServer returns a phrase that says what the agent has found.
func (i Inspection) DescribeServer() string {
	switch i.Server {
	case ServerPrimary, ServerStandby:
		return fmt.Sprintf("a running %s (version %s, pid %d)", i.Server, i.Version, i.PID)
	case ServerEmpty:
		return "no data"
	case ServerStopped:
		return "the data of a stopped server"
	default:
		return "a server or directory that cannot be inspected"
	}
}

// ListRestartSettings returns the names of the settings that need a restart.
func (i Inspection) ListRestartSettings() (names []string) {
	for _, change := range i.Changes {
		if change.Effect == EffectRestart {
			names = append(names, change.Name)
		}
	}
	return names
}

// InspectReplicaRequest is the request of InspectReplica.
type InspectReplicaRequest struct {
	Resource string `json:"resource"`
	// Primary, if set, is the server that the replica must be able to follow.
	Primary *Inspection `json:"primary,omitempty"`
	// LogTails is keyed by agent. The agent of Primary compares each with its own log.
	LogTails map[string]LogTail `json:"log_tails,omitempty"`
	// StopPatroni is that of the AdoptRequest.
	StopPatroni bool `json:"stop_patroni,omitempty"`
}

// AdoptRequest is the request of Adopt.
type AdoptRequest struct {
	Resource     string `json:"resource"`
	DryRun       bool   `json:"dry_run,omitempty"`
	AllowRestart bool   `json:"allow_restart,omitempty"`
	// StopPatroni pauses and stops the Patroni members of the replicas, once no other problem remains.
	StopPatroni bool `json:"stop_patroni,omitempty"`
}

// AdoptionPlan is the response of Adopt. Nothing has changed if it has Problems.
type AdoptionPlan struct {
	Resource string `json:"resource"`
	// Primary is the agent of the running primary, if there is one to attach to.
	Primary string `json:"primary,omitempty"`
	// StoppedPrimary is otherwise the agent of the stopped server that holds the only copy, if there is one.
	StoppedPrimary string       `json:"stopped_primary,omitempty"`
	Replicas       []Inspection `json:"replicas"`
	Problems       []string     `json:"problems,omitempty"`
}

// AdoptReplicaRequest is the request of AdoptReplica.
type AdoptReplicaRequest struct {
	AdoptRequest
	Primary string `json:"primary,omitempty"`
	// StoppedPrimary is that of the AdoptionPlan.
	StoppedPrimary string `json:"stopped_primary,omitempty"`
	// Takeovers are the marks of each site, which outlast the adoption.
	Takeovers map[domain.Site]ownership.Takeovers `json:"takeovers,omitempty"`
	// MinEpoch exceeds the epochs that either site has used before a detach. A proxy never returns to a lower one.
	MinEpoch domain.Epoch `json:"min_epoch,omitempty"`
	// IsFinalized is set if the source site is closed, and IsFinalizedAlone if the resource's batch is finalized.
	IsFinalized      bool `json:"finalized,omitempty"`
	IsFinalizedAlone bool `json:"finalized_alone,omitempty"`
	// Slots are the replication slots that the adopted standbys stop using.
	Slots []string `json:"slots,omitempty"`
}

// DetachRequest is the request of Detach.
type DetachRequest struct {
	Resource string `json:"resource"`
	DryRun   bool   `json:"dry_run,omitempty"`
	// StandbyUpstream is the primary_conninfo, or Redis's host:port, with which the standbys of the owning
	// site keep replicating.
	StandbyUpstream string `json:"standby_upstream,omitempty"`
	// TransactionTimeout is the wait for the transactions that the detach would close. It is then declined, unless TerminateSessions is set.
	TransactionTimeout time.Duration `json:"transaction_timeout,omitempty"`
	TerminateSessions  bool          `json:"terminate_sessions,omitempty"`
	// StartPatroni hands the running servers of a PostgreSQL to Patroni after the detach.
	StartPatroni bool `json:"start_patroni,omitempty"`
}

// DetachStep is a part of a detach.
type DetachStep string

// The steps, in order.
const (
	// DetachPlan changes nothing.
	DetachPlan DetachStep = "plan"
	// DetachRelease marks the site's record as detached, and gives the server back.
	DetachRelease DetachStep = "release"
	// DetachConfirm makes a released primary writable if its original synchronous standbys stay away.
	DetachConfirm DetachStep = "confirm"
)

// DetachPreparation is an addition to DetachPlan that changes nothing durable.
type DetachPreparation string

// The preparations.
const (
	// DetachAdmitReaders makes the primary serve the read-only addresses.
	DetachAdmitReaders DetachPreparation = "admit_readers"
	// DetachAwaitSessions waits until a standby has no reader, or until a primary that has to restart has no long transaction.
	DetachAwaitSessions DetachPreparation = "await_sessions"
	// DetachCancel returns the readers to the standbys.
	DetachCancel DetachPreparation = "cancel"
)

// DetachReplicaRequest is the request of DetachReplica.
type DetachReplicaRequest struct {
	DetachRequest
	Step        DetachStep        `json:"step"`
	Preparation DetachPreparation `json:"preparation,omitempty"`
	// Primary is the agent that keeps the writable server. DetachPlan does not need it.
	Primary string `json:"primary,omitempty"`
	// MarksRecord, with DetachPlan, makes a replica of the following site record that the owner's wait for it may end. Release 8fd8432b ignores it.
	MarksRecord bool `json:"marks_record,omitempty"`
	// IsFollowerRecordDetached is set once that has succeeded.
	IsFollowerRecordDetached bool `json:"follower_record_detached,omitempty"`
}

// DetachedReplica says what a detach does, or has done, to one replica.
type DetachedReplica struct {
	Agent string      `json:"agent"`
	Site  domain.Site `json:"site"`
	// Primary is the agent that keeps the writable server, if this agent knows it.
	Primary string `json:"primary,omitempty"`
	// Epoch is the last epoch of the agent's site, in the reply to DetachPlan. Release 8fd8432b omits it.
	Epoch   domain.Epoch `json:"epoch,omitempty"`
	Address string       `json:"address,omitempty"`
	Outcome string       `json:"outcome,omitempty"`
	// WaitsForBothSites, in the reply to DetachPlan, is that of the site's record. IsRecordDetached answers MarksRecord.
	WaitsForBothSites bool `json:"waits_for_both_sites,omitempty"`
	IsRecordDetached  bool `json:"record_detached,omitempty"`
	// Blocker names the sessions that have outlasted DetachAwaitSessions.
	Blocker string `json:"blocker,omitempty"`
	// Error is set if the agent is unreachable or has failed.
	Error string `json:"error,omitempty"`
	// HasRefused is set if Error is the reply of an agent whose site is not closed.
	HasRefused bool `json:"refused,omitempty"`
}

// DetachResult is the response of Detach. Nothing has changed if it has a Problem.
type DetachResult struct {
	Resource string            `json:"resource"`
	Replicas []DetachedReplica `json:"replicas"`
	Problem  string            `json:"problem,omitempty"`
	// IsHandedBack and PatroniError are the outcome of StartPatroni.
	IsHandedBack bool   `json:"handed_back,omitempty"`
	PatroniError string `json:"patroni_error,omitempty"`
}

// GetPrimary needs a result without a Problem.
func (r *DetachResult) GetPrimary() DetachedReplica {
	return r.Replicas[slices.IndexFunc(r.Replicas, func(replica DetachedReplica) bool { return replica.Primary == replica.Agent })]
}

// FindFailedSite returns the site of an agent whose failure leaves the detach incomplete, or "".
func (r *DetachResult) FindFailedSite() domain.Site {
	for _, replica := range r.Replicas {
		// The other site may be switched off for good. Its replicas can never become writable.
		if replica.HasRefused || replica.Error != "" && replica.Site == r.GetPrimary().Site {
			return replica.Site
		}
	}
	return ""
}

// DirectAccess says whether clients may bypass the proxies.
type DirectAccess string

// The values of DirectAccess. Unless it is set, access closes once the target site owns the resource.
const (
	DirectAccessOpen   DirectAccess = "open"
	DirectAccessClosed DirectAccess = "closed"
)

// OnboardRequest is the request of Onboard and OnboardReplica.
type OnboardRequest struct {
	Resource string       `json:"resource"`
	Access   DirectAccess `json:"access,omitempty"`
}

// OnboardResult is the response of Onboard and OnboardReplica.
type OnboardResult struct {
	Resource string `json:"resource"`
	// Access is closed if it is closed on every replica that has answered.
	Access  DirectAccess   `json:"direct_access"`
	Clients []DirectClient `json:"clients"`
	// Failures name the agents that have not answered.
	Failures []string `json:"failures,omitempty"`
}

// DirectClient is a group of connections that have bypassed the proxies.
type DirectClient struct {
	Agent string `json:"agent"`
	// Address is the client's IP address, or "local" for a Unix socket.
	Address         string    `json:"address"`
	User            string    `json:"user"`
	Application     string    `json:"application"`
	ConnectionCount int       `json:"connection_count"`
	LastSeen        time.Time `json:"last_seen"`
	// IsAllowed is set if the inventory names the client.
	IsAllowed bool `json:"allowed"`
	// IsBlocking is set if the client keeps direct access from closing.
	IsBlocking bool `json:"blocking"`
}
