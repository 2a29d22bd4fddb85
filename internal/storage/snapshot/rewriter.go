package snapshot

import (
	"cmp"
	"crypto/sha256"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// rewriter makes new blocks out of old ones and changed documents. Folding and
// building both go through it, which is why they arrive at the same bytes. It
// does as little as it can:
//
//   - A block with no change is shared unread.
//   - A block in which only cells change shares all of its other parts.
//   - A record with no change is copied undecoded.
//   - Long values stay where they are, even though their block is new.
type rewriter struct {
	scanner // the old blocks; its err is the rewriter's too
	layout  Layout
	list    *pathList // for the new blocks
	job     *job
	// newCells are laid over the old ones. It is nil in a fold, which gives
	// each document its cells as it goes.
	newCells *cellDecoder
	// coldMethod is for new cold parts. They last for many epochs, so a fold takes
	// the time to make them small. A builder has a rejoin waiting, and does not.
	coldMethod column.Method
	tidyBytes  int         // how much more may be compressed again for tidiness: none, in a builder
	patching   bool        // in a builder; see [patchable]
	blanking   bool        // see blank.go
	written    *pathCounts // counts the records that are put, unless it is nil

	out   []block
	docs  int // written so long
	bytes int // of the records and long values that were written afresh or copied

	// borrowing means that the block being filled is so long the current old block,
	// record for record. Its records have been counted, but not copied.
	borrowing bool
	// The block being filled, and what its parts are to hold.
	next                block
	lastKey, hot, cells []byte
	newCellStamp        uint64 // the greatest stamp of its new cells, if it has any
	mayHide             bool   // its cells may hide values that its records, as they were copied, still have
	values, valueHashes draft
	scratch, newPatch   []byte

	hotCopies, cellCopies, hashCopies copies
	// gathered, unless it is nil, has the blocks that came before out.
	gathered *gathering
}

// restart forgets all that was written, and turns to other old blocks.
func (w *rewriter) restart(old scanner) {
	w.scanner, w.out = old, w.out[:0]
	w.docs, w.bytes = 0, 0
	w.startBlock()
}

func (w *rewriter) startBlock() {
	w.next, w.borrowing, w.newCellStamp, w.mayHide = block{}, false, 0, false
	w.hot, w.cells = emptied(w.hot), w.cells[:0]
	w.values.reset()
	w.valueHashes.reset()
	w.hotCopies.reset()
	w.cellCopies.reset()
}

// errOr returns the error that stopped the rewriter, or else the one given.
func (w *rewriter) errOr(err error) error { return cmp.Or(w.err, err) }

// canShare reports whether copying all of an old block's records, starting now,
// would give that very block.
func (w *rewriter) canShare(b *block) bool {
	return w.next.docs == 0 && w.layout.endsBlock(b.last, int(b.docs), b.hotBytes(), b.coldBytes())
}

// shareBlock takes over the current old block without reading its records, if it can.
func (w *rewriter) shareBlock(b *block) bool {
	if !w.canShare(b) {
		return false
	}
	if err := w.vouch(b); err != nil {
		return w.fail(err)
	}
	w.docs += int(b.docs)
	if !w.converting() && w.newCells.passes(int(b.docs)) {
		w.push(*b)
		w.skipBlocks(1)
		return true
	}
	rest := w.blocks
	var records string
	cells, err := w.cellsOf(rest)
	if err == nil && w.newCells.needsKeys() {
		records, err = w.recordsOnce(rest)
	}
	if err != nil {
		return w.fail(err)
	}
	if w.skipBlocks(1); w.newCells != nil {
		w.carryCells(cells, records, int(b.docs))
		cells = column.StringOf(w.cells)
	}
	w.emitShared(rest, cells)
	return w.err == nil
}

// converting reports that the old blocks were hashed with nothing blanked, and the new ones must not be.
func (w *rewriter) converting() bool { return w.blanking && !w.manifest.forgets() }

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
		w.keepRecord(w.currentCells())
	}
}

// before reports whether key comes before limit. The empty limit is the very end.
func before(key, limit string) bool { return limit == "" || key < limit }

