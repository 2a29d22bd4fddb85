package rounds

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// position is what a leaf holds.
type position struct {
	epoch epoch.ID
	// writer is its present one, and beyond the rest of its clock, as far as that passes the cut.
	writer clock.WriterID
	beyond clock.Vector
}

func (p position) encode() []byte {
	return p.beyond.Append(wire.AppendUint64(p.epoch.Append(nil), uint64(p.writer)))
}

func readPosition(encoded string) (position, error) {
	r := wire.NewReader(encoded)
	p := position{epoch.ReadID(r), clock.WriterID(r.Uint64()), clock.ReadVector(r).Clone()}
	if err := r.Done(); err != nil {
		return position{}, fmt.Errorf("read a leaf's position: %w", err)
	}
	return p, nil
}

// How a part is encoded.
const (
	formBatch    = 1 + iota // by a fresh [codec.Encoder]
	formRun                 // by [codec.Pack]
	formAbridged            // by [codec.Abridge]
)

// part is some spans that are applied together.
type part struct {
	body string
	ends []clock.Dot
	// endsAt is the size of its round up to here.
	endsAt int
}

// partOverheadBytes is charged for each of a part's ends.
const partOverheadBytes = 64

func lastOf(s crdt.Span) clock.Dot { return clock.Dot{Writer: s.Writer, Seq: s.To} }

// seal adds a checksum, since a part may wait in memory for minutes, and then go to hundreds of leaves.
func seal(form byte, epochNumber uint64, data []byte) string {
	b := append(wire.AppendUvarint([]byte{form}, epochNumber), data...)
	return string(wire.AppendUint64(b, xxh3.Hash(b)))
}

func unseal(body string) (form byte, epochNumber uint64, data string, err error) {
	const sumBytes = 8
	r := wire.NewReader(body)
	form, epochNumber = r.Byte(), r.Uvarint()
	data = r.Fixed(max(r.Len()-sumBytes, 0))
	if sum := r.Uint64(); r.Done() != nil || form < formBatch || form > formAbridged || sum != xxh3.HashString(body[:len(body)-sumBytes]) {
		return 0, 0, "", fmt.Errorf("read a part of an update: %w", wire.ErrMalformed)
	}
	return form, epochNumber, data, nil
}

// packer turns spans into parts, off the loop.
type packer struct {
	keys        Keys
	epoch       epoch.ID
	apart       map[clock.WriterID]bool
	runRowBytes int
	parts       []part

	batch      []crdt.Span
	batchBytes int
}

// pack takes each writer's spans together, and in order.
func (p *packer) pack(ctx context.Context, spans []crdt.Span) error {
	for _, isApart := range [...]bool{false, true} {
		for i, s := range spans {
			if p.apart[s.Writer] != isApart {
				continue
			}
			isLarge, startsAnother := len(s.Rows) >= p.runRowBytes, isApart && (i == 0 || spans[i-1].Writer != s.Writer)
			followsBatch := len(p.batch) > 0 && p.batch[len(p.batch)-1].Writer == s.Writer
			if isLarge && followsBatch || startsAnother || p.batchBytes >= batchRowBytes {
				if err := p.flush(); err != nil {
					return err
				}
			}
			if !isLarge {
				p.batch, p.batchBytes = append(p.batch, s), p.batchBytes+codec.Size(s)
			} else if err := p.packRun(ctx, s); err != nil {
				return err
			}
		}
	}
	return p.flush()
}

func (p *packer) flush() error {
	if len(p.batch) == 0 {
		return nil
	}
	data, err := new(codec.Encoder).Append(nil, p.batch)
	ends := clock.Vector{}
	for _, s := range p.batch {
		ends.Raise(lastOf(s))
	}
	p.parts = append(p.parts, part{body: seal(formBatch, p.epoch.Number, data), ends: ends.Dots()})
	p.batch, p.batchBytes = p.batch[:0], 0
	return err
}

func (p *packer) packRun(ctx context.Context, s crdt.Span) (err error) {
	var data []byte
	var abridged bool
	// After an error no more keys are found. They are then spelt out, and the run is as good.
	_ = p.keys.UseKeys(ctx, p.epoch, func(keys codec.Keys) { data, abridged, err = codec.Abridge(s, keys) })
	form := byte(formRun)
	if err != nil || data == nil {
		data, err = codec.Pack(s)
	} else if abridged {
		form = formAbridged
	}
	p.parts = append(p.parts, part{body: seal(form, p.epoch.Number, data), ends: []clock.Dot{lastOf(s)}})
	return err
}
