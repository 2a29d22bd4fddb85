package bundle

import (
	"context"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Seal makes a bundle of some runs. Each writer's must be consecutive, and in order.
func Seal(ctx context.Context, runs []crdt.Span, shards Shards) (Bundle, error) {
	b := Bundle{After: clock.Vector{}, Upto: clock.Vector{}}
	pieces := make([][]piece, shards.Count())
	for _, run := range runs {
		if b.Upto[run.Writer] == 0 && run.From > 0 {
			b.After[run.Writer] = run.From
		}
		b.Upto[run.Writer] = run.To
		var commonRows []byte
		sizes := make([]int, shards.Count())
		for key, e := range rowsOf(run.Rows) {
			b.Rows++
			sizes[shards.Of(key)] += len(e.encoded)
			if isCommon(key, e.Entry) {
				commonRows = append(commonRows, e.encoded...)
			}
		}
		common, err := pack(ctx, run, string(commonRows))
		for shard, rest := 0, run.Rows; shard < len(sizes) && err == nil; shard++ {
			p := piece{writer: run.Writer, common: common}
			p.rows, err = pack(ctx, run, rest[:sizes[shard]])
			pieces[shard], rest = append(pieces[shard], p), rest[sizes[shard]:]
		}
		if err != nil {
			return Bundle{}, err
		}
	}
	for shard := range pieces {
		s := Slice{shards.Keys(shard), b.After, b.Upto, pieces[shard]}
		b.Slices = append(b.Slices, s.encode())
	}
	return b, nil
}

// isCommon reports whether a row bears on other keys than its own: on verdicts, on totals, on which values are withdrawn, or on whose they are.
func isCommon(key string, e *crdt.Entry) bool {
	return e.BearsOnBatches() || strings.HasPrefix(key, crdt.TxnPrefix) || strings.HasPrefix(key, crdt.SiftPrefix) || view.IsIntroduction(key)
}

func pack(ctx context.Context, run crdt.Span, rows string) (string, error) {
	if rows == "" || ctx.Err() != nil {
		return "", ctx.Err()
	}
	packed, err := codec.Pack(crdt.Span{Writer: run.Writer, From: run.From, To: run.To, Rows: rows})
	return string(packed), err
}

// row is an entry, and all the bytes of its row.
type row struct {
	*crdt.Entry
	encoded string
}

// rowsOf yields well-formed rows by their keys. Each entry is valid until the next.
func rowsOf(rows string) iter.Seq2[string, row] {
	return func(yield func(string, row) bool) {
		var e crdt.Entry
		var contexts crdt.Contexts
		for r := wire.NewReader(rows); r.Len() > 0; {
			start, key := len(rows)-r.Len(), r.Text()
			if contexts.ReadEntry(r, &e); !yield(key, row{&e, rows[start : len(rows)-r.Len()]}) {
				return
			}
		}
	}
}
