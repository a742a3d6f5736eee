package gate

// CountVisitedSessions returns the number of sessions that a round has tried to capture.
func (r *SessionReplicator) CountVisitedSessions() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, copied := range r.copies {
		if !copied.capturedAt.IsZero() {
			count++
		}
	}
	return count
}
