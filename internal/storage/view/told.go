package view

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Told is what a partial leaf takes on its upstream's word, because it depends on keys that the leaf lacks.
// The leaf holds no other writer's records. So its judge meets only its own transactions, which have no conditions.
//
// It never changes. Nil has been told nothing.
type Told struct {
	Rulings   []Ruling    // in the order of their transactions
	Takeovers []clock.Dot // those that are overturned
	Indexes   string      // the JSON of the settings that declare those over its keys
	Rules     string      // likewise, as [rule.Within] gives it; empty if no upstream has told of any
	// Writers is nil before format 11.
	Writers *Writers
}

// Writers is all that a partial leaf knows of them. It stands for the extract's, to which news may have added.
type Writers struct {
	Cut   clock.Vector
	Cuts  *crdt.Cuts
	Names map[clock.WriterID]string
}

func (t *Told) writers() *Writers {
	if t == nil {
		return nil
	}
	return t.Writers
}

// cut is that of the view's epoch.
func (v *View) cut() clock.Vector {
	if known := v.Told.writers(); known != nil {
		return known.Cut
	}
	return v.Snapshot.Manifest().Cut
}

// IndexesKey is the document that declares the swarm's indexes, and RosterPrefix starts the key of each depot's listing.
const IndexesKey, RosterPrefix = crdt.SystemPrefix + "settings/indexes", crdt.SystemPrefix + "member/"

// Ruling is all that a [crdt.Outlook] says of one transaction.
type Ruling struct {
	Txn                clock.Dot
	Verdict            crdt.Verdict
	Delayed, Shortened bool
}

// Ruling is the view's on a transaction.
func (v *View) Ruling(txn clock.Dot) Ruling {
	return Ruling{txn, v.Verdict(txn), v.Delayed(txn), v.Shortened(txn)}
}

// Find returns the ruling on a transaction, or nil.
func (t *Told) Find(txn clock.Dot) *Ruling {
	if t == nil {
		return nil
	}
	return t.search(txn)
}

func (t *Told) search(txn clock.Dot) *Ruling {
	if i, found := slices.BinarySearchFunc(t.Rulings, txn, func(r Ruling, txn clock.Dot) int { return r.Txn.Compare(txn) }); found {
		return &t.Rulings[i]
	}
	return nil
}

// Verdict is what was told, or else what was judged.
func (t *Told) Verdict(txn clock.Dot, judged *crdt.Verdicts) crdt.Verdict {
	if r := t.Find(txn); r != nil {
		return r.Verdict
	}
	return judged.Verdict(txn)
}

// Delayed is what was told, or else what was judged.
func (t *Told) Delayed(txn clock.Dot, judged *crdt.Verdicts) bool {
	if r := t.Find(txn); r != nil {
		return r.Delayed
	}
	return judged.Delayed(txn)
}

// Shortened is what was told, or else what was judged.
func (t *Told) Shortened(txn clock.Dot, judged *crdt.Verdicts) bool {
	if r := t.Find(txn); r != nil {
		return r.Shortened
	}
	return judged.Shortened(txn)
}

// Overturned is what was told, or else what was judged.
func (t *Told) Overturned(judged *crdt.Verdicts) []clock.Dot {
	if t != nil {
		return t.Takeovers
	}
	return judged.Overturned()
}

// anyTxnWaits is [crdt.Verdicts.AnyWaits], with what was told.
func (v *View) anyTxnWaits(last clock.Dot) bool {
	return v.verdicts.AnyWaits(last) || v.Told != nil && slices.ContainsFunc(v.Told.Rulings, func(r Ruling) bool {
		return r.Verdict == crdt.Waits && r.Txn.Writer == last.Writer && r.Txn.Seq <= last.Seq
	})
}

// Unjudged lists the keys whose verdicts are guesses, because of damage.
func (v *View) Unjudged() []string { return v.verdicts.Spoilt }
