package crdt

import (
	"encoding/binary"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const skipPrefix = SystemPrefix + "skipped/"

// Skip says that a writer gave no change the Count numbers that end with Last. They lie inside one span.
//
// That span tells of them by a document that it both creates and deletes. So the skip
// reaches whoever has the span, even in a run, and the next fold leaves nothing of it.
type Skip struct {
	Last  clock.Dot
	Count uint64
}

// Rows is what the span has for it.
func (s Skip) Rows() []byte {
	key := binary.BigEndian.AppendUint64(s.Last.Append([]byte(skipPrefix)), s.Count)
	e := Entry{Incarnation: s.Last, Kind: Create, Writer: s.Last.Writer, Seq: s.Last.Seq}
	rows := AppendRow(nil, string(key), &e)
	e.Kind, e.CausalContext = End, []clock.Dot{s.Last}
	return AppendRow(rows, string(key), &e)
}

// Skips returns those that the span tells of.
func (s Span) Skips() (skips []Skip) {
	if !s.MayName(skipPrefix) {
		return nil
	}
	var e Entry
	for r := wire.NewReader(s.Rows); r.Len() > 0 && r.Err() == nil; {
		name, isSkip := strings.CutPrefix(ReadRow(r, &e), skipPrefix)
		if !isSkip || e.Kind != End || len(name) < 8 {
			continue
		}
		if count := binary.BigEndian.Uint64([]byte(name[len(name)-8:])); s.From < e.Seq && e.Seq <= s.To && count <= uint64(e.Seq-s.From) {
			skips = append(skips, Skip{e.Dot(), count})
		}
	}
	return skips
}
