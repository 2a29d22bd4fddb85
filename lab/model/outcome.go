package model

import (
	"fmt"
	"slices"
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
	inCut     *writeSet // of the view's epoch
	keys      map[string]*key
	byWrite   map[*write]outcome
	violation *Violation // the first that was found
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
	listed           []listing
	quarantined      map[atom]bool // for any reason but being superseded
}

// listing is one atom of one entry.
type listing struct {
	atom
	entry *Entry
}

func (h *History) read(v View) *outcomes {
	o := &outcomes{View: v, history: h, held: new(writeSet), inCut: new(writeSet), keys: map[string]*key{}, byWrite: map[*write]outcome{}}
	for _, w := range slices.Backward(h.writes) {
		if w.retracted || !v.Clock.Covers(w.ID) {
			continue
		}
		o.held.add(w)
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
	k := &key{outcomes: o, Answer: answer, name: name, sources: map[atom][]*value{}, quarantined: map[atom]bool{}}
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
		k.violation = &Violation{rule, k.name, fmt.Sprintf(format, args...) + answer}
	}
}

// decided reports whether the view's epoch holds a write, and all that it builds on.
func (o *outcomes) decided(w *write) bool { return o.inCut.has(w) && w.needs.within(o.inCut) }

// of returns an edit's outcome.
func (o *outcomes) of(e *edit) outcome {
	if !o.held.has(e.write) {
		return outcome{}
	}
	out, known := o.byWrite[e.write]
	if !known {
		out = o.infer(e.write)
		o.byWrite[e.write] = out
	}
	if k := o.keys[e.Key]; k != nil {
		// A batch may show on other keys while this one has no document at all.
		out.mayWait = out.mayWait || k.Doc == "" && !e.write.needs.within(o.held)
		out.quarantined = len(k.entriesOf(e)) > 0
	}
	return out
}

func (o *outcomes) stands(e *edit) bool   { return o.of(e).stands() }
func (o *outcomes) mayStand(e *edit) bool { return o.of(e).mayStand() }

// infer works out a held write's outcome from the traces that it has left in the answers.
// It asks only about writes that were made earlier, so it always comes to an end.
func (o *outcomes) infer(w *write) outcome {
	showing := slices.ContainsFunc(w.edits, o.shows)
	out := outcome{held: true, mayWait: !showing && !w.needs.within(o.held)}
	switch {
	case showing:
	case w.edits[0].settles():
		out.mayFall = o.mayBeVoid(w.edits[0])
	case !w.isClaim():
	case slices.ContainsFunc(w.edits, o.listedAsFallen):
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

func (k *key) isOnlySource(v *value) bool { return len(k.sources[v.atom]) == 1 }

// entriesOf returns the quarantine entries that can only be holding this edit.
func (k *key) entriesOf(e *edit) (entries []*Entry) {
	for i := range k.Entries {
		if entry := &k.Entries[i]; entry.Reason != Superseded && entry.names(e) {
			entries = append(entries, entry)
		}
	}
	for _, l := range k.listed {
		sources := k.sources[l.atom]
		if l.entry.Reason != Superseded && len(sources) == 1 && sources[0].edit == e {
			entries = append(entries, l.entry)
		}
	}
	return entries
}

// names reports whether the entry says that it holds the edit's write.
func (entry *Entry) names(e *edit) bool { return entry.Change != "" && entry.Change == e.write.change }

// listedAsFallen reports whether an entry says that the edit's whole write has lost.
// A plain edit in a conditional batch may instead have lost a race of its own.
func (o *outcomes) listedAsFallen(e *edit) bool {
	return o.listedAsLost(e) && (e.Conditional || !o.mayLoseItsDocument(e))
}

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
	if slices.ContainsFunc(k.edits, func(s *edit) bool { return s.settles() && s.Entry.names(e) }) {
		return true
	}
	if len(e.values) == 0 {
		// Only the entry itself would tell of it, and a delete that saw it may have taken that.
		return !e.Conditional || slices.ContainsFunc(e.endedBy, o.holds)
	}
	return !slices.ContainsFunc(e.values, func(v *value) bool {
		gone := slices.ContainsFunc(v.mayReplace, o.holds) || slices.ContainsFunc(v.settledBy, o.holds)
		return !gone && !v.optional && !k.quarantined[v.atom]
	})
}

func (o *outcomes) holds(e *edit) bool { return o.held.has(e.write) }

// mayBeVoid reports whether a retry or a discard may have come to nothing: because
// another depot settled the entry too, or because the write in it stood after all.
func (o *outcomes) mayBeVoid(e *edit) bool {
	rivalled := slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool {
		return other != e && other.settles() && o.holds(other) && !e.holds(other) && !other.holds(e)
	})
	return rivalled || !e.Entry.Final && e.Entry.Reason != Superseded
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
			if o.decided(w) || k.Final && o.shows(e) || out.fell && finalEntry {
				w.finalIn = o.Epoch
				w.fellForGood = out.fell
			}
		}
	}
}
