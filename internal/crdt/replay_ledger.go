package crdt

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// ledger is where a [Replay] keeps all that it knows. What every transaction needs is flat, in the docket. What only
// a few do is in its lists. Each key there starts with the name of its list. Most lists are sets, and have no values.
type ledger struct {
	docket *docket.Docket
	items  *docket.Lists
}

func ledgerOf(d *docket.Docket) ledger { return ledger{d, d.Lists()} }

type (
	txn  = docket.Txn
	turn = docket.Turn
)

// The lists, and what the rest of their keys are.
const (
	parkedList = "p" // a change that has not arrived, and a transaction that waits for it

	seriesList = "v" // a life, a path, and a transaction that adds to a series there: see counter_series_claim.go

	discardedList = "C" // a transaction that a discard keeps down: see retry_discard.go

	unreleasedList = "K" // a life, and the turn of a contender that found no release before it: see replay_releases.go

	// These are for deadline_rebuttal.go.
	takeoverList = "o" // a [takeover]
	rebuttedList = "x" // a transaction that took a document over too soon

	// These keep batches whole: see txn_ends.go.
	unfetchedList = "c" // a key that [isWatched], and that has yet to be read from the changes
	unfoldedList  = "f" // or from the snapshot
	createdList   = "b" // a [life] whose creation the snapshot holds. It has a value if it stands there
	editorList    = "e" // a life, and a batch that edits it, whose value is its [stake]
	enderList     = "n" // a life, and a change that ends it, whose value is its [ender]
	sealList      = "a" // a life, and a final batch whose [Seal] is its value
	endedList     = "d" // a transaction, and a life that it ends
	retriedList   = "i" // a key's [anyTwin], and a retry that stands in the snapshot
	deadList      = "g" // a life that claims call dead, whose value is the least of those: see txn_ends_lost.go

	// These do so against deadlines: see deadline_shortening.go. Those of them that have values have notices of Expiry entries.
	unplacedList  = "U" // an incarnation, its key and the Expiry's transaction, if it has yet to be placed
	heldBackList  = "H" // a transaction that waits, and a life and a change whose Expiry must wait with it
	waitingList   = "W" // a key, and a transaction that writes only it and has no turn
	firmList      = "F" // a life, for the latest Expiry that cannot fall
	setterList    = "S" // a conditional transaction, and a life that it gives an Expiry
	governingList = "G" // a life, and the turn of such a transaction that stands, if no earlier one's Expiry is later
	newlyFirmList = "N" // a life whose firm Expiry has changed
	mortalList    = "M" // a [kin], an Expiry's [exemptWriter], and its incarnation
	dependantList = "B" // a kin, and a batch that has a [lifespan] there
	standingList  = "T" // a kin, a writer, and the turn of such a batch that stands
	shortenedList = "X" // a key, and a transaction that has at some time fallen over its deadline
	stirredList   = "R" // a key whose later contenders must all be judged again

	// These put takeovers on trial: see deadline_yield.go.
	yielderList    = "Y" // a takeover, and a batch that yields to it
	yieldedList    = "Z" // such a batch, whose value is that takeover
	failedList     = "I" // the turn of a takeover that may have to be overturned
	overturnedList = "O" // a takeover to which no batch yields
	barredList     = "J" // one to which none ever will
)

// keyItem is a document's key, within those of a ledger.
func keyItem(key string) string { return string(wire.AppendString(make([]byte, 0, 64), key)) }

// dotKeyBytes is the size of a dot within a key. Such keys are in the order of [clock.Dot.Compare].
const dotKeyBytes = 16

func appendDotKey(b []byte, d clock.Dot) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(d.Writer)), uint64(d.Seq))
}

func dotKey(d clock.Dot) string { return string(appendDotKey(make([]byte, 0, dotKeyBytes), d)) }

func dotOfKey(key string) clock.Dot {
	return clock.Dot{Writer: clock.WriterID(numberOfKey(key)), Seq: clock.Seq(numberOfKey(key[8:]))}
}

func numberOfKey(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[:8])) }

// find returns nil for a transaction that the ledger lacks.
func (l ledger) find(id clock.Dot) *txn { return l.docket.Find(id) }

// txn is find, for one that the ledger has taken. If it has lost its items since, the result means nothing.
func (l ledger) txn(id clock.Dot) *txn {
	if t := l.find(id); t != nil {
		return t
	}
	return &txn{ID: id}
}

// noteListed is for a transaction under whose name something has been listed. It need not have been taken yet.
func (l ledger) noteListed(id clock.Dot) {
	if t := l.docket.Enter(id); !t.IsListed {
		l.docket.EditTxn(t.Ref).IsListed = true
	}
}

// record overwrites what d last gave. One that does not decode has no parts, on every replica alike.
func (l ledger) record(t *txn, d *recordDecoder) *record {
	rec, _ := d.decode(&Entry{Writer: t.ID.Writer, Tag: uint64(t.ID.Seq), Seq: t.Last, Time: t.Time, Value: l.docket.Text(t.Record)})
	return rec
}

// include puts an item in a list, or takes it out.
func (l ledger) include(prefix, rest, value string, wanted bool) {
	if wanted {
		l.items.SetIn(prefix, rest, value)
	} else {
		l.items.Delete(prefix, rest)
	}
}

func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func (l ledger) has(key ...string) bool {
	_, found := l.items.Get(key...)
	return found
}

// members yields the rest of each key that starts with a prefix, in order.
func (l ledger) members(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest, _, found := l.items.After(prefix, ""); found && yield(rest); {
			rest, _, found = l.items.After(prefix, rest)
		}
	}
}

// drain takes out the first of those, again and again. More may be added meanwhile, in any place.
func (l ledger) drain(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for {
			rest, _, found := l.items.After(prefix, "")
			if !found {
				return
			}
			if l.items.Delete(prefix, rest); !yield(rest) {
				return
			}
		}
	}
}
