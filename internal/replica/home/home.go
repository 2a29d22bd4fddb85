// Package home gives final answers to conditional writes, by letting just one disk write to each zone.
//
// A zone's home checks each condition inside its own commit, and makes a plain write. Nothing can rival
// that, so nothing has to be judged or agreed, and a home that is cut off goes on granting.
//
// It holds to three things:
//   - At most one disk writes in a term. The zone's record names that disk's permit, which no copy
//     of the disk keeps. Only that disk writes the next record, and every grant reads the record in its commit.
//   - That disk holds every earlier grant of the term, and the answers to the last ten minutes' requests.
//   - A term ends only on an operator's word that its disk is gone. Reads show one term's grants alone: see package zone.
//
// The files are:
//
//	grant.go    a write at the home, with edit.go, floor.go and transact.go
//	order.go    the one order in which every node shows those
//	forward.go  a request from any other node, with message.go and carry.go
//	watch.go    what a new record changes, at any node
//	list.go     what operators see
//	permit.go   which disk this is, with replaced.go
//	open.go     the start of a term, with roll.go
//	move.go     from one home to the next
//	expire.go   deadlines, with lapsed.go for what they take
//	survey.go   the home's round of its zones
//	foreign.go  writes that did not come from the home, with late.go and relist.go for the grants of other terms
//
// Methods may be called on any goroutine, unless they say that they belong to the loop.
package home

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// Config is the rest of the node.
type Config struct {
	Name  string
	Disk  vfs.FS
	Store *store.Store
	Front *front.Front
	Log   *slog.Logger
	// Copied says that the data folder is not the one that the node last ran on.
	Copied bool
	// Waits keeps the node's zones closed from its start until it is current. Unwitnessed does so too, unless it is Vouched for.
	Waits, Unwitnessed bool
	// IsLane says that another node of this process writes under the same name.
	IsLane bool
	// Wall is the time by which deadlines go.
	Wall func() time.Time
	// Cedes reports that a zone is left to another node of the same name, in this process.
	Cedes func(zone string) bool
	// Changes counts those that have become visible.
	Changes func() uint64
	// Hub, unless it is nil, is told of the documents that a new term changes.
	Hub *watch.Hub
	// ListLapsed adds values to a depot's list, durably. It is nil at a leaf, which leaves that to its upstream.
	ListLapsed func(owner string, values []segment.Value) error

	// The rest are called on the loop.

	// LapsedKept reports whether all of those are on enough disks, but for any of which [Homes.ListLost] has told.
	LapsedKept func(owner string) bool
	// Leaves lists those whose upstream this node is.
	Leaves func() []api.Leaf
	// Upstream is empty, but at a leaf that has one.
	Upstream func() string
	// AllLeaves lists the whole swarm's.
	AllLeaves func() []api.Leaf
	// Compact asks for an epoch that holds all that this node does.
	Compact func(done func(epoch.ID, error))
	// Current reports that the node's answers are not stale.
	Current func() bool
	Vouched func() bool
	Members func() []api.Member
	// InTouch and Removed say what Members would of one depot.
	InTouch, Removed func(depot string) bool
	// IsAwayLeaf and AwayHomes tell of leaves that are out of touch. Their word may be late, so they only describe zones.
	IsAwayLeaf func(name string) bool
	AwayHomes  func() []string
	// WriterOf is the writer that a depot last started as.
	WriterOf func(depot string) clock.WriterID
	// Accepts reports whether the node can take changes that were made on an epoch: its own, or an ancestor.
	Accepts func(epoch.ID) bool
	// Offer has the relay pass on a writer's changes up to one, which the store has had by another way.
	Offer func(clock.Dot)
	// Keep has a partial leaf go on showing some depots' changes, whichever upstream it has.
	Keep func(changes []clock.Dot, depots []string)
	// Hurry lets requests overtake a fetch, if there is one. It is called twice a second while the node has to do with any zone, with its last result.
	Hurry func(wasHurrying bool) bool
	// Ask sends a request to another depot's [Homes.Answer]. The answer is empty if that depot's release has no homes.
	Ask func(depot string, request []byte, wait time.Duration, done func(ask.Outcome))
}

