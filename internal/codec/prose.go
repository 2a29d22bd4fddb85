package codec

import (
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A few dozen new documents are a third of a backlog, and too little text for zstd to learn from. But the epoch has learnt
// the phrases of all the others. So on a link, a run that is read in place has its text compressed by those. See journal 245.

// maxProseBytes is the longest text of a block that is. [Expand] leaves it plain, and zstd does well on more.
const maxProseBytes = 256 << 10

// storedProse shares its number with a method whose stored form is always one byte.
const storedProse = storedRepeat

// withProse returns a run whose texts are compressed by the epoch, where that makes them shorter.
func withProse(run []byte, keys Keys) []byte {
	run, _ = rewriteTexts(string(run), func(b []byte, r *wire.Reader) []byte {
		stored := r.Rest()
		if size := peekSize(r); size > maxProseBytes {
			return append(b, skipColumn(r)...)
		}
		text := ReadColumn(r, maxProseBytes)
		stored = stored[:len(stored)-r.Len()]
		if packed := keys.Compress(bytesOf(text)); len(packed) > 1 && len(packed) < len(stored)*9/10 {
			return appendStored(b, bytesOf(text), storedProse, packed)
		}
		return append(b, stored...)
	})
	return run
}

// withoutProse is the inverse of [withProse], but leaves those texts plain.
func withoutProse(run string, keys Keys) (_ []byte, ok bool) {
	return rewriteTexts(run, func(b []byte, r *wire.Reader) []byte {
		size, stored := peekSize(r), skipColumn(r)
		in := wire.NewReader(stored)
		how, packed := in.Uvarint()&3, in.Text()
		if how != storedProse || len(packed) <= 1 || size > maxProseBytes {
			return append(b, stored...)
		}
		text, err := keys.Decompress(bytesOf(packed), int(size))
		if err != nil || len(b) > MaxRunBytes {
			r.Fail()
		}
		return appendStored(b, text, storedPlain, nil)
	})
}

// rewriteTexts copies a run. For each block's column of values, rewrite takes it from r and adds its new form to b.
func rewriteTexts(run string, rewrite func(b []byte, r *wire.Reader) []byte) (_ []byte, ok bool) {
	outer := wire.NewReader(run)
	version, span := outer.Byte(), crdt.ReadSpan(outer)
	r := wire.NewReader(span.Rows)
	blocks := wire.AppendUvarint(nil, r.Uvarint())
	for r.Len() > 0 {
		block := r.Rest()
		r.Uvarint()
		arith.NewDecoder(r)
		skipColumn(r)
		blocks = rewrite(append(blocks, block[:len(block)-r.Len()]...), r)
	}
	span.Rows = string(blocks)
	return append(span.Append([]byte{version}), outer.Rest()...), outer.Err() == nil && r.Err() == nil
}

// peekSize is the length of the next column, once it is read.
func peekSize(r *wire.Reader) uint64 {
	ahead := *r
	return ahead.Uvarint() >> 2
}

// skipColumn returns the next column as it is stored.
func skipColumn(r *wire.Reader) string {
	all := r.Rest()
	if head := r.Uvarint(); head&3 == storedPlain {
		r.Fixed(int(min(head>>2, MaxRunBytes+1)))
	} else {
		r.Text()
	}
	return all[:len(all)-r.Len()]
}
