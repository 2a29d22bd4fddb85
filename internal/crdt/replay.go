package crdt

import (
	"cmp"
	"container/heap"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Replay judges the transactions that one epoch has not decided.
//
// The verdicts are those of playing every transaction once, in an order that all
// replicas agree on: first what the snapshot holds, then the rest by timestamp, each
// after those that it builds on. A transaction stands if at its turn it has seen every
// claim that then holds what it wants. Otherwise it falls, and holds nothing.
//
// Playing them all again for each arrival would take too long. So each key keeps its
// transactions in order, and an arrival replays only those that come after it on its
// keys, and then on the keys of any whose verdict changed.
//
// A Replay is not safe for concurrent use, but the [Verdicts] that it gives are.
type Replay struct {
	cut  clock.Vector
	txns map[clock.Dot]*txn
	keys map[string]*lineup
	// A transaction that waits is parked under the first thing that it lacks.
	lacksChange map[clock.WriterID]*parked
	lacksTurn   map[*txn][]*txn

	verdicts *btree.BTreeG[judged]
	carried  int
	queue    turns
	replayed []*lineup
	changed  []*lineup

	// Scratch space: for the record in hand, its keys' lineups, and an earlier record.
	inHand, earlier recordDecoder
	lines           []*lineup
}

// txn is a transaction in a replay. Its record stays encoded, as a node may hold millions.
type txn struct {
	id      clock.Dot
	last    clock.Seq
	rank    int64 // its timestamp; once it has a turn, past the ranks of its dependencies
	encoded string
	verdict Verdict
	// carried says that the snapshot holds it undecided.
	carried         bool
	hasTurn, queued bool
	// grown says that its holders are not those that later transactions were judged by.
	grown bool
}

func (t *txn) record(d *recordDecoder) *record {
	// A record that does not decode has no parts, on every replica alike.
	rec, _ := d.decode(&Entry{Writer: t.id.Writer, Tag: uint64(t.id.Seq), Seq: t.last, Value: t.encoded})
	return rec
}

func compareTurns(a, b *txn) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return a.id.Compare(b.id)
}

// lineup is one key's transactions that have a turn, in order, and what came before them.
type lineup struct {
	key    string
	base   *baseline
	turns  []*txn
	cursor int // where among them the next to be judged probably is
	// holders is those of the turns that stand, and so may hold something. After an outage
	// most have fallen, and each would otherwise look back over all the others.
	holders []*txn
	// replayed says that all later turns need judging, and changed that a verdict has.
	replayed, changed bool
}

// NewReplay starts from the snapshot with this cut.
func NewReplay(cut clock.Vector) *Replay {
	r := &Replay{
		cut: cut, txns: map[clock.Dot]*txn{}, keys: map[string]*lineup{},
		lacksChange: map[clock.WriterID]*parked{}, lacksTurn: map[*txn][]*txn{},
	}
	r.verdicts = btree.NewBTreeGOptions(func(a, b judged) bool { return a.id.Compare(b.id) < 0 }, btree.Options{NoLocks: true})
	return r
}

// Len is the number of transactions that are not final.
func (r *Replay) Len() int { return len(r.txns) }

// Has reports whether a Record entry has been added already.
func (r *Replay) Has(e *Entry) bool {
	t := r.txns[e.txn()]
	return t != nil && t.last >= e.Seq
}

// Keys lists, in order, the keys that those transactions write.
func (r *Replay) Keys() []string { return slices.Sorted(maps.Keys(r.keys)) }

