package keep

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// purpose is why a node asks others about a blob.
type purpose uint8

const (
	toShare purpose = 1 << iota // it holds it, and enough keepers must
	toMend                      // it should hold it, and does not
	toRead                      // a client wants it
)

const (
	// maxRounds are under way at once.
	maxRounds = 64
	askFor    = 10 * time.Second
	// The pause between a group's rounds starts at firstPause and doubles, up to a bound that depends on what it waits for.
	firstPause, takingPause, stuckPause, mendPause = 20 * time.Millisecond, 10 * time.Second, 30 * time.Second, 10 * time.Minute
	// offerAwaited is how long a keeper waits to be offered a blob before it goes looking.
	offerAwaited = 20 * time.Second
	// A round that asks again ends at repeatBytes of blobs, if it has leastRepeats. That keeps the link full until the next.
	repeatBytes, leastRepeats = 32 << 20, 4
)

// group is the entries that wait for a round, with one origin and so one order of keepers.
type group struct {
	groupKey
	// fresh have had no round, and again have.
	fresh, again []*entry
	running      []*round
	pause        time.Duration
	// again may not be asked about before dueAt, nor be hurried to before restAt.
	dueAt, restAt time.Time
}

type groupKey struct {
	origin  string
	purpose purpose
}

func (k *Keep) groupFor(origin string, why purpose) *group {
	key := groupKey{origin, why}
	if k.groupOf[key] == nil {
		k.groupOf[key] = &group{groupKey: key}
		k.groups = append(k.groups, k.groupOf[key])
	}
	return k.groupOf[key]
}

func (k *Keep) enqueue(e *entry, why purpose, atOnce bool) {
	if e.queued&why != 0 {
		return
	}
	e.queued |= why
	g := k.groupFor(e.Origin, why)
	if atOnce {
		g.fresh = append(g.fresh, e)
		return
	} else if len(g.again) == 0 {
		g.pause, g.dueAt = offerAwaited, k.host.Now().Add(offerAwaited)
	}
	g.again = append(g.again, e)
}

// review queues an entry for whatever it now needs.
func (k *Keep) review(e *entry) {
	if e.isGone || e.fetch != nil {
		return
	}
	if k.holds(e) {
		k.enqueue(e, toShare, true)
	} else if e.keeps {
		k.enqueue(e, toMend, k.copyOf(e).Has(blob.Whole))
	}
	if e.want != nil && k.isSound(e) {
		k.tell(e, nil)
	} else if e.want != nil {
		k.enqueue(e, toRead, true)
	}
}

// Audit has the keepers asked afresh about every blob that this node holds.
func (k *Keep) Audit() {
	k.audits++
	for _, e := range k.inOrder {
		k.review(e)
	}
	k.hurryAll()
}

func (k *Keep) hurry(g *group) { g.pause, g.dueAt = 0, g.restAt }

func (k *Keep) hurryAll() {
	for _, g := range k.groups {
		k.hurry(g)
	}
	for _, p := range k.peers {
		p.downUntil = time.Time{}
	}
}

// needs reports that an entry still belongs in a group.
func (k *Keep) needs(e *entry, why purpose) bool {
	switch {
	case e.isGone || e.fetch != nil:
		return false
	case why == toShare:
		return k.holds(e)
	case why == toRead:
		return e.want != nil && !k.isSound(e)
	}
	if e.keeps && !k.copyOf(e).Has(blob.Whole) && !k.swarm.isFirstFor(e.Origin) {
		k.setKeeps(e, false)
	}
	return e.keeps && !k.holds(e)
}

func (k *Keep) startRounds() {
	k.groups = slices.DeleteFunc(k.groups, func(g *group) bool {
		if len(g.fresh)+len(g.again)+len(g.running) == 0 {
			delete(k.groupOf, g.groupKey)
		}
		return k.groupOf[g.groupKey] == nil
	})
	now := k.host.Now()
	for _, g := range slices.Clone(k.groups) {
		switch isRead := g.purpose == toRead; {
		case !isRead && (k.cfg.IsBusy() || k.rounds >= maxRounds || !k.affordsRound(g)):
		case len(g.fresh) > 0 && (len(g.running) == 0 || isRead && len(g.running) < maxRounds):
			k.startRound(g, &g.fresh)
		case len(g.again) > 0 && len(g.running) == 0 && !now.Before(g.dueAt):
			k.startRound(g, &g.again)
		}
	}
}

// round asks some sites in turn about some blobs, each until it has its answer.
type round struct {
	*group
	tallies []*tally
	sites   []string // still to ask
	walkers int
	audits  int
	began   time.Time
}

// tally is what a round has heard of one blob.
type tally struct {
	*entry
	// These count keepers. isPassed says that this node was among those that had their turn.
	keeping, taking  int
	isPassed, isDone bool
	// isInDoubt says that a site which may have it has not said.
	isInDoubt bool
	// hasSource says that one has it, and failure why no fetch could start from there.
	hasSource bool
	failure   error
}

func (k *Keep) startRound(g *group, from *[]*entry) {
	r := &round{group: g, sites: slices.Clone(k.swarm.orderFor(g.origin)), walkers: 1, audits: k.audits, began: k.host.Now()}
	var namesBytes, bytes int64
	for len(*from) > 0 && len(r.tallies) < maxNames && namesBytes < maxNamesBytes {
		if g.purpose == toShare && from == &g.again && bytes >= repeatBytes && len(r.tallies) >= leastRepeats {
			break
		}
		e := (*from)[0]
		if *from = (*from)[1:]; k.needs(e, g.purpose) {
			r.tallies = append(r.tallies, &tally{entry: e})
			namesBytes, bytes = namesBytes+int64(len(e.Name)), bytes+e.Size
		} else {
			e.queued &^= g.purpose
		}
	}
	if g.purpose != toShare {
		r.sites = k.sourcesFor(r.sites, g.origin)
	}
	if g.purpose == toRead { // a client must not wait for one site that has died
		r.walkers++
	}
	g.running, k.rounds = append(g.running, r), k.rounds+1
	for range r.walkers {
		k.walk(r)
	}
}

