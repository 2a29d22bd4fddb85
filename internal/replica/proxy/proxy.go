// Package proxy has a depot make the writes that a partial leaf cannot judge: those with conditions, retries and discards.
//
// The write is then that depot's own, and is not on the leaf's disk in any form that it could hand in. So the leaf
// acknowledges it only once a second depot has it. A repeat goes to the depot that the first went to, since only that knows its key.
//
//	proxy.go    a request's way from the leaf, behind the leaf's earlier writes to its keys
//	pledges.go  how the leaf goes on showing such a write, whichever upstream it has
//	keys.go     when a refused request's idempotency key is free again
//	depot.go    the other end
package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// leastWait is how long a request waits for the depot, and again for a second copy, however little its client would wait for it to show.
const leastWait = 10 * time.Second

// maxBytes leaves a request room for the leaf's name, and what carries it.
const maxBytes = ask.MaxBytes - 128

// Config is the rest of a partial leaf. Its functions are called on the loop.
type Config struct {
	Store *store.Store
	Disk  vfs.FS
	// Upstream is nil unless the leaf has one whose epoch it follows.
	Upstream func() *leaf.Upstream
	// HandedIn reports whether that has one of the leaf's own changes.
	HandedIn func(clock.Dot) bool
	// IsGone reports that a depot will never be heard from again.
	IsGone func(depot string) bool
	// AwaitAt reports whether the upstream, which it is given by name, has some changes.
	AwaitAt func(depot string, changes []clock.Dot, wait time.Duration, done func(bool))
	Members func() []api.Member
	// Ask sends a request to a depot's [Depot.Answer]. It ends with an answer that [IsRefusal] only if every sending has had one.
	Ask func(depot string, request []byte, wait time.Duration, done func(ask.Outcome))
	// These ask for an update at once: unless the budget has slowed the pace, unless it is spent, and in any case.
	HurryWithinBudget, Hurry, Overdraw func()
	// AwaitSafe reports whether some changes have come to be on enough depots' disks.
	AwaitSafe func(changes []clock.Dot, wait time.Duration, done func(holders []string, safe bool))
}

// Forwarder is the leaf's end. It belongs to the loop.
type Forwarder struct {
	host    host.Host
	cfg     Config
	waiting []*call
	keys    map[string]*keyInUse
	pledges
}

// New returns one with the pledges that are on the disk.
func New(h host.Host, cfg Config) *Forwarder {
	f := &Forwarder{host: h, cfg: cfg, keys: map[string]*keyInUse{}}
	f.loadPledges()
	return f
}

// call is a request on its way.
type call struct {
	Request
	wait  time.Duration
	began time.Time
	// errand is nil unless the client has given a key.
	errand *store.Errand
	// The depot must first have the changes that the leaf shows in its keys: its own, and those that it has been told.
	follows, told []clock.Dot
	// toldOn is a link whose upstream has the latter, and askedOn the last on which that was asked.
	toldOn, askedOn host.Link
	// subject names that depot (see [subjectOf]), and link is the one that it has left by.
	subject uint64
	link    host.Link
	// isRepeat says that an earlier request had its idempotency key.
	isRepeat bool
	done     func(api.Receipt, error)
}

func (c *call) fail(err error) { c.done(api.Receipt{}, err) }

// Unknown is the error of a write that may have been made.
func Unknown(why string) error {
	return api.Errorf(api.CodeOutcomeUnknown, "the write may have been made; send it here again with the same Idempotency-Key. %s", why)
}

