package crdt

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// baseline is what a snapshot says of one key, as far as a [Replay] cares. All of
// it is final, and so comes before every transaction that is still to be judged.
type baseline struct {
	holders []holder    // newest first
	alive   []clock.Dot // the incarnations that have been created and not ended
	// awaited has those that only unconditional deletes have ended, while a transaction waits.
	// Such a delete may have come after that transaction, and must not make it fall.
	awaited []clock.Dot
	fallen  []clock.Dot // the transactions that are in quarantine, in order
	// held has the first change of each quarantine entry. A key may have thousands, and only
	// a retry or discard asks about them, so until then it is nil, and so is orphans.
	held map[Path]clock.Seq
	// orphans are the entries that a replica with more changes may list in another way.
	orphans []Held
	expiry  int64 // the Time of the document's deadline
}

func (s *State) baseline(withQuarantine bool) *baseline {
	b := new(baseline)
	for i := range s.lives {
		l := &s.lives[i]
		if l.fate == standing || l.fate == orphaned && l.created != nil {
			b.alive = append(b.alive, l.id)
		}
		if l.fate == deleted && l.created != nil && s.hasWaiting() && s.onlyDeletedPlainly(l) {
			b.awaited = append(b.awaited, l.id)
		}
		if l.fate == standing && l.created.Value != exclusive {
			b.holders = append(b.holders, holder{dot: l.id, life: l.id, shared: true})
		}
	}
	for h := range s.holders(s.claims(s.inForce)) {
		h.path = Path(strings.Clone(string(h.path))) // it would keep a whole block in memory
		b.holders = append(b.holders, h)
	}
	for i := 0; i < len(s.entries) && s.entries[i].Life.Writer == 0; i++ {
		if e := &s.entries[i]; e.Kind == Lost {
			b.fallen = append(b.fallen, clock.Dot{Writer: e.Writer, Seq: e.Life.Seq})
		}
	}
	slices.SortFunc(b.fallen, clock.Dot.Compare)
	if e := s.latestExpiry(); e != nil {
		b.expiry = e.Time
	}
	if !withQuarantine {
		return b
	}
	b.held = map[Path]clock.Seq{}
	for _, h := range s.Quarantine() {
		b.held[settlePath(h.Life, h.Writer)] = h.oldest
		if h.Reason == Orphaned {
			b.orphans = append(b.orphans, Held{Writer: h.Writer, Seq: h.Seq, oldest: h.oldest})
		}
	}
	return b
}

func (b *baseline) fell(txn clock.Dot) bool {
	_, found := slices.BinarySearchFunc(b.fallen, txn, clock.Dot.Compare)
	return found
}

// allows checks that what a claim is about has not gone with an epoch. A snapshot
// keeps no tombstones, so absence is all the evidence that there is: if the cut covers
// a change and the snapshot lacks it, then something has since taken it away.
func (b *baseline) allows(p *part, cut clock.Vector) bool {
	isAlive := func(life clock.Dot) bool { return slices.Contains(b.alive, life) }
	switch {
	case p.is(settles):
		oldest, held := b.held[settlePath(p.group, p.oldest.Writer)]
		orphaned := slices.ContainsFunc(b.orphans, func(h Held) bool {
			return h.Writer == p.oldest.Writer && h.oldest <= p.oldest.Seq && p.oldest.Seq <= h.Seq
		})
		return !cut.Covers(p.oldest) || orphaned || held && oldest <= p.oldest.Seq || slices.ContainsFunc(p.lives, isAlive)
	case p.is(foundEmpty):
		renewed := p.expiry != 0 && b.expiry > p.expiry && slices.ContainsFunc(p.lives, isAlive)
		return !renewed
	}
	isGone := func(life clock.Dot) bool {
		return cut.Covers(life) && !isAlive(life) && !slices.Contains(b.awaited, life)
	}
	return !slices.ContainsFunc(p.lives, isGone)
}

func (s *State) onlyDeletedPlainly(l *life) bool {
	for end := range s.ends(l) {
		if detail := endingOf(end); detail.claimed || detail.expired {
			return false
		}
	}
	return true
}
