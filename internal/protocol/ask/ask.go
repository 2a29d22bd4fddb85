// Package ask carries a request to one named depot, and its answer back, so that an
// operator at any node can see what only that depot holds.
//
// Most depots cannot be dialled, so requests travel over the links between neighbours.
// The route is found on demand, as in AODV (RFC 3561): a search is flooded, each node
// remembers the link on which it first heard it, and the depot's answer leaves a route
// behind as it goes back along those links. Ours has no sequence numbers for routes,
// since a request that meets a node twice is dropped, and one that gets no answer
// starts a new search.
//
// A search costs a frame on every link of the swarm, and searches that fill the links make
// requests slow, which starts more searches. So a node that hears many holds back its own,
// and sends its requests the way that the depot's changes come instead (routes.go).
//
// A request may arrive more than once, so it must be safe to repeat.
package ask

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// MaxBytes bounds a request, and an answer. Either is one frame, which live changes
// wait behind, so callers should usually send far less. A longer one is not sent.
const MaxBytes = host.MaxFrameBytes - 1024

// ErrNoAnswer means that the depot could not be reached in time.
var ErrNoAnswer = errors.New("no answer")

// The kinds of frame. They share a topic with package copies, which has 1 and 2.
const (
	frameRequest = 3 + iota
	frameAnswer
	frameGreeting // see bypass.go
)

// Owns reports whether a frame of the shared topic is this protocol's.
func Owns(body []byte) bool { return len(body) > 0 && body[0] >= frameRequest }

// Config is what the protocol needs of its node.
type Config struct {
	Name string
	// Answer serves another depot's request, off the loop.
	Answer func(ctx context.Context, request []byte) []byte
	// AnswerAtOnce, if set, is offered each request first, on the loop. A request is never empty.
	AnswerAtOnce func(request []byte) (answer []byte, taken bool)
	// Toward, if set, returns a link that probably leads to a depot, or zero.
	Toward func(depot string) host.Link
	// Pressing, unless zero, is the first byte of the requests that have a share of even a busy link, as do their answers.
	Pressing byte
	// Apart, unless zero, is likewise that of the requests which go by a leaf's bypass.
	Apart byte
	// Uplink sends the long frames. Bulk has a class for those that no client waits for, by their request's first byte.
	Uplink *uplink.Uplink
	Bulk   map[byte]uplink.Class
}

// Ask is one node's part in the protocol. Its methods belong to the loop.
type Ask struct {
	host     host.Host
	cfg      Config
	routes   routes
	searches searchPace
	bypasses []*bypass
	screens  map[host.Link]*Screen
	silent   map[string]bool // see [Ask.Call]
	// passed is the requests and searches that this node has sent or passed on lately, by id.
	passed      map[uint64]passage
	calls       []*call
	short, long desk
	outbox      outbox
	sweptAt     time.Time
}

// passage says where a request's answer must go.
type passage struct {
	depot   string
	expires time.Time
	search  bool
	about   subject
	// The answer is for the call if it is this node's own, and otherwise goes back over the link.
	call *call
	from host.Link
}

// call is one use of [Ask.Ask].
type call struct {
	depot    string
	request  []byte
	deadline time.Time
	sends    int
	// patience, if it is over [retryAfter], takes the place of that.
	patience time.Duration
	// isRefusal is nil but for [Ask.CallPast].
	isRefusal func([]byte) bool
	refusals  int
	// dueAt is zero unless its depot has been found, and it waits for [answerGrace] to be sent again.
	dueAt time.Time
	// sentAt is when the request was last sent, by way of sentBy, and searchedAt when its depot was last searched for.
	sentAt, searchedAt time.Time
	sentBy             host.Link
	resendAfter        time.Duration
	done               func([]byte, error) // nil once called
}

func (c *call) take(answer []byte) {
	if c.isRefusal != nil && c.refusals+1 < c.sends && c.isRefusal(answer) {
		c.refusals++
	} else {
		c.finish(answer, nil)
	}
}

func (c *call) isToBeSent() bool { return c.done != nil && c.refusals == 0 }

