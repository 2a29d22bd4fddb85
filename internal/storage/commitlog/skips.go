package commitlog

import (
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Skips remembers the numbers that slow writes have left unused, so that no count takes them for changes.
// The superblock keeps them too, since the span that tells of one may be the very one that damage takes.
type Skips struct {
	mu   sync.Mutex
	list []skip // in the order of their arrival
}

type skip struct {
	crdt.Skip
	own bool
}

// maxSkips bounds their share of the superblock. Past it the oldest are forgotten, and counts err upward.
const maxSkips = 4096

// Note looks for skips in some spans.
func (k *Skips) Note(spans []crdt.Span) {
	for _, span := range spans {
		for _, found := range span.Skips() {
			k.add(found)
		}
	}
}

// add may be given a skip twice.
func (k *Skips) add(found crdt.Skip) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.ContainsFunc(k.list, func(known skip) bool { return known.Last == found.Last }) {
		k.list = append(k.list, skip{Skip: found})
	}
}

// toSave forgets the skips of other depots that the cut covers, and returns the rest.
func (k *Skips) toSave(own, cut clock.Vector) []skip {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range k.list {
		k.list[i].own = k.list[i].own || own[k.list[i].Last.Writer] > 0
	}
	k.list = slices.DeleteFunc(k.list, func(known skip) bool { return !known.own && cut.Covers(known.Last) })
	k.list = slices.Delete(k.list, 0, max(len(k.list)-maxSkips, 0))
	return slices.Clone(k.list)
}

// CountChanges says how many changes a writer made with the numbers from+1 through to. It does no I/O.
func (k *Skips) CountChanges(w clock.WriterID, from, to clock.Seq) uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	count := uint64(to - min(from, to))
	for _, known := range k.list {
		if last := known.Last; last.Writer == w {
			first := max(from, last.Seq-clock.Seq(known.Count))
			count -= min(count, uint64(max(min(to, last.Seq), first)-first))
		}
	}
	return count
}

func (k skip) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUvarint(k.Last.Append(b), k.Count), k.own)
}

func readSkip(r *wire.Reader) skip {
	return skip{crdt.Skip{Last: clock.ReadDot(r), Count: r.Uvarint()}, r.Bool()}
}
