package fault_test

import (
	"context"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
)

// faultKind builds one fault at a site. Faults of different groups, or at different sites, are within
// the fault model together, except that the link and the operators exist once.
type faultKind struct {
	name, group string
	build       func(e *experiment, site domain.Site) fault
}

const (
	groupData     = "data"
	groupControl  = "control"
	groupProxy    = "proxy"
	groupLink     = "link"
	groupOperator = "operator"
)

// isSymmetric reports whether the kind ignores the site.
func (k faultKind) isSymmetric() bool {
	return k.group == groupOperator || k.name == "cut_link" || k.name == "slow_link"
}

type processSelector func(e *experiment, site domain.Site) []lab.Process

func selectReplica(resource string, index int) processSelector {
	return func(e *experiment, site domain.Site) []lab.Process {
		return e.listReplicas(resource, site)[index : index+1]
	}
}

func selectHost(e *experiment, site domain.Site) []lab.Process {
	return e.listHostProcesses(e.listReplicas(database, site)[0])
}

func selectAgent(e *experiment, site domain.Site) []lab.Process { return selectHost(e, site)[:1] }

func selectControlLeader(e *experiment, site domain.Site) []lab.Process {
	return []lab.Process{e.findControlLeader(site)}
}

func selectProxy(e *experiment, site domain.Site) []lab.Process {
	return []lab.Process{e.GetProcess(e.t, fmt.Sprintf("%s-proxy-%d", site, 1+e.random.IntN(2)))}
}

// prepareDiskRestore copies the disks of the selected processes, and returns the fault that puts them back.
func (e *experiment) prepareDiskRestore(selectProcesses processSelector, site domain.Site) fault {
	// The copy pauses the process, which can cause a failover.
	e.recordFault(history.Fault{Description: "copy a disk"})
	processes := selectProcesses(e, site)
	e.saveDisks(processes...)
	e.waitForRecovery()
	return e.buildProcessFault(actionRestoreDisk, processes...)
}

func listFaultKinds() (kinds []faultKind) {
	addKinds := func(group, subject string, selectProcesses processSelector, actions ...action) {
		for _, a := range actions {
			kinds = append(kinds, faultKind{fmt.Sprintf("%s_%s", a, subject), group, func(e *experiment, site domain.Site) fault {
				if a == actionRestoreDisk {
					return e.prepareDiskRestore(selectProcesses, site)
				}
				return e.buildProcessFault(a, selectProcesses(e, site)...)
			}})
		}
	}
	addKinds(groupData, "primary", selectReplica(database, 0), actionKill, actionPause, actionWipe, actionRestoreDisk)
	addKinds(groupData, "standby", selectReplica(database, 1), actionKill, actionPause, actionWipe, actionRestoreDisk)
	addKinds(groupData, "cache_primary", selectReplica(cache, 0), actionKill, actionPause)
	addKinds(groupData, "agent", selectAgent, actionKill, actionPause, actionStop, actionWipe, actionFillDisk)
	addKinds(groupData, "host", selectHost, actionKill, actionPause)
	addKinds(groupControl, "control_leader", selectControlLeader, actionKill, actionPause, actionWipe, actionRestoreDisk, actionFillDisk)
	addKinds(groupProxy, "proxy", selectProxy, actionKill, actionPause, actionStop, actionWipe, actionRestoreDisk, actionFillDisk)
	return append(kinds,
		faultKind{"kill_all_controls", groupControl, func(e *experiment, site domain.Site) fault { return e.buildStoreLossFault(actionKill, site) }},
		faultKind{"pause_all_controls", groupControl, func(e *experiment, site domain.Site) fault { return e.buildStoreLossFault(actionPause, site) }},
		faultKind{"cut_link", groupLink, func(e *experiment, _ domain.Site) fault { return e.buildCutFault("") }},
		faultKind{"cut_one_way", groupLink, (*experiment).buildCutFault},
		faultKind{"slow_link", groupLink, func(e *experiment, _ domain.Site) fault {
			return e.buildSlowLinkFault(400*time.Millisecond, domain.Gbit/200)
		}},
		faultKind{"second_operator", groupOperator, func(e *experiment, _ domain.Site) fault {
			return fault{
				Fault: history.Fault{Description: "a second operator orders both directions", KeepsCaches: true},
				inject: func(context.Context) error {
					e.startCommand(buildBatchCommand(lab.North))
					e.startCommand(api.Command{Kind: api.CommandHandoff, Resource: database, Site: lab.Ridge})
					return nil
				},
				heal: func(context.Context) error { return nil },
			}
		}},
	)
}
