package adminpool

import (
	"slices"
	"sync"
	"time"
)

const (
	// countInterval is the minimum time between two listings of the server's processes.
	countInterval = time.Second
	// selectionDuration is how long the reason for a kind of connection stays valid.
	selectionDuration = time.Minute
	exitTimeout       = 100 * time.Millisecond
)

// slotSelector decides between regular connections and WAL senders.
type slotSelector struct {
	listProcesses func() []int
	disconnect    func()

	// updateMutex makes every login wait while the agent frees its slots. It guards the next four fields.
	updateMutex sync.Mutex
	countedAt   time.Time
	// processCount is an upper estimate at countedAt, and dialCount the number of dials since.
	processCount, dialCount int
	usesSenders             bool

	mutex sync.Mutex
	// clientLimit is 0 before the first connection.
	clientLimit                  int
	nearLimitAt, senderRefusedAt time.Time
	// regularPIDs are the agent's processes that count against max_connections.
	regularPIDs []int
}

func (s *slotSelector) selectsSender(isDatabaseLimited bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return (isDatabaseLimited || time.Since(s.nearLimitAt) < selectionDuration) && time.Since(s.senderRefusedAt) >= selectionDuration
}

func (s *slotSelector) isNearLimit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.nearLimitAt) < selectionDuration
}

func (s *slotSelector) observeRefusal(isSender bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSender {
		s.senderRefusedAt = time.Now()
	} else {
		s.nearLimitAt, s.senderRefusedAt = time.Now(), time.Time{}
	}
}

func (s *slotSelector) observeConnection(pid int, isSender bool, clientLimit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clientLimit = clientLimit
	if !isSender {
		s.regularPIDs = append(s.regularPIDs, pid)
	}
}

// update adds dialCount clients, and replaces the agent's connections if their kind has to change. The
// count includes the server's background processes, which makes the change early by that many clients.
func (s *slotSelector) update(dialCount int) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.mutex.Lock()
	if time.Since(s.countedAt) >= countInterval {
		// The server may not have forked for the last dials yet.
		s.processCount = s.countProcessesLocked() + s.dialCount
		s.dialCount, s.countedAt = 0, time.Now()
	}
	s.dialCount += dialCount
	if s.clientLimit != 0 && s.processCount+s.dialCount >= s.clientLimit {
		s.nearLimitAt = time.Now()
	}
	s.mutex.Unlock()
	// A refused WAL sender closes none of the others, since the clients may have taken every regular slot.
	if needsSenders := s.selectsSender(false) || s.usesSenders && s.isNearLimit(); needsSenders == s.usesSenders {
		return
	}
	s.usesSenders = !s.usesSenders
	s.disconnect()
	for deadline := time.Now().Add(exitTimeout); s.usesSenders && s.hasRegularProcess() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// countProcessesLocked also forgets the agent's processes that have exited.
func (s *slotSelector) countProcessesLocked() int {
	processes := s.listProcesses()
	s.regularPIDs = slices.DeleteFunc(s.regularPIDs, func(pid int) bool { return !slices.Contains(processes, pid) })
	return len(processes)
}

func (s *slotSelector) hasRegularProcess() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countProcessesLocked()
	return len(s.regularPIDs) > 0
}
