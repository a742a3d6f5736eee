package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// FormatVersion is the version of the stored and mirrored state.
const FormatVersion = 1

// Version orders migration states. Epoch increases when the writer changes; it is odd while the
// source site is the home and even while the target site is, so two sites never share one.
type Version struct {
	Epoch   uint64 `json:"epoch"`
	Counter uint64 `json:"counter"`
}

// Compare orders versions by epoch, then by counter.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Counter, other.Counter))
}

// SiteState is what one site stores. The zero value is the state of an empty store.
type SiteState struct {
	FormatVersion int   `json:"format_version"`
	Migration     State `json:"migration"`
	// HasHeardPeer is set once the site has compared Migration with the other site's copy. Until then
	// the store may be empty or restored, and the site writes nothing to Migration.
	HasHeardPeer bool `json:"has_heard_peer"`
	// RestoreID identifies the last restore from a backup that HasHeardPeer accounts for.
	RestoreID string `json:"restore_id,omitempty"`
	// RoutingVersion increases whenever the plan or a result of GetWeights changes.
	RoutingVersion uint64 `json:"routing_version"`
	// LocalRollbacks are the rollback commands that this site accepted and that Migration does not
	// contain yet. They limit this site's weights.
	LocalRollbacks []api.Command `json:"local_rollbacks,omitempty"`
	// UnverifiedRollbackIDs names the LocalRollbacks that the site accepted after a restore, and before it
	// was verified. It is replaced, and never modified.
	UnverifiedRollbackIDs []string `json:"unverified_rollback_ids,omitempty"`
	// TakeoverApproval is stored outside Migration, whose writer may be the lost site.
	TakeoverApproval Approval `json:"takeover_approval,omitzero"`
}

// State is the migration state, which the home site writes and the other site mirrors.
type State struct {
	Version Version      `json:"version"`
	Plan    *domain.Plan `json:"plan,omitempty"`
	// ConfirmedVersion is the last version that a preflight found mirrored. Every local rollback that was
	// accepted under an earlier version has been executed.
	ConfirmedVersion Version `json:"confirmed_version,omitzero"`
	// Affinity corrects the affinity rules of Plan. The slice is immutable, and a new plan clears it.
	Affinity []domain.AffinityCorrection `json:"affinity,omitempty"`
	// Batches has an entry for each batch of Plan.
	Batches    map[string]Batch  `json:"batches,omitempty"`
	Generation domain.Generation `json:"generation"`
	Mode       api.Mode          `json:"mode,omitempty"`
	// IsAbortPending is set if an abort has kept the pause. A resume then leaves Mode aborted.
	IsAbortPending bool `json:"is_abort_pending,omitempty"`
	// AbortID is the command id of the last abort. Release d60c6e8 omits it.
	AbortID string `json:"abort_id,omitempty"`
	// IsUnconfirmed is set from the loss of both stores until an operator has stated the weight of every batch.
	// ConfirmedBatches are those that have been rolled back meanwhile. The slice is immutable.
	IsUnconfirmed    bool     `json:"is_unconfirmed,omitempty"`
	ConfirmedBatches []string `json:"confirmed_batches,omitempty"`
	// MinJobEpoch exceeds every epoch of a job that a restored state may lack.
	MinJobEpoch domain.Epoch `json:"min_job_epoch,omitempty"`
	// IsFinalized is never cleared.
	IsFinalized bool `json:"is_finalized,omitempty"`
	// FinalizedBatches names the batches that were finalized singly, in order. It is replaced, and never shrinks.
	FinalizedBatches []string `json:"finalized_batches,omitempty"`
	// ReportedFinalizedBatches are those that the proxies have reported to an unconfirmed state. It is replaced.
	ReportedFinalizedBatches []string `json:"reported_finalized_batches,omitempty"`
	// SeizedFinalization is replaced, and never modified.
	SeizedFinalization *SeizedFinalization `json:"seized_finalization,omitempty"`
	// TakeoverVersion is the state that has committed the last takeover, also one of stateless services.
	TakeoverVersion Version       `json:"takeover_version,omitzero"`
	Takeover        *SiteTakeover `json:"takeover,omitempty"`
	// Hooks has an entry for each batch with an applied hook. HookSequence counts the hook calls.
	Hooks        map[string]HookState `json:"hooks,omitempty"`
	HookSequence uint64               `json:"hook_sequence,omitempty"`
	// Jobs has an entry for each job that the home site has seen.
	Jobs map[string]JobState `json:"jobs,omitempty"`
	// Externals has an entry for each external resource that a command has checked.
	Externals map[string]ExternalState `json:"externals,omitempty"`
	// Trials has an entry for each batch whose current stage has had a trial.
	Trials map[string]TrialState `json:"trials,omitempty"`
	// Baselines holds the immutable Operation.Baseline of each batch whose watch has ended without a verdict.
	Baselines map[string]map[string]api.CallSample `json:"baselines,omitempty"`
	// Operations holds the running operations and the most recently finished ones, oldest first.
	Operations []Operation `json:"operations,omitempty"`
	AuditLog   []api.Event `json:"audit_log,omitempty"`
	// RecentHolds outlasts the audit log, which one dry run of a migration can fill. It is replaced, and
	// never modified.
	RecentHolds []MeasuredHold `json:"recent_holds,omitempty"`
	// Approvals is replaced, and never modified.
	Approvals []Approval `json:"approvals,omitempty"`
}

