package home

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

const (
	// leastWait is how long a request waits for the home, however little its client would wait for the grant to show.
	// It allows for a search and a request, each over two geostationary hops, and for one of them to be lost.
	leastWait = 10 * time.Second
	// askAgainAfter spaces the requests that follow a zone while it moves.
	askAgainAfter = 100 * time.Millisecond
	// A node expects more requests for askerFor after it has forwarded one. See [Config.Hurry].
	askerFor, hurryEvery = time.Hour, 500 * time.Millisecond
	// maxDoubted bounds the zones for which a leaf asks its upstream first, since clients may name any.
	maxDoubted = 4096
	// maxBytes bounds a request and an answer, with room for what carries them.
	maxBytes = ask.MaxBytes - 16
)

// Answer serves another depot's request.
func (h *Homes) Answer(ctx context.Context, encoded []byte) []byte {
	q, err := decodeRequest(encoded)
	if err != nil {
		return nil
	}
	a := h.serve(ctx, q)
	if encoded = a.encode(); len(encoded) > maxBytes {
		return (&Answer{Problem: api.Errorf(api.CodeTooLarge, "the document is too large to fetch from its home; read it at %s", h.Name)}).encode()
	}
	return encoded
}

func (h *Homes) serve(ctx context.Context, q request) (a Answer) {
	var err error
	switch {
	case q.kind == askWrite && len(q.edits) > 0 && api.ZoneOf(q.edits[0].Key) != "":
		var r api.Receipt
		r, err = h.Write(record.By(ctx, cmp.Or(q.author, &record.Author{IsForwarded: true})), q.edits, q.subject)
		a.Change, a.Version, a.Term = r.Change, r.Version, h.lastRecord(api.ZoneOf(q.edits[0].Key)).Term
		h.carry(&a, q) // after a refusal too, so that its client can read why
	case q.kind == askRead:
		a.Doc, a.View, err = h.Read(ctx, q.subject)
	case q.kind == askPermit:
		h.offered.Store(true)
		a.Lacks = q.held.Seq > 0 && !h.Store.Shows(q.held)
		if err = cmp.Or(h.Store.CheckWrite(zone.RecordKey(q.subject)), h.permit.readAgain()); err == nil {
			a.Permit, err = h.permit.obtain(h.Store)
		}
	case q.kind == askChanges:
		err = h.answerRoll(ctx, q, &a)
	default:
		err = api.Errorf(api.CodeBadRequest, "%s"+notUnderstood, h.Name)
	}
	if other, ok := errors.AsType[*Elsewhere](err); ok {
		a.Home = other.Home
		h.lacked.Store(true) // the asker may have the later record
		if q.kind == askWrite && h.hasComeBack(q.subject) {
			h.offered.Store(true)
		}
	} else if errors.Is(err, errMoving) {
		a.Home = h.Name
	}
	a.Problem = problemOf(err)
	return a
}

// notUnderstood is also what a home on release 0.4.0 says of a write with an author.
const notUnderstood = " does not understand the request"

// pointer is a write that this node has pointed to another home.
type pointer struct {
	idempotencyKey string
	at             time.Time
}

// hasComeBack follows one such write at a time. If that returns, the other node has a later record, which names this one.
func (h *Homes) hasComeBack(idempotencyKey string) bool {
	now := h.Wall()
	if last := h.pointed.Load(); last != nil && now.Sub(last.at).Abs() < leastWait {
		return last.idempotencyKey == idempotencyKey
	}
	h.pointed.Store(&pointer{idempotencyKey, now})
	return false
}

func problemOf(err error) (problem *api.Error) {
	if err != nil && !errors.As(front.Problem(err), &problem) {
		problem = api.Errorf(api.CodeInternal, "%v", err)
	}
	return problem
}

