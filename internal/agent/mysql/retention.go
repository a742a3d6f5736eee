package mysql

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

// freeSpaceDivisor limits the log that only other replicas may need to a part of the free space.
const freeSpaceDivisor = 4

// PurgeLog keeps all that this replica has not applied or that is on no majority, and before that as much as the disk allows.
func (e *Engine) PurgeLog() error {
	running, err := e.getReadyServer()
	if err != nil || running.replay.Load() == nil {
		return nil //nolint:nilerr // A stopped server receives no log.
	}
	replay := running.replay.Load()
	neededLSN, _ := replay.getLSNs()
	if e.capture.Load() != nil {
		neededLSN = e.Downstreams.GetMajorityLSN()
	}
	space, err := durable.ReadDiskSpace(e.Replica.DataDirectory)
	if err != nil {
		return err
	}
	end := replay.log.GetProgress().Published
	return replay.log.PurgeBefore(min(neededLSN, end-min(end, domain.LSN(space.FreeSize/freeSpaceDivisor))))
}