// Batch is the stage of one batch.
type Batch struct {
	Weight domain.Weight `json:"weight"`
	// RaisedRoutingVersion is the home site's SiteState.RoutingVersion at the last increase of Weight. It is 0 at weight 0, and in earlier releases.
	RaisedRoutingVersion uint64 `json:"raised_routing_version,omitempty"`
	// NeedsAnalysis is set while the analysis of Weight has neither passed nor been skipped.
	NeedsAnalysis bool `json:"needs_analysis,omitempty"`
	// JobSite keeps the batch's jobs where a takeover of the stateless services has left them, until its next cutover or rollback.
	JobSite domain.Site `json:"job_site,omitempty"`
	// IsReturning is set from the start of a rollback or an undo until the source site owns the batch's
	// resources, or until one of them is ordered to the target site again.
	IsReturning bool `json:"is_returning,omitempty"`
	// RollbackCause is the failed analysis that rolled the batch back. The next change of weight clears it.
	RollbackCause string `json:"rollback_cause,omitempty"`
	// Blocker and NextAction come from the last operation, if that ended incomplete or failed its analysis.
	Blocker    string `json:"blocker,omitempty"`
	NextAction string `json:"next_action,omitempty"`
	Repeat     Repeat `json:"repeat,omitzero"`
}

// Phase is the step that an operation is in.
type Phase string

// The phases.
const (
	// PhasePreflight waits for the other site, before anything changes.
	PhasePreflight Phase = "preflight"
	// PhaseDriftCheck waits for recent traffic to be compared with the plan, before a step of an advance.
	PhaseDriftCheck Phase = "drift_check"
	// PhaseReadiness waits for capacity before a step, and for the lag to fall before a cutover.
	PhaseReadiness Phase = "readiness"
	// PhaseQueued waits for the operation of another batch, before a step of an advance.
	PhaseQueued Phase = "queued"
	// PhasePaused waits for a resume, before a step of an advance.
	PhasePaused Phase = "paused"
	// PhaseHooks waits for the hooks before or after a step.
	PhaseHooks Phase = "hooks"
	// PhaseJobs waits for the jobs to follow a cutover.
	PhaseJobs Phase = "jobs"
	// PhaseRouting waits for the proxies to acknowledge a plan or a weight.
	PhaseRouting Phase = "routing"
	// PhaseAnalysis observes the traffic at one stage.
	PhaseAnalysis Phase = "analysis"
	// PhaseExternals hands the external resources over, before PhaseCutover.
	PhaseExternals Phase = "externals"
	// PhaseCutover hands resources over, with a limited number of attempts.
	PhaseCutover Phase = "cutover"
	// PhaseReturn restores routing and ownership, and retries until both are back.
	PhaseReturn Phase = "return"
	// PhaseReleased waits for the new home site to accept the migration state.
	PhaseReleased Phase = "released"
	// PhaseRehearsal lasts for as long as the source site's proxies refuse all traffic.
	PhaseRehearsal Phase = "dark"
	// PhaseFence precedes the commit point of a finalize, and PhaseFinalize follows it.
	PhaseFence    Phase = "fence"
	PhaseFinalize Phase = "finalize"
	// PhaseBatchFence and PhaseBatchFinalize are the same for one batch. Release cc449ca would close the whole site in PhaseFence.
	PhaseBatchFence    Phase = "batch_fence"
	PhaseBatchFinalize Phase = "batch_finalize"
	// PhaseFenceSite precedes the commit point of a takeover, and PhaseTakeover follows it.
	PhaseFenceSite Phase = "fence_site"
	PhaseTakeover  Phase = "takeover"
	// PhaseLostSite waits for the records to open the lost site, or to let it rejoin.
	PhaseLostSite Phase = "lost_site"
	// PhaseFinished is final.
	PhaseFinished Phase = "finished"
)

