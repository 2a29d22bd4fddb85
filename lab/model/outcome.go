package model

import (
	"fmt"
	"slices"
	"sync"
)

// outcome is what has become of an edit at one depot. The zero outcome is that it has not arrived.
type outcome struct {
	held bool
	// mayWait says that the depot lacks a write that this one may have built on.
	mayWait bool
	// fell says that it is a conditional write which lost. With mayFall, the answers do not tell.
	fell, mayFall bool
	// quarantined says that an entry lists some of this edit, for whatever reason.
	quarantined bool
}

// stands reports that the write has surely taken effect. A delete may still have quarantined it.
func (o outcome) stands() bool   { return o.held && !o.mayWait && !o.fell && !o.mayFall }
func (o outcome) mayStand() bool { return o.held && !o.fell }

// outcomes reads from one view what has become of each write.
type outcomes struct {
	View
	history   *History
	held      *writeSet
	arrived   *writeSet // those, and the ones that have been taken back
	inCut     *writeSet // of the view's epoch
	keys      map[string]*key
	byWrite   map[*write]outcome
	byEdit    map[*edit]outcome
	mayLose   map[*edit]bool // see [outcomes.mayLoseItsDocument]
	tooSoon   map[*edit]bool // see [outcomes.mayHaveClearedTooSoon]
	violation *Violation     // the first that was found
	// pastAllDeadlines says that no value is merely hidden by one: see lapsed.go.
	pastAllDeadlines bool
}

// key is the view's answer about one key, taken apart.
type key struct {
	*outcomes
	Answer
	name  string
	edits []*edit // that the view holds
	// sources are the held values that each atom may have come from.
	sources map[atom][]*value

	shown, conflicts []atom
	lapsed           []atom
	listed           []listing
	holding          map[*edit][]*Entry
	quarantined      map[atom]bool // for any reason but being superseded

	// These save working the same thing out again, which long histories cannot afford.
	overdue       func() []*edit
	mayBeTakenOut map[*edit]bool
}

// listing is one atom of one entry.
type listing struct {
	atom
	entry *Entry
}

func (h *History) read(v View) *outcomes {
	o := &outcomes{View: v, history: h, held: new(writeSet), arrived: new(writeSet), inCut: new(writeSet), keys: map[string]*key{}, byWrite: map[*write]outcome{}, byEdit: map[*edit]outcome{}, mayLose: map[*edit]bool{}, tooSoon: map[*edit]bool{}}
	for _, w := range slices.Backward(h.writes) {
		if w.retracted || !v.Clock.Covers(w.ID) {
			continue
		}
		if o.arrived.add(w); !slices.ContainsFunc(w.spentBy, v.Clock.Covers) {
			o.held.add(w)
		}
		if v.Epoch > 0 && h.epochs[v.Epoch-1].Cut.Covers(w.ID) {
			o.inCut.add(w)
		}
	}
	for name, answer := range v.Keys {
		o.keys[name] = o.readKey(name, answer)
	}
	return o
}

func (o *outcomes) readKey(name string, answer Answer) *key {
	k := &key{outcomes: o, Answer: answer, name: name, sources: map[atom][]*value{}, quarantined: map[atom]bool{}, holding: map[*edit][]*Entry{}}
	for _, e := range o.history.edits[name] {
		if !o.held.has(e.write) {
			continue
		}
		k.edits = append(k.edits, e)
		for _, v := range e.values {
			k.sources[v.atom] = append(k.sources[v.atom], v)
		}
	}
	k.shown = atomsOf(fields(answer.Doc))
	for pointer, values := range answer.Conflicts {
		for _, text := range values {
			k.conflicts = append(k.conflicts, atomsOf(leaves(path(pointer+"/"), decode(text)))...)
		}
	}
	for i := range answer.Entries {
		entry := &answer.Entries[i]
		for _, a := range atomsOf(fields(entry.Doc)) {
			k.listed = append(k.listed, listing{a, entry})
			k.quarantined[a] = k.quarantined[a] || entry.Reason != Superseded
		}
	}
	for _, doc := range answer.Lapsed {
		k.lapsed = append(k.lapsed, atomsOf(fields(doc))...)
	}
	k.conflicts = slices.DeleteFunc(k.conflicts, k.isARestart)
	k.attributeEntries()
	k.overdue, k.mayBeTakenOut = sync.OnceValue(k.findOverdue), map[*edit]bool{}
	return k
}

