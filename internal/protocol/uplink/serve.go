package uplink

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// A piece is about 25 ms of the uplink, within these bounds: a live change may
	// have to wait behind two of them. See journals 47 and 102.
	leastPieceBytes, mostPieceBytes, piecesPerSec = 4 << 10, 16 << 10, 40
	// A link's own queue may hold roomTicks of its sending, up to maxRoomBytes. See journal 7.
	roomTicks, maxRoomBytes = 4, 2 << 20
)

// PieceBytes is the size in which bulk data should be cut.
func (u *Uplink) PieceBytes() int {
	if u.capacity == 0 {
		return mostPieceBytes
	}
	return int(min(max(u.capacity/piecesPerSec, leastPieceBytes), mostPieceBytes))
}

// Serve gives the spare uplink to the queues in turn, a piece at a time. It should follow the live changes
// of each tick. Calling it when something has become ready saves waiting for the next.
//
// This is start-time fair queueing (Goyal, Vin and Cheng, 1996). A queue that was idle has saved up no turns.
func (u *Uplink) Serve() {
	if u.isServing || len(u.awake) == 0 {
		return
	}
	u.isServing = true
	waiting := slices.DeleteFunc(append(u.scratch, u.awake...), func(q *Queue) bool { return !q.mayGo() })
	for len(waiting) > 0 {
		i := first(waiting)
		if !u.serveOne(waiting[i]) {
			waiting = slices.Delete(waiting, i, i+1)
		}
		if !u.hasSpare() {
			waiting = slices.DeleteFunc(waiting, func(q *Queue) bool { return !q.isLocal })
		}
	}
	clear(waiting)
	u.isServing, u.scratch = false, waiting[:0]
}

func (u *Uplink) hasSpare() bool { return u.capacity == 0 || u.credit > 0 }

// first finds the queue whose turn it is. Of those that have fallen behind, it is the one that has waited longest.
func first(queues []*Queue) (at int) {
	for i, q := range queues {
		if q.turn < queues[at].turn {
			at = i
		}
	}
	return at
}

// serveOne reports whether the queue has sent a piece.
func (u *Uplink) serveOne(q *Queue) bool {
	if !q.isAwake || !q.mayGo() {
		return false
	}
	before := u.servedUpTo
	u.servedUpTo = max(before, q.turn)
	if q.pull(u.PieceBytes()) == 0 {
		u.servedUpTo = before
		return false
	}
	return true
}

// room is how far bulk data may fill one link's own queue. Live frames wait behind
// whatever is there, so it is kept to what the link has shown that it can send in a few ticks.
type room struct {
	bytes int
	// unsentBytes is the link's queue at the last tick, plus the pieces sent since.
	unsentBytes int
}

func (u *Uplink) roomOn(link host.Link) *room {
	if u.rooms[link] == nil {
		u.rooms[link] = &room{bytes: 2 * u.PieceBytes()}
	}
	return u.rooms[link]
}

// sizeRooms is called at each tick. It forgets the links that have had nothing to send.
func (u *Uplink) sizeRooms() {
	for _, q := range u.awake {
		q.isLocal = u.host.IsLocal(q.link)
	}
	for link, r := range u.rooms { // nothing here depends on the order
		queued := u.host.Queued(link)
		if r.unsentBytes == 0 && queued == 0 {
			delete(u.rooms, link)
		}
		r.bytes = min(max(roomTicks*(r.unsentBytes-queued), 2*u.PieceBytes()), maxRoomBytes)
		r.unsentBytes = queued
	}
}