// Operation is the execution of one command.
type Operation struct {
	// Command has no Plan, and its Weight is resolved.
	Command api.Command `json:"command"`
	// AttachedIDs are the later commands that share this operation's result.
	AttachedIDs []string `json:"attached_ids,omitempty"`
	Phase       Phase    `json:"phase"`
	// QueuedFor is the phase that PhaseQueued precedes.
	QueuedFor Phase `json:"queued_for,omitempty"`
	// SiblingIDs are the rollbacks of the other batches that an abort has started.
	SiblingIDs []string `json:"sibling_ids,omitempty"`
	// ClockID names the clock of PhaseStartedAt, RoutedAt and the times in Transfers.
	ClockID        string    `json:"clock_id"`
	PhaseStartedAt time.Time `json:"phase_started_at"`
	// PhaseWallTime and RoutedWallTime are the same instants on the wall clock, for reports.
	PhaseWallTime  time.Time `json:"phase_wall_time"`
	RoutedWallTime time.Time `json:"routed_wall_time,omitzero"`
	// Resources are the resources that the operation may hand over.
	Resources []string `json:"resources,omitempty"`
	// Initial is the batch before the operation. An undo restores it.
	Initial Batch `json:"initial,omitzero"`
	// CheckedWeight is the highest stage whose drift check has ended.
	CheckedWeight domain.Weight `json:"checked_weight,omitempty"`
	// ReadyWeight is the highest stage whose PhaseReadiness has ended.
	ReadyWeight domain.Weight `json:"ready_weight,omitempty"`
	// LagBytes is the lag at its last decrease in PhaseReadiness.
	LagBytes uint64 `json:"lag_bytes,omitempty"`
	// HookLevel is the number of hook stages that the advance has reached, and HookSequence its last call.
	HookLevel      int    `json:"hook_level,omitempty"`
	HookSequence   uint64 `json:"hook_sequence,omitempty"`
	HasAwaitedJobs bool   `json:"has_awaited_jobs,omitempty"`
	// FenceTermID is the leader's term that has started the call of PhaseFenceSite.
	FenceTermID string `json:"fence_term_id,omitempty"`
	// HasPassedExternals is set once a dry run has checked the external resources.
	HasPassedExternals bool `json:"has_passed_externals,omitempty"`
	// AnalyzedWeight is the last stage that the operation has analyzed.
	AnalyzedWeight domain.Weight `json:"analyzed_weight,omitempty"`
	// SlowdownStarts is the state of canary.CompareLatency. It is replaced, and never modified.
	SlowdownStarts map[string]time.Time `json:"slowdown_starts,omitempty"`
	// Baseline holds the source site's strata before the cutover.
	Baseline map[string]api.CallSample `json:"baseline,omitempty"`
	Wait     Wait                      `json:"wait,omitzero"`
	// HasEffect is set once the operation has changed a weight or may have held a write.
	HasEffect        bool `json:"has_effect,omitempty"`
	HasChangedWeight bool `json:"has_changed_weight,omitempty"`
	// RoutedVersion is the state that holds the operation's last routing change, made at RoutedAt.
	RoutedVersion Version           `json:"routed_version,omitzero"`
	RoutedAt      time.Time         `json:"routed_at,omitzero"`
	Generation    domain.Generation `json:"generation,omitempty"`
	Transfers     []Transfer        `json:"transfers,omitempty"`
	// TerminatesStragglers is set in a rollback, and not in an undo.
	TerminatesStragglers bool `json:"terminates_stragglers,omitempty"`
	// IsAbandoned is set when PhaseReturn has used up a stall limit, and only fences its orders.
	IsAbandoned bool `json:"is_abandoned,omitempty"`
	// RepeatNumber is the Repeat.Number of an automatic repeat.
	RepeatNumber int `json:"repeat_number,omitempty"`
	// PreemptedBy is the rollback that ended this operation.
	PreemptedBy string `json:"preempted_by,omitempty"`
	// FinishSequence is that of the event that ended the operation.
	FinishSequence uint64 `json:"finish_sequence,omitempty"`
	// Result omits the handoffs and analyses, which are in the audit log.
	Result api.CommandResult `json:"result"`
}

// Wait is what a phase is waiting for, as far as only the leader knows it.
type Wait struct {
	Reason string `json:"reason,omitempty"`
	// UpdateCount is the number of times that Reason was set, and UpdatedAt the last of them.
	UpdateCount int       `json:"update_count"`
	UpdatedAt   time.Time `json:"updated_at"`
}

