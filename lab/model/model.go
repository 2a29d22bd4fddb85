// Package model says whether a replica's answers are allowed by the rules for
// concurrent writes in docs/promises.md.
//
// It was written from those rules alone. It knows nothing of how a replica merges,
// and imports nothing that does, so the two cannot share a mistake. It is given a
// [History]: every write, with what its depot showed just before it, and the cut
// of every epoch. [History.Check] then judges one [View], which is what one
// depot answers at one moment.
//
// The rules leave some things open, such as which of two rival claims stands. So
// the model does not compute the one right answer. It reads from the answers what
// has become of each write, and checks that this outcome is consistent and that
// each part of it has a cause. Where the answers do not show what became of a
// write, that write may excuse other things, but obliges nothing.
//
// To make answers traceable, a history must choose its numbers as [SetUnit]
// describes. Then a counter's total says exactly which set and which increments
// it is made of. Most other values should be unique, and every claim but a delete
// should write one that is.
//
//	atom.go      a document, taken apart into traceable values
//	edit.go      what one write does to one key, and what it had seen
//	outcome.go   what has become of each write, in one view
//	claims.go    the rules for conditional writes and batches
//	values.go    the rules for values: nothing lost, invented or brought back
//	document.go  the rules for a document as a whole
//	copies.go    the rule for what a retry has copied
//	hidden.go    the rule for increments that a lost delete had hidden
//	merged.go    the rules for creations of one key that merge
//	expiry.go    the rules for documents that expire
//	final.go     the rule for entries that are called final
//	restated.go  the rule for completing a put that raced a delete
//	spent.go     the rule for claims that are never sent
//	lapsed.go    the rule that no deadline loses a value
package model

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Op is a kind of edit.
type Op string

// The kinds of edit. The last two act on a quarantine entry.
const (
	Put       Op = "put"
	Patch     Op = "patch"
	Increment Op = "increment"
	Delete    Op = "delete"
	Retry     Op = "retry"
	Discard   Op = "discard"
)

// Edit is what a client asked for one key.
type Edit struct {
	Op          Op
	Key         string
	Doc         string // JSON
	Conditional bool
	// Granted is the deadline that its depot recorded, if known. A renewal may count from a timestamp that is a little ahead.
	Granted   int64
	OnVersion bool  // the condition asked for more than that the document exists
	TTL       int64 // in milliseconds; zero if the edit sets none, and negative if it takes the deadline away
	Entry     Entry // for a retry or a discard: the entry, as it was listed
}

// Write is one request that a depot took: a single edit, or a batch.
type Write struct {
	// ID is the change that the write was acknowledged as. A batch has a change for each edit, and this is the last.
	ID    clock.Dot
	Edits []Edit
	// Before is what the depot showed of the write's keys just before it. It also
	// gives the write's depot, its timestamp, and the changes that it may have seen.
	Before View
	// WrongClock says that the depot's wall clock was not right.
	WrongClock bool
	// UnsureClock says that nobody had checked that clock since the depot started, or that slower ones had outvoted it.
	UnsureClock bool
}

// View is what one depot answers about some keys at one moment.
type View struct {
	Depot string // its name. After a space may follow what tells this disk from its others
	Epoch uint64
	Now   int64        // the depot's wall clock, in Unix milliseconds
	Clock clock.Vector // the changes that the depot holds
	Keys  map[string]Answer
	// HasCheckedClocks says that the depot knows the time, and has had a moment to act on all that it holds.
	HasCheckedClocks bool
	// BeforeFormat10 says that its epoch is in an earlier format, whose writes record less of what they rely on.
	BeforeFormat10 bool
	// BeforeFormat11 says that a lost removal is retried as a plain one, and never as a set.
	BeforeFormat11 bool
	// InFormat8 says that it is in the oldest, in which to remove a retry's increments does not remove their originals.
	InFormat8 bool
}

// Answer is all that a depot says about one key.
type Answer struct {
	Doc       string // JSON; empty if there is no document
	Version   string
	Final     bool
	Expires   int64               // Unix milliseconds; zero for never
	Conflicts map[string][]string // JSON values, by JSON pointer
	// Entries are the key's quarantine entries, and the superseded values that this depot lists.
	Entries []Entry
	// Lapsed has a JSON object for each entry that a deadline has put aside, at any depot. It is only for [History.CheckLapsed].
	Lapsed []string
}

// Reason is why a write is in quarantine.
type Reason string

// The reasons.
const (
	Deleted    Reason = "deleted"
	LostClaim  Reason = "lost-claim"
	Orphaned   Reason = "orphaned"
	Expired    Reason = "expired"
	Superseded Reason = "superseded"
)

// Entry is one entry of the quarantine.
type Entry struct {
	ID     string
	Reason Reason
	Doc    string // JSON
	Op     Op     // of the edit that it holds, if it says
	Change string // the write that it holds, if it says
	TTL    int64  // in milliseconds, if it says that the write asked for one
	Depot  string // that made the write
	Final  bool
}

// Epoch is one committed compaction.
type Epoch struct {
	Cut  clock.Vector
	Time int64 // that its voters agreed on, in Unix milliseconds
	// Doubt is how much later it may have been, since their clocks disagreed.
	Doubt int64
	// WrongClock says that some depot's wall clock may not have been right when it was agreed.
	WrongClock bool
}

// Rule names one of the things that the model checks.
type Rule string

