package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// CommandKind selects what a Command does.
type CommandKind string

// The command kinds.
const (
	CommandApply         CommandKind = "apply"
	CommandAdvance       CommandKind = "advance"
	CommandRollback      CommandKind = "rollback"
	CommandHandoff       CommandKind = "handoff"
	CommandMoveControl   CommandKind = "move_control"
	CommandConfirm       CommandKind = "confirm"
	CommandPause         CommandKind = "pause"
	CommandResume        CommandKind = "resume"
	CommandAbort         CommandKind = "abort"
	CommandRehearse      CommandKind = "rehearse"
	CommandEndRehearsal  CommandKind = "end_rehearsal"
	CommandFinalize      CommandKind = "finalize"
	CommandTakeover      CommandKind = "takeover"
	CommandOpenSite      CommandKind = "open_site"
	CommandRejoinSite    CommandKind = "rejoin_site"
	CommandFinalizeBatch CommandKind = "finalize_batch"
)

// Mode says why no advance may take its next step. It is empty while they may.
type Mode string

// The modes.
const (
	ModePaused  Mode = "paused"
	ModeAborted Mode = "aborted"
)

// Command is an operator's order. Each kind reads only the fields that it needs.
type Command struct {
	// ID identifies the command across retries. The client package generates it.
	ID       string       `json:"id"`
	Kind     CommandKind  `json:"kind"`
	Plan     *domain.Plan `json:"plan,omitempty"`
	Batch    string       `json:"batch,omitempty"`
	Resource string       `json:"resource,omitempty"`
	// Weight is the final weight. If nil, it is the next stage for an advance and 0 for a rollback.
	Weight *domain.Weight `json:"weight,omitempty"`
	// Weights maps each batch of a confirmation to its weight.
	Weights map[string]domain.Weight `json:"weights,omitempty"`
	// Site is the destination of a resource or of the migration state, or the lost site of a takeover.
	Site         domain.Site `json:"site,omitempty"`
	DryRun       bool        `json:"dry_run,omitempty"`
	SkipAnalysis bool        `json:"skip_analysis,omitempty"`
	// TerminateSessions lets a handoff close the sessions that would block it.
	TerminateSessions bool `json:"terminate_sessions,omitempty"`
	// TransactionTimeout is how long a handoff waits for long transactions, with writes flowing. If nil, a default applies.
	TransactionTimeout *time.Duration `json:"transaction_timeout,omitempty"`
	// Duration is the length of a rehearsal.
	Duration time.Duration `json:"duration,omitempty"`
	// ContinuesMigration is set on each advance of `migrate` but the first. An abort ends these.
	ContinuesMigration bool `json:"continues_migration,omitempty"`
	// Force lets Site take the migration state without a release from an unreachable home site.
	Force bool `json:"force,omitempty"`
	// StartsJobs states, with Force, that the other site runs no job.
	StartsJobs bool `json:"starts_jobs,omitempty"`
	// IsStatelessOnly limits a takeover to the routing of the services.
	IsStatelessOnly bool `json:"stateless_only,omitempty"`
	// AcceptsOutage lets a rollback run although it would make working calls fail.
	AcceptsOutage bool `json:"accepts_outage,omitempty"`
	// ThrottlesWrites lets a rollback slow the clients of a resource whose stream lags, beyond its stall limit.
	ThrottlesWrites bool `json:"throttles_writes,omitempty"`
	// OverridesFreeze lets the command's steps start during a freeze and outside the change windows. It needs a Reason.
	OverridesFreeze bool `json:"overrides_freeze,omitempty"`
	// KeepsPause is set by the control node on the abort of a caller who may not resume the migration.
	KeepsPause bool `json:"keeps_pause,omitempty"`
	// IsAcceptedElsewhere is set by the client once one site has accepted a rollback, which shows that the source site is alive.
	IsAcceptedElsewhere bool `json:"is_accepted_elsewhere,omitempty"`
	// ConfirmedResources, unless nil, lists the only resources that a rollback may hand over.
	ConfirmedResources []string `json:"confirmed_resources,omitzero"`
	// MovedMembers states, for a finalize, which of Closing.UnmanagedMembers no longer need the source site.
	MovedMembers []string `json:"moved_members,omitempty"`
	// BatchDigest, if set, declines an advance unless it is the current BatchStatus.Digest.
	BatchDigest string `json:"batch_digest,omitempty"`
	// ApprovedActor turns the command into the approval that this operator runs it.
	ApprovedActor string `json:"approved_actor,omitempty"`
	Attribution
}

