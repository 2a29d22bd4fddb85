package crdt

import (
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// ledger is where a [Replay] keeps its transactions. A node may hold millions, so they
// lie in large pages and have no pointers, and the garbage collector never visits them.
// Their records stay encoded, with numbers in place of keys and writers.
type ledger struct {
	refs  map[clock.Dot]txnRef
	txns  [][]txn
	text  [][]byte
	names numbering
	spare []byte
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

	verdict Verdict
	// carried says that the snapshot holds it undecided.
	carried                   bool
	hasTurn, queued, contends bool
	// grown says that its holders are not those that later transactions were judged by.
	grown bool
}

func (t *txn) dot() clock.Dot { return clock.Dot{Writer: t.id.Writer, Seq: t.last} }

func newLedger() ledger {
	return ledger{
		refs:  map[clock.Dot]txnRef{},
		names: numbering{keyNumbers: map[string]keyNumber{}, writerNumbers: map[clock.WriterID]uint64{}},
	}
}

// txn returns a pointer that is valid until the next add.
func (l *ledger) txn(ref txnRef) *txn { return &l.txns[(ref-1)/pageTxns][(ref-1)%pageTxns] }

func (l *ledger) add(t txn) txnRef {
	page := len(l.refs) / pageTxns
	if page == len(l.txns) {
		l.txns = append(l.txns, make([]txn, 0, min(page, 1)*pageTxns)) // most ledgers stay small
	}
	l.txns[page] = append(l.txns[page], t)
	ref := txnRef(len(l.refs) + 1)
	l.refs[t.id] = ref
	return ref
}

// store makes a record the transaction's. One that is extended again and again stays in one place.
func (l *ledger) store(t *txn, rec *record) {
	b := rec.appendDependencies(l.spare[:0], &l.names)
	b = wire.AppendUvarint(b, uint64(len(rec.parts)))
	for i := range rec.parts {
		b = rec.parts[i].append(b, &l.names)
	}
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

// reader shares the ledger's memory, so what it reads is valid until the next store.
func (l *ledger) reader(t *txn) wire.Reader {
	return *wire.NewReader(unsafe.String(&l.text[t.page][t.offset], t.room))
}

// dependencies decodes only those. Like the next two, it overwrites what d last gave.
func (l *ledger) dependencies(t *txn, d *recordDecoder) []dependency {
	r := l.reader(t)
	d.begin(&r, &l.names)
	return d.after
}

func (l *ledger) record(t *txn, d *recordDecoder) *record {
	r := l.reader(t)
	d.begin(&r, &l.names)
	d.id, d.last = t.id, t.last
	for range r.Uvarint() {
		d.readPart(&r, &l.names)
	}
	return &d.record
}

// part returns what a transaction does to one key.
func (l *ledger) part(t *txn, key keyNumber, d *recordDecoder) *part {
	r := l.reader(t)
	d.begin(&r, &l.names)
	for range r.Uvarint() {
		if p := d.readPart(&r, &l.names); p.number == key {
			return p
		}
	}
	return new(part)
}

// keyNumber is a key's position in a [numbering].
type keyNumber uint32

// numbering gives keys and writers short names. Nil spells them out, as a Record entry does.
type numbering struct {
	keys          []string
	keyNumbers    map[string]keyNumber
	writers       []clock.WriterID
	writerNumbers map[clock.WriterID]uint64
}

// appendKey also gives the part its key's number.
func (n *numbering) appendKey(b []byte, p *part) []byte {
	if n == nil {
		return wire.AppendString(b, p.key)
	}
	number, found := n.keyNumbers[p.key]
	if !found {
		key := strings.Clone(p.key)
		number = keyNumber(len(n.keys))
		n.keys, n.keyNumbers[key] = append(n.keys, key), number
	}
	p.number = number
	return wire.AppendUvarint(b, uint64(number))
}

func (n *numbering) appendDot(b []byte, d clock.Dot) []byte {
	if n == nil {
		return d.Append(b)
	}
	number, found := n.writerNumbers[d.Writer]
	if !found {
		number = uint64(len(n.writers))
		n.writers, n.writerNumbers[d.Writer] = append(n.writers, d.Writer), number
	}
	return wire.AppendUvarint(wire.AppendUvarint(b, number), uint64(d.Seq))
}

func (n *numbering) appendDots(b []byte, dots []clock.Dot) []byte {
	b = wire.AppendUvarint(b, uint64(len(dots)))
	for _, d := range dots {
		b = n.appendDot(b, d)
	}
	return b
}

func (n *numbering) readDot(r *wire.Reader) clock.Dot {
	if n == nil {
		return clock.ReadDot(r)
	}
	return clock.Dot{Writer: n.writers[r.Uvarint()], Seq: clock.Seq(r.Uvarint())}
}
