package crdt

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// TxnOf names the transaction of a guarded entry.
func TxnOf(e *Entry) clock.Dot { return e.txn() }

// Bookkeeping reports whether a row is about nothing but its own writer's changes: a transaction's record,
// a [Close] of its totals, a [Skip] or a [Mark]. For a record it also lists the keys that are written or claimed.
func Bookkeeping(key string, e *Entry) (keys []string, is bool) {
	if skip, isSkip := strings.CutPrefix(key, skipPrefix); isSkip {
		return nil, clock.ReadDot(wire.NewReader(skip)).Writer == e.Writer
	}
	if marks := (Marks{}).With(key); len(marks) > 0 {
		return nil, marks[0].Dot() == e.Dot()
	}
	if !IsRecord(key, e) {
		return nil, e.Kind == Close && isTxnKey(key, clock.Dot{Writer: e.Writer})
	}
	rec, err := recordOf(e)
	for i := range rec.parts {
		keys = append(keys, rec.parts[i].key)
	}
	return keys, err == nil
}
