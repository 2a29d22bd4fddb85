package lapsed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The lost claims that a fold drops are spooled too: see crdt/aside_released.go. Only a fold can tell which they are. So their depot *collects* them
// from each shard's folders, lists them before it adopts the epoch, and gives a *receipt* for each spool once its list has been copied.
// A custodian that gets none stands in.

const releasedSuffix = "\x00released"

// receiptWait allows for every returning depot to fetch the epoch, and copy a list of a megabyte.
const receiptWait = 5 * time.Minute

// ReleasedOf is the owner of a depot's released claims, in a spool and to a [Node].
func ReleasedOf(depot string) string { return depot + releasedSuffix }

// ReleasedBy is the inverse.
func ReleasedBy(owner string) (depot string, released bool) {
	return strings.CutSuffix(owner, releasedSuffix)
}

// ValueOfClaim is [ValueOf] for a document that was claimed and released.
func ValueOfClaim(key string, doc crdt.Released) segment.Value {
	return segment.Value{Key: key, Value: doc.Doc, Change: doc.Created, Time: doc.Time}
}

// KeepReleased implements [store.Lapses].
func (s *Spool) KeepReleased(depot, key string, doc crdt.Released) error {
	if !s.whole {
		s.passedOver = true
		return nil
	}
	return s.keep(ReleasedOf(depot), ValueOfClaim(strings.Clone(key), doc))
}

// Released answers a depot that collects from a spool which has ended. It is called off the loop.
func (s *Spool) Released(id ID, depot string) ([]byte, error) {
	x, answer := index{name: fileOf(id, hasWhole)}, id.Append(nil)
	for _, k := range s.blocks {
		if k.owner != ReleasedOf(depot) {
			continue
		}
		blob, err := x.read(s.folder.disk, k)
		if err != nil {
			return nil, err
		}
		answer = wire.AppendString(answer, string(blob))
	}
	return answer, nil
}

// collection is what this depot has collected. It is only in memory, since the custodians have it all.
type collection struct {
	mu      sync.Mutex
	answers []string
	// receipts are for those that have been listed, of the epoch with that number.
	receipts []string
	number   uint64
}

// maxCollected allows for a few attempts at a homecoming.
const maxCollected = 256

// Collect takes an answer of [Spool.Released].
func (k *Keeper) Collect(answer string) {
	c := &k.collection
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answers = append(c.answers[max(0, len(c.answers)-maxCollected):], answer)
}

// ListCollected is for a committed epoch, if a fold since the node's own has taken in a backlog of its depot's. It is called off the loop.
// If the list cannot be added to, the receipts say so.
func (k *Keeper) ListCollected(m *snapshot.Manifest) {
	c := &k.collection
	c.mu.Lock()
	answers := slices.Clone(c.answers)
	c.mu.Unlock()
	var values []segment.Value
	var receipts []string
	for _, answer := range answers {
		r := wire.NewReader(answer)
		if id := epoch.ReadID(r); followedPlan(id, m) {
			if more, err := readSegments(r); err == nil {
				values, receipts = append(values, more...), append(receipts, receiptFor(id))
			}
		}
	}
	if len(values) > 0 {
		err := k.node.Add(ReleasedOf(k.name), values)
		if k.log.Info("listed the released claims that lost", "claims", len(values), "shards", len(receipts), "error", err); err != nil {
			receipts = nil
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.receipts, c.number = receipts, m.Number
}

func readSegments(r *wire.Reader) (values []segment.Value, err error) {
	for r.Len() > 0 {
		s, err := segment.Parse([]byte(r.Text()))
		if err != nil {
			return nil, err
		}
		more, err := s.All()
		if err != nil {
			return nil, err
		}
		values = append(values, more...)
	}
	return values, r.Err()
}

// receiptFor is short, since every depot hears of each.
func receiptFor(id ID) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, xxh3.Hash(id.Append(nil)))[:6])
}

func (k *Keeper) tendReceipts() {
	c, owner := &k.collection, ReleasedOf(k.name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.number == 0 || k.job.running || k.host.Now().Before(k.job.notBefore) {
		return
	}
	if shown, _ := k.node.Epoch(); shown.Number < c.number {
		return
	}
	receipts, number := c.receipts, c.number
	if k.node.Lost(owner) {
		receipts = nil
		k.addAgain(owner)
	} else if !k.node.Kept(owner) {
		return
	}
	c.answers = slices.DeleteFunc(c.answers, func(answer string) bool { return epoch.ReadID(wire.NewReader(answer)).Number <= number })
	c.receipts, c.number = nil, 0
	k.start(func() error { return k.node.GiveReceipts(number, receipts) }, nil)
}

// seeToReleased is [Keeper.seeTo] for those.
func (k *Keeper) seeToReleased(d *duty, depot string, pause time.Duration) {
	owner, now := ReleasedOf(depot), k.host.Now()
	switch p := d.peer(owner); {
	case d.kept[owner] || depot == k.name && k.collection.isPending(): // only one of them may ask whether the list was lost
	case d.added[owner]:
		d.kept[owner] = k.IsKept(owner)
	case now.Sub(p.heard) >= pause+time.Second:
		number, receipts := k.node.ReceiptsOf(depot)
		p.heard, p.hasSpoken, d.kept[owner] = now, number >= d.id.Number, slices.Contains(receipts, receiptFor(d.id))
	case p.hasSpoken || k.givesUpOn(d, p, depot, min(k.opts.StandInAfter, receiptWait)):
		k.add(d, owner)
	}
}

func (c *collection) isPending() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.number != 0
}
