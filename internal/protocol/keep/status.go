package keep

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// Why a blob is not here.
var (
	ErrFetching = errors.New("it is being fetched")
	ErrNoHolder = errors.New("no site that has it is in touch")
	ErrLost     = errors.New("no site has a sound copy")
	ErrErased   = errors.New("it has been erased")
	ErrNoBudget = errors.New("this month's budget is spent")
	ErrNoRoom   = errors.New("the cache is full of others that clients wait for")
)

const (
	// A fetch is tried again for wantLasts after a client last asked. The copy then stays until it is read, or for grace.
	wantLasts, grace = time.Hour, 15 * time.Second
	maxWanted        = 4096
	// A blob is overdue once it has lacked a keeper for overdueAfter, or if it is new, once none has been fetching it for newOverdueAfter.
	overdueAfter, newOverdueAfter = 10 * time.Second, time.Minute
)

// want is clients' wish for a blob.
type want struct {
	until   time.Time
	waiters []waiter
	failure error // of the last round
	// used is [blob.Copy.Used] as it was when the copy came, or zero until then.
	used uint64
}

type waiter struct {
	until time.Time
	done  func(error)
}

// Want has a blob fetched. It calls done, perhaps at once, with nil if the folder has it within the wait, or else with why not.
func (k *Keep) Want(b blob.Blob, wait time.Duration, done func(error)) {
	k.use()
	k.takeDamage()
	id, now := blob.IDOf(b.Name), k.host.Now()
	e, c := k.entries[id], k.cfg.Folder.Get(id)
	switch {
	case c.Has(blob.Kept|blob.Cached) && !c.Damaged:
		done(nil)
		return
	case c.Pending || !c.IsAdopted(): // it will soon have an entry
		done(ErrFetching)
		return
	case k.cfg.Budget != nil && k.cfg.Budget.LeftBytes() == 0:
		done(ErrNoBudget)
		return
	case (e == nil || e.want == nil) && !k.hasRoomToWant(b):
		done(ErrNoRoom)
		return
	case e == nil:
		e = k.entryFor(b)
		k.Touch(b.Name) // it may have been erased since the client's view
	}
	if e.want == nil {
		e.want, k.wanted = new(want), append(k.wanted, e)
	}
	e.want.used, e.want.until, e.want.waiters = 0, now.Add(wantLasts), append(e.want.waiters, waiter{now.Add(wait), done})
	k.review(e)
	if g := k.groupFor(e.Origin, toRead); g.pause > time.Second {
		g.pause, g.dueAt = time.Second, g.restAt.Add(time.Second)
	}
	k.startRounds()
}

// hasRoomToWant first gives up the blobs that are not coming, and for which nobody waits.
func (k *Keep) hasRoomToWant(b blob.Blob) bool {
	var bytes int64
	var active int
	for _, e := range k.wanted {
		if e.fetch != nil || len(e.want.waiters) > 0 {
			bytes, active = bytes+e.Size, active+1
		} else if len(k.wanted) >= maxWanted {
			e.want.until = time.Time{}
		}
	}
	return active == 0 || active < maxWanted && bytes+b.Size <= cmp.Or(k.cfg.CacheBytes, DefaultCacheBytes)
}

// tell answers those who wait for an entry.
func (k *Keep) tell(e *entry, outcome error) {
	if e.want == nil {
		return
	}
	waiters := e.want.waiters
	if e.want.waiters, e.want.failure = nil, outcome; outcome == nil || e.isGone {
		e.want.used = k.copyOf(e).Used
		if soon := k.host.Now().Add(grace); soon.Before(e.want.until) {
			e.want.until = soon
		}
	}
	for _, w := range waiters {
		w.done(outcome)
	}
}

// noteFailure follows a round that has left no fetch running.
func (k *Keep) noteFailure(e *entry, t *tally) {
	switch {
	case t.taking > 0 || errors.Is(t.failure, errBusy):
		e.want.failure = nil
	case t.failure != nil:
		k.tell(e, t.failure)
	case t.hasSource: // its fetch has ended before the round, as when a leaf's budget puts it off
		e.want.failure = nil
	case t.isInDoubt:
		k.tell(e, ErrNoHolder)
	default:
		k.tell(e, ErrLost)
	}
}

func (k *Keep) tendWants() {
	now := k.host.Now()
	k.wanted = slices.DeleteFunc(k.wanted, func(e *entry) bool {
		if e.fetch != nil {
			e.want.failure = nil
		}
		e.want.waiters = slices.DeleteFunc(e.want.waiters, func(w waiter) bool {
			isOver := !now.Before(w.until)
			if isOver {
				w.done(cmp.Or(e.want.failure, ErrFetching))
			}
			return isOver
		})
		if isRead := e.want.used != 0 && e.want.used != k.copyOf(e).Used; len(e.want.waiters) == 0 && (isRead || now.After(e.want.until)) {
			e.want, k.cacheGrew = nil, true
		}
		return e.want == nil
	})
}

// Progress is how many of a blob's bytes a fetch has brought.
func (k *Keep) Progress(name string) int64 {
	if e := k.entries[blob.IDOf(name)]; e != nil && e.fetch != nil {
		return e.fetch.written
	}
	return 0
}

