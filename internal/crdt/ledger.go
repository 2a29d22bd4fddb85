package crdt

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// ledger is where a [Replay] keeps its transactions. A node may hold millions, so they
// lie in large pages and have no pointers, and the garbage collector never visits them.
// Their records stay encoded, each after the numbers of its keys.
type ledger struct {
	// index and refs find a transaction by its first change. One that is looked up is mostly near
	// the last that was, so pages of neighbouring changes keep to the processor's cache.
	index      map[clock.Dot]int32 // a position in refs, from 1
	refs       [][indexPageSeqs]txnRef
	count      int
	txns       [][]txn
	text       [][]byte
	keys       []string
	keyNumbers map[string]keyNumber
	spare      []byte
}

const indexPageSeqs = 32

func indexPage(id clock.Dot) clock.Dot {
	return clock.Dot{Writer: id.Writer, Seq: id.Seq / indexPageSeqs}
}

// find returns zero if the ledger lacks the transaction.
func (l *ledger) find(id clock.Dot) txnRef {
	if page := l.index[indexPage(id)]; page != 0 {
		return l.refs[page-1][id.Seq%indexPageSeqs]
	}
	return 0
}

const (
	pageTxns  = 1024
	pageBytes = 64 << 10
)

// txnRef is a transaction's position in its ledger, from 1. Zero means none.
type txnRef uint32

// txn is a transaction in a replay.
type txn struct {
	id   clock.Dot
	last clock.Seq
	rank int64 // its timestamp; once it has a turn, past the ranks of its dependencies
	// Its record has this much room in the ledger's text.
	page, offset, room uint32
	// sleepers starts a list that goes on through nextSleeper.
	sleepers, nextSleeper txnRef
	watchers              uint32 // starts a list of the replay's watches

	verdict Verdict
	// carried says that the snapshot holds it undecided.
	carried                            bool
	hasTurn, queued, contends, watches bool
	// grown says that its holders are not those that later transactions were judged by.
	grown bool
}

func (t *txn) dot() clock.Dot { return clock.Dot{Writer: t.id.Writer, Seq: t.last} }

func newLedger() ledger {
	return ledger{index: map[clock.Dot]int32{}, keyNumbers: map[string]keyNumber{}}
}

// txn returns a pointer that is valid until the next add.
func (l *ledger) txn(ref txnRef) *txn { return &l.txns[(ref-1)/pageTxns][(ref-1)%pageTxns] }

func (l *ledger) add(t txn) txnRef {
	page := l.count / pageTxns
	if page == len(l.txns) {
		l.txns = append(l.txns, make([]txn, 0, min(page, 1)*pageTxns)) // most ledgers stay small
	}
	l.txns[page] = append(l.txns[page], t)
	l.count++
	at := l.index[indexPage(t.id)]
	if at == 0 {
		l.refs = append(l.refs, [indexPageSeqs]txnRef{})
		at = int32(len(l.refs))
		l.index[indexPage(t.id)] = at
	}
	l.refs[at-1][t.id.Seq%indexPageSeqs] = txnRef(l.count)
	return txnRef(l.count)
}

// store makes a record the transaction's, and gives its parts their keys' numbers.
// One that is extended again and again stays in one place.
func (l *ledger) store(t *txn, rec *record, value string) {
	b := wire.AppendUvarint(l.spare[:0], uint64(len(rec.parts)))
	for i := range rec.parts {
		p := &rec.parts[i]
		p.number = l.number(p.key)
		b = binary.LittleEndian.AppendUint32(b, uint32(p.number))
	}
	b = wire.AppendString(b, value)
	t.last, l.spare = rec.last, b
	if len(b) <= int(t.room) {
		copy(l.text[t.page][t.offset:], b)
		return
	}
	if n := len(l.text); n == 0 || len(l.text[n-1])+len(b) > pageBytes {
		l.text = append(l.text, make([]byte, 0, min(n, 1)*pageBytes))
	}
	page := len(l.text) - 1
	t.page, t.offset, t.room = uint32(page), uint32(len(l.text[page])), uint32(len(b))
	l.text[page] = append(l.text[page], b...)
}

// open starts to decode a transaction's record, and returns its keys' numbers. What d
// gives shares the ledger's memory, so it is valid until the next store.
func (l *ledger) open(t *txn, d *recordDecoder) (numbers string) {
	r := wire.NewReader(unsafe.String(&l.text[t.page][t.offset], t.room))
	numbers = r.Fixed(numberBytes * int(r.Uvarint()))
	d.begin(r.Text(), t.id)
	d.last = t.last
	return numbers
}

// nextPart decodes one more part, and returns the numbers that are left.
func nextPart(d *recordDecoder, numbers string) (*part, string) {
	p := d.readPart()
	p.number = keyNumber(binary.LittleEndian.Uint32([]byte(numbers[:numberBytes])))
	return p, numbers[numberBytes:]
}

// dependencies decodes only those. Like the next two, it overwrites what d last gave.
func (l *ledger) dependencies(t *txn, d *recordDecoder) []dependency {
	l.open(t, d)
	return d.after
}

func (l *ledger) record(t *txn, d *recordDecoder) *record {
	for numbers := l.open(t, d); numbers != ""; {
		_, numbers = nextPart(d, numbers)
	}
	return &d.record
}

// part returns what a transaction does to one key.
func (l *ledger) part(t *txn, key keyNumber, d *recordDecoder) (p *part) {
	for numbers := l.open(t, d); numbers != ""; {
		if p, numbers = nextPart(d, numbers); p.number == key {
			return p
		}
	}
	return new(part)
}

// keyNumber is a key's position in a ledger's list.
type keyNumber uint32

const numberBytes = 4

func (l *ledger) number(key string) keyNumber {
	number, found := l.keyNumbers[key]
	if !found {
		key = strings.Clone(key)
		number = keyNumber(len(l.keys))
		l.keys, l.keyNumbers[key] = append(l.keys, key), number
	}
	return number
}
