package crdt

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A batch with a condition stands or falls whole. If one of its documents were deleted by a writer
// that had not seen it, that part would be quarantined alone. So until an epoch has made it final:
//
//   - It falls to such a delete if the delete cannot fall, whichever came first.
//   - If the delete is part of a conditional write too, they are rivals, and the later one falls.
//
// Most deletes are not transactions and leave no record, so the replay looks at the End entries
// themselves, on just those keys that such a batch edits. The batch's record names the
// incarnations that it edits, and an End names the transactions that its writer saw there.

// witness says which undecided transactions a writer saw standing in an incarnation.
type witness struct {
	saw    []clock.Dot // for each writer, the last of them
	missed []clock.Dot // earlier ones that it held, but that waited or had fallen. In order
}

func (w witness) sawStanding(txn clock.Dot) bool {
	_, missed := slices.BinarySearchFunc(w.missed, txn, clock.Dot.Compare)
	return covers(w.saw, txn) && !missed
}

// witnessOf is what the End of an incarnation must say of the transactions that edited or claimed it.
func (s *State) witnessOf(l *incarnation) (w witness) {
	note := func(i int) {
		switch e := &s.entries[i]; {
		case l.created != nil && together(e, l.created): // nobody ends an incarnation without having seen its creation
		case s.status[i].mayFall && s.inForce(i):
			w.saw = raise(w.saw, e.txn())
		case s.status[i].verdict == Waits || s.mayYetStand(i):
			w.missed = append(w.missed, e.txn())
		}
	}
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation == (clock.Dot{}); i++ {
		e := &s.entries[i]
		if e.Kind != Claim {
			continue
		}
		// A claim names only one of the creations that make up its document.
		if claimed := holderOf(e).incarnation; claimed == l.id || s.isRoot(claimed) {
			note(i)
		}
	}
	for i := l.lo; i < l.hi; i++ {
		note(i)
	}
	w.missed = slices.DeleteFunc(w.missed, func(txn clock.Dot) bool { return !covers(w.saw, txn) })
	slices.SortFunc(w.missed, clock.Dot.Compare)
	w.missed = slices.Compact(w.missed)
	return w
}

// awaitsBatches reports whether a delete saw a transaction that this fold does not decide.
// The snapshot must go on saying so, or a batch would seem to have raced that delete.
func (f *folder) awaitsBatches(l *incarnation) bool {
	for end := range f.ends(l) {
		if saw := endingOf(end).saw; len(saw) > 0 && (f.waiting || !allKnown(saw, f.at)) {
			return true
		}
	}
	return false
}

// EndsIncarnation reports whether the entry takes an incarnation out of its document.
func (e *Entry) EndsIncarnation() bool {
	return (e.Kind == End || e.Kind == Lost) && e.Incarnation.Writer != 0
}

// lifeID names an incarnation of one key. The documents of the first epoch all have the same dot.
type lifeID struct {
	key         string
	incarnation clock.Dot
}

// life is what a replay knows of an incarnation, on a key that some batch edits.
type life struct {
	editors []clock.Dot // the batches
	enders  []ender
	// remembered says that the snapshot holds its creation, and stood that it stands there.
	remembered, stood bool
}

// ender is an entry that ends an incarnation.
type ender struct {
	by  clock.Dot // its change
	txn clock.Dot // zero if it is plain or final
	witness
}

// endings is the part of a [Replay] that keeps batches whole.
type endings struct {
	watched map[string]bool
	lives   map[lifeID]*life
	ended   map[clock.Dot][]*life // by each transaction
	// unfetched and unfolded are the watched keys that have yet to be read from the changes, and from the snapshot.
	unfetched, unfolded []string
	arrived             []Entry // as [Notices] gives them
}

func newEndings() endings {
	return endings{watched: map[string]bool{}, lives: map[lifeID]*life{}, ended: map[clock.Dot][]*life{}}
}

func (x *endings) life(key string, incarnation clock.Dot) *life {
	l := x.lives[lifeID{key, incarnation}]
	if l == nil {
		l = new(life)
		x.lives[lifeID{strings.Clone(key), incarnation}] = l
	}
	return l
}

// noteEditor watches the incarnations that a new transaction edits.
func (x *endings) noteEditor(rec *record) {
	for i := range rec.parts {
		p := &rec.parts[i]
		if len(p.edited) > 0 && !x.watched[p.key] {
			key := strings.Clone(p.key)
			x.watched[key], x.unfetched, x.unfolded = true, append(x.unfetched, key), append(x.unfolded, key)
		}
		for _, incarnation := range p.edited {
			l := x.life(p.key, incarnation)
			l.editors = append(l.editors, rec.id)
		}
	}
}

// Changes yields, in key order, the entries beyond a snapshot of at least the keys asked for.
type Changes func(keys []string) iter.Seq2[Doc, error]

// ChangesByKey looks each key up.
func ChangesByKey(get func(key string) ([]Entry, error)) Changes {
	return func(keys []string) iter.Seq2[Doc, error] {
		return func(yield func(Doc, error) bool) {
			for _, key := range keys {
				if entries, err := get(key); !yield(Doc{key, entries}, err) {
					return
				}
			}
		}
	}
}

