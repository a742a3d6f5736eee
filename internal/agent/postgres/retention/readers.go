package retention

import (
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// OtherSite is the reader that stands for all replicas of the other site. No agent can have this name.
const OtherSite = "the other site"

// ObserveReader records that reader has no need for the WAL before position. A lower position than before is ignored,
// since a restarted standby reports one while it replays WAL that it has.
func (m *Manager) ObserveReader(reader string, position domain.Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if position.Compare(m.readers[reader]) > 0 {
		m.readers[reader] = position
	}
}

// forgetPositions precedes a new slot, whose server may have another history, as after a second adoption.
func (m *Manager) forgetPositions() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for reader := range m.readers {
		m.readers[reader] = domain.Position{}
	}
}

// loadReaders restores the readers of the agent's previous run, with unknown positions. The file tells a replica that is
// absent from one that has never had data, and needs no WAL.
func (m *Manager) loadReaders() error {
	content, err := files.ReadIfPresent(m.statePath)
	for line := range strings.Lines(content) {
		m.readers[strings.TrimSpace(line)] = domain.Position{}
	}
	m.storedNames = content
	return err
}

// listReaders forgets the readers that isCurrent rejects. It returns the LSN in the history of log from which each other one
// needs the WAL, which is slotLSN if its position is unknown.
func (m *Manager) listReaders(isCurrent func(reader string) bool, log repair.Upstream, slotLSN domain.LSN) map[string]domain.LSN {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.readers, func(reader string, _ domain.Position) bool { return !isCurrent(reader) })
	lsns := map[string]domain.LSN{}
	for reader, position := range m.readers {
		lsns[reader] = slotLSN
		if common, _ := repair.FindSavedPosition(position, log); common.LSN != 0 {
			lsns[reader] = common.LSN
		}
	}
	return lsns
}

func (m *Manager) storeReaders(readers map[string]domain.LSN) (err error) {
	if names := strings.Join(slices.Sorted(maps.Keys(readers)), "\n"); names != m.storedNames {
		if err = durable.WriteFile(m.statePath, []byte(names)); err == nil {
			m.storedNames = names
		}
	}
	return err
}