// copyUntil is for a builder. It copies old documents until the output has docs, or none are left.
func (w *rewriter) copyUntil(docs int) {
	for w.docs < docs {
		if b := w.untouched(); b != nil && int(b.docs) <= docs-w.docs && w.shareBlock(b) {
			continue
		}
		if !w.peek() {
			return
		}
		if w.passed == 0 && w.rec.long.size > 0 {
			w.hashesAhead.fill(w.shelf, w.blocks, func(b *block) *part { return &b.valueHashes.part })
		}
		if w.currentCells(); w.err == nil {
			w.carryCells(w.cellsLeft, w.rec.raw, 1)
			w.copyRecord()
		}
	}
}

// carryCells gives the next few documents their new cells, over their old ones. Those start
// what is left of the part that was read last, or there are none. Records has theirs, if the decoder needs their keys.
func (w *rewriter) carryCells(old, records string, docs int) {
	keys := bodyReader{body: records}
	for dec := w.newCells; ; docs-- {
		same, rest := dec.pass(docs), old
		if old == "" {
			w.cells = append(w.cells, make([]byte, docHeadBytes*same)...)
		} else if same > 0 {
			for range same {
				_, rest = splitDoc(rest)
			}
			size := len(old) - len(rest)
			w.cellCopies.add(&w.cellsRead.patchable, copied{len(w.cells), len(w.cellsRead.text) - len(old), size})
			w.cells = append(w.cells, old[:size]...)
		}
		if docs -= same; docs == 0 {
			return
		}
		var cells string
		var stamp uint64
		var hides bool
		cells, old = splitDoc(rest)
		w.cells, stamp, hides = dec.amend(w.cells, cells, keys.keyAfter(same))
		w.newCellStamp, w.mayHide = max(w.newCellStamp, stamp), w.mayHide || hides
	}
}

// keepRecord writes the old record that peek found, with these cells.
func (w *rewriter) keepRecord(cells string) {
	if w.err != nil {
		return
	}
	rest := w.blocks
	if w.passed == 0 {
		w.borrowing = w.canShare(&rest[0])
	}
	w.cells = appendDoc(w.cells, cells)
	if !w.borrowing {
		w.copyRecord()
		return
	}
	w.docs++
	w.pass()
	if w.passed == 0 { // that was the block's last record
		w.emitShared(rest, column.StringOf(w.cells))
	}
}

// stopBorrowing must come before any record is written afresh, or dropped. It
// copies the records that were only counted. The caller must peek again.
func (w *rewriter) stopBorrowing() {
	if !w.borrowing || w.err != nil {
		return
	}
	counted := w.passed
	w.borrowing = false
	w.docs -= int(counted)
	w.rewind()
	for w.passed < counted && w.peek() {
		w.copyRecord()
	}
}

