package snapshot

import (
	"crypto/sha256"
	"slices"
	"strings"

	"tideline/internal/wire"
)

// rewriter makes new blocks out of old ones and changed documents. Folding and
// building both go through it, which is why they arrive at the same bytes. It
// does as little as it can: a block with no change is shared unread, a record
// with no change is copied undecoded, and a cold part with no change is shared
// even though its hot part is new.
type rewriter struct {
	scanner // the old blocks; its err is the rewriter's too
	layout  Layout
	job     *job
	// coldCodec is for new cold parts. They last for many epochs, so a fold takes
	// the time to make them small. A builder has a rejoin waiting, and does not.
	coldCodec codec

	out   []block
	docs  int // written so far
	bytes int // ... and their size, uncompressed

	next      block // the block being filled
	coldBytes int   // of its finished cold parts
	hotDraft  []byte
	coldDraft coldDraft
	scratch   []byte
}

// coldDraft is a cold part that may never have to be put together.
type coldDraft struct {
	extents []extent // one with no part is a stretch of fresh
	fresh   []byte
	size    int
}

func (c *coldDraft) addExtent(x extent) {
	if x.size == 0 {
		return
	}
	c.size += x.size
	if n := len(c.extents) - 1; n >= 0 && c.extents[n].part == x.part && c.extents[n].offset+c.extents[n].size == x.offset {
		c.extents[n].size += x.size
	} else {
		c.extents = append(c.extents, x)
	}
}

func (c *coldDraft) addValue(v string) {
	c.addExtent(extent{offset: len(c.fresh), size: len(v)})
	c.fresh = append(c.fresh, v...)
}

// shareBlock takes over the current old block as it is, if that gives the same
// result as copying its records would.
func (w *rewriter) shareBlock(b *block) bool {
	if w.next.docs > 0 || !w.layout.endsBlock(b.last, int(b.docs), b.hotBytes(), b.coldBytes()) {
		return false
	}
	if err := eachPart(w.blocks[:1], w.vouch); err != nil {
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
	w.hotDraft = append(w.hotDraft, w.rec.raw...)
	w.coldDraft.addExtent(w.rec.far)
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
	hotBefore, coldBefore := len(w.hotDraft), w.coldDraft.size
	w.scratch = d.appendBody(w.scratch[:0], &w.layout, &w.coldDraft)
	rec := record{key: d.key, stamp: d.stamp, unsettled: d.unsettled, far: extent{size: w.coldDraft.size - coldBefore}}
	w.hotDraft = wire.AppendString(rec.appendHead(w.hotDraft), w.scratch)
	w.added(&rec, len(w.hotDraft)-hotBefore)
}

func (w *rewriter) added(rec *record, hotBytes int) {
	w.next.note(rec)
	w.docs++
	w.bytes += hotBytes + rec.far.size
	if w.layout.endsBlock(rec.key, int(w.next.docs), len(w.hotDraft), w.coldBytes+w.coldDraft.size) {
		w.endBlock()
	} else if w.layout.endsCold(rec.key, w.coldDraft.size) {
		w.endCold()
	}
}

// endBlock stores the block being filled, if it has any documents.
func (w *rewriter) endBlock() {
	if w.endCold(); w.next.docs == 0 || w.err != nil {
		return
	}
	b := w.next
	b.last = strings.Clone(b.last) // or it would keep a whole hot part in memory
	if w.source != nil && slices.Equal(b.cold, w.source.cold) {
		b.cold = w.source.cold
	} else {
		b.cold = slices.Clone(b.cold)
	}
	var err error
	if b.hot, err = w.store(&w.job.hot, w.hotDraft, hotCodec); err != nil {
		w.fail(err)
		return
	}
	w.out = append(w.out, b)
	w.next, w.coldBytes, w.hotDraft = block{cold: w.next.cold[:0]}, 0, w.hotDraft[:0]
}

// endCold adds the cold part being filled, if it has anything, to the block.
func (w *rewriter) endCold() {
	c := &w.coldDraft
	if c.size == 0 || w.err != nil {
		return
	}
	p, err := w.storeCold(c)
	if err != nil {
		w.fail(err)
		return
	}
	w.next.cold = append(w.next.cold, p)
	w.coldBytes += c.size
	*c = coldDraft{extents: c.extents[:0], fresh: c.fresh[:0]}
}

func (w *rewriter) storeCold(c *coldDraft) (part, error) {
	if old := c.extents[0].part; len(c.extents) == 1 && old != nil && c.size == int(old.rawBytes) {
		return *old, w.vouch(old)
	}
	w.scratch = w.scratch[:0]
	for _, x := range c.extents {
		if x.part == nil {
			w.scratch = append(w.scratch, c.fresh[x.offset:x.offset+x.size]...)
			continue
		}
		text, err := w.value(x)
		if err != nil {
			return part{}, err
		}
		w.scratch = append(w.scratch, text...)
	}
	return w.store(&w.job.cold, w.scratch, w.coldCodec)
}

func (w *rewriter) store(to *packWriter, raw []byte, c codec) (part, error) {
	p := part{hash: sha256.Sum256(raw), rawBytes: uint32(len(raw))}
	p.place = to.add(func(buf []byte) []byte { return compress(buf, raw, c) })
	if err := w.job.spill(); err != nil {
		return p, err
	}
	return p, w.pace.spend(len(raw))
}
