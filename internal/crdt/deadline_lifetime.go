package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// lifetime is the detail of an Expiry, or of a Touch on a document that has a deadline.
type lifetime struct {
	deadline int64 // in Unix milliseconds, as the write left it; zero for none
	ttl      int64 // that the write asked for. A retry needs it, and the entry's Time may be raised.
	// earliest is the first deadline that the write may have had to beat, or zero: see [State.earliestDeadline].
	earliest int64
	// unsureUntil is not zero in an Expiry whose writer could not check its clock: see deadline_postpone.go.
	unsureUntil int64
	// putOff is how much later the deadline is than its machine's clock made it: see [Change.Postpone]. From format 9 on it may be negative.
	putOff int64
	// relative says that the client asked for a length of time, so the deadline may be made earlier if the clock proves fast.
	// It is false for a time of day, and in format 8, which does not tell the two apart.
	relative bool
	// incarnations is those that made up the document which an Expiry's writer saw. Its deadline
	// and its causal context apply to them. It is empty if that would say nothing.
	incarnations []clock.Dot
	// hidden is those that its writer had seen deleted or expire, and that a verdict may bring back. Its causal context applies to them too.
	hidden []clock.Dot
	// spared lists changes that the entry would seem to make due, and does not. For an Expiry, its writer
	// held them but was not shown them. For a Touch, they are its writer's own, and raced the deadline.
	spared []clock.Dot
	// dueLater has, for a Touch, those of the spared whose writer had accepted a later deadline for them. They stay due by that.
	dueLater []acceptance
	// denies lists the clearings that an Expiry's writer saw to be void. A fast clock's would otherwise hold for any deadline.
	denies []clock.Dot
	// cleared has, for each writer, the last incarnation that an Expiry's writer saw cleared away beside the document. It revives none of those.
	cleared []clock.Dot
	// heads has, for a Touch, the start of each of its writer's totals that it does not make due.
	heads []head
	// In an Expiry, exclusive says that a claim made its incarnation. The witness is for batches: see deadline_lifespan.go.
	exclusive bool
	witness
	// inherited says that a fold copied the Expiry from another incarnation. Its writer did not write it here, so it is never listed here.
	inherited bool
	// felled lists the batches that its writer saw fallen to a deadline. To put that off must not bring them back.
	felled []clock.Dot
	// displaced has, for an Expiry, the earlier ones in its slot that a cleared incarnation still goes by: see deadline_displaced.go.
	displaced []Entry
}

// head is the increments that a running total had when its writer first heard of a deadline. The
// total is due only if something else makes those so, such as a claim that has seen them and stands.
type head struct {
	path       Path
	tag, count uint64
	dueBy      int64 // the later deadline that its writer had accepted for it, or zero
}

// acceptance is the deadline by which a change is due.
type acceptance struct {
	change   clock.Dot
	deadline int64
}

// speaksOf reports whether an Expiry's causal context applies to an incarnation.
func (t *lifetime) speaksOf(id clock.Dot) bool {
	return slices.Contains(t.incarnations, id) || slices.Contains(t.hidden, id)
}

// dueLaterBy is the deadline that an earlier Touch had accepted for an entry which this one excepts, or zero.
func (t *lifetime) dueLaterBy(e *Entry) int64 {
	if e.Kind == Shard {
		return t.headOf(e).dueBy
	}
	if i := slices.IndexFunc(t.dueLater, func(a acceptance) bool { return a.change == e.Dot() }); i >= 0 {
		return t.dueLater[i].deadline
	}
	return 0
}

// headOf is empty for a total that has none.
func (t *lifetime) headOf(shard *Entry) head {
	for _, h := range t.heads {
		if h.tag == shard.Tag && h.path == shard.Path {
			return h
		}
	}
	return head{}
}

func (t lifetime) encode() string {
	b := wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(nil, t.deadline), t.ttl), t.earliest)
	b = wire.AppendVarint(b, t.unsureUntil)
	hasLists := len(t.incarnations)+len(t.hidden)+len(t.spared)+len(t.denies)+len(t.cleared)+len(t.saw)+len(t.felled)+len(t.heads)+len(t.displaced) > 0 || t.putOff != 0
	if hasLists || t.exclusive || t.inherited || t.relative {
		b = append(b, trait(t.exclusive)|trait(t.inherited)<<1|trait(t.relative)<<2|trait(len(t.hidden) > 0)<<3)
	}
	if len(t.hidden) > 0 {
		b = clock.AppendDots(b, t.hidden)
	}
	if hasLists {
		b = clock.AppendDots(clock.AppendDots(clock.AppendDots(b, t.incarnations), t.spared), t.denies)
		b = clock.AppendDots(b, t.cleared)
		b = clock.AppendDots(clock.AppendDots(clock.AppendDots(b, t.saw), t.missed), t.felled)
		b = wire.AppendUvarint(wire.AppendVarint(b, t.putOff), uint64(len(t.dueLater)))
	}
	for _, a := range t.dueLater { // they are among the spared, so it has lists
		b = wire.AppendVarint(a.change.Append(b), a.deadline)
	}
	for _, h := range t.heads {
		b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendString(b, string(h.path)), h.tag), h.count)
		b = wire.AppendVarint(b, h.dueBy)
	}
	for i := range t.displaced {
		b = appendDisplaced(b, &t.displaced[i])
	}
	return string(b)
}

func lifetimeOf(e *Entry) lifetime {
	if !e.hasLifetime() {
		return lifetime{}
	}
	r := wire.NewReader(e.Value)
	t := lifetime{deadline: r.Varint(), ttl: r.Varint(), earliest: r.Varint(), unsureUntil: r.Varint()}
	if r.Len() > 0 {
		flags := r.Byte()
		if t.exclusive, t.inherited, t.relative = flags&1 != 0, flags&2 != 0, flags&4 != 0; flags > 15 {
			r.Fail()
		} else if flags&8 != 0 {
			t.hidden = clock.ReadDots(r)
		}
	}
	if r.Len() > 0 {
		t.incarnations = clock.ReadDots(r)
		t.spared = clock.ReadDots(r)
		t.denies = clock.ReadDots(r)
		t.cleared = clock.ReadDots(r)
		t.saw, t.missed, t.felled = clock.ReadDots(r), clock.ReadDots(r), clock.ReadDots(r)
		t.putOff = r.Varint()
		for range r.Count(1) {
			t.dueLater = append(t.dueLater, acceptance{clock.ReadDot(r), r.Varint()})
		}
	}
	for e.Kind == Expiry && r.Len() > 0 && r.Err() == nil {
		t.displaced = append(t.displaced, readDisplaced(r))
	}
	for r.Len() > 0 && r.Err() == nil {
		t.heads = append(t.heads, head{Path(r.Text()), r.Uvarint(), r.Uvarint(), r.Varint()})
	}
	return t
}

func (e *Entry) hasLifetime() bool { return e.Kind == Expiry || e.Kind == Touch && e.Value != "" }

// Deadline is the time in an [Expiry] entry. It is zero for any other entry, and for one that takes a deadline away.
func (e *Entry) Deadline() int64 {
	if e.Kind != Expiry {
		return 0
	}
	return wire.NewReader(e.Value).Varint()
}
