// Package aside keeps values that have left the swarm's documents, such as those that lost to a later write.
// To keep them on every depot would cost too much, so each depot has a list for each reason, on four disks.
//
// A list is the union of some segments, which never change (package segment). All that does change is
// ordinary replicated data, so it reaches every depot, merges, and is backed up as any write is:
//
//   - The catalog has a document for each list, which names its segments and its keepers (catalog.go).
//   - A mark says that a value has been settled. The list's owner later folds marks into a segment (settle.go).
//
// Nobody is ever told to keep or drop anything. Each node compares its disk with the catalog. It fetches what it should
// hold and lacks (exchange.go), and deletes what is no longer named (upkeep.go). So a disk that is new, old, damaged or
// restored needs no protocol of its own, and a list that is short is known to be so (read.go, assessment.go).
//
// A segment is first named as a draft. Once enough holders have answered that they have it, it becomes part of what the list
// must have (tend.go). Only then may its values leave their documents, or the segments that it replaces go.
//
// Values that every depot has had stay on every disk, as spare copies that no list is read from (spares.go).
//
// Every decision is safe if two nodes make it at once, since a list is only a union: at worst a value is in two segments.
//
// Methods belong to the loop of package host, unless they say otherwise.
package aside

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/spare"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// List names one depot's values that were put aside for one reason.
type List struct{ Reason, Owner string }

func (l List) compare(other List) int {
	return cmp.Or(cmp.Compare(l.Reason, other.Reason), cmp.Compare(l.Owner, other.Owner))
}

// Options are the settings that have defaults.
type Options struct {
	// KeepFor is how long a superseded value stays, in running time.
	KeepFor time.Duration
	// Keepers is how many depots beside the first hold a list, if there are that many. By default it is three, or all of a small swarm.
	Keepers int
	// Patience is how long a holder may be away, or fail, before another is found.
	Patience time.Duration
	// Linger is how long a segment stays on the disk once the catalog has let it go, for backups that are under way.
	Linger time.Duration
}

// Member is what the node knows of a depot.
type Member struct {
	Name string
	// Run changes when the depot restarts, perhaps on another disk.
	Run              uint64
	InTouch, Removed bool
	// Neighbour says that the node has a link to it. Near makes it a better keeper than others, since no depot need pass its copy on.
	Neighbour, Near bool
}

// Node is the rest of the node.
type Node struct {
	Store *store.Store
	// Members lists the roster in order of name, or nothing if it cannot be read.
	Members func() []Member
	// State is the node's [api.Status.State].
	State func() string
	// Rushed, if set, is that of [spare.Node].
	Rushed func() bool
	// IsLeaf says that it holds no list, even under its own name.
	IsLeaf bool
	// Ask sends a request to another depot's [Aside.AnswerAtOnce], or else to its [Aside.Answer].
	Ask func(depot string, request []byte, wait time.Duration, done func([]byte, error))
	// Changed is told, on any goroutine, of a key whose reads have gained or lost a value.
	Changed func(key string)
	// Pending, if set, is called on any goroutine.
	Pending Pending
	// Retracted, if set, is given all of one key's lapsed values in a list, and returns a test for those that no page has.
	Retracted func(ofKey []segment.Value) func(*segment.Value) bool
}

// Aside is one node's part in keeping the lists.
type Aside struct {
	Options
	host host.Host
	name string
	fs   vfs.FS
	log  *slog.Logger
	node Node

	// These are safe for concurrent use.
	folder        *segment.Folder
	catalog       catalog
	own, released atomic.Pointer[ownList]
	pages         pages
	salt          atomic.Uint64
	made          sync.Map // of the drafts that this start has added, by id, until they are copied or [Aside.Kept] has said yes
	// awaited has the [List] of each draft that [Aside.Add] has named, by id, until the catalog is seen to owe it.
	awaited sync.Map
	// incomplete, if set, is why the node has values that are not yet in any list.
	incomplete atomic.Pointer[error]
	addedAt    atomic.Pointer[time.Time] // see [Aside.AddedSince]

	// needed is how many other depots must have a draft. If the lists spread, a small swarm has more Keepers than that.
	needed    int
	spreads   bool
	members   []Member
	awaySince map[string]time.Time
	// duties are the lists that this node holds, or has files of, in order. dutiesAsOf is the [Aside.version] that they follow.
	duties     []*duty
	dutiesAsOf uint64
	calls      []*call
	jobs       []job
	reviewAt   time.Time
	// announced has the segments that watchers need not be told of. It is nil until the first review.
	announced map[segment.ID]bool
	// doubtedAt is when somebody last wanted every holder asked afresh.
	doubtedAt time.Time
	// trouble is why the last segment that was fetched could not be stored.
	trouble error
	// wasCurrent says that the node has been current since it started, and fetched that it has then had all that was to be had.
	wasCurrent, fetched bool
	upkeep

	spares *spare.Spares
	// anySpares says that the catalog names some. orphanedSince has the lists of those that have no holder.
	anySpares     bool
	orphanedSince map[List]time.Time
}

