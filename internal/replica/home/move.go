package home

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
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
//     If they are many, it goes on granting until the successor has nearly all.
//  2. The successor waits until it has all that the record names, files the receipts as its own, and writes that the zone is open.
//
// If a link fails in between, the zone is closed until the record arrives.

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
			h.prepare(&move{client: client, name: name, to: to, began: h.host.Now(), done: done})
		}
	})
}

// move is one whose record has yet to be written.
type move struct {
	client   context.Context
	name, to string
	began    time.Time
	// ahead is the last change that has taken a lot of receipts ahead. That had up to lot of them, and was written at lotAt.
	ahead clock.Dot
	lot   int
	lotAt time.Time
	// round is how many had yet to go when this round began, and owed how many of that number still have.
	round, owed int
	done        func(api.Zone, error)
}

// A lot of receipts should take lotTime to cross, since the successor's own requests and news wait behind it. It grows by lotGrowth at the most.
const lotTime, lotGrowth = 4 * time.Second, 4

// sizeLot follows the word that the last lot has crossed.
func (m *move) sizeLot(now time.Time) {
	took := max(now.Sub(m.lotAt), lotTime/lotGrowth)
	m.lot, m.lotAt = max(fewReceipts, int(time.Duration(m.lot)*lotTime/took)), now
}

// take returns how many of the receipts that have yet to go do so now. If they are few, or a round has hardly shrunk them, all go with the record.
func (m *move) take(left int, isOverdue bool) (count int, withRecord bool) {
	if left <= fewReceipts || isOverdue || m.round > 0 && m.owed <= 0 && left > m.round*3/4 {
		return left, true
	} else if m.owed <= 0 {
		m.round, m.owed = left, left
	}
	count = min(left, m.lot)
	m.owed -= count
	return count, false
}

// prepare sends receipts ahead while the zone is open, a lot at a time, until few are left.
func (h *Homes) prepare(m *move) {
	h.Ask(m.to, request{kind: askPermit, subject: m.name, held: m.ahead}.encode(), leastWait, func(o ask.Outcome) {
		a := answerIn(o, m.to)
		isOnItsWay := a.Lacks || o.Err != nil && m.ahead.Seq > 0 && h.InTouch(m.to) // the question may be behind the receipts
		isOverdue := h.host.Now().Sub(m.began) >= receipt.Lifetime
		switch {
		case m.client.Err() != nil:
			h.abandon(m, m.client.Err())
		case isOnItsWay && !isOverdue:
			h.after(looksPerReminder*askAgainAfter, func() { h.prepare(m) })
		case a.Problem != nil:
			h.abandon(m, api.Errorf(api.CodeHomeUnreachable, "the zone stays here, since %s cannot take it: %s", m.to, a.Problem.Detail))
		default:
			var handed bool
			m.sizeLot(h.host.Now())
			h.start(new(job), "hand a zone over", func(context.Context) (err error) {
				handed, err = h.handOver(m, a.Permit, isOverdue)
				return err
			}, func(err error) {
				if err != nil {
					h.abandon(m, err)
				} else if handed {
					h.awaitArrival(m.name, int(leastWait/askAgainAfter), m.done)
				} else {
					h.prepare(m)
				}
			})
		}
	})
}

// abandon deletes the receipts that have gone ahead. Any that it leaves do no harm, and the next move takes them.
func (h *Homes) abandon(m *move, why error) {
	fail := func(error) { m.done(api.Zone{}, front.Problem(why)) }
	if m.ahead.Seq == 0 {
		fail(nil)
		return
	}
	h.start(new(job), "delete a move's receipts", func(ctx context.Context) error {
		h.granting.Lock()
		defer h.granting.Unlock()
		z, err := h.record(m.name)
		_, deletes, readErr := h.filedReceipts(ctx, m.name)
		if err = cmp.Or(err, readErr, h.checkHeld(&z), h.Store.Failure()); err == nil {
			_, err = h.Store.Perform(ctx, h.script(&z, deletes...))
		}
		return err
	}, fail)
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

// handOver writes the next lot of receipts, or else the record with all that have yet to go.
func (h *Homes) handOver(m *move, permit uint64, isOverdue bool) (handed bool, _ error) {
	h.granting.Lock()
	defer h.granting.Unlock()
	defer h.touch()
	z, err := h.record(m.name)
	if err != nil {
		return false, err
	}
	receipts, docs, err := h.unfiledReceipts(m.client, z.Name)
	// After a failure of the disk a write may be in the log, and its receipt not in the book.
	if err = cmp.Or(h.checkHeld(&z), err, h.Store.Failure()); err != nil {
		return false, err
	}
	if m.ahead.Seq == 0 && len(docs) > 0 { // an earlier move's may still be on their way
		if m.ahead, err = h.changeOf(docs[len(docs)-1].Key); err != nil || m.ahead.Seq > 0 {
			m.lot = 0 // nothing says how fast the link is
			return false, err
		}
	}
	count, handed := m.take(len(receipts), isOverdue)
	acts := filing(&z, receipts[:count], len(docs))
	if handed {
		next := z
		next.Home, next.Permit, next.Moving = m.to, permit, true
		h.noteHeld(&next)
		acts = append(acts, replacing(&z, next))
	}
	_, err = h.Front.Commit(func() (store.Receipt, error) {
		r, err := h.Store.Perform(m.client, h.script(&z, acts...))
		m.ahead = cmp.Or(r.Change, m.ahead)
		return r, err
	})
	return handed, err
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
	receipts, deletes, err := h.filedReceipts(ctx, z.Name)
	script := store.Script{Acts: append([]store.Act{replacing(z, next)}, deletes...), Order: newOrder(&next), Receipts: receipts}
	if err == nil {
		_, err = h.Front.Commit(func() (store.Receipt, error) { return h.Store.Perform(ctx, script) })
		h.touch()
	}
	return err
}
