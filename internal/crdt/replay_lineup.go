package crdt

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"iter"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A lineup is the contenders for one path of one key, in the order of their turns: those that claim
// the path, or anything beneath it. The lineup of the empty path has all that write the key.
//
// Those of them that stand are also in its lanes, which is where a later contender looks for
// its rivals. So a claim never meets the claims on other fields, however many those are.
//
// A lineup follows the name of a list in its items' keys, in a [ledger].
type lineup string

// A lane is some of the turns that stand in a lineup. It is the start of their keys.
type lane string

// lineupOf names the path by its hash. Should two paths share a lineup, that would only cost time.
func lineupOf(key string, path Path) lineup {
	b := wire.AppendBool(wire.AppendString(make([]byte, 0, 64), key), path != "")
	if path != "" {
		b = binary.BigEndian.AppendUint64(b, xxh3.HashString(string(path)))
	}
	return lineup(b)
}

// seats has the contenders that are in no lane.
func (l lineup) seats() string { return seatList + string(l) }

// within has all that hold anything. In the lineup of the empty path, their values are their parts.
func (l lineup) within() lane { return lane(withinList + l) }

// lineOf is that lane of a whole key. The same one is mostly asked for many times running.
func (s *scratch) lineOf(key string) string {
	b := wire.AppendBool(wire.AppendString(append(make([]byte, 0, 64), withinList...), key), false)
	if s.line != string(b) {
		s.line = string(b)
	}
	return s.line
}

// exactly has those that hold the path itself.
func (l lineup) exactly() lane { return lane(exactlyList + l) }

// name is what follows the name of another list. The key must come first there.
func (l lane) name() string { return string(l[1:] + l[:1]) }

// depthKey has the most of a lane's turns that any contender has looked back through, if that is unusual.
func (l lane) depthKey() string { return depthList + l.name() }

// toPassKey is set to the depth, for the next contender, when a lane changes. Later contenders need judging
// until so many of them have been found to hold as before: none beyond can see the change.
// The count goes from each to the next, since earlier turns may be played again meanwhile, and must not use it up.
func (l lane) toPassKey(at turn) string { return toPassList + l.name() + string(at) }

const usualDepth = 2

// place is a lineup that a part belongs in.
type place struct {
	lineup
	// holds and holdsExactly say which lanes it is in while it stands.
	holds, holdsExactly bool
}

// places lists those of the part's paths, and of all above them.
func (p *part) places() []place {
	places := []place{{lineupOf(p.key, ""), len(p.paths) > 0 || p.is(createsPlain|defends), p.claimsKey()}}
	if len(p.paths) > 0 && p.paths[0].isField() { // as if all fields lay beneath that path
		places = append(places, place{lineupOf(p.key, everyField), true, p.paths[0] == everyField})
	}
	previous := everyField
	for _, path := range p.paths {
		for above := Path(""); above != path; {
			if above = above.toward(path); !previous.within(above) {
				places = append(places, place{lineupOf(p.key, above), true, above == path})
			}
		}
		previous = path
	}
	slices.SortFunc(places[1:], func(a, b place) int { return cmp.Compare(a.lineup, b.lineup) }) // the ledger is quickest in order
	return places
}

// move is what a transaction's new verdict does to its places.
type move struct {
	at                    turn
	contended, contends   bool
	stood, stands, hasNew bool // hasNew says that it has been extended
	isAsBefore            bool // see [txn.isAsBefore]
}

// reseat brings a part's places up to date, and queues the next contender in each if it could tell.
func (r *Replay) reseat(rec *record, p *part, m move) {
	if !m.contended && !m.contends {
		return
	}
	if p.quiet {
		if !m.isAsBefore {
			r.seatQuietly(m.at, p, rec.ofOnePart(p, &r.encoder))
		}
		return
	}
	for i, place := range p.places() {
		if sat, sits := m.contended && !(place.holds && m.stood), m.contends && !(place.holds && m.stands); sat != sits {
			r.include(place.seats(), m.at, "", sits)
		}
		value := ""
		if i == 0 && place.holds && m.stands {
			value = rec.ofOnePart(p, &r.encoder)
		}
		r.passOn(place, value, m)
	}
}

func (r *Replay) include(prefix string, at turn, value string, wanted bool) {
	if wanted {
		r.items.SetIn(prefix, string(at), value)
	} else {
		r.items.Delete(prefix, string(at))
	}
}

// passOn is reseat for the lanes of one place.
func (r *Replay) passOn(place place, value string, m move) {
	within, exactly := place.within(), place.exactly()
	passWithin, passExactly := r.enter(within, place.holds, value, m), r.enter(exactly, place.holdsExactly, "", m)
	if passWithin <= 0 && passExactly <= 0 {
		return
	}
	if next := r.nextIn(place.lineup, m.at); next != "" {
		r.enqueue(next)
		r.setToPass(within, next, passWithin)
		r.setToPass(exactly, next, passExactly)
	}
}

// nextIn returns the turn of a lineup's first contender after one, or else nothing.
func (r *Replay) nextIn(l lineup, at turn) turn {
	seated, _, _ := r.items.After(l.seats(), string(at))
	holding, _, _ := r.items.After(string(l.within()), string(at))
	return turn(cmp.Or(min(seated, holding), seated, holding))
}