// Open reads the disk's segments, and changes nothing. [Aside.Attach] must follow.
func Open(h host.Host, name string, disk vfs.FS, log *slog.Logger, o Options) (*Aside, error) {
	spreads := o.Keepers == 0
	o.KeepFor, o.Keepers = cmp.Or(o.KeepFor, DefaultKeepFor), cmp.Or(o.Keepers, defaultKeepers)
	o.Patience, o.Linger = cmp.Or(o.Patience, defaultPatience), cmp.Or(o.Linger, defaultLinger)
	a := &Aside{Options: o, needed: o.Keepers, spreads: spreads, host: h, name: name, fs: disk, log: log, awaySince: map[string]time.Time{}}
	a.catalog.init()
	var err error
	if a.folder, err = segment.Open(disk, name); err != nil {
		return nil, err
	}
	a.openSpares()
	a.agedAt = h.Now()
	a.formerName.Store(&a.folder.Last)
	a.isSeed = a.folder.IsSeed
	return a, nil
}

// Attach gives the lists their node, whose store needed [Aside.Applied] first.
func (a *Aside) Attach(node Node) {
	a.node, a.catalog.store = node, node.Store
	a.salt.Store(xxh3.HashString(node.Store.Writer().String()))
}

// Own is one of this depot's lists.
func (a *Aside) Own(reason string) List { return List{reason, a.name} }

// Superseded is this depot's list of values that lost to a later write.
func (a *Aside) Superseded() List { return List{api.ReasonSuperseded, a.name} }

// Add puts values in a list, which may be any depot's, and returns once they are in two files. It may reorder them.
// A value that is given twice is listed once. The caller must keep them elsewhere too, until [Aside.Kept].
// It is called off the loop.
func (a *Aside) Add(l List, values []segment.Value) error { return a.add(l, values, waiting, false) }

// AddEverywhere is [Aside.Add] for values that every depot has. They are not kept until every depot in touch has a copy.
func (a *Aside) AddEverywhere(l List, values []segment.Value) error {
	return a.add(l, values, waiting, true)
}

// AddUnshared is [Aside.Add] for superseded values that have never left this disk, and that the caller lets go at once.
// They count as unshared until another depot has them.
func (a *Aside) AddUnshared(l List, values []segment.Value) error {
	return a.add(l, values, unshared, false)
}

func (a *Aside) add(l List, values []segment.Value, st stage, everywhere bool) error {
	if err := a.prolongRetractions(l, values); err != nil {
		return err
	}
	if !everywhere && (l == a.Superseded() || l == a.Own(api.ReasonSpent)) {
		a.addedAt.Store(new(a.host.Now()))
	}
	for some := range segment.Split(values, segment.FullBytes) {
		e, err := a.write(l, segment.Content{Values: some}, st)
		if err != nil {
			return err
		}
		e.everywhere = everywhere
		a.made.Store(e.id, true)
		if err := a.catalog.change(l, a.holding(l).name(e)); err != nil {
			return errors.Join(err, a.folder.Remove(e.id)) // if the change takes effect after all, it names a draft that nobody has
		}
		if st == waiting {
			a.awaited.Store(e.id, l)
		} else if err := a.folder.Pin(e.id); err != nil {
			return err
		}
	}
	return nil
}

// prolongRetractions has those among some values, which hide themselves, outlast all that their list has.
func (a *Aside) prolongRetractions(l List, values []segment.Value) error {
	if l.Reason != api.ReasonLapsed || a.node.Retracted == nil {
		return nil
	}
	r, err := a.catalog.get(l)
	if err != nil {
		return err
	}
	longest := r.longestKeep()
	for i := range values {
		if v := &values[i]; a.node.Retracted([]segment.Value{*v})(v) {
			v.Keep = max(v.Keep, longest)
		}
	}
	return nil
}