func (f *Forwarder) begin(q Request, wait time.Duration, done func(api.Receipt, error)) {
	c := &call{Request: q, wait: max(wait, leastWait), began: f.host.Now(), done: done}
	if q.IdempotencyKey == "" { // it may arrive twice
		c.IdempotencyKey = fmt.Sprintf("\xff%x%x", f.host.Rand().Uint64(), f.host.Rand().Uint32())
	}
	if len(c.encode()) > maxBytes {
		c.fail(api.Errorf(api.CodeTooLarge, "a partial leaf forwards no conditional write of over %d bytes; split it, or send it to a depot", maxBytes))
		return
	} else if q.IdempotencyKey != "" {
		q.Author = nil // a repeat may have another
		c.errand = &store.Errand{IdempotencyKey: q.IdempotencyKey, Verb: "forward", ID: string(q.encode())}
	}
	if up := f.cfg.Upstream(); up != nil && up.HasFed {
		c.toldOn = up.Link
	}
	f.step(c, func(ctx context.Context) (err error) {
		if c.errand != nil {
			noted, err := f.cfg.Store.RecallErrand(ctx, *c.errand)
			if c.isRepeat, c.subject = err == nil, noted.Version; !errors.Is(err, store.ErrNewErrand) {
				return err
			}
		}
		c.follows, c.told, err = f.changesTo(c.Keys())
		return err
	}, func() {
		if c.isRepeat { // the first has waited already
			f.sendAsNoted(c)
		} else if !f.tryToSend(c) {
			f.waiting = append(f.waiting, c)
		}
	})
}

// step runs work off the loop, and goes on with the call unless that fails.
func (f *Forwarder) step(c *call, work func(context.Context) error, next func()) {
	var err error
	f.host.GoUrgently(func(ctx context.Context) { err = work(ctx) }, func() {
		if err != nil {
			c.fail(front.Problem(err))
		} else {
			next()
		}
	})
}

// changesTo returns the last change to any of some keys by each of this disk's writers, and by each other.
func (f *Forwarder) changesTo(keys []string) (own, told []clock.Dot, _ error) {
	v, err := f.cfg.Store.RawView()
	if err != nil {
		return nil, nil, err
	}
	defer v.Close()
	made, last := f.cfg.Store.OwnChanges(), clock.Vector{}
	for _, key := range keys {
		entries, err := v.Overlay.Get(key)
		if err != nil {
			return nil, nil, err
		}
		for i := range entries {
			last.Raise(entries[i].Dot())
		}
	}
	for _, d := range last.Dots() {
		if made.Covers(d) {
			own = append(own, d)
		} else {
			told = append(told, d)
		}
	}
	return own, told, nil
}

// hasTold reports whether an upstream is known to have what the leaf has been told of a call's keys. If not, it asks.
func (f *Forwarder) hasTold(up *leaf.Upstream, c *call) bool {
	link := up.Link
	if len(c.told) > 0 && c.toldOn != link && c.askedOn != link {
		c.askedOn = link
		f.cfg.AwaitAt(up.Name, c.told, c.wait, func(has bool) {
			if has {
				c.toldOn = link
			}
		})
	}
	return len(c.told) == 0 || c.toldOn == link
}

// Tick sends the requests whose turn has come, and tends the pledges.
func (f *Forwarder) Tick() {
	f.tendPledges()
	if f.cfg.Store.HasAwaited() && len(f.awaited) > 0 {
		f.cfg.Overdraw()
	}
	f.waiting = slices.DeleteFunc(f.waiting, f.tryToSend)
}

// tryToSend reports false if the call must wait for the upstream to have what the leaf has acknowledged.
func (f *Forwarder) tryToSend(c *call) bool {
	switch up := f.cfg.Upstream(); {
	case c.errand != nil && f.cfg.Store.KnowsKey(c.IdempotencyKey): // another request with its key has gone meanwhile
		f.begin(c.Request, c.wait, c.done)
	case up == nil || !up.Current:
		c.fail(store.ErrCannotJudge)
	case f.hasTold(up, c) && f.IsBacked() && !slices.ContainsFunc(c.follows, func(d clock.Dot) bool { return !f.cfg.HandedIn(d) }):
		c.subject = subjectOf(up.Name, markOf(up.Writer))
		f.step(c, func(ctx context.Context) error { return f.noteDepot(ctx, c) }, func() { f.sendAsNoted(c) })
	case f.host.Now().Sub(c.began) < c.wait:
		return false
	default:
		c.fail(api.Errorf(api.CodeUnavailable, "earlier writes that this leaf shows have yet to reach %s, which must have them to judge this one. Nothing was written", up.Name))
	}
	return true
}