// enter is that for one lane, to which the part may or may not belong. It returns the count for the next contender.
func (r *Replay) enter(l lane, belongs bool, value string, m move) (toPass int) {
	changes := belongs && (m.stood != m.stands || m.stands && m.hasNew)
	if changes {
		r.include(string(l), m.at, value, m.stands)
	}
	if r.passing > 0 {
		toPass = r.number(0, toPassList, l.name(), string(m.at))
	}
	if toPass > 0 {
		r.items.Delete(toPassList, l.name(), string(m.at))
		r.passing--
	}
	switch {
	case changes:
		toPass = r.number(usualDepth, depthList, l.name())
	case belongs && m.stands:
		toPass--
	}
	return toPass
}

func (r *Replay) setToPass(l lane, next turn, toPass int) {
	if toPass <= 0 {
		return
	}
	pending := r.number(0, toPassList, l.name(), string(next))
	if pending == 0 {
		r.passing++
	}
	r.items.Set(l.toPassKey(next), strconv.Itoa(max(toPass, pending)))
}

func (r *Replay) number(usual int, key ...string) int {
	if value, found := r.items.Get(key...); found {
		usual, _ = strconv.Atoi(value) // it was a number when it was set
	}
	return usual
}

// ofOnePart encodes the record as if it had only that part, so that a rival need not decode a whole batch.
func (r *record) ofOnePart(p *part, x *recordEncoder) string {
	return string(r.appendOnePart(make([]byte, 0, 128), p, x))
}

func (r *record) appendOnePart(b []byte, p *part, x *recordEncoder) []byte {
	alone := *p
	alone.key, alone.flags, alone.follows = "", p.flags&^hasLifespan, nil
	x.id, x.Dots, x.Keys, x.form = r.id, x.Dots[:0], x.Keys[:0], x.form[:0]
	x.number(0) // of dependencies
	x.part(&alone)
	return append(x.Append(binary.BigEndian.AppendUint64(b, uint64(r.last)), r.id), x.form...)
}

// ofOnePart is the inverse of [record.ofOnePart].
func (d *recordDecoder) ofOnePart(at turn, value string) *record {
	id := at.txn()
	rec, _ := d.decode(&Entry{Writer: id.Writer, Tag: uint64(id.Seq), Seq: clock.Seq(numberOfKey(value)), Value: value[8:]})
	return rec
}

// holdersOn yields, newest first, the claims on a part's key that stand before its turn, and that
// overlap any of the paths. It may yield others too. The paths must be the part's own, or lie above those.
func (r *Replay) holdersOn(at turn, p *part, paths []Path) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		if p.quiet {
			r.walk(at, p, []lane{lane(r.lineOf(p.key))}, paths, yield)
			return
		}
		var lanes []lane
		for _, place := range (&part{key: p.key, paths: paths}).places() {
			if place.holdsExactly {
				lanes = append(lanes, place.within())
			} else {
				lanes = append(lanes, place.exactly())
			}
		}
		r.walk(at, p, lanes, paths, yield)
	}
}

// keyHolders is like [Replay.holdersOn], for just the claims on the whole key.
func (r *Replay) keyHolders(at turn, p *part) iter.Seq[holder] {
	return func(yield func(holder) bool) { r.walk(at, p, []lane{lineupOf(p.key, "").exactly()}, nil, yield) }
}

// cursor is a lane that is being read backwards.
type cursor struct {
	lane
	at    turn
	value string
	depth int
}

// cursors is a heap, with the latest turn first.
type cursors []*cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return c[i].at > c[j].at }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(x any)        { *c = append(*c, x.(*cursor)) }
func (c *cursors) Pop() (last any) {
	*c, last = (*c)[:len(*c)-1], (*c)[len(*c)-1]
	return last
}

// walker is the memory of a [Replay.walk]. One may begin within another.
type walker struct {
	all     []cursor
	open    cursors
	earlier recordDecoder
}

// walk yields the holders of some lanes before a turn, and then the snapshot's on the key and the paths. It notes how far it looked.
func (r *Replay) walk(at turn, p *part, lanes []lane, paths []Path, yield func(holder) bool) {
	if r.walks == len(r.walkers) {
		r.walkers = append(r.walkers, new(walker))
	}
	w := r.walkers[r.walks]
	w.all, w.open = slices.Grow(w.all[:0], len(lanes)), w.open[:0]
	r.walks++
	defer func() {
		r.walks--
		for _, c := range w.all {
			if c.depth > usualDepth && c.depth > r.number(usualDepth, c.depthKey()) {
				r.items.Set(c.depthKey(), strconv.Itoa(c.depth))
			}
		}
	}()
	stepBack := func(c *cursor) {
		earlier, value, found := r.items.Before(string(c.lane), string(c.at))
		if c.at, c.value, c.depth = turn(earlier), value, c.depth+1; found {
			heap.Push(&w.open, c)
		}
	}
	for i, l := range lanes {
		w.all = append(w.all, cursor{lane: l, at: at})
		stepBack(&w.all[i])
	}
	for len(w.open) > 0 {
		c := heap.Pop(&w.open).(*cursor)
		if c.at != at && !r.yieldHolders(c, p.key, &w.earlier, yield) { // it may be in several lanes
			return
		}
		at = c.at
		stepBack(c)
	}
	p.base.overlapping(paths)(yield)
}

// yieldHolders yields what a transaction that stands holds of a key, and reports whether to go on.
func (r *Replay) yieldHolders(c *cursor, key string, d *recordDecoder, yield func(holder) bool) bool {
	value := c.value
	if value == "" {
		value, _ = r.items.Get(r.lineOf(key), string(c.at))
	}
	if value == "" { // the ledger has lost its items
		return false
	}
	rec := d.ofOnePart(c.at, value)
	return rec.parts[0].holders(rec.dot(), yield)
}