// AllowsReturnOf reports whether the command may hand resource back.
func (c Command) AllowsReturnOf(resource string) bool {
	return c.Kind != CommandRollback || c.ConfirmedResources == nil || slices.Contains(c.ConfirmedResources, resource)
}

// SubmitCommandRequest is the request of SubmitCommand.
type SubmitCommandRequest struct {
	Command Command `json:"command"`
	// IsForwarded is set by the other site, and prevents a second forwarding.
	IsForwarded bool `json:"is_forwarded,omitempty"`
	// Age is the time since the client first sent the command, and 0 in that first request.
	Age time.Duration `json:"age,omitempty"`
}

// GetProgressRequest is the request of GetProgress.
type GetProgressRequest struct {
	CommandID string `json:"command_id"`
	// AfterSequence omits the events that the caller has already received.
	AfterSequence uint64 `json:"after_sequence,omitempty"`
}

// Progress is one site's knowledge of a command.
type Progress struct {
	// Result has an empty Outcome while the command runs.
	Result CommandResult `json:"result"`
	Events []Event       `json:"events,omitempty"`
	// Blocker says what a running command is waiting for.
	Blocker string `json:"blocker,omitempty"`
	// IsStalled is set while a rollback or an undo cannot proceed. It retries without a timeout.
	IsStalled bool `json:"is_stalled,omitempty"`
	IsLinkUp  bool `json:"is_link_up"`
	// IsHome is set if the answering site writes the migration state.
	IsHome bool `json:"is_home"`
}

// CommandOutcome says how a command ended.
type CommandOutcome string

// The command outcomes.
const (
	CommandDone CommandOutcome = "done"
	// CommandDeclined means that nothing changed.
	CommandDeclined CommandOutcome = "declined"
	// CommandAborted means that the command's changes were rolled back.
	CommandAborted CommandOutcome = "aborted"
	// CommandIncomplete means that the command stopped at a blocker.
	CommandIncomplete CommandOutcome = "incomplete"
)

// CommandResult reports what a command did. Durations are encoded in nanoseconds.
type CommandResult struct {
	Kind       CommandKind    `json:"kind"`
	Batch      string         `json:"batch,omitempty"`
	Resource   string         `json:"resource,omitempty"`
	DryRun     bool           `json:"dry_run,omitempty"`
	Outcome    CommandOutcome `json:"outcome,omitempty"`
	Reason     string         `json:"reason,omitempty"`
	NextAction string         `json:"next_action,omitempty"`
	// IsHarmful is set on a rollback that was declined because it lacks AcceptsOutage.
	IsHarmful bool `json:"harmful,omitempty"`
	// Weight is the batch's weight after the command.
	Weight   *domain.Weight  `json:"weight,omitempty"`
	Handoffs []HandoffReport `json:"handoffs,omitempty"`
	Analyses []Analysis      `json:"analyses,omitempty"`
	// UnroutedSites are the sites that have not acknowledged the last weight change.
	UnroutedSites []domain.Site `json:"unrouted_sites,omitempty"`
	// RoutingDuration is the time from the last weight change to its acknowledgement.
	RoutingDuration time.Duration `json:"routing_duration,omitempty"`
	// OwnershipDuration is the time from the start of the last cutover, rollback or undo until every
	// resource was at its destination.
	OwnershipDuration time.Duration `json:"ownership_duration,omitempty"`
	Warnings          []string      `json:"warnings,omitempty"`
	// LostData names what the handoffs have lost. It makes the outcome CommandIncomplete.
	LostData []string `json:"lost_data,omitempty"`
	// Takeover is set by a takeover, and DivergentCopies by the commands for the lost site's return.
	Takeover        *TakeoverReport `json:"takeover,omitempty"`
	DivergentCopies []DivergentCopy `json:"divergent_copies,omitempty"`
}

// HasUnrestoredRouting reports whether the command has rolled a weight back, and a site has not acknowledged that.
func (r CommandResult) HasUnrestoredRouting() bool {
	return len(r.UnroutedSites) > 0 && (r.Outcome == CommandAborted || r.Outcome == CommandDone && r.Kind == CommandRollback)
}

