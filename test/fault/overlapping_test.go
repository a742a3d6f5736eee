package fault_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	overlappingFaultCount    = 10
	overlappingFaultDuration = 6 * time.Second
	minFaultInterval         = 2 * time.Second
	maxFaultInterval         = 5 * time.Second
	schedulePollInterval     = 100 * time.Millisecond
)

// overlappingKindPattern omits the disk faults, since two of them at one site would be outside the assumptions of P1.
var overlappingKindPattern = regexp.MustCompile(`^(kill|pause|cut)_`)

func TestPromisesHoldWithoutRecoveryBetweenFaults(t *testing.T) {
	var scenarios []scenario
	for number := 1; number <= maxRandomScenarioCount; number++ {
		scenarios = append(scenarios, scenario{
			name: fmt.Sprintf("overlapping/%d", number), prepare: placeBatchAtNorth, run: func(e *experiment) { (&faultSchedule{experiment: e}).runFaults() },
		})
	}
	runScenarios(t, *durationLimit, scenarios)
}

// faultSchedule starts each fault 2 to 5 s after the previous one, while the batch moves back and forth.
type faultSchedule struct {
	*experiment
	// activeFaults has the order of undoActions.
	activeFaults []scheduledFault
	destination  domain.Site
	results      <-chan api.CommandResult
	// exemptionEndCallbacks end the exemptions of lost majorities once every resource has taken a write after majorityHealTime.
	exemptionEndCallbacks []func()
	majorityHealTime      time.Duration
}

type scheduledFault struct {
	fault
	healTime time.Duration
}

func (s *faultSchedule) runFaults() {
	s.destination, s.results = lab.Ridge, s.startCommand(buildBatchCommand(lab.Ridge))
	for range overlappingFaultCount {
		injectionTime := s.recorder.GetTime() + minFaultInterval + time.Duration(s.random.Int64N(int64(maxFaultInterval-minFaultInterval)))
		f := s.drawFault()
		s.runUntil(injectionTime)
		if s.losesMajority(f) {
			_, endExemption := s.recorder.BeginFault(history.Fault{Description: "lose a majority", ExemptsStall: true, ExemptsRouting: f.processes[0].Role == lab.RoleControl})
			s.exemptionEndCallbacks, s.majorityHealTime = append(s.exemptionEndCallbacks, endExemption), s.recorder.GetTime()+overlappingFaultDuration
			s.logEvent("the next fault leaves its site without a majority")
		}
		s.injectFault(f)
		s.activeFaults = append(s.activeFaults, scheduledFault{f, s.recorder.GetTime() + overlappingFaultDuration})
	}
	s.runUntil(s.recorder.GetTime() + overlappingFaultDuration)
}

// runUntil heals the faults that are due, and starts a command whenever none runs.
func (s *faultSchedule) runUntil(end time.Duration) {
	for ; s.recorder.GetTime() < end; s.keepLoad(schedulePollInterval) {
		if len(s.activeFaults) > 0 && s.activeFaults[0].healTime <= s.recorder.GetTime() {
			heal := s.undoActions[0]
			s.activeFaults, s.undoActions = s.activeFaults[1:], s.undoActions[1:]
			heal()
		}
		if len(s.results) > 0 {
			s.destination = getOtherSite(s.destination)
			s.results = s.startCommand(buildBatchCommand(s.destination))
		}
		if !slices.ContainsFunc(resourceNames, func(name string) bool { _, found := s.findWrite(name, s.majorityHealTime, ""); return !found }) {
			for _, endExemption := range s.exemptionEndCallbacks {
				endExemption()
			}
			s.exemptionEndCallbacks = nil
		}
	}
}

// drawFault returns a fault of the link, or of processes, that no active fault affects.
func (s *faultSchedule) drawFault() fault {
	kinds := slices.DeleteFunc(listFaultKinds(), func(kind faultKind) bool { return !overlappingKindPattern.MatchString(kind.name) })
	for {
		f := kinds[s.random.IntN(len(kinds))].build(s.experiment, []domain.Site{lab.North, lab.Ridge}[s.random.IntN(2)])
		isCutTwice := f.CutsLink && slices.ContainsFunc(s.activeFaults, func(active scheduledFault) bool { return active.CutsLink })
		if !isCutTwice && !slices.ContainsFunc(f.processes, func(p lab.Process) bool { return s.isAffected(p.Name) }) {
			return f
		}
	}
}

func (s *faultSchedule) isAffected(processName string) bool {
	return slices.ContainsFunc(s.activeFaults, func(active scheduledFault) bool { return active.affectsProcess(processName) })
}

// losesMajority reports whether f takes a replica or a control node while another one of its three is down or has not recovered.
// A failover needs its site's store, so the loss of that store together with a replica counts too.
func (s *faultSchedule) losesMajority(f fault) bool {
	processes := s.MustGetStatus(s.t).Processes
	isTaken := func(p lab.Process) bool { return f.affectsProcess(p.Name) || f.affectsProcess(p.Agent) }
	return slices.ContainsFunc(processes, func(peer lab.Process) bool {
		losesPeer := slices.ContainsFunc(processes, func(p lab.Process) bool {
			return isTaken(p) && p.Site == peer.Site && (p.Role == peer.Role && p.Resource == peer.Resource || len(f.StoreSites) > 0)
		})
		return losesPeer && !isTaken(peer) && !s.isAvailable(peer) || isTaken(peer) && peer.Primary && !s.hasStore(peer.Site)
	})
}

func (s *faultSchedule) hasStore(site domain.Site) bool {
	return slices.ContainsFunc(s.controls.ListAddresses(site), func(address string) bool { return s.checkStoreMember(address, time.Second) == nil })
}

func (s *faultSchedule) isAvailable(process lab.Process) bool {
	if process.Role == lab.RoleControl {
		return s.checkStoreMember(process.Address, time.Second) == nil
	}
	return !isServer(process) || process.Healthy && !process.Paused
}