// Add takes in Record entries, from the snapshot or from beyond its cut, which it may reorder,
// and brings the verdicts up to date. It must be given every record that known covers. Folded reads a key
// from the snapshot. If that fails, no verdict has changed.
//
// It returns the keys that may show something else because a verdict changed.
func (r *Replay) Add(records []Entry, known Known, folded func(key string) ([]Entry, error)) ([]string, error) {
	// Taking them in about the order of their turns lets nearly all go on the end of their lineups.
	slices.SortStableFunc(records, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
	for i := range records {
		if err := r.prepare(&records[i], folded); err != nil {
			return nil, err
		}
	}
	var ready []*txn
	for i := range records {
		if t := r.admit(&records[i]); t != nil {
			ready = append(ready, t)
		}
	}
	for w, p := range r.lacksChange {
		if known.Covers(clock.Dot{Writer: w, Seq: p.soonest}) {
			ready = append(ready, p.txns...)
			delete(r.lacksChange, w)
		}
	}
	for i := 0; i < len(ready); i++ {
		if t := ready[i]; r.giveTurn(t, known) && len(r.lacksTurn) > 0 {
			ready = append(ready, r.lacksTurn[t]...)
			delete(r.lacksTurn, t)
		}
	}
	r.play()
	var changed []string
	for _, line := range r.changed {
		changed, line.changed = append(changed, line.key), false
	}
	r.changed = r.changed[:0]
	return changed, nil
}

// prepare reads what the snapshot says of each key that a record has a condition on.
func (r *Replay) prepare(e *Entry, folded func(key string) ([]Entry, error)) error {
	rec, _ := r.inHand.decode(e)
	for i := range rec.parts {
		p := &rec.parts[i]
		line := r.keys[p.key]
		if line == nil {
			line = &lineup{key: strings.Clone(p.key)}
			r.keys[line.key] = line
		}
		if line.base == nil && rec.conditional() {
			entries, err := folded(p.key)
			if err != nil {
				return err
			}
			line.base = Resolve(entries, Committed(r.cut)).baseline()
		}
	}
	return nil
}

// admit returns the record's transaction, if that is new.
func (r *Replay) admit(e *Entry) *txn {
	t := r.txns[e.txn()]
	if t == nil {
		t = &txn{id: e.txn(), last: e.Seq, rank: e.Time, encoded: strings.Clone(e.Value), carried: r.cut.Covers(e.Dot())}
		if t.carried {
			r.carried++
		}
		r.txns[t.id] = t
		t.verdict = Waits // [Replay.giveTurn] records that, if it lasts
		return t
	}
	if e.Seq > t.last { // its writer has extended it
		t.last, t.encoded = e.Seq, strings.Clone(e.Value)
		if t.hasTurn {
			t.grown = true
			r.enqueue(t)
		}
	}
	return nil
}

// undecided returns a dependency's transaction, unless it is plain or final.
func (r *Replay) undecided(d dependency) *txn {
	t := r.txns[d.txn()]
	if t == nil || r.cut.Covers(d.Dot) && !t.carried {
		return nil
	}
	return t
}

// giveTurn puts a transaction in its keys' lineups, or parks it until it may have a turn.
func (r *Replay) giveTurn(t *txn, known Known) bool {
	rec, rank := t.record(&r.inHand), t.rank
	for _, d := range rec.after {
		earlier := r.undecided(d)
		switch {
		case !known.Covers(d.Dot):
			r.park(t, d.Dot)
			r.verdicts.Set(judged{t.id, Waits})
			return false
		case earlier == nil:
		case !earlier.hasTurn:
			r.lacksTurn[earlier] = append(r.lacksTurn[earlier], t)
			r.verdicts.Set(judged{t.id, Waits})
			return false
		default:
			rank = max(rank, earlier.rank+1)
		}
	}
	t.rank, t.hasTurn = rank, true
	for i := range rec.parts {
		line := r.keys[rec.parts[i].key]
		line.turns = slices.Insert(line.turns, place(line.turns, t), t)
	}
	r.enqueue(t)
	return true
}

// parked is the transactions that wait for changes of one writer.
type parked struct {
	soonest clock.Seq
	txns    []*txn
}

func (r *Replay) park(t *txn, lacks clock.Dot) {
	p := r.lacksChange[lacks.Writer]
	if p == nil {
		p = &parked{soonest: lacks.Seq}
		r.lacksChange[lacks.Writer] = p
	}
	p.soonest, p.txns = min(p.soonest, lacks.Seq), append(p.txns, t)
}

// place is where t is among some turns, or would be.
func place(turns []*txn, t *txn) int {
	if n := len(turns); n == 0 || compareTurns(turns[n-1], t) < 0 {
		return n
	}
	i, _ := slices.BinarySearchFunc(turns, t, compareTurns)
	return i
}

func (r *Replay) enqueue(t *txn) {
	if !t.queued {
		t.queued = true
		r.queue.push(t)
	}
}

// play judges the queued transactions in order, and all that their verdicts bear on.
func (r *Replay) play() {
	for !r.queue.empty() {
		t := r.queue.pop()
		rec := t.record(&r.inHand)
		r.lines = r.lines[:0]
		for i := range rec.parts {
			r.lines = append(r.lines, r.keys[rec.parts[i].key])
		}
		verdict := Stands
		if !rec.conditional() {
			verdict = Landed
		} else if !r.stands(t, rec) {
			verdict = Falls
		}
		changed := verdict != t.verdict
		holdersChange := changed && (verdict == Stands || t.verdict == Stands)
		// One that arrives and falls holds nothing, and nothing that needs it had a turn.
		matters := holdersChange || t.grown
		t.queued, t.grown = false, false
		r.set(t, verdict)
		for _, line := range r.lines {
			if changed && !line.changed {
				line.changed, r.changed = true, append(r.changed, line)
			}
			if holdersChange {
				line.seat(t)
			}
			if matters && !line.replayed {
				line.replayed, r.replayed = true, append(r.replayed, line)
			}
			if next := line.after(t); line.replayed && next != nil {
				r.enqueue(next)
			}
		}
	}
	for _, line := range r.replayed {
		line.replayed = false
	}
	r.replayed = r.replayed[:0]
}

// after returns the turn that follows t's, or nil.
func (l *lineup) after(t *txn) *txn {
	if l.cursor >= len(l.turns) || l.turns[l.cursor] != t {
		l.cursor = place(l.turns, t)
	}
	l.cursor++
	if l.cursor == len(l.turns) {
		return nil
	}
	return l.turns[l.cursor]
}

// seat adds t to the holders or takes it away, as its verdict says.
func (l *lineup) seat(t *txn) {
	i := place(l.holders, t)
	seated := i < len(l.holders) && l.holders[i] == t
	if t.verdict == Stands && !seated {
		l.holders = slices.Insert(l.holders, i, t)
	} else if t.verdict != Stands && seated {
		l.holders = slices.Delete(l.holders, i, i+1)
	}
}

func (r *record) conditional() bool {
	return slices.ContainsFunc(r.parts, func(p part) bool { return len(p.paths) > 0 || p.is(settles) })
}

// stands checks a transaction's conditions at its turn.
func (r *Replay) stands(t *txn, rec *record) bool {
	fellBefore := func(id clock.Dot) bool {
		return slices.ContainsFunc(r.lines, func(l *lineup) bool { return l.base.fallen[id] })
	}
	holdsStill := func(claim clock.Dot) bool {
		isIt := func(h holder) bool { return h.dot == claim }
		return slices.ContainsFunc(rec.parts, func(p part) bool { return slices.ContainsFunc(r.keys[p.key].base.holders, isIt) })
	}
	// An epoch may have decided the first part of a transaction that was then extended.
	// The rest follows that part, which has met the original conditions.
	resumed := r.cut.Covers(t.id) && !t.carried
	if resumed && fellBefore(t.id) {
		return false
	}
	for _, d := range rec.after {
		if d.needs == anyVerdict || d.first == 0 || resumed {
			continue
		}
		// If a snapshot still has the claim, what fell was a later extension of it.
		fell := fellBefore(d.txn()) && !holdsStill(d.Dot)
		if earlier := r.undecided(d); earlier != nil {
			fell = earlier.verdict == Falls
		}
		if fell != (d.needs == mustFall) {
			return false
		}
	}
	for i := range rec.parts {
		if !r.holds(t, rec, &rec.parts[i], r.lines[i], resumed) {
			return false
		}
	}
	return true
}

// holds checks one part of a transaction.
func (r *Replay) holds(t *txn, rec *record, p *part, line *lineup, resumed bool) bool {
	holders := line.holdersBefore(t, &r.earlier)
	if p.is(createsPlain) {
		for h := range rivals(holders, []Path{""}) {
			if h.path == "" && !h.shared && !p.allows(h) {
				return false
			}
		}
	}
	if len(p.paths) == 0 {
		return true
	}
	if p.is(settles) {
		for h := range holders {
			if p.sharesIncrements(h) && !slices.Contains(p.follows, h.dot) {
				return false
			}
		}
	}
	if resumed {
		p.flags &^= foundEmpty
	}
	followsItself := false
	for h := range rivals(holders, p.paths) {
		followsItself = followsItself || rec.owns(h.dot)
		if !rec.owns(h.dot) && !p.allows(h) {
			return false
		}
	}
	if resumed {
		return followsItself || p.is(everReleased)
	}
	return line.base.allows(p, r.cut)
}

// holdersBefore yields the claims on a key that stand before t's turn, newest first.
func (l *lineup) holdersBefore(t *txn, d *recordDecoder) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		for _, earlier := range slices.Backward(l.holders[:place(l.holders, t)]) {
			rec := earlier.record(d)
			p := &rec.parts[slices.IndexFunc(rec.parts, func(p part) bool { return p.key == l.key })]
			if p.is(createsPlain) && !yield(holder{dot: p.life, life: p.life, shared: true}) {
				return
			}
			for _, path := range p.paths {
				if !yield(holder{dot: rec.dot(), life: p.life, path: path, released: p.is(leavesEmpty), level: p.level}) {
					return
				}
			}
		}
		for _, h := range l.base.holders {
			if !yield(h) {
				return
			}
		}
	}
}

