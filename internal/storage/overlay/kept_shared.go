package overlay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// To read one key of a kept run is to fetch a page, and to pass over half a group with codes that are not in the processor's cache.
// That takes as long as forty rows do in turn. A busy key is in every run, and is sure to be read. So a node that took short runs
// of many writers would pay more for them in its clients' requests than it had saved.
//
// The keys that many of an index's runs share are therefore spelt out in memory, as the table is opened. See journal 1000.
type sharedRows struct {
	places []int32
	// Each place has, for each of its runs, the run's number and a string of its entries.
	rows []string
}

const (
	// A key is shared if it is in at least two runs, and in one of sharedOneIn.
	sharedOneIn = 4
	// Fewer such keys than leastShared are not worth reading the runs again.
	leastShared = 16
	// Fewer keys than leastSharingKeys, in a run, are not worth the memory. Among more than mostSharingKeys, the busy ones count for little.
	leastSharingKeys, mostSharingKeys = 256, 16 << 10
	// None is spelt out if their rows would take over sharedPerByte times what the runs do.
	sharedPerByte = 4
)

// sharedPlaces lists, for each run, those of its places that are shared.
func (x *placeIndex) sharedPlaces() (all []int32, byRun [][]int32) {
	byRun = make([][]int32, len(x.runs))
	var runs []int
	for w := x.from(0); w.place != noPlace; runs = runs[:0] {
		place := w.place
		for w.place == place {
			runs = append(runs, w.take())
		}
		if len(runs) >= max(2, len(x.runs)/sharedOneIn) {
			for _, run := range runs {
				byRun[run] = append(byRun[run], int32(len(all)))
			}
			all = append(all, int32(place))
		}
	}
	return all, byRun
}

// spellShared does nothing if it cannot read something. The reads that need it will then say so.
func (t *table) spellShared(x *placeIndex) (memBytes int) {
	keyCount, room := 0, 0
	for _, k := range x.runs {
		keyCount, room = keyCount+k.Keys(), room+sharedPerByte*k.bytes
	}
	if each := keyCount / len(x.runs); len(x.runs) < 2 || each < leastSharingKeys || each > mostSharingKeys || t.catalog.epochs == nil {
		return 0
	}
	places, byRun := x.sharedPlaces()
	if len(places) < leastShared {
		return 0
	}
	keys, err := t.catalog.epochs.Keys(t.epoch)
	if err != nil {
		return 0
	}
	defer keys.Close()

	rows, decoder := make([][]byte, len(places)), inplace.Decoder{Writers: keys.Writers()}
	var packed, list []byte
	var entries []crdt.Entry
	for run, k := range x.runs {
		if packed, err = k.readWhole(packed); err != nil {
			return 0
		}
		reader, source := k.Reader(), inplace.Source(inplace.Packed(packed))
		for _, i := range byRun[run] {
			if entries, err = reader.Append(entries[:0], int(places[i]), source, &decoder); err != nil {
				return 0
			}
			list = list[:0]
			for j := range entries {
				list = crdt.AppendEntry(list, &entries[j])
			}
			rows[i] = append(wire.AppendUvarint(append(rows[i], byte(run)), uint64(len(list))), list...)
			memBytes += len(list) + 3
		}
		if memBytes > room {
			return 0
		}
	}
	x.shared = sharedRows{places, make([]string, len(places))}
	for i := range rows {
		x.shared.rows[i], rows[i] = string(rows[i]), nil
	}
	return memBytes + 20*len(places)
}

// addShared is [keptGetter.add] for one index, unless the key is not among its shared ones.
func (g *keptGetter) addShared(s *excerpt, x *placeIndex) (found bool) {
	i, found := slices.BinarySearch(x.shared.places, int32(g.place))
	if !found {
		return false
	}
	var contexts crdt.Contexts
	for r := wire.NewReader(x.shared.rows[i]); r.Len() > 0; {
		wanted, ok := s.wants(x.runs[r.Byte()])
		for list := wire.NewReader(r.Text()); ok && list.Len() > 0; {
			if !wanted.contains(crdt.PeekDot(list.Rest()).Seq) {
				crdt.SkipEntry(list)
				continue
			}
			g.entries = append(g.entries, crdt.Entry{})
			contexts.ReadEntry(list, &g.entries[len(g.entries)-1])
		}
	}
	return true
}
