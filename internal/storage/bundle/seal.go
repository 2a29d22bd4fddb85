package bundle

import (
	"context"
	"iter"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// DefaultCommonNotices is how many transactions, deletes and deadlines cost less to send to every shard than a survey would.
const DefaultCommonNotices = 512

// Seal makes a bundle of some runs. Each writer's must be consecutive, and in order. It is divided if it has more than commonNotices.
func Seal(ctx context.Context, runs []crdt.Span, shards Shards, commonNotices int) (Bundle, error) {
	b, groups, notices := Bundle{After: clock.Vector{}, ID: ID{Upto: clock.Vector{}}, Releases: make([]bool, shards.Count())}, newGroups(shards.Of), 0
	for _, run := range runs {
		if b.Upto[run.Writer] == 0 && run.From > 0 {
			b.After[run.Writer] = run.From
		}
		b.Upto[run.Writer] = run.To
		for e := range crdt.Notices(run) {
			if notices++; e.Kind == crdt.Record {
				groups.tie(&e)
			}
		}
	}
	pieces, divided := make([][]piece, shards.Count()), false
	for _, run := range runs {
		own, commonRows := make([][]byte, shards.Count()), []byte(nil)
		for key, e := range rowsOf(run.Rows) {
			b.Rows++
			isRecord := crdt.IsRecord(key, e.Entry)
			isNotice := isRecord || e.BearsOnBatches()
			common := !isRecord && isCommon(key) || isNotice && (notices <= commonNotices || groups.isNeededElsewhere(key, e.Entry))
			if divided = divided || isNotice && !common && len(shards) > 0; common {
				commonRows = append(commonRows, e.encoded...)
			}
			if isRecord && common {
				continue
			} else if isRecord {
				key = groups.reader.Read(e.Entry).Keys[0]
			}
			shard := shards.Of(key)
			own[shard], b.Releases[shard] = append(own[shard], e.encoded...), b.Releases[shard] || crdt.IsRelease(*e.Entry)
		}
		common, err := pack(ctx, run, string(commonRows))
		for shard := 0; shard < len(own) && err == nil; shard++ {
			p := piece{writer: run.Writer, common: common}
			p.rows, err = pack(ctx, run, string(own[shard]))
			pieces[shard] = append(pieces[shard], p)
		}
		if err != nil {
			return Bundle{}, err
		}
	}
	unnamed, sum := make([]Slice, len(pieces)), xxh3.New()
	for shard := range pieces {
		unnamed[shard] = Slice{shards.Keys(shard), b.After, b.ID, divided, pieces[shard]}
		_, _ = sum.WriteString(unnamed[shard].encode()) // a hash never fails
	}
	b.Sum = uint32(sum.Sum64())
	for _, s := range unnamed {
		s.ID = b.ID
		b.Slices = append(b.Slices, s.encode())
	}
	return b, nil
}

// isCommon reports whether a key bears on every other: on totals, on which values are withdrawn, or on whose they are.
func isCommon(key string) bool {
	return strings.HasPrefix(key, crdt.TxnPrefix) || strings.HasPrefix(key, crdt.SiftPrefix) || view.IsIntroduction(key)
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