func (c *call) finish(answer []byte, err error) {
	if c.done != nil {
		c.done(answer, err)
		c.done = nil
	}
}

// New returns the protocol's state for one node.
func New(h host.Host, cfg Config) *Ask {
	return &Ask{screens: map[host.Link]*Screen{}, host: h, cfg: cfg, routes: routes{found: map[string]route{}, toward: cfg.Toward, quiet: h.Quiet}, passed: map[uint64]passage{}, silent: map[string]bool{},
		outbox: outbox{shares: map[host.Link]share{}}}
}

// SetNeighbour notes a link over which requests may travel.
func (a *Ask) SetNeighbour(link host.Link, name string) {
	a.routes.setNeighbour(neighbour{link: link, name: name})
}

// SetLeaf notes a link to a leaf, which hears only of requests and searches for itself.
func (a *Ask) SetLeaf(link host.Link, name string) {
	a.routes.setNeighbour(neighbour{link: link, name: name, isLeaf: true})
}

// DropNeighbour is the opposite of either.
func (a *Ask) DropNeighbour(link host.Link) {
	delete(a.screens, link)
	delete(a.outbox.shares, link)
	a.routes.dropNeighbour(link)
	for _, c := range a.calls {
		if c.sentBy == link {
			c.sentAt = time.Time{}
		}
	}
}

// Ask sends another depot a request of 1 to MaxBytes bytes. It calls done on a later
// turn of the loop, with the answer or else, after the wait, with [ErrNoAnswer].
func (a *Ask) Ask(depot string, request []byte, wait time.Duration, done func(answer []byte, err error)) {
	c := &call{depot: depot, request: request, deadline: a.host.Now().Add(wait), done: done}
	if a.cfg.Apart != 0 && byte(subjectOf(request)) == a.cfg.Apart { // a search would overtake its answer, which would then be sent twice
		c.patience = min(wait/2, apartPatience)
	}
	a.calls = append(a.calls, c)
	if a.routes.isKnown(depot, a.host.Now()) {
		a.send(c)
	}
}

// send puts a call's request on its route, if there is one.
func (a *Ask) send(c *call) {
	now := a.host.Now()
	c.dueAt = time.Time{}
	if c.sentBy = a.routes.use(c.depot, now); c.sentBy == 0 {
		return
	}
	c.sentAt, c.resendAfter = now, min(2*max(c.resendAfter, retryAfter), passageLife)
	c.sends++
	a.sendRequest(c.sentBy, a.begin(c, false), c.depot, c.request)
}

// search serves all the calls to one depot.
func (a *Ask) search(c *call) {
	now := a.host.Now()
	for _, other := range a.calls {
		if other.depot == c.depot && other.isLate(now) {
			other.searchedAt = now
		}
	}
	if link := a.routes.near(c.depot, now); link != 0 {
		a.sendRequest(link, a.begin(c, true), c.depot, nil) // its reply queues behind an answer that is merely slow
		return
	}
	a.searches.lastOwn = now
	a.flood(a.begin(c, true), c.depot, 0)
}

func (c *call) isLate(now time.Time) bool {
	return c.isToBeSent() && now.Sub(c.sentAt) >= max(retryAfter, c.patience)
}

// begin returns the id for a request or a search of this node's.
func (a *Ask) begin(c *call, search bool) uint64 {
	id := a.host.Rand().Uint64()
	a.passed[id] = passage{depot: c.depot, expires: a.host.Now().Add(passageLife), search: search, call: c}
	return id
}

func (a *Ask) flood(id uint64, depot string, except host.Link) {
	for _, n := range a.routes.neighbours {
		if n.link != except && (!n.isLeaf || n.name == depot) {
			a.sendRequest(n.link, id, depot, nil)
		}
	}
}

func (a *Ask) sendRequest(link host.Link, id uint64, depot string, request []byte) {
	request, passes := a.screens[link].request(request, false)
	if !passes || len(request) > MaxBytes {
		return
	}
	body := wire.AppendString(wire.AppendUint64([]byte{frameRequest}, id), depot)
	a.post(link, wire.AppendString(body, string(request)), subjectOf(request))
}

