package overlay

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// maxBlocks gives a huge table larger blocks, so that its index grows only by
	// two bytes a key however long compaction is put off.
	maxBlocks = 128 << 10
	// writeBytes is how much is gathered for one write.
	writeBytes = 256 << 10
	// syncBytes bounds the dirty pages that the log's fsync can get stuck behind.
	syncBytes = 4 << 20
	// longBytes gives a document a block to itself. The busiest takes 16 MB of a table.
	longBytes = 32 << 10
)

// tableWriter encodes one table. Its first error sticks.
type tableWriter struct {
	file       vfs.File
	folder     uint64
	blockBytes int
	sampler    sampler
	lists      crdt.ListJoiner

	list, block, out []byte
	prints           []byte // of the keys in block
	unsynced         int
	lastKey          []byte
	wasLong          bool
	rarities         rarities // in block
	err              error

	refs                      []byte // the blocks' part of the index
	kept                      []byte // the runs'
	blocks, entries, rawBytes uint64
}

// fill writes the documents and the runs to the file, syncs it and closes it.
func (w *tableWriter) fill(ctx context.Context, number uint64, x extent, docs iter.Seq2[crdt.Doc, error], runs carried) error {
	for doc, err := range docs {
		if w.err = err; err == nil {
			w.add(doc)
		}
		if w.err != nil {
			return errors.Join(w.err, w.file.Close())
		}
	}
	w.endBlock()
	w.addRuns(ctx, runs)
	return w.finish(number, x)
}

func (w *tableWriter) addRuns(ctx context.Context, c carried) {
	if len(c.runs) > 0 {
		w.kept = wire.AppendUvarint(c.epoch.Append(nil), uint64(len(c.runs)))
	}
	var packed []byte
	for _, run := range c.runs {
		if w.err = cmp.Or(w.err, ctx.Err()); w.err != nil {
			return
		}
		packed, w.err = run.read(packed)
		w.out, w.kept = append(w.out, packed...), run.append(w.kept)
		w.entries += uint64(run.size.Rows)
		w.sampler.samples = append(w.sampler.samples, sample{run.last, xxh3.Hash(run.last.Append(nil)), run.size.Bytes})
		w.writeIfDue()
	}
}

func (w *tableWriter) finish(number uint64, x extent) error {
	w.endBlock()
	index := x.append(wire.AppendUint64(wire.AppendUvarint([]byte{tableVersion}, number), w.folder))
	index = wire.AppendUvarint(wire.AppendUvarint(index, w.entries), w.rawBytes)
	index = appendSamples(index, w.sampler.samples)
	index = append(wire.AppendUvarint(index, w.blocks), w.refs...)
	if w.kept != nil {
		index = append(index, w.kept...)
		index[0] = keepingVersion
	}
	w.out = binary.LittleEndian.AppendUint32(append(w.out, index...), uint32(len(index)))
	w.out = binary.LittleEndian.AppendUint32(w.out, vfs.Checksum(index))
	w.write(true)
	return errors.Join(w.err, w.file.Close())
}

// tally is what a document adds to the index.
type tally struct {
	entries  uint64
	rarities rarities
}

// encode puts a document's entries in w.list, and samples them.
func (w *tableWriter) encode(doc crdt.Doc, keyHash uint64) (sum tally, err error) {
	note := func(e *crdt.Entry, bytes int) {
		sum.entries, sum.rarities = sum.entries+1, sum.rarities|rarityOf(e.Kind)
		w.sampler.offer(keyHash, e, len(doc.Key)+bytes)
	}
	if doc.Encoded != nil && len(doc.Entries) == 0 {
		samples, ok := w.sampler.samples, false
		if w.list, ok = w.lists.Append(w.list[:0], doc.Encoded.Lists(), note); ok {
			return sum, nil
		}
		w.sampler.samples, sum = samples, tally{}
	}
	if doc.Encoded != nil {
		doc, err = doc.Decoded()
		doc.Entries = crdt.Prune(doc.Entries)
	}
	w.list = w.list[:0]
	for i := range doc.Entries {
		at := len(w.list)
		w.list = crdt.AppendEntry(w.list, &doc.Entries[i])
		note(&doc.Entries[i], len(w.list)-at)
	}
	return sum, err
}

func (w *tableWriter) add(doc crdt.Doc) {
	hash := xxh3.HashString(doc.Key)
	sum, err := w.encode(doc, hash)
	if w.err = err; err != nil {
		return
	}
	isLong := len(w.list) >= longBytes
	if isLong {
		w.endBlock()
	}
	if len(w.block) == 0 {
		w.refs = wire.AppendString(w.refs, w.firstKey(doc.Key, isLong))
	}
	w.prints = binary.LittleEndian.AppendUint16(w.prints, uint16(hash))
	w.block = wire.AppendString(wire.AppendString(w.block, doc.Key), w.list)
	w.entries, w.rarities = w.entries+sum.entries, w.rarities|sum.rarities
	w.lastKey, w.wasLong = append(w.lastKey[:0], doc.Key...), isLong
	if isLong || len(w.block) >= w.blockBytes {
		w.endBlock()
	}
}

// firstKey is where the index has a block begin. It keeps that of a long document narrow, so that no scan of its neighbours unpacks it.
func (w *tableWriter) firstKey(key string, isLong bool) string {
	switch {
	case w.wasLong:
		return string(w.lastKey) + "\x00"
	case isLong || w.blocks == 0:
		return key
	}
	return separator(share(w.lastKey), key)
}

// separator is the shortest prefix of key that is above the earlier key.
func separator(earlier, key string) string {
	i := 0
	for i < len(earlier) && i < len(key)-1 && earlier[i] == key[i] {
		i++
	}
	return key[:i+1]
}

func (w *tableWriter) endBlock() {
	if len(w.block) == 0 {
		return
	}
	w.out = slices.Grow(w.out, s2.MaxEncodedLen(len(w.block)))
	stored := s2.EncodeSnappy(w.out[len(w.out):cap(w.out)], w.block)
	w.out = w.out[:len(w.out)+len(stored)]
	w.refs = wire.AppendUvarint(wire.AppendUvarint(w.refs, uint64(len(stored))), uint64(vfs.Checksum(stored)))
	w.refs = wire.AppendString(w.refs, append(w.prints, byte(w.rarities)))
	w.prints, w.rarities = w.prints[:0], 0
	w.blocks++
	w.rawBytes += uint64(len(w.block))
	w.block = w.block[:0]
	w.writeIfDue()
}

func (w *tableWriter) writeIfDue() {
	if len(w.out) >= writeBytes {
		w.write(w.unsynced+len(w.out) >= syncBytes)
	}
}

func (w *tableWriter) write(sync bool) {
	if w.err == nil {
		_, w.err = w.file.Write(w.out)
	}
	w.unsynced += len(w.out)
	w.out = w.out[:0]
	if w.err == nil && sync {
		w.err, w.unsynced = w.file.Sync(), 0
	}
}
