package fleet

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const fileName, fileVersion = "fleet", 1

// second is a time of day, in Unix seconds. Zero is never.
type second int64

func secondOf(t time.Time) second { return second(min(max(t.Unix(), 0), maxNumber)) }

func (s second) time() time.Time {
	if s == 0 {
		return time.Time{}
	}
	return time.Unix(int64(s), 0).UTC()
}

func (s second) add(d time.Duration) second { return max(s+second(d/time.Second), 0) }

func (s second) sub(earlier second) time.Duration {
	return time.Unix(int64(s), 0).Sub(time.Unix(int64(earlier), 0))
}

// contact is how a leaf stands with its upstream. A depot's is always linked.
type contact byte

const (
	linked contact = iota
	lost           // the upstream has restarted, and cannot say when it last heard the leaf
	gone
)

// row is the latest word of one site.
type row struct {
	name, upstream string
	// version is the time of the report, unless it must be higher to pass the row before. So a wrong clock cannot keep out later rows.
	version second
	contact contact
	// The report was true at one time, and the site was heard at the other. Any node may raise that.
	at, heard second
	Report
}

// compare puts the rows of a site in one order, so that all nodes come to keep the same.
func (r *row) compare(o *row) int {
	if *r == *o {
		return 0
	}
	if order := cmp.Or(cmp.Compare(r.version, o.version), cmp.Compare(r.contact, o.contact), cmp.Compare(r.heard, o.heard)); order != 0 {
		return order
	}
	return bytes.Compare(appendRows(nil, []*row{r}), appendRows(nil, []*row{o}))
}

func (r *row) isBlank() bool { return r.version == 0 && r.heard == 0 }

// entry is a row, with what only this node knows of it.
type entry struct {
	row
	place int // in [table.entries]
	// seen is the latest time at which this node has had reason to think that the site was in touch.
	seen    second
	takenAt time.Time // zero if the row is from the disk
	// wasInTouch is as of the last sweep.
	wasInTouch bool
}

type table struct {
	entries []*entry
	byName  map[string]*entry
}

// find adds a blank entry if it must. It returns nil if the table is full.
func (t *table) find(name string) *entry {
	e := t.byName[name]
	if e == nil && len(t.entries) < maxSites {
		e = &entry{row: row{name: strings.Clone(name)}, place: len(t.entries)}
		t.entries, t.byName[e.name] = append(t.entries, e), e
	}
	return e
}

func bucketOf(name string, buckets int) int { return int(xxh3.HashString(name) % uint64(buckets)) }

// sums shares the rows among some buckets, and adds up the hashes in each.
func (t *table) sums(buckets int) summary {
	sums := make(summary, buckets)
	var b []byte
	for _, e := range t.entries {
		if !e.isBlank() {
			b = e.appendFacts(wire.AppendString(wire.AppendString(b[:0], e.name), e.upstream), 0)
			sums[bucketOf(e.name, buckets)] += uint32(xxh3.Hash(b))
		}
	}
	return sums
}

// encode is the body of the file.
func (t *table) encode() []byte {
	var rows []*row
	var seen []byte
	for _, e := range t.entries {
		if !e.isBlank() || e.seen != 0 {
			rows, seen = append(rows, &e.row), wire.AppendUvarint(seen, uint64(e.seen))
		}
	}
	return append(appendRows(nil, rows), seen...)
}

func (t *table) decode(body []byte) error {
	r := wire.NewReader(string(body))
	rows := readRows(r)
	seen := make([]second, len(rows))
	for i := range seen {
		seen[i] = second(readNumber(r))
	}
	if err := r.Done(); err != nil {
		return err
	}
	for i, row := range rows {
		e := t.find(row.name)
		e.row, e.seen = *row, seen[i]
	}
	return nil
}
