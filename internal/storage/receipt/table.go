package receipt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// table is receipts that no longer change, in 33 bytes each. A map takes over
// twice that, and memory is what limits the rate of keyed writes.
type table struct {
	rows    []row // in key order
	writers []clock.WriterID
	restsOn map[Key]string // of the few that have any
	weight  int            // of them all: see [Outcome.weight]
	// starts cuts rows into buckets of equal stretches of keys. Keys are hashes,
	// so a look-up touches a few adjacent rows, where a search would touch twenty.
	starts []uint32
}

type row struct {
	key     Key
	request uint32
	change  uint64 // an index in writers, above seqBits of sequence number
	version uint64
}

const (
	seqBits       = 44 // fifty years at 10,000 changes a second
	rowsPerBucket = 4
)

func newTable(receipts []Receipt) *table {
	slices.SortFunc(receipts, func(a, b Receipt) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	t := &table{restsOn: map[Key]string{}, rows: make([]row, len(receipts)), starts: make([]uint32, len(receipts)/rowsPerBucket+2)}
	indexOf := map[clock.WriterID]int{}
	for i, r := range receipts {
		w, known := indexOf[r.Change.Writer]
		if !known {
			w = len(t.writers)
			indexOf[r.Change.Writer] = w
			t.writers = append(t.writers, r.Change.Writer)
		}
		t.rows[i] = row{r.Key, r.Request, uint64(w)<<seqBits | uint64(r.Change.Seq), r.Version}
		t.starts[t.bucket(r.Key)+1]++
		if t.weight += r.weight(); r.RestsOn != "" {
			t.restsOn[r.Key] = r.RestsOn
		}
	}
	for i := 1; i < len(t.starts); i++ {
		t.starts[i] += t.starts[i-1]
	}
	return t
}

func (t *table) bucket(key Key) uint64 {
	return uint64(binary.BigEndian.Uint32(key[:])) * uint64(len(t.starts)-1) >> 32
}

func (t *table) find(key Key) (Outcome, bool) {
	b := t.bucket(key)
	for i := t.starts[b]; i < t.starts[b+1]; i++ {
		if t.rows[i].key == key {
			return t.outcome(&t.rows[i]), true
		}
	}
	return Outcome{}, false
}

func (t *table) outcome(r *row) Outcome {
	change := clock.Dot{Writer: t.writers[r.change>>seqBits], Seq: clock.Seq(r.change & (1<<seqBits - 1))}
	return Outcome{r.request, change, t.restsOn[r.key], r.version}
}

func (t *table) encode() (body []byte) {
	for i := range t.rows {
		body = Receipt{t.rows[i].key, t.outcome(&t.rows[i])}.Append(body)
	}
	return body
}

func decodeTable(body []byte) (*table, error) {
	var receipts []Receipt
	r := wire.NewReader(string(body))
	for r.Len() > 0 {
		rec := Read(r)
		receipts = append(receipts, rec)
		if rec.Change.Seq >= 1<<seqBits {
			r.Fail()
		}
	}
	if r.Err() != nil {
		return nil, fmt.Errorf("a file of receipts is %w: %w", vfs.ErrDamaged, r.Err())
	}
	return newTable(receipts), nil
}
