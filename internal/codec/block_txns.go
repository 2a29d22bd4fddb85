package codec

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A transaction's rows are scattered. Its claim on a key comes among that key's first rows, and
// its values further on. A batch does that on several keys, and its record comes at the run's end.
// So a block lists the transactions that it has met. A guarded row says which of them it
// belongs to, and then gives its changes as short distances from that one's first. See journal 104.

// txnOdds is what has been learnt about guarded rows, besides what [guardedOdds] has for each field.
type txnOdds struct {
	met      []metTxn
	metIndex map[uint64]int // only an encoder's

	// onKey is the transactions of the present key's rows, and at the last row's place there.
	onKey []txnOnKey
	at    int

	back arith.Number
	tag  [2]arith.Series // by whether the key has had another

	isClaim, released [2]arith.Flag // by whether the last claim was a release
	wasReleased       bool
	claimed, context  nearOdds

	records recordOdds
}

type metTxn struct {
	tag      uint64
	seq      clock.Seq // of its first row
	valueRow int       // its first row of kind Value, from 1
	place    int       // in onKey, if it is there
}

type txnOnKey struct {
	met int
	// seq is the best guess at the change that wrote its next row.
	seq clock.Seq
	// values counts its rows of kind Value.
	values int
}

// guardedOdds is what has been learnt about one field's guarded rows.
type guardedOdds struct {
	onKey, sameSeq, echoes         arith.Flag
	step                           arith.Signed
	offset                         arith.Number
	lastIncarnation, noIncarnation arith.Flag
	incarnation                    nearOdds
}

// guarded codes all of a guarded row that follows its field.
func (b *block) guarded(f *fieldOdds, i int, last *row) {
	r, odds := &b.rows[i], &f.inTxn
	if r.Kind == crdt.Record && b.record(r) {
		return
	}
	t := b.txnOf(odds, r)
	if b.Flag(&odds.sameSeq, r.Seq == t.seq) {
		r.Seq = t.seq
	} else {
		r.Seq = clock.Seq(r.Tag + b.Number(&odds.offset, uint64(r.Seq)-r.Tag))
	}
	t.seq = r.Seq
	met := &b.txns.met[t.met]
	if met.seq == 0 {
		met.seq = r.Seq
	}

	switch {
	case b.Flag(&odds.noIncarnation, r.Incarnation == clock.Dot{}):
		r.Incarnation = clock.Dot{}
	case b.Flag(&odds.lastIncarnation, r.Incarnation == last.Incarnation):
		r.Incarnation = last.Incarnation
	default:
		r.Incarnation = b.nearDot(&odds.incarnation, &b.incarnations, r.Incarnation)
	}

	switch {
	case r.Kind == crdt.Claim && b.claim(t, r):
	case r.Kind == crdt.Value && b.echo(odds, t, i):
	default:
		b.value(&f.values, r)
	}
	b.causalContext(f, last, r)
}

// txnOf codes a row's tag.
func (b *block) txnOf(odds *guardedOdds, r *row) *txnOnKey {
	x := &b.txns
	met, known := x.metIndex[r.Tag]
	isHere := func(met int) bool { return x.met[met].place < len(x.onKey) && x.onKey[x.met[met].place].met == met }
	if len(x.onKey) > 0 && b.Flag(&odds.onKey, known && isHere(met)) {
		step := int64(x.met[met].place - x.at)
		if x.at += int(b.Signed(&odds.step, step)); x.at < 0 || x.at >= len(x.onKey) {
			b.fail()
			x.at = 0
		}
		r.Tag = x.met[x.onKey[x.at].met].tag
		return &x.onKey[x.at]
	}

	back := uint64(0)
	if known {
		back = uint64(len(x.met) - met)
	}
	if back = b.Number(&x.back, back); back == 0 || back > uint64(len(x.met)) {
		var before uint64
		if len(x.onKey) > 0 {
			before = x.met[x.onKey[x.at].met].tag - uint64(b.run.From)
		}
		tag := uint64(b.run.From) + b.Series(&x.tag[index(len(x.onKey) > 0)], before, r.Tag-uint64(b.run.From))
		if !b.Decoding() {
			x.metIndex[tag] = len(x.met)
		}
		x.met, back = append(x.met, metTxn{tag: tag}), 1
	}
	met, x.at = len(x.met)-int(back), len(x.onKey)
	r.Tag, x.met[met].place = x.met[met].tag, x.at
	x.onKey = append(x.onKey, txnOnKey{met: met, seq: x.met[met].seq})
	return &x.onKey[x.at]
}

// nearOdds is for changes that mostly belong to the transactions of the key in hand.
type nearOdds struct {
	near, guessed arith.Flag
	step          arith.Signed
	offset        arith.Number
}

// A change is near if it is among the first nearChanges of a transaction that is within nearPlaces of the row's.
const nearPlaces, nearChanges = 4, 16

func (b *block) nearDot(odds *nearOdds, other *dotOdds, d clock.Dot) clock.Dot {
	x := &b.txns
	place, offset := -1, uint64(nearChanges)
	for i := max(0, x.at-nearPlaces); i < min(len(x.onKey), x.at+nearPlaces) && d.Writer == b.run.Writer; i++ {
		if n := uint64(d.Seq) - x.met[x.onKey[i].met].tag; n < offset {
			place, offset = i, n
		}
	}
	if !b.Flag(&odds.near, place >= 0) {
		return b.dot(other, d)
	}
	place = x.at + int(b.Signed(&odds.step, int64(place-x.at)))
	if place < 0 || place >= len(x.onKey) {
		b.fail()
		return d
	}
	t := &x.onKey[place]
	if b.Flag(&odds.guessed, d.Seq == t.seq) {
		return clock.Dot{Writer: b.run.Writer, Seq: t.seq}
	}
	t.seq = clock.Seq(x.met[t.met].tag + b.Number(&odds.offset, offset))
	return clock.Dot{Writer: b.run.Writer, Seq: t.seq}
}

