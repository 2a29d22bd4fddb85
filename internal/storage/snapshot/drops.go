package snapshot

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Drop is what a manifest keeps of a fold that dropped beaten values. Every fold in shards is one.
type Drop struct {
	Epoch uint64
	Plan  epoch.PlanID
	// Backlogs has all that the plan named, in the epoch's own manifest. Later ones keep those of which something was dropped.
	Backlogs []crdt.Backlog
}

// dropsAfter lists those of a new manifest: its parent's, as far back as it names its ancestors, and then its own.
func (m *Manifest) dropsAfter(parent *Manifest, plan epoch.Plan) (list []Drop) {
	for _, d := range parent.Drops {
		if d.Epoch+maxAncestors >= m.Number {
			d.Backlogs = slices.DeleteFunc(slices.Clone(d.Backlogs), func(b crdt.Backlog) bool { return b.Dropped.Count == 0 })
			list = append(list, d)
		}
	}
	if len(plan.Dropping) == 0 || !parent.forgets() {
		return list
	}
	return append(list, Drop{Epoch: m.Number, Plan: plan.ID(), Backlogs: parent.backlogsIn(m.Number, m.Cut, plan.Dropping)})
}

// BacklogsOf lists those that a plan names for this epoch's successor.
func (m *Manifest) BacklogsOf(plan epoch.Plan) []crdt.Backlog {
	return m.backlogsIn(m.Number+1, plan.Cut, plan.Dropping)
}

func (m *Manifest) backlogsIn(number uint64, cut clock.Vector, dropping []clock.Dot) (all []crdt.Backlog) {
	for _, from := range dropping {
		w := from.Writer
		all = append(all, crdt.Backlog{Epoch: number, Writer: w, From: from.Seq, To: max(from.Seq, cut[w]), Shared: from.Seq < m.Cut[w]})
	}
	return all
}

// DropIn returns that of an epoch, which is empty if there was none or it was too long ago.
func (m *Manifest) DropIn(number uint64) Drop {
	if i := slices.IndexFunc(m.Drops, func(d Drop) bool { return d.Epoch == number }); i >= 0 {
		return m.Drops[i]
	}
	return Drop{}
}

// OwnBacklogs is those whose beaten values this epoch's own fold has dropped.
func (m *Manifest) OwnBacklogs() crdt.Backlogs {
	own := crdt.Backlogs{}
	for _, b := range m.DropIn(m.Number).Backlogs {
		own.Add(b)
	}
	return own
}

func (m *Manifest) dropping() (from []clock.Dot) {
	for _, b := range m.DropIn(m.Number).Backlogs {
		from = append(from, clock.Dot{Writer: b.Writer, Seq: b.From})
	}
	return from
}

// noteDropped fills in a new manifest's own tallies.
func (m *Manifest) noteDropped(dropped map[clock.WriterID]crdt.Tally) {
	if len(dropped) == 0 {
		return
	}
	m.Drops = slices.Clone(m.Drops)
	own := &m.Drops[len(m.Drops)-1]
	own.Backlogs = slices.Clone(own.Backlogs)
	for i, b := range own.Backlogs {
		own.Backlogs[i].Dropped = dropped[b.Writer]
	}
}

func appendTally(b []byte, t crdt.Tally) []byte {
	if b = wire.AppendUvarint(b, t.Count); t.Count == 0 {
		return b
	}
	return wire.AppendUint64(b, t.Sum)
}

func readTally(r *wire.Reader) (t crdt.Tally) {
	if t.Count = r.Uvarint(); t.Count > 0 {
		t.Sum = r.Uint64()
	}
	return t
}

// appendDrops adds the last of a manifest.
func appendDrops(out []byte, list []Drop) []byte {
	for _, d := range list {
		out = wire.AppendUvarint(append(wire.AppendUvarint(out, d.Epoch), d.Plan[:]...), uint64(len(d.Backlogs)))
		for _, b := range d.Backlogs {
			out = clock.Dot{Writer: b.Writer, Seq: b.From}.Append(out)
			out = appendTally(wire.AppendBool(wire.AppendUvarint(out, uint64(b.To-b.From)), b.Shared), b.Dropped)
		}
	}
	return out
}

func readDrops(r *wire.Reader) (list []Drop) {
	for r.Len() > 0 {
		d := Drop{Epoch: r.Uvarint()}
		copy(d.Plan[:], r.Fixed(len(d.Plan)))
		for range r.Count(11) {
			from := clock.ReadDot(r)
			d.Backlogs = append(d.Backlogs, crdt.Backlog{
				Epoch: d.Epoch, Writer: from.Writer, From: from.Seq, To: from.Seq + clock.Seq(r.Uvarint()), Shared: r.Bool(), Dropped: readTally(r),
			})
		}
		list = append(list, d)
	}
	return list
}
