package home

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A move takes two records, and needs no epoch:
//
//  1. The home asks the successor for its permit, and writes a record that names that. From that commit on it grants nothing.
//     Its receipts go ahead of the record, so that a request which it has answered gets the same answer from the successor.
//  2. The successor waits until it has all that the record names, files the receipts as its own, and writes that the zone is open.
//
// If a link fails in between, the zone is closed until the record arrives.

// receiptsPerDoc keeps a document of receipts well under the limit on size.
const receiptsPerDoc = 2048

func receiptsPrefix(name string) string { return zone.ReceiptsPrefix + name + "/" }

type receiptsDoc struct {
	Receipts []byte `json:"receipts"`
}

// Move hands a zone whose home this is to another depot. It belongs to the loop, and may call done at once.
// The zone is still moving then if that depot has not been heard to take it up within some seconds.
func (h *Homes) Move(client context.Context, name, to string, done func(api.Zone, error)) {
	fail := func(err error) { done(api.Zone{}, front.Problem(err)) }
	if err := cmp.Or(checkName(name), checkName(to)); err != nil {
		fail(err)
		return
	}
	var z zone.Record
	h.start(new(job), "read a zone's record", func(context.Context) (err error) {
		if z, err = h.record(name); err == nil && z.Opened() && z.Home != h.Name && z.Home != to {
			return api.Errorf(api.CodeConflict, "only its home can move the zone %s: run this at %s", name, z.Home)
		} else if err == nil && (z.Home != to || to == h.Name) {
			err = h.checkHeld(&z)
		}
		return err
	}, func(err error) {
		switch {
		case err != nil:
			fail(err)
		case z.Home == to:
			done(h.describe(&z), nil)
		case h.Removed(to) || !h.InTouch(to) && !slices.ContainsFunc(h.Members(), func(m api.Member) bool { return m.Name == to }):
			fail(api.Errorf(api.CodeNotFound, "no member is named %q", to))
		case !h.InTouch(to):
			fail(api.Errorf(api.CodeHomeUnreachable, "%s is out of touch, so the zone stays here", to))
		default:
			h.Ask(to, request{kind: askPermit, subject: name}.encode(), leastWait, func(o ask.Outcome) {
				a := answerIn(o, to)
				if a.Problem != nil {
					fail(api.Errorf(api.CodeHomeUnreachable, "the zone stays here, since %s cannot take it: %s", to, a.Problem.Detail))
					return
				}
				h.start(new(job), "hand a zone over", func(context.Context) error { return h.handOver(client, name, to, a.Permit) }, func(err error) {
					if err != nil {
						fail(err)
					} else {
						h.awaitArrival(name, int(leastWait/askAgainAfter), done)
					}
				})
			})
		}
	})
}

// looksPerReminder spaces the requests that make a leaf fetch the record now, and not at its own pace.
const looksPerReminder = 10

func (h *Homes) awaitArrival(name string, looks int, done func(api.Zone, error)) {
	var z zone.Record
	h.start(new(job), "read a zone's record", func(context.Context) (err error) {
		z, err = h.record(name)
		return err
	}, func(err error) {
		if err == nil && z.Moving && looks > 0 {
			if looks%looksPerReminder == 0 {
				h.Ask(z.Home, request{kind: askPermit, subject: name}.encode(), leastWait, func(ask.Outcome) {})
			}
			h.after(askAgainAfter, func() { h.awaitArrival(name, looks-1, done) })
		} else {
			done(h.describe(&z), front.Problem(err))
		}
	})
}