// subjectOf has a hash of a depot's name in its upper half. The lower is the mark of its writer, or without one, the rest of that hash.
func subjectOf(depot string, writer mark) uint64 {
	hash := xxh3.HashString(depot) | 1
	return hash>>32<<32 | uint64(cmp.Or(writer, mark(hash)))
}

// noteDepot durably notes which one a client's key goes to, unless a request that raced this one has done that.
func (f *Forwarder) noteDepot(ctx context.Context, c *call) error {
	if err := c.Guard.Check(); err != nil || c.errand == nil {
		return err
	}
	c.isRepeat = f.cfg.Store.KnowsKey(c.IdempotencyKey)
	noted, err := f.cfg.Store.NoteErrand(ctx, *c.errand, c.subject)
	c.subject = noted.Version
	return err
}

func (f *Forwarder) sendAsNoted(c *call) {
	up := f.cfg.Upstream()
	isNoted := func(m api.Member) bool { return subjectOf(m.Name, mark(c.subject)) == c.subject }
	var depots []api.Member
	if up != nil && up.Current {
		if depots = []api.Member{{Name: up.Name}}; !isNoted(depots[0]) {
			depots = f.cfg.Members()
		}
	}
	i := slices.IndexFunc(depots, isNoted)
	switch {
	case i >= 0:
		if c.subject != subjectOf(depots[i].Name, 0) {
			c.firstTo = mark(c.subject)
		}
		c.link = up.Link
		f.send(c, depots[i].Name)
	case c.isRepeat:
		c.fail(Unknown("The depot that it was first sent to is out of touch"))
	default:
		c.fail(store.ErrCannotJudge)
	}
}

func (f *Forwarder) send(c *call, depot string) {
	f.cfg.Ask(depot, c.encode(), c.wait, func(o ask.Outcome) {
		var a answer
		switch {
		case o.Err != nil || json.Unmarshal(o.Answer, &a) != nil:
			c.fail(Unknown(depot + " did not answer"))
		case a.Problem == nil:
			f.cfg.Hurry()
			f.secure(c, depot, a)
		case IsOutdated(c.Edits, a.Problem):
			f.cfg.Hurry()
			f.refuse(c, a.Problem)
		case a.Problem.Status < 500:
			f.cfg.HurryWithinBudget() // so that the client can read why
			f.refuse(c, a.Problem)
		case a.Problem.Code == api.CodeUnavailable && !c.isRepeat:
			f.refuse(c, a.Problem)
		default: // a write that a disk has refused may be in its log all the same
			c.fail(Unknown(fmt.Sprintf("%s says: %s", depot, a.Problem.Detail)))
		}
	})
}

// IsOutdated reports whether a write may have been refused for a version that its client had read. That client gets no further without an update.
func IsOutdated(edits []api.Edit, refusal error) bool {
	return api.CodeOf(refusal) == api.CodePreconditionFailed && slices.ContainsFunc(edits, func(e api.Edit) bool { return e.IfMatch != "" && e.IfMatch != "*" })
}

func (f *Forwarder) secure(c *call, depot string, a answer) {
	changes, err := front.ParseChange(a.Change)
	if err != nil {
		c.fail(Unknown("The answer of " + depot + " cannot be read"))
		return
	}
	f.cfg.AwaitSafe(changes, c.wait, func(holders []string, safe bool) {
		if !safe {
			c.fail(Unknown(depot + " has made it, but no other depot is known to have it"))
			return
		}
		if up := f.cfg.Upstream(); up != nil && up.Name == depot {
			f.noteHeld(c.link, changes)
		}
		f.await(changes[0], c.Keys())
		f.Pledge(changes, append(holders, depot), func(err error) {
			if err != nil {
				c.fail(Unknown(depot + " has made it, but this leaf's disk has failed"))
			} else {
				c.done(api.Receipt{Change: a.Change, Version: a.Version}, nil)
			}
		})
	})
}
