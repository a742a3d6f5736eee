package rollout

import (
	"cmp"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// leaseSafetyFactor covers clocks that run at different rates, and the time to kill a process.
const leaseSafetyFactor = 1.25

// jobEpochOrigin is the time from which computeMinJobEpoch counts. Its result fits a 32-bit column until 2068.
var jobEpochOrigin = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// JobState is the right of one site to run a job. It moves in three writes: the home site revokes
// it and names the destination; it notes that the store of the site that is not the destination has the
// revocation, so that this site starts no lease, even if it takes the state by force; and it grants the
// next epoch once every lease has ended. No timeout replaces the second.
type JobState struct {
	Site  domain.Site  `json:"site"`
	Epoch domain.Epoch `json:"epoch"`
	// LongestLease is the longest that the inventory has had in Epoch. A process may still hold such a lease.
	LongestLease time.Duration `json:"longest_lease,omitempty"`
	// RevokedVersion is the state that revoked the right, or zero.
	RevokedVersion Version `json:"revoked_version,omitzero"`
	// Destination is the only site that the revocation lets run the job. Another one needs a new revocation.
	Destination domain.Site `json:"destination,omitempty"`
	// IsOtherSiteStopped is the operator's statement that replaces the other site's part in the second write.
	IsOtherSiteStopped bool `json:"is_other_site_stopped,omitempty"`
	// LeaseEnd is on the clock of the leader's term TermID, and is zero before the second write.
	TermID   string    `json:"term_id,omitempty"`
	LeaseEnd time.Time `json:"lease_end,omitzero"`
}

func (j JobState) isRevoked() bool { return j.RevokedVersion != Version{} }

func (m Machine) getJobState(state State, name string) JobState {
	switch job, found := state.Jobs[name]; {
	case found:
		return job
	case state.IsFinalized:
		return JobState{Site: m.Inventory.TargetSite, Epoch: max(1, state.MinJobEpoch)}
	default:
		return JobState{Site: m.Inventory.SourceSite, Epoch: max(1, state.MinJobEpoch)}
	}
}

func (m Machine) describeJob(state State, name string) api.JobStatus {
	job := m.getJobState(state, name)
	if _, isKnown := state.Jobs[name]; job.isRevoked() || state.IsUnconfirmed && !isKnown {
		return api.JobStatus{Name: name, Epoch: job.Epoch}
	}
	return api.JobStatus{Name: name, ActiveSite: job.Site, Epoch: job.Epoch}
}

// GetJobSignal says whether this site may run job. The caller must have read site linearizably.
func (m Machine) GetJobSignal(site SiteState, restoreID string, job inventory.Job) api.JobSignal {
	signal := api.JobSignal{JobStatus: m.describeJob(site.Migration, job.Name), Site: m.Site}
	switch {
	case !site.IsVerified(restoreID):
		signal.ActiveSite = ""
	case signal.ActiveSite == m.Site:
		signal.IsActive, signal.LeaseSeconds = true, job.GetLease().Seconds()
	}
	return signal
}

// getJobDestination returns the site at which job belongs.
func (c *change) getJobDestination(job inventory.Job) domain.Site {
	if c.state.IsFinalized {
		return c.Inventory.TargetSite
	}
	return c.getJobSite(c.state.Batches[c.findBatchOf(job.GetMember())])
}

func (c *change) getJobSite(batch Batch) domain.Site {
	if batch.Weight == fullWeight {
		return cmp.Or(batch.JobSite, c.Inventory.TargetSite)
	}
	return cmp.Or(batch.JobSite, c.Inventory.SourceSite)
}

// releaseJobs lets the jobs of the batch called name follow its weight again.
func (c *change) releaseJobs(name string) {
	batch := c.state.Batches[name]
	batch.JobSite = ""
	c.state.Batches[name] = batch
}

func (c *change) stepJobs() {
	for _, definition := range c.Inventory.Jobs {
		job, destination := c.getJobState(*c.state, definition.Name), c.getJobDestination(definition)
		isConfirmed := c.state.isConfirmed(c.findBatchOf(definition.GetMember()))
		switch isWaiting := !job.LeaseEnd.IsZero(); {
		case !isConfirmed && job.isRevoked():
			continue
		case !isConfirmed:
			job = c.buildRevocation(definition)
		case !isWaiting && definition.GetLease() > job.LongestLease:
			job.LongestLease = definition.GetLease()
		case !job.isRevoked() && job.Site != destination, job.isRevoked() && job.Destination != destination:
			job = c.buildRevocation(definition)
		case isWaiting && job.TermID != c.TermID, job.isRevoked() && !isWaiting && c.isRevocationEffective(job):
			job.TermID, job.LeaseEnd = c.TermID, c.Now.Add(time.Duration(leaseSafetyFactor*float64(max(job.LongestLease, definition.GetLease()))))
		case isWaiting && !c.Now.Before(job.LeaseEnd):
			job = JobState{Site: destination, Epoch: max(job.Epoch+1, c.state.MinJobEpoch), LongestLease: definition.GetLease()}
			c.logEvent(c.state.findBatchOperation(c.findBatchOf(definition.GetMember())), "site %s runs job %s from epoch %d", job.Site, definition.Name, job.Epoch)
		default:
			continue
		}
		c.storeJobState(definition.Name, job)
	}
}

func (c *change) storeJobState(name string, job JobState) {
	if c.state.Jobs == nil {
		c.state.Jobs = map[string]JobState{}
	}
	c.state.Jobs[name] = job
}

func (c *change) buildRevocation(definition inventory.Job) JobState {
	job := c.getJobState(*c.state, definition.Name)
	return JobState{Site: job.Site, Epoch: job.Epoch, LongestLease: job.LongestLease, RevokedVersion: c.getNextVersion(), Destination: c.getJobDestination(definition)}
}

// isRevocationEffective reports whether no lease of job can start outside its Destination.
func (c *change) isRevocationEffective(job JobState) bool {
	return job.IsOtherSiteStopped || c.Reports[c.Inventory.GetOtherSite(job.Destination)].Version.Compare(job.RevokedVersion) >= 0
}

// revokeAllJobs follows the loss of changes in which any job may have moved any number of times.
func (c *change) revokeAllJobs() {
	c.state.MinJobEpoch = c.computeMinJobEpoch()
	for _, definition := range c.Inventory.Jobs {
		c.storeJobState(definition.Name, c.buildRevocation(definition))
	}
}

// computeMinJobEpoch returns an epoch above all that have been granted, since a move takes over a second.
func (c *change) computeMinJobEpoch() domain.Epoch {
	return domain.Epoch(max(0, c.WallTime.Sub(jobEpochOrigin)/time.Second))
}

// takeJobsByForce starts the jobs that wait for the other site if operation says so, and otherwise names them in a warning.
func (c *change) takeJobsByForce(operation *Operation) {
	var waiting []string
	for _, definition := range c.Inventory.Jobs {
		switch job := c.getJobState(*c.state, definition.Name); {
		case c.getJobDestination(definition) != c.Site, !job.isRevoked() && job.Site == c.Site, job.Destination == c.Site && !job.LeaseEnd.IsZero():
		case operation.Command.StartsJobs:
			job = c.buildRevocation(definition)
			job.IsOtherSiteStopped = true
			c.storeJobState(definition.Name, job)
		default:
			waiting = append(waiting, definition.Name)
		}
	}
	if len(waiting) > 0 {
		addWarning(operation, fmt.Sprintf("jobs that site %s may still run do not start here: %s; once they have stopped there, repeat the command with --start-jobs",
			c.getOtherSite(), joinNames(waiting)))
	}
}

// listPinnedJobs returns the jobs of a batch that Batch.JobSite keeps from following its weight.
func (c *change) listPinnedJobs(batchName string) (names []string) {
	batch := c.state.Batches[batchName]
	for _, definition := range c.Inventory.Jobs {
		if c.getJobSite(batch) != c.getJobSite(Batch{Weight: batch.Weight}) && c.findBatchOf(definition.GetMember()) == batchName {
			names = append(names, definition.Name)
		}
	}
	return names
}

// describeMovingJobs names the jobs of a batch that are not active at their destination.
func (c *change) describeMovingJobs(batchName string) (descriptions []string) {
	for _, definition := range c.Inventory.Jobs {
		job := c.getJobState(*c.state, definition.Name)
		if c.findBatchOf(definition.GetMember()) == batchName && (job.isRevoked() || job.Site != c.getJobDestination(definition)) {
			descriptions = append(descriptions, fmt.Sprintf("job %s moves to site %s once it has stopped at site %s",
				definition.Name, c.getJobDestination(definition), c.Inventory.GetOtherSite(c.getJobDestination(definition))))
		}
	}
	return descriptions
}

func (c *change) stepJobsPhase(operation *Operation) {
	if !c.waitForSideEffects(operation) {
		operation.HasAwaitedJobs = true
		c.startNextStage(operation)
	}
}