// The rules.
const (
	NothingInvented  Rule = "a value comes from a write that the depot holds"
	NothingLost      Rule = "no write is silently lost"
	LaterShows       Rule = "a value shows unless a later one beat it"
	NothingComesBack Rule = "what a write replaced does not come back"
	CounterAddsUp    Rule = "a counter is its latest set and the increments that this had not seen"
	EqualIsNoRival   Rule = "equal values are no conflict"
	ListedForACause  Rule = "only a write that raced something is listed"
	StaysDeleted     Rule = "an edit that raced a delete is quarantined"
	SupersededIsKept Rule = "a superseded value is listed at some depot"
	LapsedIsKept     Rule = "a value that a deadline takes is listed, whatever the clocks"
	ReadYourWrites   Rule = "a depot shows its own writes"
	OneClaimStands   Rule = "of rival claims only one stands"
	BatchIsWhole     Rule = "a conditional write stands or falls whole"
	FallsWithItsBase Rule = "a claim falls with the claim that it built on"
	FinalIsFinal     Rule = "a final outcome never changes"
	FinalIsTrue      Rule = "final says that an epoch holds the version"
	SettledIsGone    Rule = "a retried or discarded entry is gone"
	SpentIsOver      Rule = "a write is taken back only with the whole life of its documents"
	Expires          Rule = "a document expires when it says"
)

// Violation is an answer that the rules do not allow.
type Violation struct {
	Rule   Rule
	Key    string
	Detail string
	// Kind is the same for violations that differ only in their keys, writes and values.
	Kind string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s: %s: %s", v.Rule, v.Key, v.Detail) }

// History is the writes and epochs so far. The zero History is empty.
type History struct {
	writes []*write           // in the order that they were made
	edits  map[string][]*edit // likewise, by key
	lost   writeSet
	epochs []Epoch // epochs[i] is number i+1
}

// AddEpoch records the next epoch.
func (h *History) AddEpoch(e Epoch) { h.epochs = append(h.epochs, e) }

// Add records a write. It must be added before any view that holds it is checked.
func (h *History) Add(w Write) {
	if h.edits == nil {
		h.edits = map[string][]*edit{}
	}
	before := h.read(w.Before)
	added := &write{Write: w, index: len(h.writes), held: before.held}
	for i := range w.Edits {
		added.changes = append(added.changes, clock.Dot{Writer: w.ID.Writer, Seq: w.ID.Seq - clock.Seq(i)}.String())
	}
	docs := map[string]string{} // as each edit of a batch leaves them for the next
	for key, answer := range w.Before.Keys {
		docs[key] = answer.Doc
	}
	for _, asked := range w.Edits {
		e := h.newEdit(added, asked, before, docs[asked.Key])
		docs[asked.Key] = apply(docs[asked.Key], asked)
		added.edits = append(added.edits, e)
		h.edits[e.Key] = append(h.edits[e.Key], e)
	}
	h.writes = append(h.writes, added)
}

// valuesOf returns every value with an atom that was written to a key.
func (h *History) valuesOf(key string, a atom) (values []*value) {
	for _, e := range h.edits[key] {
		for _, v := range e.values {
			if v.atom == a {
				values = append(values, v)
			}
		}
	}
	return values
}

// Lose records that damage has taken every copy of a write, though clocks will come to cover it.
// Nothing is owed of it, but it may have left traces in its depot's later writes.
func (h *History) Lose(id clock.Dot) {
	for _, w := range h.writes {
		if w.ID == id {
			h.lost.add(w)
		}
		w.spentBy = slices.DeleteFunc(w.spentBy, func(by clock.Dot) bool { return by == id })
	}
}

// Retract records that a write never took effect. Another may be given its number.
func (h *History) Retract(id clock.Dot) {
	for _, w := range h.writes {
		w.retracted = w.retracted || w.ID == id
		w.spentBy = slices.DeleteFunc(w.spentBy, func(by clock.Dot) bool { return by == id })
	}
}

// Check returns a [*Violation] if the rules do not allow the view. It remembers
// the outcomes that the view shows to be final, and holds later views to them.
func (h *History) Check(v View) error {
	o := h.read(v)
	for _, key := range slices.Sorted(maps.Keys(v.Keys)) {
		k := o.keys[key]
		k.checkClaims()
		k.checkShown()
		k.checkValues()
		k.checkListed()
		k.checkDocument()
		k.checkExpiry()
		k.checkFinalEntries()
		k.checkRestatements()
	}
	if o.violation != nil {
		return o.violation
	}
	o.rememberFinalOutcomes()
	for _, k := range o.keys {
		k.rememberFinalEntries()
	}
	return nil
}

// CheckKept requires that every superseded value is listed. The view must be that
// of a converged swarm, with every depot's superseded values among its entries.
// Excused says whether a depot's list may have been lost with its disk.
func (h *History) CheckKept(v View, excused func(Write) bool) error {
	o := h.read(v)
	for _, key := range slices.Sorted(maps.Keys(v.Keys)) {
		o.keys[key].checkSupersededAreListed(excused)
	}
	if o.violation != nil {
		return o.violation
	}
	return nil
}

// CheckResult requires that a write did to each document just what was asked.
// After is the same depot's view, with nothing but that write added.
func CheckResult(w Write, after View) error {
	for _, key := range slices.Sorted(maps.Keys(after.Keys)) {
		want := w.Before.Keys[key].Doc
		for _, e := range w.Edits {
			if e.Key == key && (e.Op == Retry || e.Op == Discard) {
				return nil // what these do depends on the entry, and is for Check to judge
			}
			if e.Key == key {
				want = apply(want, e)
			}
		}
		if got := after.Keys[key].Doc; canonical(got) != canonical(want) {
			return &Violation{Rule: ReadYourWrites, Key: key, Detail: fmt.Sprintf("a write turned [%s] into [%s], not [%s]", w.Before.Keys[key].Doc, got, want)}
		}
	}
	return nil
}