// write stores a new segment, which the caller must then name.
func (a *Aside) write(l List, c segment.Content, st stage) (e entry, err error) {
	c.Owner, c.Salt = l.Owner, a.salt.Add(1)
	e = entryFor(c, st)
	s, err := a.folder.Put(c.Encode(), true)
	if err == nil {
		e.id = s.ID
	}
	return e, err
}

// entryFor leaves out the id.
func entryFor(c segment.Content, st stage) entry {
	e := entry{stage: st, values: len(c.Values), born: unborn}
	for i := range c.Values {
		e.hours = max(e.hours, segment.Hours(c.Values[i].Keep))
	}
	for _, t := range c.Tombstones {
		e.hours = max(e.hours, segment.Hours(t.Keep))
	}
	return e
}

// holding starts a change after which this node is among a list's holders.
func (a *Aside) holding(l List) change {
	if l.Owner == a.name {
		return change{}
	}
	return change{}.set(keeperField+a.name, "")
}

// Tick does what is due.
func (a *Aside) Tick() {
	now := a.host.Now()
	a.tendCalls()
	if len(a.jobs) > 0 || now.Before(a.reviewAt) {
		return
	}
	a.reviewAt = now.Add(reviewEvery)
	if state := a.node.State(); state == api.StateJoining || state == api.StateRejoining {
		return // its link has more urgent work, and its catalog is out of date
	} else if !a.catalog.isStale() {
		a.review(state)
	} else {
		a.run("read the catalog of values kept aside", a.catalog.refreshAll, func(err error) {
			if err == nil && a.node.State() == state {
				a.review(state)
			}
		})
	}
}

func (a *Aside) review(state string) {
	current := state == api.StateCurrent
	if a.noteDuties(); len(a.duties) > 0 || a.anySpares {
		a.noteMembers()
	}
	a.noteFetched(current)
	a.noteHours()
	a.noteOwed()
	a.announce()
	for _, d := range a.duties {
		if len(a.members) > 0 {
			a.tend(d, current)
		}
	}
	a.tendFolder(current)
	if !a.node.IsLeaf {
		a.tendSpares(current)
	}
}

// version changes whenever the catalog or the folder does. It may be called on any goroutine.
func (a *Aside) version() uint64 { return a.catalog.version.Load() + a.folder.Changes.Load() }

// job is work for the disk. One runs at a time, and no decision is made until all have ended.
type job struct {
	what string
	work func(context.Context) error
	done func(error)
}

func (a *Aside) run(what string, work func(context.Context) error, done func(error)) {
	if a.jobs = append(a.jobs, job{what, work, done}); len(a.jobs) == 1 {
		a.startJob()
	}
}

func (a *Aside) startJob() {
	var err error
	j := a.jobs[0]
	a.host.Go(func(ctx context.Context) { err = j.work(ctx) }, func() {
		if now := a.host.Now(); err != nil {
			a.reviewAt = now.Add(retryAfter)
			if now.Sub(a.warnedAt) >= warnEvery {
				a.warnedAt = now
				a.log.Warn("could not "+j.what+"; will try again", "error", err)
			}
		}
		if j.done != nil {
			j.done(err)
		}
		if a.jobs = a.jobs[1:]; len(a.jobs) > 0 {
			a.startJob()
		}
	})
}

func (a *Aside) noteMembers() {
	a.members, a.membersAt = a.node.Members(), a.host.Now()
	depots := 0
	for _, m := range a.members {
		if !m.Removed {
			depots++
		}
		if _, known := a.awaySince[m.Name]; m.InTouch || m.Name == a.name {
			delete(a.awaySince, m.Name)
		} else if !known {
			a.awaySince[m.Name] = a.host.Now()
		}
	}
	if a.Keepers = a.needed; a.spreads && depots <= smallSwarm {
		a.Keepers = max(a.needed, depots-1)
	}
}

// member returns one with no name if there is none.
func (a *Aside) member(name string) Member {
	if i, found := slices.BinarySearchFunc(a.members, name, func(m Member, name string) int { return cmp.Compare(m.Name, name) }); found {
		return a.members[i]
	}
	return Member{}
}

// canAsk reports whether another depot is in touch.
func (a *Aside) canAsk(name string) bool {
	m := a.member(name)
	return name != a.name && m.InTouch && !m.Removed
}

// isAlone reports that there is no other depot to which anything could be copied.
func (a *Aside) isAlone() bool {
	return len(a.members) > 0 && !slices.ContainsFunc(a.members, func(m Member) bool { return m.Name != a.name && !m.Removed })
}
