package snapshot

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// dictionaries is the phrases with which a snapshot's packs are read. Packs outlive the epoch that wrote them, and its list
// may have had phrases that have since left the manifest. A disk keeps such a list until it has emptied those
// packs (see purge.go). It never sends one: what it sends from them is coded again, with the manifest's.
type dictionaries struct {
	current *column.Phrases // the manifest's, or nil if that has none
	former  map[serial]*column.Phrases
}

func (d *dictionaries) of(pack serial) *column.Phrases {
	if p, ok := d.former[pack]; ok {
		return p
	}
	return d.current
}

// inherit makes d able to read some packs of another snapshot.
func (d *dictionaries) inherit(from dictionaries, packs map[serial]bool) {
	needed := map[*column.Phrases]*column.Phrases{} // nil where the current ones will do
	for n := range packs {
		p := from.of(n)
		if _, known := needed[p]; !known {
			if needed[p] = p; d.current.Includes(p) {
				needed[p] = nil
			} else if p == from.current {
				needed[p] = column.NewPhrases(p.List()) // without the memory for compressing
			}
		}
		if needed[p] != nil {
			if d.former == nil {
				d.former = map[serial]*column.Phrases{}
			}
			d.former[n] = needed[p]
		}
	}
}

// forBlocks returns the dictionaries of a snapshot that has these phrases, and blocks that d can read.
func (d *dictionaries) forBlocks(current *column.Phrases, blocks []block) dictionaries {
	next := dictionaries{current: current}
	if len(d.former) == 0 && current.Includes(d.current) {
		return next
	}
	packs := map[serial]bool{} // only long values are stored as phrases
	for i := range blocks {
		for k := range blocks[i].cold {
			packs[blocks[i].cold[k].pack] = true
		}
	}
	next.inherit(*d, packs)
	return next
}

// appendFormer adds each former list once, and then the packs.
func (d *dictionaries) appendFormer(b []byte) []byte {
	var lists []*column.Phrases
	packs := wire.AppendUvarint(nil, uint64(len(d.former)))
	for _, n := range slices.Sorted(maps.Keys(d.former)) {
		if !slices.Contains(lists, d.former[n]) {
			lists = append(lists, d.former[n])
		}
		packs = wire.AppendUvarint(wire.AppendUvarint(packs, uint64(n)), uint64(slices.Index(lists, d.former[n])))
	}
	b = wire.AppendUvarint(b, uint64(len(lists)))
	for _, p := range lists {
		b = appendTexts(b, p.List())
	}
	return append(b, packs...)
}

func readFormer(r *wire.Reader) map[serial]*column.Phrases {
	lists := make([]*column.Phrases, r.Count(1))
	for i := range lists {
		list := readTexts[string](r, column.MaxPhrases)
		if !column.ValidPhrases(list) {
			r.Fail()
			return nil
		}
		lists[i] = column.NewPhrases(list)
	}
	former := map[serial]*column.Phrases{}
	for range r.Count(2) {
		n, i := serial(r.Uvarint()), readSize(r)
		if i >= len(lists) {
			r.Fail()
			return nil
		}
		former[n] = lists[i]
	}
	return former
}