// call is a request on its way to a zone's home, wherever that is by now.
type call struct {
	request
	zone string
	// recorded is the home by this node's record, and first the depot that was asked first.
	recorded, first string
	deadline        time.Time
	guard           store.Guard
	// inDoubt says that it was sent, and that some sending has had no answer to say that nothing happened.
	inDoubt bool
	hops    int
	done    func(Answer)
}

// ForwardWrite has a write made by the home to which [Homes.Write] has pointed. It belongs to the loop, and may call done at once.
func (h *Homes) ForwardWrite(to *Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration, done func(Answer)) {
	if idempotencyKey == "" { // it may arrive twice
		idempotencyKey = fmt.Sprintf("\xff%x%x", h.host.Rand().Uint64(), h.host.Rand().Uint32())
	}
	h.forward(to, request{kind: askWrite, subject: idempotencyKey, edits: edits, author: to.Author}, wait, done)
}

// ForwardRead does the same for [Homes.Read].
func (h *Homes) ForwardRead(to *Elsewhere, key string, wait time.Duration, done func(Answer)) {
	h.forward(to, request{kind: askRead, subject: key}, wait, done)
}

func (h *Homes) forward(to *Elsewhere, q request, wait time.Duration, done func(Answer)) {
	if len(q.encode()) > maxBytes {
		done(Answer{Problem: api.Errorf(api.CodeTooLarge, "a write of over %d bytes is not forwarded; split it, or send it to %s", maxBytes, to.Home)})
		return
	}
	h.stats.forwarded.Add(1)
	h.forwardedAt = h.host.Now()
	c := &call{request: q, zone: to.Zone, recorded: to.Home, first: to.Home, guard: to.Guard, deadline: h.host.Now().Add(max(wait, leastWait)), done: done}
	if h.doubted[to.Zone] { // a leaf's record may be hours old, and its upstream points to the home that it knows
		c.first = cmp.Or(h.Upstream(), to.Home)
	}
	h.send(c, c.first)
}

// sendAgain asks the guard first, off the loop, since that may read the store.
func (h *Homes) sendAgain(c *call, depot string) {
	if c.guard == nil {
		h.send(c, depot)
		return
	}
	var refusal *api.Error
	h.host.GoUrgently(func(context.Context) { refusal = problemOf(c.guard.Check()) }, func() {
		if refusal != nil {
			h.giveUp(c, refusal)
		} else {
			h.send(c, depot)
		}
	})
}

func (h *Homes) send(c *call, depot string) {
	switch {
	case depot == h.Name: // the zone is on its way here
		var a Answer
		h.host.GoUrgently(func(ctx context.Context) { a = h.serve(ctx, c.request) }, func() { h.take(c, depot, a) })
	case h.Removed(depot):
		h.giveUp(c, api.Errorf(api.CodeHomeClosed, "%s, the home of the zone %s, has been removed. At another depot, run: tideline home open %s --take-over", depot, c.zone, c.zone))
	case !h.InTouch(depot) && !slices.ContainsFunc(h.Members(), func(m api.Member) bool { return m.Name == depot }):
		h.giveUp(c, api.Errorf(api.CodeHomeClosed, "the zone %s has not been opened, and this node knows of no depot named %s", c.zone, depot))
	case !h.InTouch(depot):
		h.giveUp(c, api.Errorf(api.CodeHomeUnreachable, "%s, the home of the zone %s, is out of touch", depot, c.zone))
	default:
		c.on, _ = h.Store.Epoch()
		c.held.Writer = h.WriterOf(depot)
		c.held.Seq = h.Store.Seq(c.held.Writer)
		h.Ask(depot, c.encode(), c.deadline.Sub(h.host.Now()), func(o ask.Outcome) {
			c.inDoubt = c.inDoubt || o.Unanswered > 0
			a := answerIn(o, depot)
			h.applyCarried(&a, c.on, func() { h.take(c, depot, a) })
		})
	}
}