func (w *rewriter) copyRecord() {
	if size := len(w.rec.raw); w.patching {
		w.hotCopies.add(&w.lastRead.hot, copied{len(w.hot), len(w.hotText) - w.records.Len() - size, size})
	}
	w.hot = append(w.hot, w.rec.raw...)
	w.mayHide = w.mayHide || w.blocks[0].unblanked || w.converting()
	if w.rec.long.size > 0 {
		w.values.keep(&w.rec.long)
		w.valueHashes.keep(&w.rec.valueHash)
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

// put writes a document as a record with no cells.
func (w *rewriter) put(d *document) {
	if w.err != nil {
		return
	}
	if w.borrowing {
		panic("snapshot: a record was written into a borrowed block")
	}
	rec := record{key: d.key, stamp: d.stamp, unsettled: d.unsettled}
	var sameLong bool
	w.scratch, rec.long.size, sameLong = d.appendBody(w.scratch[:0], &w.layout, w.list.of(d.key))
	w.written.addRecord(column.StringOf(w.scratch), 1)
	start := len(w.hot)
	w.hot = wire.AppendString(rec.appendHead(w.hot), w.scratch)
	w.scratch = emptied(w.scratch)
	w.carryCells("", "", 1)
	switch {
	case rec.long.size == 0:
	case sameLong:
		w.values.keep(&d.long)
		w.valueHashes.keep(&d.valueHash)
	default:
		if err := w.putValues(d, rec.long.size); err != nil {
			w.fail(err)
		}
	}
	w.added(&rec, len(w.hot)-start)
}

func (w *rewriter) added(rec *record, hotBytes int) {
	w.next.note(rec)
	w.lastKey = append(w.lastKey[:0], rec.key...)
	w.docs++
	w.bytes += hotBytes + int(rec.long.size)
	if w.layout.endsBlock(rec.key, int(w.next.docs), len(w.hot), w.values.size) {
		w.endBlock()
	}
}

// finish ends the last block, wherever it has got to.
func (w *rewriter) finish() {
	w.stopBorrowing()
	w.endBlock()
}

// endBlock stores the block being filled, if it has any documents.
func (w *rewriter) endBlock() {
	if w.next.docs == 0 || w.err != nil {
		return
	}
	b := w.next
	b.last = string(w.lastKey) // its old block may be gone
	cells, hashed := column.StringOf(w.cells), w.hot
	if w.blanking && w.mayHide {
		if w.patching { // so that the records stay as they are in the base
			w.blankRoom = append(emptied(w.blankRoom), w.hot...)
			hashed = w.blankRoom
		}
		b.unblanked = w.blanker.blank(hashed, cells, w.list.paths) && w.patching
	}
	b.hotHash = sha256.Sum256(hashed)
	var err error
	b.hot, err = w.storeOver(&w.hotCopies, &w.job.hot, w.hot, column.Fast) // every fold reads nearly all of these
	if err == nil {
		err = w.storeValueHashes(&b)
	}
	if err == nil {
		err = w.storeValues(&b)
	}
	if err != nil {
		w.fail(err)
		return
	}
	w.emit(b, cells)
}

// emitShared is emit for the first of some old blocks, which keeps all of its parts but its cells.
func (w *rewriter) emitShared(old []block, cells string) {
	b := old[0]
	if w.blanking && cells != "" && (w.mayHide || w.converting()) {
		records, err := w.recordsOnce(old)
		if err != nil {
			w.fail(err)
			return
		}
		w.blankRoom = append(emptied(w.blankRoom), records...)
		if w.blanker.blank(w.blankRoom, cells, w.list.paths) {
			b.hotHash, b.unblanked = sha256.Sum256(w.blankRoom), true
		}
	}
	w.emit(b, cells)
}

// emit gives a block its cells, and adds it to the output.
func (w *rewriter) emit(b block, cells string) {
	if err := w.storeCells(&b, column.BytesOf(cells)); err != nil {
		w.fail(err)
		return
	}
	w.push(b)
	w.startBlock()
}

func (w *rewriter) storeCells(b *block, cells []byte) (err error) {
	b.cells, b.cellStamp = patchable{}, w.newCellStamp
	b.cellsHash = epoch.Hash{}
	for rest := column.StringOf(cells); rest != "" && w.newCellStamp == 0; { // a new cell is later than any old one
		var ofDoc string
		ofDoc, rest = splitDoc(rest)
		b.cellStamp = max(b.cellStamp, newestStamp(ofDoc))
	}
	if b.cellStamp == 0 {
		return nil // no document has any
	}
	b.cellsHash = sha256.Sum256(cells)
	if old := w.lastRead; old != nil && old.cellsHash == b.cellsHash {
		b.cells = old.cells
		return nil
	}
	// Nearly all cell parts are written again by the next fold, and they are mostly noise.
	b.cells, err = w.storeOver(&w.cellCopies, &w.job.cells, cells, column.Plain)
	return err
}

func (w *rewriter) store(to *packWriter, raw []byte, how column.Method) (part, error) {
	p := to.compress(raw, how, w.dictionaries.current)
	if err := w.job.spill(); err != nil {
		return p, err
	}
	return p, w.pace.spend(len(raw))
}

// gatherEvery is how many new blocks a fold lets the collector see.
const gatherEvery = 1024

func (w *rewriter) push(b block) {
	if w.out = append(w.out, b); w.gathered != nil && len(w.out) >= gatherEvery {
		w.gathered.add(w.out)
		w.out = w.out[:0]
	}
}