func (k *key) fail(rule Rule, format string, args ...any) {
	if k.violation == nil {
		var lacks []int
		for _, e := range k.history.edits[k.name] {
			if !k.holds(e) && !e.write.retracted {
				lacks = append(lacks, e.index)
			}
		}
		answer := fmt.Sprintf("\n\t%s is on epoch %d, lacks edits %v, and answers %+v", k.Depot, k.Epoch, lacks, k.Answer)
		k.violation = &Violation{Rule: rule, Key: k.name, Detail: fmt.Sprintf(format, args...) + answer, Kind: format}
	}
}

// decided reports whether the view's epoch holds a write, and all that it builds on.
func (o *outcomes) decided(w *write) bool {
	return o.inCut.has(w) && w.needs.within(o.inCut) && !o.touchedByLoss(w)
}

func (o *outcomes) lacksANeed(w *write) bool { return !w.needs.within(o.arrived) || o.touchedByLoss(w) }

// touchedByLoss reports whether damage has taken the write, or one that it builds on.
func (o *outcomes) touchedByLoss(w *write) bool {
	return o.history.lost.has(w) || w.needs.meets(&o.history.lost)
}

// of returns an edit's outcome.
func (o *outcomes) of(e *edit) outcome {
	if !o.held.has(e.write) {
		return outcome{}
	}
	if out, known := o.byEdit[e]; known {
		return out
	}
	out, known := o.byWrite[e.write]
	if !known {
		out = o.infer(e.write)
		o.byWrite[e.write] = out
	}
	if k := o.keys[e.Key]; k != nil {
		// A batch may show on other keys while this one has no document at all.
		out.mayWait = out.mayWait || k.Doc == "" && o.lacksANeed(e.write)
		out.quarantined = len(k.entriesOf(e)) > 0 || k.wasSettled(e) || k.mayHaveLostUnnamed(e)
	}
	o.byEdit[e] = out
	return out
}

func (o *outcomes) stands(e *edit) bool   { return o.of(e).stands() }
func (o *outcomes) mayStand(e *edit) bool { return o.of(e).mayStand() }

// infer works out a held write's outcome from the traces that it has left in the answers.
// It asks only about writes that were made earlier, so it always comes to an end.
func (o *outcomes) infer(w *write) outcome {
	showing := slices.ContainsFunc(w.edits, o.shows)
	out := outcome{held: true, mayWait: !showing && o.lacksANeed(w)}
	switch {
	case o.history.lost.has(w):
		out.mayWait, out.mayFall = true, true
	case showing:
	case w.edits[0].settles():
		out.mayFall = o.mayBeVoid(w.edits[0])
	case !w.isClaim():
	case slices.ContainsFunc(w.edits, o.listedAsLost):
		out.fell = true
		out.mayWait = false
	case w.finalIn != 0 && w.finalIn <= o.Epoch:
		out.fell = w.fellForGood
	default:
		leftNoTrace := !slices.ContainsFunc(w.edits, func(e *edit) bool { return !o.mayHaveFallenUnlisted(e) })
		out.mayFall = leftNoTrace && o.hasCauseToFall(w)
	}
	return out
}

// shows reports whether the document has a value that can only be this edit's.
func (o *outcomes) shows(e *edit) bool {
	k := o.keys[e.Key]
	return k != nil && slices.ContainsFunc(e.values, func(v *value) bool {
		return k.isOnlySource(v) && (slices.Contains(k.shown, v.atom) || slices.Contains(k.conflicts, v.atom))
	})
}