// Tick tries again for the depots that have not answered, and gives up on them in the end.
func (a *Ask) Tick() {
	now := a.host.Now()
	a.tendOutbox(now)
	for _, c := range slices.Backward(a.calls) { // if searches are scarce, the newest call has the most use for one
		switch {
		case !now.Before(c.deadline):
			c.finish(nil, ErrNoAnswer)
		case !c.dueAt.IsZero() && c.isToBeSent():
			if !now.Before(c.dueAt) {
				a.send(c)
			}
		case !c.isLate(now) || now.Sub(c.searchedAt) < retryAfter || len(a.routes.neighbours) == 0:
		case a.routes.near(c.depot, now) != 0 || a.searches.allow(now):
			a.search(c)
		case now.Sub(c.sentAt) >= c.resendAfter:
			a.send(c)
		}
	}
	a.calls = slices.DeleteFunc(a.calls, func(c *call) bool { return c.done == nil })
	if now.Sub(a.sweptAt) >= retryAfter {
		a.sweptAt = now
		a.endBypasses(now)
		maps.DeleteFunc(a.passed, func(_ uint64, p passage) bool { return now.After(p.expires) })
	}
}

var errBadFrame = errors.New("malformed request or answer for another depot")

// Receive takes a frame from a neighbour. After an error the link should be closed.
func (a *Ask) Receive(link host.Link, body []byte) error {
	r := wire.NewReader(string(body))
	kind := r.Byte()
	id := r.Uint64()
	var depot string
	if kind == frameRequest {
		depot = r.Text()
	}
	content := []byte(r.Text())
	switch {
	case r.Done() != nil || kind > frameAnswer || len(content) > MaxBytes:
		return errBadFrame
	case !a.routes.isNeighbour(link):
	case kind == frameRequest:
		if content, passes := a.screens[link].request(content, true); passes {
			a.takeRequest(link, id, depot, content)
		}
	case a.screens[link] != nil:
		a.takeScreenedAnswer(link, id, content)
	default:
		a.takeAnswer(link, id, content)
	}
	return nil
}

func (a *Ask) takeRequest(link host.Link, id uint64, depot string, request []byte) {
	if _, met := a.passed[id]; met || len(a.passed) >= maxPassages {
		return
	}
	now, isSearch := a.host.Now(), len(request) == 0
	a.passed[id] = passage{depot: depot, expires: now.Add(passageLife), search: isSearch, about: subjectOf(request), from: link}
	switch {
	case depot == a.cfg.Name && isSearch:
		a.sendAnswer(link, id, nil, 0)
	case depot == a.cfg.Name:
		delete(a.passed, id) // a request takes one way, so it cannot come again under this id
		a.serve(link, id, request)
	case isSearch:
		a.searches.hear(now)
		a.flood(id, depot, link)
	default:
		if next := a.routes.use(depot, now); next != 0 && next != link {
			a.sendRequest(next, id, depot, request)
		}
	}
}

func (a *Ask) sendAnswer(link host.Link, id uint64, answer []byte, about subject) {
	if len(answer) > MaxBytes {
		return
	}
	body := wire.AppendString(wire.AppendUint64([]byte{frameAnswer}, id), string(answer))
	a.post(link, body, about)
}

func (a *Ask) takeAnswer(link host.Link, id uint64, answer []byte) {
	p, known := a.passed[id]
	if !known {
		return
	}
	if !p.search { // or else a busy way would fill the table within its minute
		delete(a.passed, id)
	}
	a.routes.found[p.depot] = route{link: link}
	switch {
	case p.call == nil:
		a.sendAnswer(p.from, id, answer, p.about)
	case !p.search:
		p.call.take(answer)
	default:
		for _, c := range a.calls {
			switch {
			case c.depot != p.depot || !c.isToBeSent() || !c.searchedAt.After(c.sentAt):
			case c.isRefusal != nil && c.sentBy == link:
				c.dueAt = a.host.Now().Add(answerGrace)
			default:
				a.send(c)
			}
		}
	}
}
