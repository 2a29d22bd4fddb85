package relay

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// encoding is how a job turns rows into a run's bytes. It is made on the loop, and used off it.
type encoding struct {
	store      Store
	epoch      epoch.ID
	always     bool // see [Config.AbridgeAlways]
	spellUpTo  clock.Vector
	pieceBytes int
}

func (c *shared) encoding() encoding {
	e := encoding{store: c.store, epoch: c.epoch, always: c.cfg.AbridgeAlways, spellUpTo: clock.Vector{}, pieceBytes: c.transfer.BlockBytes()}
	for _, w := range c.writers {
		if w.spellUpTo > c.cut[w.id] {
			e.spellUpTo[w.id] = w.spellUpTo
		}
	}
	return e
}

func (e encoding) encode(ctx context.Context, run scanned) (packed, error) {
	if run.From >= e.spellUpTo[run.Writer] && (e.always || len(run.Rows) >= inPlaceRowBytes || isWorthAbridging(run.Span)) {
		if body, keysOf := e.abridge(ctx, run.Span); body != nil {
			return cutUp(run, string(body), keysOf, e.pieceBytes), nil
		}
	}
	body, err := codec.Pack(run.Span)
	if err != nil {
		return packed{}, err
	}
	return cutUp(run, string(body), 0, e.pieceBytes), nil
}

// inPlaceRowBytes is some 400 rows. From there on, each receiver saves more by reading a run in place than its packer spends on the keys.
const inPlaceRowBytes = 32 << 10

// isWorthAbridging goes by the bytes that it would save.
func isWorthAbridging(run crdt.Span) bool {
	bytes, keys := codec.SpellingBytes(run)
	return bytes > max(keys*keyWorthBytes, pushBytes)
}

// abridge packs a run, by the epoch's keys if it has enough of them. It returns nil if they cannot be had.
func (e encoding) abridge(ctx context.Context, run crdt.Span) (body []byte, keysOf uint64) {
	// After an error no more keys are found. They are then spelt out, and the run is as good.
	_ = e.store.UseKeys(ctx, e.epoch, func(keys codec.Keys) {
		if keys.Format() == epoch.Format8 && !e.always && !isWorthAbridging(run) {
			return
		}
		packed, abridged, err := codec.Abridge(run, keys)
		if err != nil {
			return // packing it plainly will say why
		}
		if body = packed; abridged {
			keysOf = e.epoch.Number
		}
	})
	return body, keysOf
}

func cutUp(run scanned, body string, keysOf uint64, pieceBytes int) packed {
	name := runName{
		writer: run.Writer, from: run.From, to: run.To, partial: run.partial, keysOf: keysOf,
		size: len(body), pieceBytes: max(pieceBytes, len(body)/transfer.MaxPieces+1), hash: xxh3.HashString128(body),
	}
	pieces := make([]transfer.Blob, name.pieceCount())
	for i := range pieces {
		pieces[i] = transfer.NewBlob(name.piece(body, i))
	}
	return packed{name, pieces, run.endedEarly}
}