// MarkUnrestored returns the incomplete result of a command that HasUnrestoredRouting.
func (r CommandResult) MarkUnrestored() CommandResult {
	reason := fmt.Sprintf("sites %v have not restored their routing", r.UnroutedSites)
	if r.Outcome == CommandAborted {
		reason += " after the command was aborted: " + r.Reason
	}
	r.Outcome, r.Reason = CommandIncomplete, reason
	r.NextAction = fmt.Sprintf("restore the link and the nodes that `siteshift status` lists, and the routing follows by itself; "+
		"during a cut, run `siteshift batch rollback %s --to %d` from a machine that reaches both sites", r.Batch, *cmp.Or(r.Weight, new(domain.Weight)))
	return r
}

// GetError returns nil if the command is done, and otherwise its outcome, reason and next action.
func (r CommandResult) GetError() error {
	switch {
	case r.Outcome == CommandDone:
		return nil
	case r.NextAction == "":
		return fmt.Errorf("%s %s: %s", r.Kind, r.Outcome, r.Reason)
	default:
		return fmt.Errorf("%s %s: %s; next action: %s", r.Kind, r.Outcome, r.Reason, r.NextAction)
	}
}

// HandoffReport is the result of one order to an agent.
type HandoffReport struct {
	Resource    string      `json:"resource"`
	Destination domain.Site `json:"destination"`
	ownership.HandoffResult
}

// Event is an entry of the audit log.
type Event struct {
	Sequence    uint64         `json:"sequence"`
	Time        time.Time      `json:"time"`
	OperationID string         `json:"operation_id,omitempty"`
	Message     string         `json:"message"`
	Handoff     *HandoffReport `json:"handoff,omitempty"`
	Analysis    *Analysis      `json:"analysis,omitempty"`
	// Notice is set if the owners of the operation's batch are told of the event. Site has then written it.
	Notice Notice      `json:"notice,omitempty"`
	Site   domain.Site `json:"site,omitempty"`
	// Attribution is set if it differs from that of the operation.
	Attribution
}

// GetStatusRequest is the request of GetStatus.
type GetStatusRequest struct {
	IncludeAuditLog bool `json:"include_audit_log,omitempty"`
	IncludeClosing  bool `json:"include_closing,omitempty"`
	IncludeOverview bool `json:"include_overview,omitempty"`
	IncludePlan     bool `json:"include_plan,omitempty"`
	IsForwarded     bool `json:"is_forwarded,omitempty"`
}

// Status is the state of the migration.
type Status struct {
	// Batches are in plan order, and Resources in inventory order.
	Batches   []BatchStatus    `json:"batches"`
	Resources []ResourceStatus `json:"resources"`
	// Stages is set if the inventory replaces the default ones.
	Stages []domain.Weight `json:"stages,omitempty"`
	// Problems lists what needs an operator, worst first.
	Problems []Problem `json:"problems"`
	// Sites has the source site, unless that is closed, and then the target site.
	Sites []SiteStatus `json:"sites"`
	// Site is the site that answered, and HomeSite the one that writes the migration state.
	Site     domain.Site `json:"site"`
	HomeSite domain.Site `json:"home_site"`
	IsLinkUp bool        `json:"link_up"`
	Mode     Mode        `json:"mode,omitempty"`
	// AbortID is the command id of the last abort. It is empty if release d60c6e8 has stored that abort.
	AbortID string `json:"abort_id,omitempty"`
	// IsSourceRefusing is set during a rehearsal, and IsFinalized once the source site is closed.
	IsSourceRefusing  bool             `json:"source_dark,omitempty"`
	IsFinalized       bool             `json:"finalized,omitempty"`
	Jobs              []JobStatus      `json:"jobs,omitempty"`
	ExternalResources []ExternalStatus `json:"external_resources,omitempty"`
	Closing           *Closing         `json:"closing,omitempty"`
	// Takeover is set while a site that was taken over has not rejoined.
	Takeover *TakeoverReport `json:"takeover,omitempty"`
	// ConfirmationAction is set while the weights are unconfirmed, after the loss of both stores. It says how to confirm them.
	ConfirmationAction string `json:"confirmation_action,omitempty"`
	// Blocker says why no site can write the migration state.
	Blocker  string       `json:"blocker,omitempty"`
	AuditLog []Event      `json:"audit_log,omitempty"`
	Plan     *domain.Plan `json:"plan,omitempty"`
	Overview *Overview    `json:"overview,omitempty"`
	// UnavailableControls names the control nodes that could not read their site store for the
	// answering node: they are down, cut off from it, without a quorum, or still rejoining.
	UnavailableControls []string         `json:"unavailable_controls,omitempty"`
	DroppedBaggage      []DroppedBaggage `json:"dropped_baggage,omitempty"`
}

