// Package live codes the live changes of one link, from protocol 12 on. Package stream does so for protocol 11.
//
// A change is some hundred bytes of rows, and nearly all of them repeat what the link has carried before. So both ends
// remember the documents that it has named, and what each writer last said of their fields: which values it replaced,
// and how far it had counted. What is left is about seven symbols for each row, with odds that both ends learn (see package ans).
//
// A node decodes every change of the swarm, and encodes it again, so this is built for speed. A link's turn comes so seldom that
// none of its memory is in the processor's cache. Rows are therefore coded in chunks: first the heads of all, which say
// where in memory to look, and then their bodies. In between, that memory is loaded, and all the waits overlap.
//
// An [Encoder] and its [Decoder] must see the same batches in the same order: a batch that is not wanted must
// still be decoded. Decoding never panics, bounds what it allocates, and yields only spans that keep the invariants of [crdt.Span].
//
// The format is written once, as methods of a coder that runs either way. Each takes what an encoder is to say,
// which a decoder ignores, and returns what was said. docs/formats/live.md specifies it, and journal 701 has the reasons.
package live

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// version follows that of package stream.
	version = 3
	// flagRestart, in a batch's first byte, empties the link's memory.
	flagRestart = 0x80
)

// Encoder is the sending end of a link. Its zero value is ready for use.
type Encoder struct {
	memory    *memory   // nil if the next batch is to start afresh
	forgotten []*author // and not yet announced
}

// Forget frees the documents remembered for a writer that has left the link.
// Both ends do so at the next batch, which may be empty.
func (e *Encoder) Forget(id clock.WriterID) {
	if e.memory == nil {
		return
	}
	if a := e.memory.authorsByID[id]; a != nil && a.bytes() > 0 && !a.isForgotten {
		a.isForgotten = true
		e.forgotten = append(e.forgotten, a)
	}
}

// Forgetful reports whether a batch is worth sending even with no spans, because of a Forget.
func (e *Encoder) Forgetful() bool { return len(e.forgotten) > 0 }

// Remembered is about how many bytes each end keeps between batches.
func (e *Encoder) Remembered() int {
	if e.memory == nil {
		return 0
	}
	return e.memory.bytes
}

// Append adds one batch to b. It is shortest when each writer's spans stand together and in order.
// After an error the batch must not be sent, but the encoder may still be used.
func (e *Encoder) Append(b []byte, spans []crdt.Span) ([]byte, error) {
	size := 0
	for i := range spans {
		size += codec.Size(spans[i])
	}
	if size > codec.MaxBatchBytes {
		return nil, fmt.Errorf("encode a batch of %d bytes: the limit is %d", size, codec.MaxBatchBytes)
	}
	head := byte(version)
	if e.memory == nil || e.memory.bytes > maxMemoryBytes {
		*e, head = Encoder{memory: newEncoderMemory()}, head|flagRestart
	}
	x := newCoder(e.memory)
	defer x.release()
	x.encode(e.forgotten, spans)
	if e.forgotten = nil; x.failed {
		e.memory = nil
		return nil, fmt.Errorf("encode a batch of changes: %w", wire.ErrMalformed)
	}
	return x.append(append(b, head)), nil
}

// Decoder is the receiving end of a link. Its zero value is ready for use.
type Decoder struct{ memory *memory }

// Decode reads one batch. The spans' rows share one allocation, and nothing
// with the input. An error wraps [wire.ErrMalformed], and ends the decoder's use.
func (d *Decoder) Decode(batch string) ([]crdt.Span, error) {
	r := wire.NewReader(batch)
	head := r.Byte()
	if head&flagRestart != 0 || d.memory == nil {
		d.memory = new(memory)
	}
	x := newCoder(d.memory)
	defer x.release()
	x.failed = head&^flagRestart != version || x.bytes > maxMemoryBytes
	if x.decode(r); x.failed {
		return nil, fmt.Errorf("decode a batch of changes: %w", wire.ErrMalformed)
	}
	return x.decoded(), nil
}
