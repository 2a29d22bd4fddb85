package handin

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func (t *Taker) guardOf(in *intake) func([]crdt.Span) error {
	if t.Guard == nil {
		return nil
	}
	return t.Guard(in.link)
}

func (t *Taker) takeBatch(in *intake, spans []crdt.Span) error {
	if check := t.guardOf(in); check != nil {
		if err := check(spans); err != nil {
			return err
		}
	}
	return t.sink.Take(spans)
}

// takeRun can check only a run that spells out its keys.
func (t *Taker) takeRun(ctx context.Context, check func([]crdt.Span) error, packed string) (crdt.Span, error) {
	if check != nil {
		run, err := codec.Unpack(packed, codec.MaxRunBytes)
		if err == nil {
			err = check([]crdt.Span{run})
		}
		if err != nil {
			return crdt.Span{}, err
		}
	}
	return t.sink.TakeRun(ctx, packed)
}
