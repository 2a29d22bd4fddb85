// Package proxy has a depot make the writes that a partial leaf cannot judge: those with conditions, retries and discards.
//
// The write is then that depot's own, and is not on the leaf's disk in any form that it could hand in. So the leaf
// acknowledges it only once a second depot has it. A repeat goes to the depot that the first went to, since only that knows its key.
package proxy

import (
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
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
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
	// Upstream is empty unless the leaf has one that is current.
	Upstream func() string
	Members  func() []api.Member
	// Ask sends a request to a depot's [Answer].
	Ask func(depot string, request []byte, wait time.Duration, done func(ask.Outcome))
	// Hurry asks for an update at once.
	Hurry func()
	// AwaitSafe reports whether some changes have come to be on enough depots' disks.
	AwaitSafe func(changes []clock.Dot, wait time.Duration, done func(bool))
}

// Forwarder is the leaf's end. It belongs to the loop.
type Forwarder struct {
	host host.Host
	cfg  Config
}

// New returns one.
func New(h host.Host, cfg Config) *Forwarder { return &Forwarder{h, cfg} }

// call is a request on its way.
type call struct {
	Request
	wait time.Duration
	// isRepeat says that an earlier request had its idempotency key.
	isRepeat bool
	done     func(api.Receipt, error)
}

// Unknown is the error of a write that may have been made.
func Unknown(why string) error {
	return api.Errorf(api.CodeOutcomeUnknown, "the write may have been made; send it here again with the same Idempotency-Key. %s", why)
}

// Forward has a write made that the store has refused with [store.ErrCannotJudge]. It may call done at once.
// The receipt has no view, since the write shows only with the next update.
func (f *Forwarder) Forward(q Request, wait time.Duration, done func(api.Receipt, error)) {
	c, upstream := &call{Request: q, wait: max(wait, leastWait), done: done}, f.cfg.Upstream()
	if q.IdempotencyKey == "" { // it may arrive twice
		c.IdempotencyKey = fmt.Sprintf("\xff%x%x", f.host.Rand().Uint64(), f.host.Rand().Uint32())
	}
	switch {
	case len(c.encode()) > maxBytes:
		done(api.Receipt{}, api.Errorf(api.CodeTooLarge, "a partial leaf forwards no conditional write of over %d bytes; split it, or send it to a depot", maxBytes))
	case q.IdempotencyKey != "":
		f.sendAsBefore(c, upstream)
	case upstream == "":
		done(api.Receipt{}, store.ErrCannotJudge)
	default:
		f.send(c, upstream)
	}
}

func subjectOf(depot string) uint64 { return xxh3.HashString(depot) | 1 }

// sendAsBefore durably notes which depot a key goes to, unless an earlier request has done that.
func (f *Forwarder) sendAsBefore(c *call, upstream string) {
	errand := store.Errand{IdempotencyKey: c.IdempotencyKey, Verb: "forward", ID: string(c.encode())}
	var noted store.Receipt
	var err error
	f.host.GoUrgently(func(ctx context.Context) {
		noted, err = f.cfg.Store.RecallErrand(ctx, errand)
		if c.isRepeat = err == nil; errors.Is(err, store.ErrNewErrand) && upstream != "" {
			noted, err = f.cfg.Store.NoteErrand(ctx, errand, subjectOf(upstream))
		}
	}, func() {
		depots := append(f.cfg.Members(), api.Member{Name: upstream})
		i := slices.IndexFunc(depots, func(m api.Member) bool { return subjectOf(m.Name) == noted.Version })
		switch {
		case errors.Is(err, store.ErrNewErrand):
			c.done(api.Receipt{}, store.ErrCannotJudge)
		case err != nil:
			c.done(api.Receipt{}, front.Problem(err))
		case upstream == "" || i < 0:
			c.done(api.Receipt{}, Unknown("The depot that it was first sent to is out of touch"))
		default:
			f.send(c, depots[i].Name)
		}
	})
}

func (f *Forwarder) send(c *call, depot string) {
	f.cfg.Ask(depot, c.encode(), c.wait, func(o ask.Outcome) {
		var a answer
		switch {
		case o.Err != nil || json.Unmarshal(o.Answer, &a) != nil:
			c.done(api.Receipt{}, Unknown(depot+" did not answer"))
		case a.Problem == nil:
			f.cfg.Hurry()
			f.secure(c, depot, a)
		case a.Problem.Status < 500:
			f.cfg.Hurry() // so that the client can read why
			c.done(api.Receipt{}, a.Problem)
		case a.Problem.Code == api.CodeUnavailable && !c.isRepeat && o.Unanswered == 0:
			c.done(api.Receipt{}, a.Problem)
		default: // a write that a disk has refused may be in its log all the same
			c.done(api.Receipt{}, Unknown(fmt.Sprintf("%s says: %s", depot, a.Problem.Detail)))
		}
	})
}

func (f *Forwarder) secure(c *call, depot string, a answer) {
	changes, err := front.ParseChange(a.Change)
	if err != nil {
		c.done(api.Receipt{}, Unknown("The answer of "+depot+" cannot be read"))
		return
	}
	f.cfg.AwaitSafe(changes, c.wait, func(safe bool) {
		if safe {
			c.done(api.Receipt{Change: a.Change, Version: a.Version}, nil)
		} else {
			c.done(api.Receipt{}, Unknown(depot+" has made it, but no other depot is known to have it"))
		}
	})
}
