package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// While one memtable waits for the disk and the next fills up, taking more would let
// memory grow without bound. So the store becomes busy: for runs first, then for
// peers' live changes, and for its clients only if they are part of the cause.

// BusyForRuns asks the caller to hold back large spans. They can wait, and runs that
// piled up in one memtable would be passed on as one, which would grow at each hop.
func (s *Store) BusyForRuns() bool { return s.overlay.Full() && s.awaitsDisk() }

// RoomForPeers fails once the disk is so full that what is left belongs to
// clients' writes. Peers' changes may use half of the reserve, so that a
// snapshot which has used all the rest does not stop live sync as well.
func (s *Store) RoomForPeers() error { return s.RoomFor(int(s.refusedBytes.Load())) }

// RoomFor is like [Store.RoomForPeers], for so many more bytes of changes. They are written to
// the log and then to a table. On a small disk, one span could otherwise take the clients' half.
func (s *Store) RoomFor(bytes int) error {
	space, err := s.cfg.FS.Space()
	if err == nil && space.FreeBytes-2*int64(bytes) < space.ReserveBytes()/2 {
		s.refusedBytes.Store(int64(bytes))
		return fmt.Errorf("%w: the disk is nearly full, and the rest is kept for clients' writes", ErrBusy)
	}
	return nil
}

// busyForPeers leaves live changes half a memtable more. One long run may have made its writer
// heavier than that at a stroke, which is no reason to refuse the changes of the others.
func (s *Store) busyForPeers(spans []crdt.Span) bool {
	const most = 1.5
	byMemory, byWriter := s.overlay.Fullness()
	isHeavy := func(span crdt.Span) bool { return s.overlay.FullnessOf(span.Writer) >= most }
	return (byMemory >= most || byWriter >= most && slices.ContainsFunc(spans, isHeavy)) && s.awaitsDisk()
}

// busyForClients still gives them their share of a memtable that peers have filled.
func (s *Store) busyForClients() bool {
	const clientsShare = 1.0 / 8
	byMemory, _ := s.overlay.Fullness()
	return byMemory >= 1 && s.awaitsDisk() && s.overlay.Share(s.cfg.Writer) >= clientsShare
}

// awaitRoom holds writes back while a flush makes room for them. It gives up if the
// flush has failed, or takes so long that the disk must be at fault and not the load.
func (s *Store) awaitRoom() {
	const longestFlush, pause = time.Minute, 10 * time.Millisecond
	for s.cfg.Sleep != nil && s.busyForClients() {
		if s.fullSince.IsZero() {
			s.fullSince = s.cfg.Now()
		}
		if s.isStuck() || s.cfg.Now().Sub(s.fullSince) > longestFlush {
			return
		}
		s.cfg.Sleep(pause)
	}
	s.fullSince = time.Time{}
}

func (s *Store) isStuck() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stuck != nil
}

// awaitsDisk reports that a memtable is frozen, and has yet to be flushed.
func (s *Store) awaitsDisk() bool { return s.overlay.Stats().Frozen > 0 }
