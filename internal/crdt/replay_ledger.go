package crdt

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// ledger is where a [Replay] keeps all that it knows. A node may hold more transactions than
// its memory could, and judges on copies, so it is one [spill.Grouped]. Each key starts with the
// name of its list. Most lists are sets, and have no values.
type ledger struct {
	items *spill.Grouped
	// lately has some transactions as they were last found or saved. A turn asks for the same few again and again.
	lately *[latelyFound]txn
	intake *intake
}

const latelyFound = 16

func (s *scratch) ledgerOf(items *spill.Grouped) ledger { return ledger{items, &s.found, &s.justTaken} }

func (l ledger) recall(id clock.Dot) *txn {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &l.lately[(uint64(id.Writer)+uint64(id.Seq))*goldenRatio>>32%latelyFound]
}

// The lists, and what the rest of their keys are.
const (
	txnList     = "t" // a transaction, whose value is its [txn]
	recordList  = "r" // a transaction, whose value is its timestamp and its record
	parkedList  = "p" // a change that has not arrived, and a transaction that waits for it
	sleeperList = "s" // a transaction, and one that is left until something happens to it
	watcherList = "w" // a transaction, and a contender that builds on it
	readyList   = "y" // the turn, by its timestamp, of a transaction that may be due a real one
	queueList   = "q" // a turn that is due a verdict

	// These are for replay_lineup.go.
	seatList, withinList, exactlyList = "l", "h", "j"
	depthList, toPassList             = "D", "P"

	// These are for replay_quiet.go.
	rousedList   = "A" // a key
	quietEndList = "Q" // a life on a quiet key, and a change that ends it, whose value is its transaction's number and its [ending]
	pastList     = "V" // a turn and a quiet key, whose value is the turn of the one before, and then some of the key's items
	lastPastList = "L" // a quiet key, whose value is the last such turn

	seriesList = "v" // a life, a path, and a transaction that adds to a series there: see counter_series_claim.go

	discardedList = "C" // a transaction that a discard keeps down: see retry_discard.go

	// These are for replay_releases.go.
	releaseList    = "E" // a life, and the turn of a standing claim on its key that found it
	unreleasedList = "K" // a life, and the turn of a contender that found no such claim before it

	// These are for deadline_rebuttal.go.
	takeoverList = "o" // a [takeover]
	rebuttedList = "x" // a transaction that took a document over too soon

	// These keep batches whole: see txn_ends.go.
	watchedList   = "k" // a key that some batch edits
	unfetchedList = "c" // such a key, that has yet to be read from the changes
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

// ledgerLayout groups the lists by what their keys begin with: a transaction, a document's key, or a [life].
// A life is stored beside the transaction that created it, which those that write to it build on.
var ledgerLayout = spill.NewLayout(
	spill.Family{
		Lists:        txnList + recordList + sleeperList + watcherList + endedList + setterList,
		SubjectBytes: func([]byte) int { return dotKeyBytes },
	},
	spill.Family{
		Lists:        seatList + withinList + exactlyList + depthList + toPassList + rousedList + quietEndList + lastPastList + watchedList + editorList + sealList + deadList,
		SubjectBytes: keyItemBytes,
	},
	spill.Family{
		Lists:        releaseList + createdList + enderList + firmList + governingList + mortalList + dependantList + standingList,
		SubjectBytes: func(b []byte) int { return keyItemBytes(b) + dotKeyBytes }, BesideBytes: dotKeyBytes,
	},
)

// keyItem is a document's key, within those of a ledger.
func keyItem(key string) string { return string(wire.AppendString(make([]byte, 0, 64), key)) }

func keyItemBytes(b []byte) int {
	size, n := binary.Uvarint(b)
	return n + int(size)
}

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

// turn is a transaction's place in the agreed order: its rank and then its name, as bytes that sort so.
type turn string

const rankSign = 1 << 63

var afterAllTurns = turn(strings.Repeat("\xff", 8+dotKeyBytes+1))

func (at turn) txn() clock.Dot { return dotOfKey(string(at[8:])) }

// txn is a transaction in a replay.
type txn struct {
	id      clock.Dot
	last    clock.Seq
	rank    int64 // its timestamp; once it has a turn, past the ranks of its dependencies
	verdict Verdict
	// carried says that the snapshot holds it undecided.
	carried                    bool
	hasTurn, contends, watches bool
	// grown says that its holders are not those that later transactions were judged by.
	grown bool
	// doubted says that it was presumed to stand, and has yet to be played: see replay_bulk.go.
	doubted bool
}

// isAsBefore reports whether it has been seated on its quiet keys, just as it now is.
func (t *txn) isAsBefore() bool { return t.contends && !t.grown }

func (t *txn) turn() turn {
	return turn(appendDotKey(binary.BigEndian.AppendUint64(make([]byte, 0, 8+dotKeyBytes), uint64(t.rank)^rankSign), t.id))
}

func (t *txn) flags() [6]*bool {
	return [...]*bool{&t.carried, &t.hasTurn, &t.contends, &t.watches, &t.grown, &t.doubted}
}

// find returns a copy of a transaction, or nil if the ledger lacks it.
func (l ledger) find(id clock.Dot) *txn {
	if t := l.load(id); t != nil {
		return new(*t)
	}
	return nil
}

func (l ledger) load(id clock.Dot) *txn {
	t := l.recall(id)
	if t.id == id && id.Seq != 0 {
		return t
	}
	if taken := l.intake.find(id); taken != nil {
		return &taken.txn
	}
	value, found := l.items.Get(txnList, dotKey(id))
	if !found {
		return nil
	}
	*t = txn{id: id, last: clock.Seq(numberOfKey(value)), rank: int64(numberOfKey(value[8:])), verdict: Verdict(value[16])}
	for i, flag := range t.flags() {
		*flag = value[17]>>i&1 != 0
	}
	return t
}

func (l ledger) forget(id clock.Dot) {
	*l.recall(id) = txn{}
	l.items.Delete(txnList, dotKey(id))
	l.items.Delete(recordList, dotKey(id))
}

// txn is find, for one that the ledger has taken. If it has lost its items since, the result means nothing.
func (l ledger) txn(id clock.Dot) *txn {
	if t := l.find(id); t != nil {
		return t
	}
	return &txn{id: id}
}

// before yields the transactions whose names come before a change, last first.
func (l ledger) before(change clock.Dot) iter.Seq[*txn] {
	return func(yield func(*txn) bool) {
		for id, found := l.items.SubjectBefore(dotKey(change)); found; id, found = l.items.SubjectBefore(id) {
			if t := l.find(dotOfKey(id)); t != nil && !yield(t) {
				return
			}
		}
	}
}

// save writes back a transaction that has been changed.
func (l ledger) save(t *txn) {
	if taken := l.intake.find(t.id); taken != nil {
		taken.txn = *t
		return
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 18), uint64(t.last))
	b = append(binary.BigEndian.AppendUint64(b, uint64(t.rank)), byte(t.verdict), 0)
	for i, flag := range t.flags() {
		if *flag {
			b[17] |= 1 << i
		}
	}
	*l.recall(t.id) = *t
	l.items.SetIn(txnList, dotKey(t.id), string(b))
}

func (l ledger) keepRecord(e *Entry) {
	if taken := l.intake.find(e.txn()); taken != nil {
		taken.keepRecord(e)
	} else {
		l.storeRecord(e.txn(), e.Time, e.Value)
	}
}

func (l ledger) storeRecord(id clock.Dot, time int64, record string) {
	l.items.SetIn(recordList, dotKey(id), string(wire.AppendVarint(make([]byte, 0, binary.MaxVarintLen64), time))+record)
}

// record overwrites what d last gave. One that does not decode has no parts, on every replica alike.
func (l ledger) record(t *txn, d *recordDecoder) *record {
	e := Entry{Writer: t.id.Writer, Tag: uint64(t.id.Seq), Seq: t.last}
	if taken := l.intake.find(t.id); taken != nil {
		e.Time, e.Value = taken.time, taken.record
	} else {
		value, _ := l.items.Get(recordList, dotKey(t.id))
		r := wire.NewReader(value)
		e.Time, e.Value = r.Varint(), r.Rest()
	}
	rec, _ := d.decode(&e)
	return rec
}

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
