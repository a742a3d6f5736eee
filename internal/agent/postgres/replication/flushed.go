package replication

import "siteshift.example/siteshift/internal/domain"

// GetFlushedPosition returns the position that the server's WAL receiver has acknowledged last. It can lie inside a record.
func (s *Streams) GetFlushedPosition() domain.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushed
}