// claim codes the value of a Claim, unless that is malformed.
func (b *block) claim(t *txnOnKey, r *row) (ok bool) {
	x := &b.txns
	incarnation, released := crdt.ParseClaim(r.Value)
	b.spelt = crdt.AppendClaim(b.spelt[:0], incarnation, released)
	if !b.Flag(&x.isClaim[index(x.wasReleased)], string(b.spelt) == r.Value) {
		return false
	}
	x.wasReleased = b.Flag(&x.released[index(x.wasReleased)], released)
	incarnation = b.nearDot(&x.claimed, &b.incarnations, incarnation)
	if b.Decoding() {
		b.spelt = crdt.AppendClaim(b.spelt[:0], incarnation, x.wasReleased)
		r.Value = b.made.keep(b.spelt)
	}
	return true
}

// echo codes the value of row i, if its transaction wrote the same in the same place of its first document.
func (b *block) echo(odds *guardedOdds, t *txnOnKey, i int) (ok bool) {
	met := &b.txns.met[t.met]
	if met.valueRow == 0 {
		met.valueRow = i + 1
	}
	earlier := met.valueRow - 1 + t.values
	t.values++
	if earlier >= i || !b.Flag(&odds.echoes, b.rows[earlier].Value == b.rows[i].Value) {
		return false
	}
	b.rows[i].Value = b.rows[earlier].Value
	return true
}

// recordOdds is what has been learnt about Record rows, and their keys.
type recordOdds struct {
	isKey, isRecord arith.Flag
	last            clock.Dot // the transaction of the last such key
	step, changes   arith.Number

	text       crdt.RecordText
	forms      []string
	formIndex  map[string]int // only an encoder's
	form, size arith.Number

	dots, keys arith.Number
	own        arith.Flag
	distance   arith.Number
	others     dotOdds
	names      stringOdds
}

// txnKey codes a row's key, if it is that of one of the writer's transactions.
func (b *block) txnKey(r *row) (ok bool) {
	x := &b.txns.records
	id := clock.Dot{Writer: b.run.Writer, Seq: clock.Seq(r.Tag)}
	if !b.Flag(&x.isKey, strings.HasPrefix(r.key, crdt.TxnPrefix) && crdt.IsRecord(r.key, &r.Entry)) {
		return false
	}
	id.Seq = x.last.Seq + clock.Seq(b.Number(&x.step, uint64(id.Seq-x.last.Seq)))
	x.last = id
	if b.Decoding() {
		b.spelt = crdt.AppendTxnKey(b.spelt[:0], id)
		r.key = b.made.keep(b.spelt)
	}
	return true
}

// record codes a Record row, unless it is malformed.
func (b *block) record(r *row) (ok bool) {
	x := &b.txns.records
	t := &x.text
	if !b.Decoding() && r.Incarnation == x.last && r.Tag == uint64(x.last.Seq) && len(r.CausalContext) == 0 && t.Read(r.Value, x.last) == nil {
		b.spelt = t.Append(b.spelt[:0], x.last)
		ok = string(b.spelt) == r.Value && max(len(t.Dots), len(t.Keys)) <= maxRecordItems
	}
	if !b.Flag(&x.isRecord, ok) {
		return false
	}
	r.Incarnation, r.Tag = x.last, uint64(x.last.Seq)
	r.Seq = x.last.Seq + clock.Seq(b.Number(&x.changes, uint64(r.Seq-x.last.Seq)))

	t.Dots = resized(b, &x.dots, t.Dots)
	for i, d := range t.Dots {
		if b.Flag(&x.own, d.Writer == r.Writer) {
			t.Dots[i] = clock.Dot{Writer: r.Writer, Seq: x.last.Seq - clock.Seq(b.Number(&x.distance, uint64(x.last.Seq-d.Seq)))}
		} else {
			t.Dots[i] = b.dot(&x.others, d)
		}
	}
	t.Keys = resized(b, &x.keys, t.Keys)
	last, bytes := "", 0
	for i := 0; i < len(t.Keys) && b.room >= 0; i++ {
		t.Keys[i] = b.key(&x.names, last, t.Keys[i])
		last = t.Keys[i]
		if bytes += len(last); bytes > b.room {
			b.fail()
		}
	}
	if n := b.Number(&x.form, uint64(x.formIndex[t.Form])); 0 < n && n <= uint64(len(x.forms)) {
		t.Form = x.forms[n-1]
	} else {
		t.Form = b.literal(&b.valueText, &x.size, t.Form)
		x.forms = append(x.forms, t.Form)
		if !b.Decoding() {
			x.formIndex[t.Form] = len(x.forms)
		}
	}
	if b.Decoding() && b.room >= 0 {
		b.spelt = t.Append(b.spelt[:0], x.last)
		r.Value = b.made.keep(b.spelt)
	}
	return true
}

// resized codes the length of one of a record's lists, and returns a list of that length.
func resized[T any](b *block, odds *arith.Number, list []T) []T {
	n := b.Number(odds, uint64(len(list)))
	if !b.Decoding() {
		return list
	}
	if b.room < 0 || n > uint64(min(b.room, maxRecordItems)) {
		b.fail()
		n = 0
	}
	return append(list[:0], make([]T, n)...)
}

// maxRecordItems bounds what a decoder allocates for a record's list. A longer one is sent as plain text.
const maxRecordItems = 1 << 16
