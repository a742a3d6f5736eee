package mysql

import (
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

// freeSpaceDivisor limits the log that only other replicas may need to a part of the free space.
const freeSpaceDivisor = 4

// PurgeLog keeps all that this replica has not applied or that is on no majority, and before that as much as the disk allows.
func (e *Engine) PurgeLog() error {
	var neededLSN domain.LSN
	var log *txlog.Log
	if c, running := e.capture.Load(), e.server.Load(); c != nil {
		log, neededLSN = c.log, e.Downstreams.GetMajorityLSN()
	} else if running != nil && running.replay.Load() != nil {
		log = running.replay.Load().log
		neededLSN, _ = running.replay.Load().getLSNs()
	} else {
		return nil // A stopped server receives no log.
	}
	space, err := durable.ReadDiskSpace(e.Replica.DataDirectory)
	if err != nil {
		return err
	}
	end := log.GetProgress().Published
	return log.PurgeBefore(min(neededLSN, end-min(end, domain.LSN(space.FreeSize/freeSpaceDivisor))))
}
