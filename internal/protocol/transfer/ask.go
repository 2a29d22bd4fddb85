package transfer

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A request commits this node to one source, so it is made as late as possible: only
// when that link's window has room. Quick sources come back for more sooner, which
// balances the load without any word of who is busy.

// ask fills a link's window. In order of preference, the link is asked for:
//
//  1. the next block of a piece that it began, as it has those bytes at hand;
//  2. a new piece;
//  3. a block of a piece that another link began;
//  4. a block that is overdue on another link.
func (t *Transfer) ask(l *link) {
	if len(l.useful) == 0 || !t.mayAsk(l) || t.Suspects.BackedOff(l.depot) {
		return
	}
	now := t.host.Now()
	l.useful = slices.DeleteFunc(l.useful, func(m *member) bool {
		if !now.Before(m.retryAt) {
			m.lacks = nil
		}
		m.listed = m.isUseful()
		return !m.listed
	})
	for t.mayAsk(l) {
		asked := t.continuePiece(l, true, now) || t.beginPiece(l) || t.continuePiece(l, false, now) || t.moveOverdue(l, now)
		if !asked {
			l.askedInVainAt = now
			return
		}
	}
}

func (t *Transfer) mayAsk(l *link) bool {
	return l.askedBytes < l.window && len(l.requests) < maxRequests && (t.downlink.hasRoom() || l.isLocal)
}

// continuePiece asks for a block that nobody has been asked for, of a piece that has been begun.
func (t *Transfer) continuePiece(l *link, onlyItsOwn bool, now time.Time) bool {
	for _, m := range l.useful {
		for _, d := range m.set.downloads {
			if len(d.unasked) == 0 || !m.offers(d.piece.Index) {
				continue
			}
			itsOwn := d.origin == l || d.origin == nil
			needsHelp := !d.solo || now.Sub(d.gotAt) > restartAfter
			if itsOwn || needsHelp && !onlyItsOwn {
				d.request(l, d.unasked[0])
				return true
			}
		}
	}
	return false
}

// beginPiece asks for the first block of the best piece that the link offers.
func (t *Transfer) beginPiece(l *link) bool {
	if l.unsizedBytes >= l.window {
		return false
	}
	var best *member
	bestIndex := 0
	for _, m := range l.useful {
		if best != nil && !m.set.goesBefore(best.set) || m.set.keeper == nil || !m.set.keeper.Accepts() {
			continue
		}
		if index, ok := t.rarestPiece(m); ok {
			best = m
			bestIndex = index
		}
	}
	if best == nil {
		return false
	}
	best.set.begin(bestIndex).request(l, 0)
	return true
}

// goesBefore orders sets. A far shorter one passes a long one. Otherwise one that has been
// begun is finished first, because a run is of no use until it is whole. Then the rarest goes first: it is what this node's other
// neighbours lack, so its own uplink will have work too.
func (s *Set) goesBefore(other *Set) bool {
	if s.Urgent != other.Urgent {
		return s.Urgent
	}
	if ours, theirs := s.sizeClass(), other.sizeClass(); ours != theirs {
		return ours < theirs
	}
	if s.begun != other.begun {
		return s.begun
	}
	if ours, theirs := s.Peers(), other.Peers(); ours != theirs {
		return ours < theirs
	}
	return s.rank < other.rank
}

// sizeClass grows by one for each sixteen times as many pieces still to be begun.
func (s *Set) sizeClass() int { return bits.Len(uint(s.wanted.count()>>1)) / 4 }

// rarestPiece picks a wanted piece that the link offers and few others do. But an
// urgent set's first piece goes first: it describes the others. Then come those that are on their way already.
func (t *Transfer) rarestPiece(m *member) (best int, ok bool) {
	s := m.set
	if s.wanted.empty() {
		return 0, false
	}
	if s.Urgent && s.wanted.contains(0) && m.offers(0) {
		return 0, true
	}
	for _, p := range m.volunteered {
		if s.wanted.contains(p.Index) && s.bases[p.Index] == p.Base && m.offers(p.Index) {
			return p.Index, true
		}
	}
	fewest := math.MaxInt
	compared := 0
	for index := range s.wanted.from(m.firstToTry(), m.mask()) {
		if m.lacks.contains(index) {
			continue
		}
		copies := 0
		for _, other := range s.members {
			if other != m && other.held.some.contains(index) {
				copies++
			}
		}
		if copies < fewest {
			best = index
			fewest = copies
		}
		compared++
		if fewest == 0 || compared == pickAmong {
			break
		}
	}
	return best, compared > 0
}

// firstToTry is usually random, so that downloaders draw different pieces from one seeder. But where seeders are
// many, and the majority, their work is scarcer than their pieces, if they must make each. Then all start at a place that goes
// by the seeder's name, and it makes a piece once for several of them. See journal 832.
func (m *member) firstToTry() int {
	if s := m.set; s.MadeOnDemand && m.held.all && s.Seeders() > max(len(s.members)/2, fewSeeders) {
		return int(xxh3.HashString(m.link.depot) % uint64(s.span))
	}
	return m.set.wanted.randomMember(m.set.t.host.Rand())
}

// moveOverdue takes a request from a link that is far slower than this one.
//
// That link may have sent the block already. So if it is alive, it is asked to give the
// request back, and nothing comes twice. A link that has gone silent cannot answer that,
// and the request is simply made again. But every link looks silent if this node's own
// downlink is what is slow. So only one request is repeated at a time, until repeats
// prove useful: each that is answered in half the time that it had waited pays for two more.
func (t *Transfer) moveOverdue(l *link, now time.Time) bool {
	expected := l.roundTrip + l.perBlock*time.Duration(len(l.requests)+1)
	if l.perBlock == 0 {
		expected += assumedWait
	}
	timeout := moveAfter + 2*expected
	mayRepeat := t.moveCredit > 0 || !now.Before(t.moveDueAt)
	mayRecall := l.recalls*t.blockBytes < l.window-l.askedBytes
	for _, other := range t.links {
		if other == l || len(other.requests) == 0 || now.Sub(other.requests[0].at) <= timeout {
			continue
		}
		silence := now.Sub(other.heardAt)
		isSilent := silence > max(timeout, 2*t.took)
		if isSilent && !mayRepeat || !isSilent && !mayRecall {
			continue
		}
		// The latest are the least likely to be on their way already.
		for _, q := range slices.Backward(other.requests) {
			if now.Sub(q.at) <= timeout<<q.moves || !isSilent && q.recalledFor != nil {
				continue
			}
			// This costs the most, and in a storm it is asked of hundreds of requests after each frame.
			if m := q.download.set.memberOn(l); m == nil || !m.offers(q.download.piece.Index) {
				continue
			}
			if isSilent {
				t.moveCredit = max(0, t.moveCredit-1)
				t.moveDueAt = now.Add((moveAfter + 2*t.took) << t.duplicates)
				q.cancel()
				q.moveTo(l).waited = silence
			} else {
				q.recall(l)
			}
			return true
		}
	}
	return false
}