// inDocument is like shows, but leaves out the conflicts.
func (k *key) inDocument(e *edit) bool {
	return slices.ContainsFunc(e.values, func(v *value) bool { return k.isOnlySource(v) && slices.Contains(k.shown, v.atom) })
}

func (k *key) isOnlySource(v *value) bool { return len(k.sources[v.atom]) == 1 }

// entriesOf returns the quarantine entries that can only be holding this edit.
func (k *key) entriesOf(e *edit) []*Entry { return k.holding[e] }

// attributeEntries finds the edits that each entry is holding, where that is certain.
func (k *key) attributeEntries() {
	byChange := map[string][]*Entry{}
	for i := range k.Entries {
		if entry := &k.Entries[i]; entry.Reason != Superseded {
			byChange[entry.Change] = append(byChange[entry.Change], entry)
		}
	}
	for _, e := range k.edits {
		for _, change := range e.write.changes {
			if entries := byChange[change]; entries != nil {
				k.holding[e] = append(k.holding[e], entries...)
			}
		}
	}
	for _, l := range k.listed {
		if sources := k.sources[l.atom]; l.entry.Reason != Superseded && len(sources) == 1 {
			k.holding[sources[0].edit] = append(k.holding[sources[0].edit], l.entry)
		}
	}
}

// mayHaveLostUnnamed reports whether a plain creation may have lost to a claim, though no entry
// names it. An entry names only the latest of the writes that it holds.
func (k *key) mayHaveLostUnnamed(e *edit) bool {
	return e.creates() && !e.Conditional && !k.shows(e) && k.mayLoseItsDocument(e) && slices.ContainsFunc(k.edits, func(later *edit) bool {
		return slices.Contains(later.found, e) && (k.listedAsLost(later) || k.wasSettled(later) || later.write.isClaim() && len(k.entriesOf(later)) > 0)
	})
}

// wasSettled reports whether an entry that held the edit has been retried or discarded.
func (k *key) wasSettled(e *edit) bool { return slices.ContainsFunc(e.settledBy, k.holds) }

// names reports whether the entry says that it holds the edit's write.
func (entry *Entry) names(e *edit) bool { return slices.Contains(e.write.changes, entry.Change) }

// listedAsLost reports whether an entry says that the edit has lost to a claim. If its write has a condition, all of that has lost.
func (o *outcomes) listedAsLost(e *edit) bool {
	k := o.keys[e.Key]
	return k != nil && slices.ContainsFunc(k.entriesOf(e), func(entry *Entry) bool { return entry.Reason == LostClaim })
}

// mayHaveFallenUnlisted reports whether the answers could look as they do, had the edit's write lost.
func (o *outcomes) mayHaveFallenUnlisted(e *edit) bool {
	k := o.keys[e.Key]
	if k == nil || len(k.entriesOf(e)) > 0 {
		return true
	}
	if k.wasSettled(e) {
		return true
	}
	if len(e.values) == 0 {
		// Only an entry would tell of it, and that may list its depot's next claim in its place.
		followed := slices.ContainsFunc(k.edits, func(next *edit) bool { return next.Conditional && next.sameDepot(e) && next.holds(e) })
		return !e.Conditional || followed
	}
	return !slices.ContainsFunc(e.values, func(v *value) bool {
		gone := slices.ContainsFunc(v.mayReplace, o.holds) || slices.ContainsFunc(v.settledBy, o.holds)
		return !gone && !k.quarantined[v.atom]
	})
}

func (o *outcomes) holds(e *edit) bool { return o.held.has(e.write) }

