package agent

import (
	"context"
	"errors"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const setAsideRetryDelay = 5 * time.Second

var errDataSetAside = errors.New("its data from before the takeover is set aside")

// storeTakeovers precedes the pursuit of a goal, so that the host knows of every takeover that its server has acted on.
func (s *supervisor) storeTakeovers(takeovers ownership.Takeovers) {
	if takeovers == s.storedTakeovers {
		return
	}
	err := s.management.Update(func(m *engine.Management) {
		if takeovers.Lost.Epoch > m.Takeovers.Lost.Epoch {
			m.IsFinalized, m.IsFinalizedAlone = false, false
		}
		m.Takeovers, m.SetAsideEpoch = takeovers, max(m.SetAsideEpoch, domain.Epoch(s.setAsideEpoch.Load()))
	})
	if err == nil {
		s.storedTakeovers = takeovers
	} else if takeovers != s.getTunnelPolicy().Takeovers {
		s.logger.Warn("the takeover is not recorded on this host yet", "error", err)
	}
}

// mergeTakeovers returns ordered with the marks of this host and of record.
func (r *replica) mergeTakeovers(record ownership.Record, ordered ownership.Takeovers) ownership.Takeovers {
	return ownership.MergeTakeovers([]ownership.Takeovers{r.management.Get().Takeovers, record.GetTrustedTakeovers(), ordered}, nil)
}

// answerLostSite tells the sender of status of a takeover, if this replica is detached.
func (r *replica) answerLostSite(status ownership.Status) {
	management := r.management.Get()
	if management.GetState() != api.ManagementDetached {
		return
	}
	sender, _ := r.agent.inventory.Get().FindAgent(status.Agent)
	if announcement, isDue := ownership.BuildDetachedReply(management.Takeovers, status); isDue && sender.Site != r.agent.config.Site {
		reply := ownership.Status{Agent: r.agent.config.Name, Sequence: uint64(time.Now().UnixMicro()), Announcement: announcement}
		r.agent.datagrams.SendMessages(r.resource, []ownership.Message{{To: status.Agent, Status: reply}})
	}
}

// setAsideData pursues ownership.ModeSetAside. It ends the incarnation, which has reported the divergent log.
func (s *supervisor) setAsideData(ctx context.Context, goal ownership.Goal) error {
	if s.management.Get().SetAsideEpoch >= goal.Epoch {
		// The node has seen the new incarnation before the epoch, and has repeated the goal.
		return nil
	}
	s.engine.Reset()
	for {
		err := s.moveDivergentFiles(ctx, goal.Epoch)
		if err == nil {
			err = s.management.Update(func(m *engine.Management) {
				m.SetAsideEpoch, m.SetAsidePath, m.Lineage = goal.Epoch, "", engine.Lineage{SystemID: m.Lineage.SystemID}
			})
		}
		if err == nil {
			// The node must see the new incarnation no later than the epoch.
			s.endIncarnation(errDataSetAside)
			s.setAsideEpoch.Store(uint64(goal.Epoch))
			return nil
		}
		s.updateReport(goal, func(report *supervision.Report) {
			report.Blocker = "it cannot set aside its data from before the takeover: " + err.Error()
		})
		if err := clock.Sleep(ctx, setAsideRetryDelay); err != nil {
			return err
		}
	}
}

func (s *supervisor) moveDivergentFiles(ctx context.Context, epoch domain.Epoch) error {
	if s.traits.IsCache() {
		return nil
	}
	path, err := s.management.ReserveSetAsidePath(s.agent.findResource(s.resource).Kind.GetSetAsidePath(s.dataDirectory, epoch))
	if err != nil {
		return err
	}
	s.logger.Info("setting aside the data from before the takeover", "path", path)
	if keeper, isKeeper := s.engine.(engine.DataKeeper); isKeeper {
		return keeper.SetAsideData(ctx, path)
	}
	return engine.SetAsideDirectory(ctx, s.dataDirectory, path)
}

// describeArrival needs mutex.
func (r *replica) describeArrival() *api.Arrival {
	report := r.supervisor.getReport()
	arrival := &api.Arrival{HasData: report.Position != domain.Position{} || report.SavedRank != domain.Position{} || report.KeyCount > 0}
	arrival.RemoteAgent, arrival.RemoteSilence = r.node.GetRemoteSilence(clock.ReadBootTime())
	if completeAt, isKnown := r.node.GetCompleteTime(); isKnown {
		arrival.Age = new(clock.ReadBootTime() - completeAt)
	}
	return arrival
}

// findUnloggedTables serves rpc.FindUnloggedTables.
func (a *agent) findUnloggedTables(context.Context, *api.Empty) (*map[string]bool, error) {
	hasUnloggedTables := map[string]bool{}
	for _, r := range a.listAllReplicas() {
		if finder, isFinder := r.supervisor.engine.(engine.UnloggedTableFinder); !isFinder {
			hasUnloggedTables[r.resource] = false
		} else if found, err := finder.HasUnloggedTables(); err == nil {
			hasUnloggedTables[r.resource] = found
		} else {
			r.logger.Warn("cannot list the unlogged tables", "error", err)
		}
	}
	return &hasUnloggedTables, nil
}