// sourcesFor lists every site that may have a blob, but for those that only ever cached it.
func (k *Keep) sourcesFor(keepers []string, origin string) (sites []string) {
	for _, name := range slices.Concat([]string{k.cfg.Name}, keepers, k.swarm.others, []string{origin}) {
		if !slices.Contains(sites, name) && !k.cfg.Site(name).Removed {
			sites = append(sites, name)
		}
	}
	return sites
}

// walk asks the next site.
func (k *Keep) walk(r *round) {
	open := slices.DeleteFunc(slices.Clone(r.tallies), func(t *tally) bool { return t.isDone || !k.needs(t.entry, r.purpose) })
	if len(open) == 0 || len(r.sites) == 0 {
		if r.walkers--; r.walkers == 0 {
			k.endRound(r)
		}
		return
	}
	site, q := r.sites[0], request{kind: askHas, from: k.cfg.Name}
	if r.sites = r.sites[1:]; site == k.cfg.Name {
		for _, t := range open {
			if t.isPassed = true; r.purpose != toShare && k.copyOf(t.entry).Has(blob.Whole) {
				k.hear(r, t, site, cached)
			}
			t.isDone = t.isDone || r.purpose == toShare && t.keeping+t.taking+1 >= Copies
		}
		k.walk(r)
		return
	}
	for _, t := range open { // a site that is no keeper sends its bytes only once
		q.names = append(q.names, t.Name)
		q.offered = append(q.offered, r.purpose == toShare && (k.swarm.isKeeper || t.vouched == 0))
	}
	k.call(k.peer(site), q, askFor, func(states string, _ error) {
		for i, t := range open {
			if len(states) == len(open) {
				k.hear(r, t, site, states[i])
			} else {
				k.hear(r, t, site, unsure)
			}
		}
		k.walk(r)
	})
}

func (k *Keep) hear(r *round, t *tally, site string, s state) {
	if s == taking {
		t.taking++
	}
	if r.purpose == toShare {
		if s == keeps {
			t.keeping++
			t.vouched = max(t.vouched, t.keeping)
		}
		t.isDone = t.keeping+t.taking+count(t.isPassed) >= Copies || t.taking > 0 && !k.swarm.isKeeper
		return
	}
	switch {
	case s == lacks || t.isDone || !k.needs(t.entry, r.purpose):
	case s == taking && !k.copyOf(t.entry).Has(blob.Whole): // its origin should not have to send it twice
		t.isDone, t.isInDoubt = true, true
	case s >= taking || s == holds && r.purpose == toMend && !k.copyOf(t.entry).Has(blob.Whole): // it will be offered
		t.isInDoubt = true
	case !slices.Contains(t.spoilt, site):
		t.failure = k.startFetch(t.entry, site)
		t.isDone, t.isInDoubt, t.hasSource = true, true, true
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (k *Keep) endRound(r *round) {
	g, now := r.group, k.host.Now()
	g.running, k.rounds = slices.DeleteFunc(g.running, func(other *round) bool { return other == r }), k.rounds-1
	var moving []*entry
	var hasGained bool
	for _, t := range r.tallies {
		switch {
		case r.audits != k.audits && k.needs(t.entry, g.purpose): // what it has heard may be of a disk that has gone
			g.fresh = append(g.fresh, t.entry)
		case !k.needs(t.entry, g.purpose) || k.conclude(g.purpose, t):
			t.queued, hasGained = t.queued&^g.purpose, true
		case t.taking > 0:
			moving = append(moving, t.entry)
		default:
			g.again = append(g.again, t.entry)
		}
	}
	longest := stuckPause
	if len(moving) > 0 {
		g.again, longest = append(moving, g.again...), takingPause
	} else if g.purpose == toMend {
		longest = mendPause
	}
	if hasGained {
		g.pause = 0
	}
	// Long questions must take little of a thin link.
	g.restAt = now.Add(max(firstPause/2, now.Sub(r.began)*time.Duration(min(len(moving)/8, 4))))
	g.pause = min(max(g.pause+g.pause/2, firstPause), longest)
	g.dueAt = g.restAt.Add(g.pause - firstPause)
}

// conclude reports whether an entry needs no more rounds.
func (k *Keep) conclude(why purpose, t *tally) bool {
	e, now := t.entry, k.host.Now()
	if why != toShare {
		e.isLost, e.spoilt = !t.isInDoubt || e.isLost && t.hasSource, nil
		if why == toRead {
			k.noteFailure(e, t)
		}
		return false
	}
	e.vouched, k.hasKept = t.keeping, k.hasKept || k.swarm.isKeeper
	if t.keeping+count(k.swarm.isKeeper) < k.swarm.needed {
		if e.safeAt = 0; e.shortSince.IsZero() || e.isNew && t.taking > 0 {
			e.shortSince = now
		}
		return false
	}
	e.shortSince, e.isNew, e.safeAt = time.Time{}, false, k.audits
	switch folder := k.cfg.Folder; {
	case t.keeping >= Copies && !t.isPassed:
		k.setKeeps(e, false)
		k.change(e, func() error { return folder.Demote(e.id) })
	case t.keeping > 0 && k.copyOf(e).Forms != blob.Kept:
		k.change(e, func() error { return folder.Remove(e.id, blob.All&^blob.Kept) })
	}
	return !e.keeps || k.swarm.isFirstFor(e.Origin) || k.swarm.needed < Copies // or else this node may yet be able to let go
}