// mayBeVoid reports whether a retry or a discard may have come to nothing: because the write
// in its entry stood after all, or a claim that it built on lost. A discard also may if the values went in another way.
func (o *outcomes) mayBeVoid(e *edit) bool {
	rivalled := e.Op == Discard && slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool {
		concurrent := other != e && o.holds(other) && !e.outcomeThen(other).stands() && !other.outcomeThen(e).stands()
		return concurrent && (other.settles() || slices.ContainsFunc(e.settled, func(v *value) bool {
			madeItDue := func(t *edit) bool { // by its own deadline, one that it knew of, or one that had seen it
				return t.TTL > 0 && t.wasClearedBy(other) && (t == v.edit || !t.missed(v.edit) || v.edit.leftDeadline() == t.deadline())
			}
			foundItExpired := slices.Contains(v.edit.endedBy, other) && slices.ContainsFunc(o.history.edits[e.Key], madeItDue)
			return foundItExpired || slices.Contains(v.mayReplace, other)
		}))
	})
	builtOnALoser := slices.ContainsFunc(o.history.edits[e.Key][:e.index], func(other *edit) bool {
		return other.write.isClaim() && o.mayHaveBuiltOnALoser(e, other)
	})
	// A retry that ends a document, or gives it a deadline, is a rival of a batch that edits it. If it loses, its entry stays.
	rivalled = rivalled || (e.deletes() || e.mayClear || e.TTL > 0) && slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool { return o.holds(other) && o.mayFell(e, other) })
	// A conditional write that lost to a delete is listed as deleted, and an epoch may yet put it first.
	heldAClaim := slices.ContainsFunc(o.history.edits[e.Key][:e.index], func(other *edit) bool {
		isListed := func(v *value) bool { return v.edit == other }
		return other.write.isClaim() && (slices.ContainsFunc(e.settled, isListed) || len(e.settled) == 0 && e.Entry.names(other))
	})
	mayHaveLanded := !e.Entry.Final && e.Entry.Reason != Superseded && (e.Op == Discard || e.Entry.Reason == LostClaim || e.Entry.Reason == Orphaned || heldAClaim)
	return rivalled || builtOnALoser || mayHaveLanded || e.Op == Discard && o.heldOnlyDuplicates(e)
}

// heldOnlyDuplicates reports whether each value in a settled entry was written by two depots at once,
// and deleted by a writer that saw it. Equal values count as one, so such an entry may go by itself.
func (o *outcomes) heldOnlyDuplicates(e *edit) bool {
	wasDeleted := func(v *value) bool {
		return slices.ContainsFunc(v.mayReplace, func(d *edit) bool { return d.ends() && o.holds(d) && !o.knownToHaveLost(d) })
	}
	isDuplicate := func(v *value) bool {
		return !v.increment && slices.ContainsFunc(e.settled, func(twin *value) bool {
			concurrent := !twin.edit.sameDepot(v.edit) && !twin.edit.saw(v.edit) && !v.edit.saw(twin.edit)
			return twin.atom == v.atom && concurrent && (wasDeleted(v) || wasDeleted(twin))
		})
	}
	return len(e.settled) > 0 && !slices.ContainsFunc(e.settled, func(v *value) bool {
		return !slices.ContainsFunc(e.settled, func(same *value) bool { return same.atom == v.atom && isDuplicate(same) })
	})
}

// rememberFinalOutcomes notes each claim whose outcome this view shows, and shows to be final.
func (o *outcomes) rememberFinalOutcomes() {
	for _, k := range o.keys {
		for _, e := range k.edits {
			w, out := e.write, o.of(e)
			if !w.isClaim() || out.mayFall || out.mayWait || w.finalIn != 0 && w.finalIn <= o.Epoch {
				continue
			}
			finalEntry := slices.ContainsFunc(k.entriesOf(e), func(entry *Entry) bool { return entry.Final })
			if o.decided(w) || k.Final && k.inDocument(e) || out.fell && finalEntry {
				w.finalIn = o.Epoch
				w.fellForGood = out.fell
			}
		}
	}
}
