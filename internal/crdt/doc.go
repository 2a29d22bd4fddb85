// Package crdt decides what a document is, given the changes that a node holds.
// Start reading here: everything else in Tideline stores or moves its entries.
//
// # Plain edits
//
// A document is a conflict-free replicated data type (CRDT): an observed-remove
// map whose fields are multi-value registers that show their latest value. A
// change is a delta of that state, as in Almeida, Shoker and Baquero, "Delta State
// Replicated Data Types" (2018). The delta is a list of entries, and an [Entry] is
// one writer's latest word on one field. Entries [Join] in any order, any grouping
// and any number of times with the same result, so a change is stored the moment
// it arrives, and nothing ever holds back a writer's stream.
//
// Ours differs from the paper in that nothing assumes causal delivery. An edit
// names the creation of the document that it edits, its incarnation. Until that
// creation arrives the edit is merely not shown. If the incarnation was deleted,
// the edit is quarantined instead of bringing half a document back.
//
// # Transactions
//
// A conditional write, or claim, cannot be merged: of two claims on one crane, one
// must lose. So it is a small transaction, as in Terry and others, "Managing Update
// Conflicts in Bayou" (1995). Its entries count only while it stands, and its
// [Verdict] is what replaying all transactions in one agreed order gives. [Replay]
// keeps those verdicts up to date. Where Bayou has a primary server commit the
// order, an epoch does so here. Two other kinds of write use the same machinery: see txn.go.
//
// # The steps
//
//   - [Change] turns a client's edits into entries that name what the writer saw.
//   - [Resolve] works out what a document's entries show, and what they quarantine.
//   - [Prune] and [State.Compact] drop dead entries without waiting for an epoch.
//   - [State.Fold] makes verdicts final and keeps only what the next snapshot needs.
//
// All of it is pure. No timer, memory limit or order of arrival affects a result.
package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Known says which changes have arrived. It tells an entry that is still on its
// way from one that a fold has dropped.
type Known interface {
	Covers(clock.Dot) bool
}

// Outlook is what a replica knows beyond one document's entries.
type Outlook interface {
	Known
	// Committed reports whether the replica's epoch holds a change.
	Committed(clock.Dot) bool
	// Verdict judges a transaction that no epoch has decided.
	Verdict(txn clock.Dot) Verdict
	// Delayed reports whether such a transaction has its turn later than its timestamp
	// says, because it builds on one from a clock that was ahead.
	Delayed(txn clock.Dot) bool
	// Shortened reports whether such a transaction is a batch that has fallen to a deadline.
	Shortened(txn clock.Dot) bool
	// Overturned lists the takeovers that have failed their trials, and that nothing bars from another: see yield.go.
	Overturned() []clock.Dot
	// EpochTime is the agreed time of the replica's epoch, in Unix milliseconds.
	EpochTime() int64
	// Format is that of the replica's epoch, and says which rules apply: see format.go.
	Format() epoch.Format
	// Cuts ends with that of the replica's epoch.
	Cuts() *Cuts
}

// Committed is the outlook of a snapshot with nothing on top of it.
type Committed clock.Vector

// Covers implements [Known].
func (c Committed) Covers(d clock.Dot) bool { return clock.Vector(c).Covers(d) }

// Committed implements [Outlook].
func (c Committed) Committed(d clock.Dot) bool { return c.Covers(d) }

// Verdict implements [Outlook]. A fold leaves a transaction undecided only if it waits.
func (Committed) Verdict(clock.Dot) Verdict { return Waits }

// EpochTime implements [Outlook]. The time matters only to changes that no fold has seen.
func (Committed) EpochTime() int64 { return 0 }

// Delayed implements [Outlook].
func (Committed) Delayed(clock.Dot) bool { return false }

// Shortened implements [Outlook].
func (Committed) Shortened(clock.Dot) bool { return false }

// Overturned implements [Outlook].
func (Committed) Overturned() []clock.Dot { return nil }

// SystemPrefix starts the keys of the swarm's own documents. It is never valid
// UTF-8, so no client can name them, and they sort after all that clients can.
const SystemPrefix = "\xff"