// BatchState summarizes a batch's weight, ownership and running operation.
type BatchState string

// The batch states.
const (
	BatchPending     BatchState = "pending"
	BatchShifting    BatchState = "shifting"
	BatchCuttingOver BatchState = "cutting_over"
	BatchMoved       BatchState = "moved"
	BatchRollingBack BatchState = "rolling_back"
	BatchFinalized   BatchState = "finalized"
	// BatchSplit means that a resource is not at the site that the batch's weight implies.
	BatchSplit BatchState = "split"
)

// BatchStatus describes one batch.
type BatchStatus struct {
	Name   string        `json:"name"`
	Weight domain.Weight `json:"weight"`
	State  BatchState    `json:"state"`
	// RaisedAt is the time of the last increase of Weight, if that is known.
	RaisedAt time.Time `json:"raised_at,omitzero"`
	// Digest changes with the batch's weight and members, and with the owners of its resources.
	Digest string `json:"digest,omitempty"`
	// IsReversible is set if nothing is known that would keep a rollback to 0 from completing now.
	IsReversible        bool     `json:"reversible"`
	IrreversibleReasons []string `json:"irreversible_reasons,omitempty"`
	// IsRejoining is set if the batch is irreversible only because of resources that are rejoining.
	IsRejoining bool `json:"rejoining,omitempty"`
	// EffectiveWeight is the percentage of calls that the target site served since the last routing
	// change. It is nil if there was no call, or if one site's calls are unknown.
	EffectiveWeight       *float64 `json:"effective_weight,omitempty"`
	EffectiveWeightReason string   `json:"effective_weight_reason,omitempty"`
	// SiteWeights holds the weight that each site has acknowledged. It lacks a site whose weight is unknown.
	SiteWeights   map[domain.Site]domain.Weight `json:"site_weights"`
	RecentTraffic RecentTraffic                 `json:"recent_traffic,omitzero"`
	// RollbackHazard says why a rollback would make working calls fail.
	RollbackHazard string `json:"rollback_hazard,omitempty"`
	// RollbackCause is the failed analysis that rolled the batch back, until the next advance or rollback.
	RollbackCause     string `json:"rollback_cause,omitempty"`
	HasRunningCommand bool   `json:"has_running_command,omitempty"`
	// CapacityProblems would decline the next step. Only the forecast reads them, on the node that has built the status.
	CapacityProblems []string `json:"-"`
	BatchRouting
	Resources  []string `json:"resources,omitempty"`
	Blocker    string   `json:"blocker,omitempty"`
	NextAction string   `json:"next_action,omitempty"`
}

// ResourceStatus describes one resource.
type ResourceStatus struct {
	Name  string              `json:"name"`
	Kind  domain.ResourceKind `json:"kind"`
	Owner domain.Site         `json:"owner"`
	Epoch domain.Epoch        `json:"epoch"`
	// Primary is the agent that accepts writes. It is empty during an election.
	Primary             string          `json:"primary"`
	ReplicaCount        int             `json:"replica_count"`
	HealthyReplicaCount int             `json:"healthy_replica_count"`
	Replicas            []ReplicaStatus `json:"replicas,omitempty"`
	Blockers            []string        `json:"blockers,omitempty"`
	Condition           Condition       `json:"condition"`
	// IsCache is set for a Redis whose writes wait for no standby.
	IsCache bool `json:"cache,omitempty"`
	// ReadReplicas count in no other field but Blockers.
	ReadReplicas []ReplicaStatus `json:"read_replicas,omitempty"`
	// UnreachableAgents have a replica that Replicas lacks.
	UnreachableAgents []string `json:"unreachable_agents,omitempty"`
	// IsFinalized is set once the source site has no copy. Its replicas then count in no field.
	IsFinalized bool `json:"finalized,omitempty"`
	// IsReleased is set while the owner awaits the other site's verdict on a handoff.
	IsReleased bool `json:"released,omitempty"`
	// IsRejoining is set in the first seconds after a handoff, until the former owner's replicas follow
	// the new one. Blockers then omits theirs.
	IsRejoining bool `json:"rejoining,omitempty"`
}

// GetUnmanagedState returns ManagementObserved or ManagementDetached if none of the agents that answered
// manages the resource, and otherwise "".
func (r ResourceStatus) GetUnmanagedState() (state ManagementState) {
	for _, replica := range r.Replicas {
		if replica.Management != ManagementObserved && replica.Management != ManagementDetached {
			return ""
		}
		state = r.Replicas[0].Management
	}
	return state
}