func (h *Homes) hurry() {
	now := h.host.Now()
	if now.Sub(h.hurriedAt) >= hurryEvery && (len(h.survey.held) > 0 || now.Sub(h.forwardedAt) < askerFor) {
		h.hurriedAt, h.hurrying = now, h.Hurry(h.hurrying)
	}
}

// errOldRelease stands for the empty answer of a depot that does not know of homes.
var errOldRelease = api.Errorf(api.CodeHomeClosed, "that depot runs a release that has no homes")

func answerIn(o ask.Outcome, depot string) (a Answer) {
	switch {
	case o.Err != nil:
		a.Problem = api.Errorf(api.CodeHomeUnreachable, "%s did not answer", depot)
	case len(o.Answer) == 0:
		a.Problem = errOldRelease
	case json.Unmarshal(o.Answer, &a) != nil:
		a = Answer{Problem: api.Errorf(api.CodeInternal, "the answer of %s cannot be read", depot)}
	case a.Problem != nil:
		a.Doc.Doc = nil // which came as null
	}
	return a
}

func (h *Homes) take(c *call, from string, a Answer) {
	switch code := api.CodeOf(a.Err()); {
	case a.Home != "" && h.host.Now().Before(c.deadline):
		if c.hops++; c.hops == 1 && a.Home != from {
			h.sendAgain(c, a.Home)
		} else {
			h.after(askAgainAfter, func() { h.sendAgain(c, a.Home) })
		}
	case c.author != nil && code == api.CodeBadRequest && strings.HasSuffix(a.Problem.Detail, notUnderstood):
		c.author = nil
		h.sendAgain(c, from)
	case knowsNoFloors(a.Problem) && from != c.recorded && c.hops == 0: // it is a leaf's upstream, which was only to point the way
		c.hops++
		h.sendAgain(c, c.recorded)
	case knowsNoFloors(a.Problem):
		c.refuseFloor(from)
	case a.Problem == nil || a.Problem.Status < 500:
		if from == c.recorded {
			delete(h.doubted, c.zone)
		}
		c.done(a)
	case code == api.CodeHomeClosed || code == api.CodeHomeUnreachable:
		h.giveUp(c, a.Problem)
	default:
		// A write that a disk has refused may be in its log all the same.
		c.inDoubt = c.inDoubt || !slices.Contains([]api.Code{api.CodeJoining, api.CodeRemoved, api.CodeUnavailable}, code)
		h.giveUp(c, api.Errorf(api.CodeHomeClosed, "%s, the home of the zone %s, cannot answer: %v", from, c.zone, a.Problem))
	}
}

// giveUp says that nothing has happened only if that is sure.
func (h *Homes) giveUp(c *call, why *api.Error) {
	if c.first == c.recorded && len(h.doubted) < maxDoubted {
		h.doubted[c.zone] = true
	} else {
		delete(h.doubted, c.zone)
	}
	if c.inDoubt && c.kind == askWrite {
		h.stats.unknown.Add(1)
		why = api.Errorf(api.CodeOutcomeUnknown, "the write may have been granted; send it again with the same Idempotency-Key. %s", why.Detail)
	} else {
		h.stats.unreachable.Add(1)
	}
	c.done(Answer{Problem: why})
}

// Shows reports whether this node's reads now take account of a grant. It is not enough to hold its
// change, since the record of its term may be an earlier writer's, and come by another way.
func (h *Homes) Shows(ctx context.Context, granted *Answer, edits []api.Edit) bool {
	z, err := h.record(api.ZoneOf(edits[0].Key))
	dots, badChange := front.ParseChange(granted.Change)
	changes := clock.Vector{}
	for _, d := range dots {
		changes.Raise(d)
	}
	return err == nil && badChange == nil && z.Term >= granted.Term && !slices.ContainsFunc(edits, func(e api.Edit) bool {
		shown, err := h.Front.Shows(ctx, changes, front.Scope{Key: e.Key})
		return err != nil || !shown
	})
}
