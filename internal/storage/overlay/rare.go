package overlay

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A node that has just started searches its overlay for deadlines, and for puts that raced a delete. Most blocks have
// neither, and to decode them all filled a core for over a minute. So a table's index says which do. See journal 700.

// rarities is some kinds of entry. A block's are an odd byte after its prints, which release 0.4.0 passes over.
type rarities uint8

const (
	deadlines rarities = 1 << iota
	lifeEvents
)

func rarityOf(kind crdt.Kind) rarities {
	switch {
	case kind == crdt.Expiry:
		return deadlines
	case kind <= crdt.Touch:
		return lifeEvents
	}
	return 0
}

// lacks reports that some kinds are sought, and that a block is known to have none of them.
func (t *table) lacks(block int, sought rarities) bool {
	prints := t.blocks[block].prints
	return sought != 0 && prints.len%2 == 1 && rarities(t.encoded[prints.at+prints.len-1])&sought == 0
}

// Expiring yields at least all the entries that set deadlines.
func (v *View) Expiring(ctx context.Context) iter.Seq2[crdt.Doc, error] {
	return v.seek(ctx, deadlines, everyRun, nil) // kept runs have none
}

// LifeEvents yields at least all the entries whose kinds are from [crdt.Create] to [crdt.Touch].
func (v *View) LifeEvents(ctx context.Context) iter.Seq2[crdt.Doc, error] {
	return v.seek(ctx, lifeEvents, nil, v.sifts.late)
}

func (v *View) seek(ctx context.Context, sought rarities, skips func(*keptRun) bool, sifts crdt.Sifts) iter.Seq2[crdt.Doc, error] {
	if v.version.err != nil {
		return v.Docs(ctx, "")
	}
	excerpts := slices.Collect(v.excerpts)
	for i := range excerpts {
		excerpts[i].window.seeks, excerpts[i].skips = sought, skips
	}
	return v.unhidden(scan(ctx, excerpts, sifts, ""))
}
