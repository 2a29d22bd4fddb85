package docket

// A lineup is the contenders for one path of one key, in the order of their turns: those that claim
// the path, or anything beneath it. The lineup of the key itself has all that write it.
//
// Those of them that stand are also in its lanes, which is where a later contender looks for its rivals.
// So a claim never meets the claims on other fields, or those that have fallen, however many they are.
//
// When a lane changes, the later contenders are judged again, each queued by the one before. That ends
// once as many have been found to hold as before as any contender has ever looked back through: none beyond can see the change.

const (
	withinLane  lanes = 1 << iota // it stands, and holds anything there
	exactLane                     // and it holds the path itself
	contendLane                   // it contends
)

// UsualDepth is how far back every contender may look, with nothing written down.
const UsualDepth = 2

// Place is a lineup that a part belongs in.
type Place struct {
	Line Ref // a key or a field
	// Holds and HoldsExactly say which lanes it is in while it stands.
	Holds, HoldsExactly bool
}

func (p Place) lanes() (all lanes) {
	if p.Holds {
		all |= withinLane
	}
	if p.HoldsExactly {
		all |= exactLane
	}
	return all
}

// Lane is some of those that stand in a lineup.
type Lane struct {
	Line Ref
	// IsExact leaves out those that hold only something beneath the path.
	IsExact bool
}

// index is its bit among the lanes, and its place in [line.depths] and [passes].
func (l Lane) index() int {
	if l.IsExact {
		return 1
	}
	return 0
}

// Move is what a transaction's new verdict does to its places.
type Move struct {
	Txn                 Ref
	At                  Turn
	Contended, Contends bool
	Stood, Stands       bool
	HasGrown            bool
}

// passage is a contender in a lineup, to which a change is being passed on.
type passage struct{ line, txn Ref }

// passes has, for each lane, how many more must be found to hold as before. The count goes from each
// contender to the next, since earlier turns may be played again meanwhile, and must not use it up.
type passes [2]int32

// tieWith orders a seat against a turn of the same rank.
func (d *Docket) tieWith(part Ref, at Turn) int { return d.Txn(d.Part(part).Txn).ID.Compare(at.Txn) }

// Reseat brings one of a part's places up to date, and queues the next contender there if it could tell.
func (d *Docket) Reseat(part Ref, in Place, m *Move) {
	seat := place{m.At.Rank, func(other Ref) int { return d.tieWith(other, m.At) }}
	if m.Contended != m.Contends || m.Stood != m.Stands {
		var now lanes
		if m.Stands {
			now = in.lanes() | contendLane
		} else if m.Contends {
			now = contendLane
		}
		d.put(in.Line, seat, part, now)
	}
	toPass := d.takePasses(in, m)
	if toPass[0] <= 0 && toPass[1] <= 0 {
		return
	}
	if next := d.after(in.Line, seat, contendLane); next != nil {
		to := passage{in.Line, d.Part(next.record).Txn}
		if d.passing == nil {
			d.passing = map[passage]passes{}
		}
		d.passing[to] = passes{max(toPass[0], d.passing[to][0]), max(toPass[1], d.passing[to][1])}
		d.Due.Add(d.Txn(to.txn))
	}
}

// takePasses returns the counts for the contender after one that has just been judged.
func (d *Docket) takePasses(in Place, m *Move) (toPass passes) {
	if len(d.passing) > 0 {
		toPass = d.passing[passage{in.Line, m.Txn}]
		delete(d.passing, passage{in.Line, m.Txn})
	}
	for i, belongs := range [...]bool{in.Holds, in.HoldsExactly} {
		switch {
		case belongs && (m.Stood != m.Stands || m.Stands && m.HasGrown):
			toPass[i] = int32(max(UsualDepth, read[line](d, in.Line).depths[i]))
		case belongs && m.Stands:
			toPass[i]--
		}
	}
	return toPass
}

// NextContender returns a lineup's first after a turn, or nil.
func (d *Docket) NextContender(in Ref, at Turn) *Txn {
	if next := d.after(in, place{at.Rank, func(other Ref) int { return d.tieWith(other, at) }}, contendLane); next != nil {
		return d.Txn(d.Part(next.record).Txn)
	}
	return nil
}

// cursor is a lane that is being read backwards.
type cursor struct {
	Lane
	at    Turn
	part  *Part // at that turn, or nil at the lane's start
	depth uint32
}

func isLater(a, b cursor) bool { return b.at.Before(a.at) }

func (d *Docket) stepBack(c *cursor) {
	from := c.at
	c.depth++
	c.part = nil
	if it := d.before(c.Line, place{from.Rank, func(other Ref) int { return d.tieWith(other, from) }}, 1<<c.index()); it != nil {
		c.part = d.Part(it.record)
		c.at = Turn{it.order, d.Txn(c.part.Txn).ID}
	}
}

func (d *Docket) noteDepth(c *cursor) {
	if c.depth > UsualDepth && c.depth > read[line](d, c.Line).depths[c.index()] {
		edit[line](d, c.Line).depths[c.index()] = c.depth
	}
}

// Walk yields the parts that are in any of some lanes before a turn, the latest first, and
// reports whether it came to their start. It notes how far it has looked.
func (d *Docket) Walk(at Turn, in []Lane, yield func(*Part) bool) (hasEnded bool) {
	open := make([]cursor, 0, 4) // a heap
	resume := func(c cursor) {
		if d.stepBack(&c); c.part == nil {
			d.noteDepth(&c)
		} else {
			open = pushHeap(open, c, isLater)
		}
	}
	for _, l := range in {
		resume(cursor{Lane: l, at: at})
	}
	for len(open) > 0 {
		c := open[0]
		if c.at != at && !yield(c.part) { // it may be in several lanes
			break
		}
		at, open = c.at, popHeap(open, isLater)
		d.Pause()
		resume(c)
	}
	for i := range open {
		d.noteDepth(&open[i])
	}
	return len(open) == 0
}