// Fetch reads the deletes that came before the batches that have just been taken. It must be
// called between [Replay.Take] and [Replay.Judge], unless the replay has just taken all the [Notices] that there are.
func (r *Replay) Fetch(changes Changes) error {
	keys := r.endings.unfetched
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	for doc, err := range changes(keys) {
		if err != nil {
			return err
		}
		if _, wanted := slices.BinarySearch(keys, doc.Key); wanted {
			for i := range doc.Entries {
				if e := &doc.Entries[i]; e.EndsIncarnation() {
					notice := endNotice(strings.Clone(doc.Key), e)
					notice.Value = strings.Clone(notice.Value)
					r.Take(&notice)
				}
			}
		}
		if doc.Key >= keys[len(keys)-1] {
			break
		}
	}
	r.endings.unfetched = nil
	return nil
}

// endNotice is what a replay takes for an entry that ends an incarnation. The key goes in the path, which is free.
func endNotice(key string, e *Entry) Entry {
	notice := *e
	notice.Path, notice.CausalContext = Path(key), nil
	return notice
}

// readEndings takes in what the snapshot says of newly watched keys, and then the deletes that have arrived.
func (r *Replay) readEndings(folded func(key string) ([]Entry, error)) error {
	x := &r.endings
	slices.Sort(x.unfolded)
	for _, key := range x.unfolded {
		entries, err := folded(key)
		if err != nil {
			return err
		}
		s := r.state.Resolve(entries, Committed(r.cut))
		for _, held := range s.incarnations {
			l := x.life(key, held.id)
			l.remembered, l.stood = held.created != nil, held.fate == standing
		}
		for i := range entries {
			if entries[i].EndsIncarnation() && s.status[i].verdict != Falls {
				r.noteEnder(key, &entries[i])
			}
		}
	}
	for i := range x.arrived {
		if e := &x.arrived[i]; x.watched[string(e.Path)] && !r.cut.Covers(e.Dot()) {
			r.noteEnder(string(e.Path), e)
		}
	}
	x.unfolded, x.arrived = nil, nil
	return nil
}

func (r *Replay) noteEnder(key string, e *Entry) {
	l, end := r.endings.life(key, e.Incarnation), ender{by: e.Dot()}
	// A writer's word that a creation lost is overruled by an epoch in which it stood.
	if e.Kind == Lost && l.stood || slices.ContainsFunc(l.enders, func(known ender) bool { return known.by == end.by }) {
		return
	}
	if e.Kind == End {
		end.witness = endingOf(e).witness
	}
	if e.Guarded {
		end.txn = e.txn()
		r.endings.ended[end.txn] = append(r.endings.ended[end.txn], l)
		r.rejudge(end.txn)
	}
	l.enders = append(l.enders, end)
	for _, batch := range l.editors {
		r.rejudge(batch)
	}
}

// rejudge queues a transaction, unless it will have its turn in any case.
func (r *Replay) rejudge(id clock.Dot) {
	if ref := r.find(id); ref != 0 && r.txn(ref).contends {
		r.enqueue(ref)
	}
}

// rejudgeEditors queues the batches whose documents a transaction ends, now that it no longer waits.
func (r *Replay) rejudgeEditors(id clock.Dot) {
	for _, l := range r.endings.ended[id] {
		for _, batch := range l.editors {
			r.rejudge(batch)
		}
	}
}

// rejudgeRivals queues the later transactions that end what one edits, or edit what it ends, now that its verdict has changed.
func (r *Replay) rejudgeRivals(at turn, rec *record) {
	ifLater := func(id clock.Dot) {
		if ref := r.find(id); ref != 0 && r.compareTurns(at, turn{r.txn(ref).rank, ref}) < 0 {
			r.rejudge(id)
		}
	}
	for _, l := range r.endings.ended[rec.id] {
		for _, batch := range l.editors {
			ifLater(batch)
		}
	}
	for i := range rec.parts {
		for _, incarnation := range rec.parts[i].edited {
			for _, end := range r.endings.life(rec.parts[i].key, incarnation).enders {
				ifLater(end.txn)
			}
		}
	}
}

// tearsABatch reports whether some batch would stand in part, if this transaction stood at its turn.
func (r *Replay) tearsABatch(at turn, rec *record) bool {
	standsBefore := func(id clock.Dot) bool {
		ref := r.find(id)
		return ref != 0 && r.txn(ref).verdict == Stands && r.compareTurns(turn{r.txn(ref).rank, ref}, at) < 0
	}
	takesEffect := func(end ender) bool {
		return end.txn == (clock.Dot{}) || standsBefore(end.txn) || r.lands(end.txn)
	}
	for i := range rec.parts {
		for _, incarnation := range rec.parts[i].edited {
			l := r.endings.life(rec.parts[i].key, incarnation)
			if r.cut.Covers(incarnation) && !l.remembered {
				return true // only an incarnation that has ended is ever forgotten
			}
			if slices.ContainsFunc(l.enders, func(end ender) bool { return !end.sawStanding(rec.id) && takesEffect(end) }) {
				return true
			}
		}
	}
	for _, l := range r.endings.ended[rec.id] {
		for _, end := range l.enders {
			missed := func(batch clock.Dot) bool { return !end.sawStanding(batch) && standsBefore(batch) }
			if end.txn == rec.id && slices.ContainsFunc(l.editors, missed) {
				return true
			}
		}
	}
	return false
}

// lands reports whether a transaction has no condition and waits for nothing, even if its turn is yet to come.
func (r *Replay) lands(id clock.Dot) bool {
	ref := r.find(id)
	return ref != 0 && r.txn(ref).hasTurn && !r.record(r.txn(ref), &r.earlier).conditional()
}
