package rounds

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Runs share a table of the overlay if they have leastTableBytes between them, up to maxTableBytes.
const leastTableBytes, maxTableBytes = 32 << 10, 2 << 20

// Sink is a [leaf.Sink] of every key.
type Sink struct {
	Store *store.Store
	Keys  Keys
}

// Position implements [leaf.Sink].
func (s Sink) Position(host.Peer) []byte {
	id, manifest := s.Store.Epoch()
	p := position{epoch: id, writer: s.Store.Writer()}
	if manifest != nil {
		p.beyond = s.Store.Clock().Beyond(manifest.Cut)
	}
	return p.encode()
}

// Apply implements [leaf.Sink].
func (s Sink) Apply(ctx context.Context, parts []string) (err error) {
	in := intake{Sink: s}
	in.epoch, _ = s.Store.Epoch()
	for i := 0; i < len(parts) && err == nil; i++ {
		err = in.take(ctx, parts[i])
	}
	if err == nil {
		err = in.flush(ctx)
	}
	if now, _ := s.Store.Epoch(); errors.Is(err, overlay.ErrGap) || err != nil && now != in.epoch {
		return leaf.ErrOutdated
	}
	return err
}

// intake gathers runs of different writers, to be applied together.
type intake struct {
	Sink
	epoch   epoch.ID
	runs    []string
	writers []clock.WriterID
	bytes   int
}

func (in *intake) take(ctx context.Context, body string) error {
	form, number, data, err := unseal(body)
	switch {
	case err != nil:
		return err
	case number != in.epoch.Number:
		return leaf.ErrOutdated
	case form == formBatch:
		spans, err := new(codec.Decoder).Decode(data)
		if err = cmp.Or(err, in.flush(ctx)); err != nil {
			return err
		}
		return in.apply(spans)
	case form == formAbridged:
		var bad error
		if err := in.Keys.UseKeys(ctx, in.epoch, func(keys codec.Keys) { data, bad = codec.Expand(data, keys) }); cmp.Or(err, bad) != nil {
			return cmp.Or(err, bad)
		}
	}
	run, _, err := codec.UnpackBlocks(codec.Split(data).Rest)
	if err != nil || in.Store.Seq(run.Writer) >= run.To {
		return err
	}
	if in.bytes >= maxTableBytes || slices.Contains(in.writers, run.Writer) {
		err = in.flush(ctx)
	}
	in.runs, in.writers, in.bytes = append(in.runs, data), append(in.writers, run.Writer), in.bytes+len(data)
	return err
}

func (in *intake) flush(ctx context.Context) error {
	runs, bytes := in.runs, in.bytes
	if in.runs, in.writers, in.bytes = nil, nil, 0; len(runs) == 0 {
		return nil
	}
	if err := in.Store.RoomFor(bytes); err != nil {
		return err
	}
	taken, _ := in.Store.Ingest(ctx, runs, leastTableBytes) // if it fails, so will the plain way, unless the fault was the table's alone
	for i, packed := range runs {
		if slices.Contains(taken, i) {
			continue
		}
		var run crdt.Span
		var err, bad error
		if in.Store.BusyForRuns() {
			return store.ErrBusy
		} else if codec.IsInPlace(packed) {
			err = in.Keys.UseKeys(ctx, in.epoch, func(keys codec.Keys) { run, bad = codec.UnpackWith(packed, keys) })
		} else {
			run, bad = codec.UnpackWith(packed, nil)
		}
		if err = cmp.Or(err, bad); err == nil {
			err = in.apply([]crdt.Span{run})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// apply logs nothing that the store has, or that would leave a gap.
func (in *intake) apply(spans []crdt.Span) error {
	held, bytes, hasGap := clock.Vector{}, 0, false
	spans = slices.DeleteFunc(spans, func(s crdt.Span) bool {
		seq, known := held[s.Writer]
		if !known {
			seq = in.Store.Seq(s.Writer)
		}
		held[s.Writer], bytes, hasGap = max(seq, s.To), bytes+len(s.Rows), hasGap || s.From > seq
		return s.To <= seq
	})
	if hasGap {
		return leaf.ErrOutdated
	} else if err := in.Store.RoomFor(bytes); err != nil {
		return err
	}
	return in.Store.ApplyOn(in.epoch, spans)
}