// Homes is one node's part in all zones.
type Homes struct {
	Config
	host host.Host

	permit permit
	// waiting is set until [Config.Waits] has been satisfied.
	waiting atomic.Bool
	// granting is shared by requests, from their commit until their refusal is noted. A move takes it, to hand over every answer.
	granting sync.RWMutex
	// clearing is held while late grants are listed, so that each is listed once.
	clearing sync.Mutex
	// records has the last [parsed] record of each zone that has been written to here.
	records   sync.Map
	orders    orders
	deadlines deadlines
	tail      tail
	// wrote says that this node has written a record, and lapsing that it may have values to list.
	wrote, lapsing atomic.Bool
	lacked         atomic.Bool // see [Homes.HasLacked]
	marked         markCounts
	offered        atomic.Bool // see [Homes.WasOffered]
	pointed        atomic.Pointer[pointer]
	doubted        map[string]bool // zones whose recorded home has failed a request
	stats          counters

	// These belong to the loop.
	forwardedAt, hurriedAt time.Time
	hurrying               bool
	replacement            replacement
	later                  []postponed
	survey                 survey
	expiry, listing        job
	listed                 []string // the keys of lapsed values that wait for their list to be copied
	listedFor              string   // the owner of that list
	leavesListedAt         time.Time
	listedForALeaf         bool
	isOpening, listLost    bool
	wasBack                bool // a neighbour has shown that the disk is an old one
}

// Open reads the disk's permit.
func Open(h host.Host, cfg Config) (*Homes, error) {
	hs := &Homes{doubted: map[string]bool{}, Config: cfg, host: h}
	hs.waiting.Store(cfg.Waits || cfg.Unwitnessed)
	hs.wrote.Store(true)
	hs.loadReplacement()
	return hs, hs.permit.load(cfg.Disk, cfg.Copied)
}

// Tick does what is due. It belongs to the loop.
func (h *Homes) Tick() {
	if h.waiting.Load() && (h.Current() || !h.Waits && h.Vouched()) {
		h.waiting.Store(false)
		h.wrote.Store(true)
	}
	h.runPostponed()
	h.hurry()
	h.noteReplacement()
	h.tendSurvey()
	h.tendDeadlines()
	h.tendLapsed()
}

// job is work off the loop, of which one runs at a time.
type job struct {
	running bool
	// givesWay says that no client waits for it.
	givesWay bool
	next     time.Time
}

// retryAfter follows a job that has failed.
const retryAfter = time.Second

func (h *Homes) ready(j *job) bool { return !j.running && !h.host.Now().Before(j.next) }

func (h *Homes) start(j *job, what string, work func(context.Context) error, done func(error)) {
	var err error
	j.running = true
	run := h.host.GoUrgently
	if j.givesWay {
		run = h.host.Go
	}
	run(func(ctx context.Context) { err = work(ctx) }, func() {
		if j.running = false; err != nil {
			h.Log.Debug("could not "+what+"; will try again", "error", err)
			j.next = h.host.Now().Add(retryAfter)
		}
		done(err)
	})
}

type postponed struct {
	until time.Time
	do    func()
}

func (h *Homes) after(d time.Duration, do func()) {
	h.later = append(h.later, postponed{h.host.Now().Add(d), do})
}

func (h *Homes) runPostponed() {
	all := h.later
	h.later = nil
	for _, p := range all {
		if h.host.Now().Before(p.until) {
			h.later = append(h.later, p)
		} else {
			p.do()
		}
	}
}

// read runs a query on one view.
func (h *Homes) read(query func(*view.View) error) error {
	v, err := h.Store.View()
	if err != nil {
		return err
	}
	defer v.Close()
	return query(v)
}

func (h *Homes) record(name string) (z zone.Record, err error) {
	err = h.read(func(v *view.View) (err error) {
		z, err = v.Zone(name)
		return err
	})
	return z, err
}

// Elsewhere is the error of a request that only another depot can answer. Nothing has happened.
type Elsewhere struct {
	Zone, Home string
	// Guard may be set by whoever forwards the request. It is asked before each further sending.
	Guard store.Guard
	// Author may be set likewise, for the write's record.
	Author *record.Author
}

func (e *Elsewhere) Error() string { return e.Unwrap().Error() }

// Unwrap is what a client is told if its request cannot be forwarded.
func (e *Elsewhere) Unwrap() error {
	return api.Errorf(api.CodeHomeUnreachable, "the home of the zone %s is %s; send this there", e.Zone, e.Home)
}