func (h *Homes) handOver(client context.Context, name, to string, permit uint64) error {
	h.granting.Lock()
	defer h.granting.Unlock()
	defer h.touch()
	z, err := h.record(name)
	if err != nil {
		return err
	}
	receipts, err := h.Store.ReceiptsWithin(receipt.ScopeOf(name))
	// After a failure of the disk a write may be in the log, and its receipt not in the book.
	if err = cmp.Or(h.checkHeld(&z), err, h.Store.Health().Failure); err != nil {
		return err
	}
	script := h.script(&z)
	for some := range slices.Chunk(receipts, receiptsPerDoc) {
		var doc receiptsDoc
		for _, r := range some {
			doc.Receipts = r.Append(doc.Receipts)
		}
		key := fmt.Sprint(receiptsPrefix(name), z.Term, "/", z.Step, "/", len(script.Acts))
		body, _ := json.Marshal(doc) // bytes always encode
		script.Acts = append(script.Acts, store.Act{Key: key, Make: setTo(key, body)})
	}
	next := z
	next.Home, next.Permit, next.Moving = to, permit, true
	h.noteHeld(&next)
	script.Acts = append(script.Acts, replacing(&z, next))
	_, err = h.Front.Commit(func() (store.Receipt, error) { return h.Store.Perform(client, script) })
	return err
}

// noteHeld has a record name all that this node holds of its own depot's changes, and of the earlier homes'.
func (h *Homes) noteHeld(z *zone.Record) {
	number, beyond := h.Store.AllChanges()
	after := h.Store.WrittenBy(beyond, func(depot string) bool { return depot == h.Name || depot == "" })
	for w := range z.After {
		if beyond[w] > 0 {
			after[w] = beyond[w]
		}
	}
	// The record's own change follows these, so its writer must be named for the move after this one.
	after[h.Store.Writer()] = h.Store.Seq(h.Store.Writer())
	z.Epoch, z.After = number, after
}

// replacing writes the next record, unless another has come since the last was read.
func replacing(last *zone.Record, next zone.Record) store.Act {
	next.Step++
	key := zone.RecordKey(last.Name)
	return store.Act{Key: key, Make: editing(key, crdt.Patch, next.Patch()), See: func(doc []byte) error {
		z, err := zone.ReadRecord(last.Name, doc)
		if err == nil && !z.Is(last) {
			return errOtherTerm
		}
		return err
	}}
}

// inheritance is the changes that some zones' next grants build on, and the depots that made those.
type inheritance struct {
	changes []clock.Dot
	depots  []string
}

func (in *inheritance) add(v *view.View, z *zone.Record) error {
	entries, failure := v.Entries(zone.RecordKey(z.Name))
	changes := clock.Vector{}
	maps.Copy(changes, z.After)
	for i := range entries {
		changes.Raise(entries[i].Dot())
	}
	for _, d := range slices.DeleteFunc(changes.Dots(), v.Committed) {
		depot, err := v.NodeOf(d.Writer)
		in.changes, in.depots, failure = append(in.changes, d), append(in.depots, depot), cmp.Or(failure, err)
	}
	return failure
}

// takeUp opens a zone that is moving to this disk.
func (h *Homes) takeUp(ctx context.Context, z *zone.Record, inherited *inheritance) error {
	if err := cmp.Or(h.checkNamed(z), h.read(func(v *view.View) error { return inherited.add(v, z) })); err != nil {
		return err
	}
	next := *z
	next.Moving = false
	return h.succeed(ctx, z, next)
}

// succeed writes a record that makes this disk the home, and files any receipts that an earlier home has left.
func (h *Homes) succeed(ctx context.Context, z *zone.Record, next zone.Record) error {
	script := store.Script{Acts: []store.Act{replacing(z, next)}, Order: newOrder(&next)}
	err := h.read(func(v *view.View) error {
		prefix := receiptsPrefix(z.Name)
		for key, err := range v.StoredKeys(ctx, prefix, prefix+"\xff") {
			if err != nil {
				return err
			}
			stored, err := v.Stored(key)
			var doc receiptsDoc
			if err == nil && stored.Doc != nil {
				err = json.Unmarshal(stored.Doc, &doc)
			}
			r := wire.NewReader(string(doc.Receipts))
			for r.Len() > 0 {
				script.Receipts = append(script.Receipts, receipt.Read(r))
			}
			if err := cmp.Or(err, r.Err()); err != nil {
				return fmt.Errorf("read the receipts of the zone %s: %w", z.Name, err)
			}
			script.Acts = append(script.Acts, store.Act{Key: key, Make: setTo(key, nil)})
		}
		return nil
	})
	if err == nil {
		_, err = h.Front.Commit(func() (store.Receipt, error) { return h.Store.Perform(ctx, script) })
		h.touch()
	}
	return err
}
