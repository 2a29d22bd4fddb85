package fork

import (
	"encoding/json"
	"math/big"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func (c clocks) addIncrement(p *plan, key string, f crdt.Field, kept *view.Traced, base func() *view.Traced) {
	listed := untold(key, f)
	amount, why := c.forkedShare(f, kept, base)
	if why != "" {
		listed.Why = why
		p.listed = append(p.listed, listed)
		return
	}
	p.increments = append(p.increments, newSetting(f.Path.Names(), amount.String()))
}

// untold is what a run with no base lists in place of an increment.
func untold(key string, f crdt.Field) Listed {
	return Listed{Key: key, Why: cannotBeTold, Field: f.Path.Pointer(), Value: json.RawMessage(f.JSON)}
}

// repeats reports that the forked side has retried increments that the kept side may have too. To add them could count them twice.
func (c clocks) repeats(f crdt.Field, keptMayHaveLapsed bool) bool {
	mayBeShared := func(d clock.Dot) bool { return c.kept.Covers(d) || keptMayHaveLapsed && !c.forked.Covers(d) } // a lapsed value's stand-in is in no clock
	return slices.ContainsFunc(f.Totals, func(t crdt.Total) bool {
		return anyBeyond(c.kept, t.Last...) && slices.ContainsFunc(t.Retried, mayBeShared)
	})
}

// forkedShare is how much the forked side has added to a counter, or else why that cannot be carried over.
//
// It is the forked side's own totals, if no fold has mixed them with shared ones. Failing that, it is the difference from what the
// counter was when the sides parted. The kept side tells that, if its own increments are still apart, and so does a copy from that time.
func (c clocks) forkedShare(f crdt.Field, keptDoc *view.Traced, base func() *view.Traced) (*big.Int, string) {
	rivals, kept := overlapping(keptDoc.Fields, f.Path), crdt.Field{}
	if len(rivals) == 1 && rivals[0].Path == f.Path {
		kept = rivals[0]
	}
	inEmptyObject := len(rivals) == 1 && rivals[0].JSON == "{}" && !isWithin(rivals[0].Path, f.Path)
	if len(rivals) > 0 && !inEmptyObject && integer(kept.JSON) == nil {
		return nil, notACounter
	}
	share := addedBeyond(f, c.kept)
	if resets := keptDoc.Resets[f.Path]; share == nil && len(resets) > 0 && !anyBeyond(c.forked, resets...) {
		share = integer(f.JSON) // it was removed before the sides parted
	}
	if share == nil && kept.Path != "" {
		share = since(f, kept, c.forked)
	}
	if share == nil && c.base != nil && c.baseHasAllSharedIncrements(f, kept) {
		was := crdt.Field{JSON: "0"}
		if then := overlapping(base().Fields, f.Path); len(then) == 1 && then[0].Path == f.Path {
			was = then[0]
		}
		if !isChanged(was, c.kept) {
			share = since(f, was, c.forked)
		}
	}
	if share == nil || !share.IsInt64() {
		return nil, cannotBeTold
	}
	return share, ""
}

// addedBeyond sums the increments that a clock lacks. It returns nil if some are in one total with others that it may have.
func addedBeyond(f crdt.Field, known clock.Vector) *big.Int {
	sum := new(big.Int)
	for _, t := range f.Totals {
		if !anyBeyond(known, t.Last...) {
			continue
		}
		mixed := slices.ContainsFunc(t.Last, func(d clock.Dot) bool { return known[d.Writer] >= max(t.From, 1) })
		if t.Unnamed {
			mixed = !t.Unshared && known.Covers(t.Incarnation)
		}
		if mixed || t.Amount == nil {
			return nil
		}
		sum.Add(sum, t.Amount)
	}
	return sum
}

// since is how far a counter has moved from another copy of it, leaving out what only that copy has. It is nil if that cannot be told.
func since(f, other crdt.Field, known clock.Vector) *big.Int {
	now, then, others := integer(f.JSON), integer(other.JSON), addedBeyond(other, known)
	if now == nil || then == nil || others == nil || !slices.Equal(f.Set, other.Set) {
		return nil
	}
	return now.Sub(now, then.Sub(then, others))
}

// baseHasAllSharedIncrements reports that the copy is late enough for a counter. A writer goes on at one side only, so the
// other still names its last shared increment. If the kept side has removed the counter, or a sum names nobody, the copy must have every shared change.
func (c clocks) baseHasAllSharedIncrements(forked, kept crdt.Field) bool {
	missed := func(d clock.Dot) bool { return c.forked.Covers(d) && c.kept.Covers(d) && !c.base.Covers(d) }
	totals := slices.Concat(forked.Totals, kept.Totals)
	if !slices.Equal(forked.Set, kept.Set) || kept.Path == "" || slices.ContainsFunc(totals, isSum) {
		return c.baseHasAllSharedChanges()
	}
	return !slices.ContainsFunc(totals, func(t crdt.Total) bool { return slices.ContainsFunc(t.Last, missed) })
}

func (c clocks) baseHasAllSharedChanges() bool {
	for w, seq := range c.forked {
		if min(seq, c.kept[w]) > c.base[w] {
			return false
		}
	}
	return true
}
