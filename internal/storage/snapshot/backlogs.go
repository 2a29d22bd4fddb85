package snapshot

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// backlogsAfter lists those of a new manifest: its parent's, as far back as it names its ancestors, and then those of some writers.
func (m *Manifest) backlogsAfter(parent *Manifest, writers []clock.WriterID) (list []crdt.Backlog) {
	for _, b := range parent.Backlogs {
		if b.Epoch+maxAncestors >= m.Number {
			list = append(list, b)
		}
	}
	for _, w := range writers {
		if parent.forgets() && parent.Cut[w] < m.Cut[w] {
			list = append(list, crdt.Backlog{Epoch: m.Number, Writer: w, From: parent.Cut[w], To: m.Cut[w]})
		}
	}
	return list
}

// OwnBacklogs is those whose beaten values this epoch's own fold has dropped.
func (m *Manifest) OwnBacklogs() crdt.Backlogs {
	own := crdt.Backlogs{}
	for _, b := range m.Backlogs {
		if b.Epoch == m.Number {
			own.Add(b)
		}
	}
	return own
}

// appendBacklogs adds the last of a manifest.
func appendBacklogs(out []byte, list []crdt.Backlog) []byte {
	for _, b := range list {
		out = clock.Dot{Writer: b.Writer, Seq: b.From}.Append(wire.AppendUvarint(out, b.Epoch))
		out = wire.AppendUvarint(out, uint64(b.To-b.From))
	}
	return out
}

func readBacklogs(r *wire.Reader) (list []crdt.Backlog) {
	for r.Len() > 0 {
		number, from := r.Uvarint(), clock.ReadDot(r)
		list = append(list, crdt.Backlog{Epoch: number, Writer: from.Writer, From: from.Seq, To: from.Seq + clock.Seq(r.Uvarint())})
	}
	return list
}
