package snapshot

import (
	"crypto/sha256"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// rewriter makes new blocks out of old ones and changed documents. Folding and
// building both go through it, which is why they arrive at the same bytes. It
// does as little as it can: a block with no change is shared unread, a record
// with no change is copied undecoded, and long values stay where they are even
// though their block is new.
type rewriter struct {
	scanner // the old blocks; its err is the rewriter's too
	layout  Layout
	list    *pathList // for the new blocks
	job     *job
	// coldMethod is for new cold parts. They last for many epochs, so a fold takes
	// the time to make them small. A builder has a rejoin waiting, and does not.
	coldMethod method
	tidyBytes  int // how much more may be compressed again for tidiness: none, in a builder
	hurryBytes int // how much more of hot parts may go uncompressed: none, in a fold

	out   []block
	docs  int // written so far
	bytes int // ... and their size, uncompressed

	// The block being filled, and what its parts are to hold.
	next          block
	lastKey, hot  []byte
	values, seals draft
	scratch       []byte
}

// restart forgets all that was written, and turns to other old blocks.
func (w *rewriter) restart(old scanner) {
	w.scanner, w.out, w.docs, w.bytes = old, nil, 0, 0
	w.startBlock()
}

func (w *rewriter) startBlock() {
	w.next, w.hot = block{}, w.hot[:0]
	w.values.reset()
	w.seals.reset()
}

// shareBlock takes over the current old block as it is, if that gives the same
// result as copying its records would.
func (w *rewriter) shareBlock(b *block) bool {
	if w.next.docs > 0 || !w.layout.endsBlock(b.last, int(b.docs), b.hotBytes(), b.coldBytes()) {
		return false
	}
	if err := w.vouch(b); err != nil {
		return w.fail(err)
	}
	w.out = append(w.out, *b)
	w.docs += int(b.docs)
	w.bytes += b.hotBytes() + b.coldBytes()
	w.skipBlocks(1)
	return true
}

// copySettled copies the old documents that come before key, or with the empty
// key all of them, but stops at any that is unsettled.
func (w *rewriter) copySettled(key string) {
	for {
		if b := w.untouched(); b != nil && !b.unsettled && before(b.last, key) && w.shareBlock(b) {
			continue
		}
		if !w.peek() || w.rec.unsettled || !before(w.rec.key, key) {
			return
		}
		w.copyRecord()
	}
}

// before reports whether key comes before limit. The empty limit is the very end.
func before(key, limit string) bool { return limit == "" || key < limit }

// copyUntil copies old documents until the output has docs, or none are left.
func (w *rewriter) copyUntil(docs int) {
	for w.docs < docs {
		if b := w.untouched(); b != nil && int(b.docs) <= docs-w.docs && w.shareBlock(b) {
			continue
		}
		if !w.peek() {
			return
		}
		w.copyRecord()
	}
}

func (w *rewriter) copyRecord() {
	if w.hot = append(w.hot, w.rec.raw...); w.rec.far.size > 0 {
		w.values.keep(&w.rec.far)
		w.seals.keep(&w.rec.seal)
	}
	w.pass()
	w.added(&w.rec, len(w.rec.raw))
}

// take decodes the current old document and moves beyond it.
func (w *rewriter) take(d *document) bool {
	if !w.peek() || !w.decode(d) {
		return false
	}
	w.pass()
	return true
}

// put writes a document.
func (w *rewriter) put(d *document) {
	rec := record{key: d.key, stamp: d.stamp, unsettled: d.unsettled}
	var sameFar bool
	w.scratch, rec.far.size, sameFar = d.appendBody(w.scratch[:0], &w.layout, w.list)
	start := len(w.hot)
	w.hot = wire.AppendString(rec.appendHead(w.hot), w.scratch)
	switch {
	case rec.far.size == 0:
	case sameFar:
		w.values.keep(&d.far)
		w.seals.keep(&d.seal)
	default:
		if err := w.putValues(d); err != nil {
			w.fail(err)
		}
	}
	w.added(&rec, len(w.hot)-start)
}

func (w *rewriter) added(rec *record, hotBytes int) {
	w.next.note(rec)
	w.lastKey = append(w.lastKey[:0], rec.key...)
	w.docs++
	w.bytes += hotBytes + int(rec.far.size)
	if w.layout.endsBlock(rec.key, int(w.next.docs), len(w.hot), w.values.size) {
		w.endBlock()
	}
}

// endBlock stores the block being filled, if it has any documents.
func (w *rewriter) endBlock() {
	if w.next.docs == 0 || w.err != nil {
		return
	}
	b := w.next
	b.last = string(w.lastKey) // its old block may be gone
	b.hotHash = sha256.Sum256(w.hot)
	hotMethod := fast // nearly every hot part is rewritten by every fold
	if len(w.hot) <= w.hurryBytes {
		hotMethod, w.hurryBytes = plain, w.hurryBytes-len(w.hot)
	}
	var err error
	if b.hot, err = w.store(&w.job.hot, w.hot, hotMethod); err == nil {
		err = w.storeSeals(&b)
	}
	if err == nil {
		err = w.storeValues(&b)
	}
	if err != nil {
		w.fail(err)
		return
	}
	w.out = append(w.out, b)
	w.startBlock()
}

func (w *rewriter) store(to *packWriter, raw []byte, how method) (part, error) {
	p := to.compress(raw, how)
	if err := w.job.spill(); err != nil {
		return p, err
	}
	return p, w.pace.spend(len(raw))
}
