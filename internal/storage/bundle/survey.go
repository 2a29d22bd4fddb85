package bundle

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A large bundle's transactions go only to the shards of their keys, unless its own batches tie those to another shard's.
// But anybody's batch may do that. And the records of those that wait must be kept, by the shard that has [crdt.TxnPrefix].
//
// So if there is such a bundle, each shard first answers with a *survey*: the rows of its slices that others need.
// Whoever joins the shards passes those on with its questions. Most surveys have none. See journal 256.

// Census is what the transactions that a folder has mean for its shard.
type Census struct {
	keys    Keys
	groups  *groups
	mayWait func(*crdt.Entry) bool
}

// The places of a census's groups.
const here, elsewhere = 0, 1

// TakeCensus reads records, from [crdt.TxnPrefix] on.
func TakeCensus(keys Keys, cut clock.Vector, records ...Docs) (*Census, error) {
	c, waiting := &Census{keys: keys}, crdt.Waiting{Cut: cut}
	c.groups = newGroups(func(key string) int {
		if keys.has(key) {
			return here
		}
		return elsewhere
	})
	for _, docs := range records {
		for doc, err := range docs {
			if err != nil {
				return nil, err
			}
			if !strings.HasPrefix(doc.Key, crdt.TxnPrefix) {
				break
			}
			if e := recordIn(doc); e != nil {
				c.groups.tie(e)
				waiting.Take(e)
			}
		}
	}
	c.mayWait = waiting.Result()
	return c, nil
}

func recordIn(doc crdt.Doc) *crdt.Entry {
	for i := range doc.Entries {
		if crdt.IsRecord(doc.Key, &doc.Entries[i]) {
			return &doc.Entries[i]
		}
	}
	return nil
}

// Crosses reports whether the shard's verdicts may depend on other keys.
func (c *Census) Crosses() bool { return c.groups.anyCrosses() }

// Needs reports whether the shard's fold must judge one of the documents that the census has read.
func (c *Census) Needs(doc crdt.Doc) bool {
	e := recordIn(doc)
	if e == nil {
		return true
	}
	group, everywhere := c.groups.of(e)
	return everywhere || group.first == here || c.keys.hasRecords() && c.mayWait(e)
}

// IsDivided reports that some slice lacks transactions, deletes or deadlines of its bundle. The shard must then be surveyed.
func (c *Changes) IsDivided() bool { return len(c.divided) > 0 }

// survey is one shard's.
type survey struct {
	// divided is a hash of the writers whose slices are. A folder that went by its overlay for one would pass on too little.
	divided uint64
	crosses bool
	// These are packed runs, as strings end to end.
	crossing, waiting string
}

// Survey encodes the shard's, given a census of its changes.
func (c *Changes) Survey(ctx context.Context, census *Census) ([]byte, error) {
	var crossing, waiting []string
	for _, p := range c.pieces {
		if p.rows == "" || c.divided[p.writer] == 0 {
			continue
		}
		run, more, err := codec.UnpackBlocks(p.rows)
		var crosses, waits []byte
		for rows := "none yet"; err == nil && rows != ""; {
			rows, err = more()
			for key, e := range rowsOf(rows) {
				switch {
				case c.parent.Covers(e.Dot()):
				case census.groups.isNeededElsewhere(key, e.Entry):
					crosses = append(crosses, e.encoded...)
				case crdt.IsRecord(key, e.Entry) && census.mayWait(e.Entry):
					waits = append(waits, e.encoded...)
				}
			}
		}
		crossed, crossErr := pack(ctx, run, string(crosses))
		waited, waitErr := pack(ctx, run, string(waits))
		if err := errors.Join(err, crossErr, waitErr); err != nil {
			return nil, fmt.Errorf("survey a slice: %w", err)
		}
		crossing, waiting = append(crossing, crossed), append(waiting, waited)
	}
	b := wire.AppendBool(wire.AppendUint64(nil, xxh3.Hash(c.divided.Append(nil))), census.Crosses())
	return wire.AppendString(wire.AppendString(b, endToEnd(crossing)), endToEnd(waiting)), nil
}

// endToEnd gives the same bytes whatever the order in which the slices came.
func endToEnd(runs []string) string {
	var b []byte
	for _, run := range slices.Sorted(slices.Values(runs)) {
		if run != "" {
			b = wire.AppendString(b, run)
		}
	}
	return string(b)
}

// maxImportedBytes bounds what is passed on to all the shards together. It leaves by one uplink, once for each folder.
const maxImportedBytes = 16 << 20

// Imports takes every shard's survey, and returns what each must be given for [Changes.Import].
func Imports(shards Shards, surveys []string) (imports []string, err error) {
	var all []survey
	var crossing, waiting strings.Builder
	for _, encoded := range surveys {
		r := wire.NewReader(encoded)
		s := survey{r.Uint64(), r.Bool(), r.Text(), r.Text()}
		if all = append(all, s); r.Done() != nil || s.divided != all[0].divided {
			return nil, errors.New("the shards' workers have slices of different bundles")
		}
		crossing.WriteString(s.crossing)
		waiting.WriteString(s.waiting)
	}
	imports, bytes := make([]string, len(all)), 0
	for i, s := range all {
		if shards.Keys(i).hasRecords() {
			imports[i] = crossing.String() + waiting.String()
		} else if s.crosses {
			imports[i] = crossing.String()
		}
		bytes += len(imports[i])
	}
	if bytes > maxImportedBytes {
		return nil, fmt.Errorf("batches tie so many keys together that the shards need %d MiB of one another's transactions", bytes>>20)
	}
	return imports, nil
}

// Import adds what other shards' surveys have found.
func (c *Changes) Import(imports string) error {
	r := wire.NewReader(imports)
	for r.Len() > 0 {
		c.pieces = append(c.pieces, piece{common: r.Text()})
	}
	return r.Err()
}