func closed(name, why string) error {
	return api.Errorf(api.CodeHomeClosed, "the zone %s %s", name, why)
}

// checkNamed says why a record does not name this disk, if it does not.
func (h *Homes) checkNamed(z *zone.Record) error {
	switch {
	case !z.Opened() && z.Name != h.Name:
		return &Elsewhere{Zone: z.Name, Home: z.Name}
	case !z.Opened():
		return closed(z.Name, "has not been opened. At "+z.Name+", run: tideline home open "+z.Name)
	case z.Home != h.Name:
		return &Elsewhere{Zone: z.Name, Home: z.Home}
	case h.Front.Retired():
		return closed(z.Name, "is closed here, since this depot has been removed from the swarm")
	case h.permit.unread.Load():
		return closed(z.Name, "is closed while its home's disk refuses to read the file "+permitFile)
	case z.Permit != h.permit.number(h.Store):
		return closed(z.Name, "is closed, since its home's disk has been replaced, copied, restored or damaged. At "+z.Home+", run: tideline home open "+z.Name)
	case h.waiting.Load():
		return closed(z.Name, "is closed until its home has caught up with the swarm, "+h.whyWaiting())
	case h.Store.Repairs.HasUnread():
		return closed(z.Name, "is closed while its home's disk refuses to be read")
	case h.lacksGrants(z):
		h.lacked.Store(true)
		return closed(z.Name, "is closed until its home has all of the earlier grants. If those have gone with their disk, run at "+z.Home+": tideline home open "+z.Name+" --take-over")
	}
	return nil
}

func (h *Homes) whyWaiting() string {
	if h.Waits {
		return "since it runs with --home-waits"
	}
	return "since its machine has rebooted, and may have been put back to before some grants. " + catchup.HowToConfirm(h.Name)
}

// lacksGrants reports whether a record names changes that have yet to come.
func (h *Homes) lacksGrants(z *zone.Record) bool {
	id, _ := h.Store.Epoch()
	lacks := id.Number < z.Epoch
	for w, seq := range z.After {
		lacks = lacks || !h.Store.Shows(clock.Dot{Writer: w, Seq: seq})
	}
	return lacks
}

// checkHeld says why this disk may not write to a zone, if it may not.
func (h *Homes) checkHeld(z *zone.Record) error {
	if err := h.checkNamed(z); err != nil || !z.Moving {
		return err
	}
	return errMoving
}

var errMoving = api.Errorf(api.CodeHomeClosed, "the zone is moving, and its new home has yet to take it up")

func collect[T any](all iter.Seq2[T, error]) (list []T, err error) {
	for one, err := range all {
		if err != nil {
			return nil, err
		}
		list = append(list, one)
	}
	return list, nil
}

// scriptsAtOnce bounds how long the home's own upkeep holds up its clients.
const scriptsAtOnce = 64

// performAll is for upkeep, which makes no promise to any client.
func (h *Homes) performAll(ctx context.Context, scripts []store.Script) error {
	for some := range slices.Chunk(scripts, scriptsAtOnce) {
		_, errs := h.Store.PerformAll(ctx, some)
		errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, errNeedless) })
		if err := cmp.Or(cmp.Or(errs...), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// errNeedless ends some upkeep that another goroutine has done first.
var errNeedless = errors.New("there is nothing to do")

// Stats counts from the node's start.
type Stats struct {
	// Granted and Refused count the writes that it has answered as a home, and Forwarded the requests that it has sent to one.
	Granted, Refused, Forwarded uint64
	// Unreachable and Unknown count those that it forwarded in vain, by what their clients were told.
	Unreachable, Unknown uint64
	// Expired counts documents, and Foreign those in which it has found a write that did not come from the home.
	Expired, Foreign uint64
	// Held is how many zones it is the home of now.
	Held int
}

type counters struct {
	granted, refused, forwarded, unreachable, unknown, expired, foreign atomic.Uint64
}

// Stats belongs to the loop.
func (h *Homes) Stats() Stats {
	c := &h.stats
	return Stats{c.granted.Load(), c.refused.Load(), c.forwarded.Load(), c.unreachable.Load(), c.unknown.Load(), c.expired.Load(), c.foreign.Load(), len(h.survey.held)}
}
