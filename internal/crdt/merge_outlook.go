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
	// Overturned lists the takeovers that have failed their trials, and that nothing bars from another: see deadline_yield.go.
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