// turns is a priority queue of transactions, earliest first. Most are added in order,
// and those pass through a plain list rather than the heap.
type turns struct {
	inOrder []*txn
	others  turnHeap
}

func (q *turns) empty() bool { return len(q.inOrder)+len(q.others) == 0 }

func (q *turns) push(t *txn) {
	if n := len(q.inOrder); n == 0 || compareTurns(q.inOrder[n-1], t) < 0 {
		q.inOrder = append(q.inOrder, t)
	} else {
		heap.Push(&q.others, t)
	}
}

func (q *turns) pop() *txn {
	if len(q.inOrder) == 0 || len(q.others) > 0 && compareTurns(q.others[0], q.inOrder[0]) < 0 {
		return heap.Pop(&q.others).(*txn)
	}
	t := q.inOrder[0]
	q.inOrder = q.inOrder[1:]
	return t
}

type turnHeap []*txn

func (h turnHeap) Len() int           { return len(h) }
func (h turnHeap) Less(i, j int) bool { return compareTurns(h[i], h[j]) < 0 }
func (h turnHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *turnHeap) Push(t any)        { *h = append(*h, t.(*txn)) }

func (h *turnHeap) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return t
}

// judged is a transaction whose verdict is not the usual one, Stands.
type judged struct {
	id      clock.Dot
	verdict Verdict
}

func (r *Replay) set(t *txn, verdict Verdict) {
	switch {
	case verdict == t.verdict:
	case verdict == Stands:
		r.verdicts.Delete(judged{id: t.id})
	default:
		r.verdicts.Set(judged{t.id, verdict})
	}
	t.verdict = verdict
}

// Verdicts is a replay's result at one moment. It never changes. In its zero value
// every transaction stands.
type Verdicts struct {
	others *btree.BTreeG[judged]
	// Carried says that the snapshot holds transactions that it left undecided. Their
	// documents can change without any entry for them arriving.
	Carried bool
}

// Verdicts returns the present verdicts, in constant time.
func (r *Replay) Verdicts() Verdicts {
	v := Verdicts{Carried: r.carried > 0}
	if r.verdicts.Len() > 0 {
		v.others = r.verdicts.Copy()
	}
	return v
}

// Verdict implements part of [Context].
func (v Verdicts) Verdict(txn clock.Dot) Verdict {
	if v.others == nil {
		return Stands
	}
	j, _ := v.others.Get(judged{id: txn})
	return j.verdict
}
