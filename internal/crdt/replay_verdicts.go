package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// Verdicts is a replay's result at one moment. It never changes. In its zero value
// every transaction stands.
type Verdicts struct {
	rows, delays, resumes, shortenings, wholes docket.Verdicts
	falls                                      *fallLog
	overturned                                 []clock.Dot
	// Carried says that the snapshot holds transactions that it left undecided. Their
	// documents can change without any entry for them arriving.
	Carried bool
	// Spoilt lists, in order, the keys whose verdicts are only guesses: see [Replay.Despite].
	Spoilt []string
	parked bool // some transaction lacks a change. Otherwise none waits
}

// Verdict implements part of [Outlook].
func (v Verdicts) Verdict(txn clock.Dot) Verdict { return v.rows.Of(txn) }

// AnyWaits reports whether one of a writer's transactions, up to a change, waits for something that has not arrived.
func (v Verdicts) AnyWaits(last clock.Dot) bool { return v.parked && v.rows.AnyWaits(last) }

// Delayed implements part of [Outlook].
func (v Verdicts) Delayed(txn clock.Dot) bool { return v.delays.Of(txn) == Waits }

// Shortened implements part of [Outlook].
func (v Verdicts) Shortened(txn clock.Dot) bool { return v.shortenings.Of(txn) == Falls }

// Overturned implements part of [Outlook].
func (v Verdicts) Overturned() []clock.Dot { return v.overturned }

// isWhole reports whether a transaction is a batch with a condition, which edits some document that it did not create.
func (v Verdicts) isWhole(txn clock.Dot) bool { return v.wholes.Of(txn) == Landed }

// resumed reports whether the snapshot has decided the first part of a transaction, so that the verdict is on the rest.
func (v Verdicts) resumed(txn clock.Dot) bool { return v.resumes.Of(txn) == Waits }