// IsCopied reports that a keeper other than this node has had a blob that was created here, or that it has been erased.
func (k *Keep) IsCopied(name string) bool {
	id := blob.IDOf(name)
	if e := k.entries[id]; e != nil && e.keeps {
		return e.vouched > 0
	}
	return !k.cfg.Folder.Get(id).Has(blob.Kept | blob.Mirror)
}

// IsShared is [Keep.IsCopied] for as many keepers as there should be.
func (k *Keep) IsShared(name string) bool {
	if e := k.entries[blob.IDOf(name)]; e != nil && e.keeps {
		return e.safeAt > 0
	}
	return k.IsCopied(name)
}

// Lost names the blobs that [Stats.Lost] counts.
func (k *Keep) Lost() []string {
	return k.Stats().lost
}

// Confirm starts an audit, unless its last is unfinished, since that may take longer than a caller waits.
// Its result reports whether enough keepers have since had every blob that this node holds now.
func (k *Keep) Confirm() (isDone func() bool) {
	if !k.isConfirming {
		k.Audit()
	}
	k.isConfirming = true
	audit, left, isKnown := k.audits, slices.Clone(k.inOrder), k.hasEntriesForAll()
	return func() bool {
		if !isKnown { // as just after a start or an upload
			left, isKnown = slices.Clone(k.inOrder), k.hasEntriesForAll()
		}
		for len(left) > 0 && (left[0].safeAt >= audit || !left[0].keeps || !k.copyOf(left[0]).Has(blob.Whole)) {
			left = left[1:]
		}
		k.isConfirming = k.isConfirming && len(left) > 0
		return isKnown && len(left) == 0
	}
}

// hasEntriesForAll is false while the disk may have the only copy of a blob that the catalog has yet to show.
func (k *Keep) hasEntriesForAll() bool {
	for id, c := range k.cfg.Folder.Copies() {
		if k.entries[id] == nil && !c.Pending && (c.Has(blob.Mirror) || c.Has(blob.Kept) && !k.hasLooked) {
			return false
		}
	}
	return true
}

// IsUsed reports that the swarm is known to have had blobs. Any goroutine may call it.
func (k *Keep) IsUsed() bool { return k.isUsed.Load() }

// IsKeeper goes by the roster.
func (k *Keep) IsKeeper() bool { return k.swarm.isKeeper }

// HasKept reports that the node has held a blob as a keeper since it started.
func (k *Keep) HasKept() bool { return k.hasKept }

// Stats is the node's figures.
type Stats struct {
	Keepers []string
	// Held counts the blobs that the disk has for good, and Cached the others.
	Held, Cached int
	CachedBytes  int64
	// Unshared counts those of the first that too few keepers are known to have. Short counts those of them that are overdue at a keeper.
	Unshared, Short int
	// Awaited counts those that this node should hold and does not, and Lost those of them that no site has.
	Awaited, Lost int
	Fetching      int
	// Examples names one that is short, and one that is lost.
	ShortExample, LostExample string
	lost                      []string

	// These count from the start.
	Fetched, Erased, Damaged int
	FetchedBytes, SentBytes  int64
}

// Stats takes time in proportion to the entries that wait for something.
func (k *Keep) Stats() Stats {
	s, now := k.stats, k.host.Now()
	for _, keeper := range k.swarm.keepers {
		s.Keepers = append(s.Keepers, keeper.Name)
	}
	for _, p := range k.peers {
		s.Fetching += len(p.fetches)
		for _, f := range p.fetches {
			if f.keeps {
				s.noteAwaited(f.entry)
			}
		}
	}
	for _, g := range k.groups {
		waiting := slices.Concat(g.fresh, g.again)
		for _, r := range g.running {
			for _, t := range r.tallies {
				waiting = append(waiting, t.entry)
			}
		}
		for _, e := range waiting {
			k.countIn(&s, e, g.purpose, now)
		}
	}
	copies, mirrored := k.cfg.Folder.Count()
	if s.Held, s.Cached, s.CachedBytes = len(k.entries)-len(k.loose)-s.Awaited, len(k.loose), k.cacheBytes; !k.hasLooked {
		mirrored = copies
	}
	s.Unshared = max(s.Unshared, mirrored)
	return s
}

func (k *Keep) countIn(s *Stats, e *entry, why purpose, now time.Time) {
	switch {
	case e.isGone || !e.keeps || e.fetch != nil:
	case why == toShare && k.holds(e) && e.safeAt < k.audits:
		s.Unshared++
		patience := overdueAfter
		if e.isNew {
			patience = newOverdueAfter
		}
		if k.swarm.isKeeper && !e.shortSince.IsZero() && now.Sub(e.shortSince) > patience {
			s.Short, s.ShortExample = s.Short+1, e.Name
		}
	case why == toMend && !k.holds(e):
		s.noteAwaited(e)
	}
}

func (s *Stats) noteAwaited(e *entry) {
	if s.Awaited++; e.isLost {
		s.Lost, s.LostExample, s.lost = s.Lost+1, e.Name, append(s.lost, e.Name)
	}
}
