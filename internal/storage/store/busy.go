package store

// While one memtable waits for the disk and the next fills up, taking more would let
// memory grow without bound. So the store becomes busy: for runs first, then for
// peers' live changes, and for its clients only if they are part of the cause.

// BusyForRuns asks the caller to hold back large spans. They can wait, and runs that
// piled up in one memtable would be passed on as one, which would grow at each hop.
func (s *Store) BusyForRuns() bool { return s.overlay.Full() && s.awaitsDisk() }

// busyForPeers leaves live changes half a memtable more.
func (s *Store) busyForPeers() bool {
	byMemory, byWriter := s.overlay.Fullness()
	return max(byMemory, byWriter) >= 1.5 && s.awaitsDisk()
}

// busyForClients still gives them their share of a memtable that peers have filled.
func (s *Store) busyForClients() bool {
	const clientsShare = 1.0 / 8
	byMemory, _ := s.overlay.Fullness()
	return byMemory >= 1 && s.awaitsDisk() && s.overlay.Share(s.cfg.Writer) >= clientsShare
}

// awaitsDisk reports that a memtable is frozen, and not for a respite.
func (s *Store) awaitsDisk() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.respite.taken && s.overlay.Stats().Frozen > 0
}