// Transfer is the move of one resource to Destination within one phase.
type Transfer struct {
	Resource    string      `json:"resource"`
	Destination domain.Site `json:"destination"`
	// HasNoEarlierOrder is set in a rollback if every earlier operation on the resource has run to its end.
	HasNoEarlierOrder bool `json:"has_no_earlier_order,omitempty"`
	// Pending is the order whose result is not known yet. It is stored before it is sent.
	Pending      Order       `json:"pending,omitzero"`
	AttemptCount int         `json:"attempt_count,omitempty"`
	AbortCount   int         `json:"abort_count,omitempty"`
	RetryAt      time.Time   `json:"retry_at,omitzero"`
	Holds        HoldAccount `json:"holds,omitzero"`
	// FirstFailedAt is the end of the first attempt that has not waited for a long transaction, plus the later ones' waits for the batch.
	FirstFailedAt time.Time `json:"first_failed_at,omitzero"`
	// DeclinedSince is when the first declined attempt since the last election was ordered.
	DeclinedSince time.Time `json:"declined_since,omitzero"`
	// FailingSince is when the attempts began to fail in FailingEpoch of the origin.
	FailingSince time.Time    `json:"failing_since,omitzero"`
	FailingEpoch domain.Epoch `json:"failing_epoch,omitempty"`
	// OrderedEpoch is the origin's epoch at the last order.
	OrderedEpoch domain.Epoch `json:"ordered_epoch,omitempty"`
	// HasLongTransaction is that of the last result.
	HasLongTransaction bool `json:"has_long_transaction,omitempty"`
	// ArrivedAt is when the resource was seen at Destination, or when its dry run succeeded.
	ArrivedAt   time.Time `json:"arrived_at,omitzero"`
	LastFailure string    `json:"last_failure,omitempty"`
}

// GetWeights returns the weight of each batch at this site.
func (s SiteState) GetWeights() map[string]domain.Weight {
	weights := make(map[string]domain.Weight, len(s.Migration.Batches))
	for name, batch := range s.Migration.Batches {
		weights[name] = batch.Weight
	}
	for _, command := range s.LocalRollbacks {
		if weight, found := weights[command.Batch]; found && !s.Migration.hasFinalizedBatch(command.Batch) {
			weights[command.Batch] = min(weight, *command.Weight)
		}
	}
	return weights
}

// ListSteps returns api.Snapshot.Steps, with which one batch's steps do not restart the analysis of another.
func (s SiteState) ListSteps() (steps map[string]api.BatchStep) {
	for name, weight := range s.GetWeights() {
		if batch := s.Migration.Batches[name]; weight > 0 && (weight < fullWeight || batch.NeedsAnalysis) {
			if steps == nil {
				steps = map[string]api.BatchStep{}
			}
			steps[name] = api.BatchStep{Weight: weight, RaisedRoutingVersion: batch.RaisedRoutingVersion}
		}
	}
	return steps
}

// ListFences returns the generation to which each resource's record at this site must be raised.
func (s SiteState) ListFences() map[string]domain.Generation {
	fences := map[string]domain.Generation{}
	for _, operation := range s.Migration.Operations {
		for _, transfer := range operation.Transfers {
			fences[transfer.Resource] = max(fences[transfer.Resource], operation.Generation)
		}
	}
	return fences
}

// clone returns a copy that a change may modify. The plan and the logged events are immutable.
func (s State) clone() State {
	s.Batches, s.AuditLog, s.Operations = maps.Clone(s.Batches), slices.Clip(s.AuditLog), slices.Clone(s.Operations)
	s.Hooks, s.Jobs, s.Trials, s.Baselines = maps.Clone(s.Hooks), maps.Clone(s.Jobs), maps.Clone(s.Trials), maps.Clone(s.Baselines)
	s.Externals = maps.Clone(s.Externals)
	for index := range s.Operations {
		operation := &s.Operations[index]
		operation.Transfers, operation.AttachedIDs = slices.Clone(operation.Transfers), slices.Clip(operation.AttachedIDs)
		operation.Result.Warnings, operation.Result.UnroutedSites = slices.Clip(operation.Result.Warnings), slices.Clone(operation.Result.UnroutedSites)
	}
	return s
}

// HasOperation reports whether the state holds the operation that executes commandID.
func (s State) HasOperation(commandID string) bool { return s.findOperation(commandID) != nil }

// findOperation returns the operation that executes commandID, or nil.
func (s State) findOperation(commandID string) *Operation {
	for index, operation := range s.Operations {
		if operation.Command.ID == commandID || slices.Contains(operation.AttachedIDs, commandID) {
			return &s.Operations[index]
		}
	}
	return nil
}

// findOperationInPhase returns the first operation in phase if this site is the home site, or nil.
func (m Machine) findOperationInPhase(state State, phase Phase) *Operation {
	index := slices.IndexFunc(state.Operations, func(operation Operation) bool { return operation.Phase == phase })
	if index < 0 || m.GetHomeSite(state) != m.Site {
		return nil
	}
	return &state.Operations[index]
}

// listRunning returns the operations that have not finished.
func (s State) listRunning() []*Operation {
	var running []*Operation
	for index, operation := range s.Operations {
		if operation.Phase != PhaseFinished {
			running = append(running, &s.Operations[index])
		}
	}
	return running
}
