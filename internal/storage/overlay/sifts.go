package overlay

import (
	"context"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A [crdt.Sift] is stored like any other row, but it withdraws values of other keys. So the
// overlay also keeps those beyond the cut in memory, and every read leaves out what they withdraw.
// A read of some of the changes obeys only the sifts among them. That goes for a flush or a
// merge too, so a value leaves the disk only once it is in one table with its sift.

// arrivedSift is a sift, and how much of its writer was held when it came.
type arrivedSift struct {
	sift *crdt.Sift
	held clock.Seq
}

// siftIn returns the sift that a row holds, or nil.
func siftIn(r *row) *crdt.Sift {
	if r.key < crdt.SystemPrefix {
		return nil
	}
	var e crdt.Entry
	crdt.ReadEntry(wire.NewReader(r.entry), &e)
	return siftOf(r.key, &e)
}

func siftOf(key string, e *crdt.Entry) *crdt.Sift {
	if !strings.HasPrefix(key, crdt.SiftPrefix) {
		return nil
	}
	return crdt.ReadSift(e)
}

// sifts is those beyond the cut. Its maps are never changed.
type sifts struct {
	all crdt.Sifts
	// late has those that came after some of their changes. The others came in a run or a
	// table that had obeyed them, and have nothing to withdraw from the overlay.
	late crdt.Sifts
	// inCut has those that reach back into the cut.
	inCut crdt.Sifts
	// lateCount counts all that have been late, and lateSpent those of them that took transactions.
	lateCount, lateSpent uint64
}

// with adds a sift that came when the overlay held its writer's changes up to some point.
func (s sifts) with(sift *crdt.Sift, held clock.Seq) sifts {
	s.all = s.all.With(sift)
	if sift.From < held {
		s.late = s.late.With(sift)
		s.lateCount++
		if sift.TakesTransactions() {
			s.lateSpent++
		}
	}
	return s
}

// within drops those that a clock's cut covers, or that the clock no longer does.
func (s sifts) within(f frontier) sifts {
	held := func(sift *crdt.Sift) bool { return !f.cut.Covers(sift.Dot) && sift.Seq <= f.seq(sift.Writer) }
	s.all, s.late = s.all.Where(held), s.late.Where(held)
	s.inCut = s.all.Where(func(sift *crdt.Sift) bool { return sift.From < f.cut[sift.Writer] })
	return s
}

// among returns what a read of just some changes must obey.
func (s sifts) among(x extent) crdt.Sifts {
	return s.late.Where(func(sift *crdt.Sift) bool { return x.contains(sift.Dot) })
}

// withTable adds the sifts of a table.
func (s sifts) withTable(t *table) (sifts, error) {
	const end = crdt.SystemPrefix + "sift0" // the first key past the prefix
	for doc, err := range scanKeys(context.Background(), []excerpt{{table: t}}, nil, keyRange{crdt.SiftPrefix, end}) {
		if err != nil {
			return s, err
		}
		for i := range doc.Entries {
			if sift := crdt.ReadSift(&doc.Entries[i]); sift != nil {
				s = s.with(sift, t.extent[sift.Writer].from)
			}
		}
	}
	return s, nil
}

// SiftsInCut returns the sifts that reach back into the cut, and so may withdraw values from any
// document of the snapshot. The overlay cannot take those out: see [crdt.Sifts.Remove].
// There are none unless a backlog was shared before it was sifted, and an epoch took part of it.
func (v *View) SiftsInCut() crdt.Sifts { return v.sifts.inCut }

// HasSifts reports whether a writer has any beyond the cut.
func (v *View) HasSifts(w clock.WriterID) bool { return len(v.sifts.all[w]) > 0 }

// SpentSifts counts the sifts that have taken back transactions which the overlay held.
func (v *View) SpentSifts() uint64 { return v.sifts.lateSpent }

// MayTakeBack reports whether a sift that a clock lacks has taken back any of the transactions that it covers.
func (v *View) MayTakeBack(had clock.Vector) bool {
	return len(v.sifts.all.Where(func(s *crdt.Sift) bool { return s.TakesTransactions() && !had.Covers(s.Dot) && s.From < had[s.Writer] })) > 0
}

// HasTakenBack reports whether an entry, or a notice, is of a transaction that any sift has taken back.
func (v *View) HasTakenBack(e *crdt.Entry) bool { return v.sifts.all.TakeBack(e) }

// LateSifts counts the sifts that have come after some of their changes. Each may have
// changed any key that those had written.
func (o *Overlay) LateSifts() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sifts.lateCount
}

// reachSifts lengthens each piece that would end between a sift and changes that it is about,
// so that the withdrawn values stay home. A writer sifts only if what is left fits in a run.
func reachSifts(pieces extent, layers []layer, all crdt.Sifts) {
	for w, piece := range pieces {
		for _, s := range all[w] {
			if s.From < piece.to && piece.to < s.Seq {
				piece.to = endOfLayerWith(layers, s.Dot)
				pieces[w] = piece
			}
		}
	}
}

// WeighsUnder reports whether all of a writer's changes beyond the cut would make a run of about so many bytes, at most.
func (v *View) WeighsUnder(w clock.WriterID, bytes int) bool {
	all := interval{v.clock.cut[w], v.Seq(w)}
	return all.from == all.to || firstPieces(v.layers(), extent{w: all}, bytes)[w] == all
}

func endOfLayerWith(layers []layer, d clock.Dot) (end clock.Seq) {
	for _, l := range layers {
		if l.extent.contains(d) {
			end = l.extent[d.Writer].to
		}
	}
	return end
}
