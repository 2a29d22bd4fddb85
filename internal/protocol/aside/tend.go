package aside

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A list's holders are its owner, any heirs, and its keepers. The first of them that is in touch is its leader, which
// finds keepers, and says when a draft has enough copies. So does a node for the drafts that it has added itself.
// A keeper leaves only by its own decision, when it has heard that enough others have all that it has.

// duty is a list that this node holds, or has some files of.
type duty struct {
	*record
	reports map[string]*report // by depot
	// download is of the segment that is being fetched. It is kept after a failure, since any holder can go on with it.
	download *download
	fetching int       // segments
	fetchAt  time.Time // not before
	// awaitedAt is when [Aside.Kept] was last asked. That needs the word of every holder, where a keeper otherwise asks only the leader.
	awaitedAt time.Time
	tidying
	ageing
}

// report is what another holder has answered since it was last out of touch or restarted.
// The catalog cannot stand in for it, as that does not know of a disk that has just been replaced.
type report struct {
	run uint64
	// has answers the question that was put at askedAt. told is what this node had then.
	has, told map[segment.ID]bool
	askedAt   time.Time
	open      bool
	next      time.Time
	wait      time.Duration
	// stuckSince is when it was last seen to get further, if it lacks something. troubledSince is when it began to fail, if it does.
	stuckSince, troubledSince time.Time
	trouble                   string
}

// lacks reports that the holder has said so. It is false of a nil report.
func (r *report) lacks(id segment.ID) bool {
	if r == nil {
		return false
	}
	has, asked := r.has[id]
	return asked && !has
}

func (a *Aside) has(id segment.ID) bool { return a.folder.Get(id) != nil }

func (a *Aside) hasAny(r *record) bool {
	return slices.ContainsFunc(r.segments, func(e entry) bool { return a.has(e.id) })
}

func (a *Aside) noteDuties() {
	version := a.version()
	if version == a.dutiesAsOf {
		return
	}
	old := a.duties
	a.duties, a.dutiesAsOf = nil, version
	a.nameSpares()
	for _, r := range a.catalog.all() {
		if len(r.segments) == 0 || !a.holds(r) && !a.hasAny(r) {
			continue
		}
		d := &duty{reports: map[string]*report{}, tidying: tidying{purgeDue: map[bool]bool{}}}
		if i, found := slices.BinarySearchFunc(old, r, func(d *duty, r *record) int { return d.compare(r.List) }); found {
			d = old[i]
		}
		d.record = r
		a.duties = append(a.duties, d)
	}
}

func (a *Aside) dutyFor(l List) *duty {
	if i, found := slices.BinarySearchFunc(a.duties, l, func(d *duty, l List) int { return d.compare(l) }); found {
		return a.duties[i]
	}
	return nil
}

func (r *record) names(depot string) bool {
	return r.Owner == depot || slices.Contains(r.heirs, depot) || slices.Contains(r.keepers, depot)
}

// holds is false at a leaf, though that may have a list's files from a backup.
func (a *Aside) holds(r *record) bool { return !a.node.IsLeaf && r.names(a.name) }

// rank spreads the lists evenly over the depots.
func (l List) rank(depot string) uint64 { return xxh3.HashString(l.Owner + " " + depot) }

// holders returns, in order, those that are still members.
func (a *Aside) holders(r *record) (holders []string) {
	keepers := slices.SortedFunc(slices.Values(r.keepers), func(x, y string) int { return cmp.Compare(r.rank(x), r.rank(y)) })
	for _, name := range slices.Concat([]string{r.Owner}, r.heirs, keepers) {
		if !a.member(name).Removed && !slices.Contains(holders, name) {
			holders = append(holders, name)
		}
	}
	return holders
}

// inTouch returns the holders that can be asked, and this node if it is one.
func (a *Aside) inTouch(r *record) []string {
	return slices.DeleteFunc(a.holders(r), func(name string) bool { return name != a.name && !a.canAsk(name) })
}

// copies counts those of some depots that have said, when asked at or after a time, that they have a segment.
func (a *Aside) copies(d *duty, id segment.ID, depots []string, since time.Time) (count int) {
	for _, name := range depots {
		if r := d.reports[name]; r != nil && r.run == a.member(name).Run && r.has[id] && !r.askedAt.Before(since) {
			count++
		}
	}
	return count
}

// isKept reports that enough other depots have a segment, or else all that are in touch.
// Only superseded values wait for a depot that is failing, since they can stay in their documents.
func (a *Aside) isKept(d *duty, id segment.ID) bool {
	wanted := 0
	for i := 0; i < len(a.members) && wanted < a.needed; i++ {
		if m := a.members[i]; m.InTouch && !m.Removed && m.Name != a.name && (d.Reason == api.ReasonSuperseded || !a.isFailing(d.reports[m.Name])) {
			wanted++
		}
	}
	return a.isAlone() || a.copies(d, id, a.inTouch(d.record), time.Time{}) >= max(wanted, 1)
}

// Kept reports whether all that this disk has of a list is on enough others, and the catalog says that the list must have it.
// Whoever has added values may then let go of them.
func (a *Aside) Kept(l List) bool {
	a.noteDuties()
	d := a.dutyFor(l)
	if d != nil {
		d.awaitedAt = a.host.Now()
	}
	if a.isAlone() { // a second depot may have joined since the last review
		a.noteMembers()
	}
	if len(a.forgotten(l)) > 0 {
		return false
	}
	if d == nil {
		return !a.catalog.isStale()
	}
	isUnkept := func(e entry) bool {
		if !a.has(e.id) {
			return a.wasMade(e.id) // damage has taken it
		}
		return e.stage != merged && !(e.isOwed() && a.isKept(d, e.id))
	}
	if slices.ContainsFunc(d.segments, isUnkept) {
		return false
	}
	for _, e := range d.segments {
		a.made.Delete(e.id)
	}
	return true
}

func (a *Aside) wasMade(id segment.ID) bool {
	_, made := a.made.Load(id)
	return made
}

// Lost reports, once, that damage has taken values that were added to a list, or their name in the catalog, before they were kept. They must be added again.
func (a *Aside) Lost(l List) (lost bool) {
	for _, e := range a.catalog.cached(l).segments {
		if a.wasMade(e.id) && !a.has(e.id) {
			a.made.Delete(e.id)
			a.awaited.Delete(e.id)
			lost = true
		}
	}
	for _, id := range a.forgotten(l) {
		a.awaited.Delete(id)
		lost = true
	}
	return lost
}

// forgotten returns the drafts that left a list's catalog before they were seen to be owed. Damage can take the change that
// named one, and nobody would then copy it. Or it has been merged meanwhile, and to add its values again does no harm.
func (a *Aside) forgotten(l List) (ids []segment.ID) {
	for id, list := range a.awaited.Range {
		if list != l {
			continue
		}
		if _, named := a.catalog.cached(l).find(id.(segment.ID)); !named {
			ids = append(ids, id.(segment.ID))
		}
	}
	return ids
}

func (a *Aside) noteOwed() {
	for id, list := range a.awaited.Range {
		if e, _ := a.catalog.cached(list.(List)).find(id.(segment.ID)); e.isOwed() {
			a.awaited.Delete(id)
		}
	}
}

// tend takes the next steps for one list. It makes at most one change to the catalog, since each goes by the record as it is now.
func (a *Aside) tend(d *duty, current bool) {
	present := a.inTouch(d.record)
	at := slices.Index(present, a.name)
	adding := slices.ContainsFunc(d.segments, func(e entry) bool { return a.wasMade(e.id) })
	a.probeAll(d, present, at == 0 || adding || at < 0 || at > a.Keepers || a.host.Now().Sub(d.awaitedAt) < a.Patience)
	if at >= 0 {
		a.fetchNext(d, present)
	}
	ch := change{}
	switch {
	case at < 0:
		if current && !a.member(a.name).Removed {
			a.handOver(d, present, ch)
		}
	case at == 0 || adding:
		a.appoint(d, present, ch)
		a.promote(d, ch)
		a.dismissStandbys(d, ch)
	case current && at > a.Keepers && slices.Contains(d.keepers, a.name) && !slices.Contains(d.heirs, a.name) && a.isSpare(d, present[:at]):
		ch[keeperField+a.name] = nil
	}
	if l := d.List; len(ch) > 0 {
		a.run("change the catalog of values kept aside", func(context.Context) error { return a.catalog.change(l, ch) }, nil)
	} else if at == 0 && (d.Owner == a.name || a.member(d.Owner).Removed) {
		a.tidy(d, current)
		a.lookForOld(d)
	} else {
		d.someAreOld, d.lookedAge = false, 0 // it is another depot's to say
	}
}

// isSpare reports that enough of some holders have all that this disk has of a list.
func (a *Aside) isSpare(d *duty, others []string) bool {
	return !slices.ContainsFunc(d.segments, func(e entry) bool {
		return a.has(e.id) && a.copies(d, e.id, others, a.host.Now().Add(-a.Patience)) <= a.Keepers
	})
}

// handOver is for a node that has files of a list that it does not hold: it has been a keeper, or they came with a backup.
// It deletes them if they are spare, and becomes a keeper if it has any that no holder in touch has.
func (a *Aside) handOver(d *duty, present []string, ch change) {
	spare := a.isSpare(d, present)
	for _, e := range d.segments {
		switch {
		case !a.has(e.id):
		case spare:
			a.run("delete a spare copy of values kept aside", func(context.Context) error { return a.folder.Remove(e.id) }, nil)
		case !slices.ContainsFunc(present, func(name string) bool { return !d.reports[name].lacks(e.id) }):
			ch.set(keeperField+a.name, "")
		}
	}
}

// isFailing reports that a holder which is in touch should no longer be counted on.
func (a *Aside) isFailing(r *report) bool {
	over := func(since time.Time, limit time.Duration) bool {
		return !since.IsZero() && a.host.Now().Sub(since) >= limit
	}
	return r != nil && (over(r.troubledSince, a.Patience) || over(r.stuckSince, slowPatiences*a.Patience))
}

// appoint finds keepers until there are enough, and strikes off those that have been removed.
func (a *Aside) appoint(d *duty, present []string, ch change) {
	now := a.host.Now()
	patience := a.Patience
	if len(present) == 1 {
		patience = min(patience, lonePatience)
		// Values that are waiting for their first copy do not wait for a holder that is away, and nor does an operator.
		if now.Sub(a.doubtedAt) < a.Patience || slices.ContainsFunc(d.segments, func(e entry) bool { return !e.isOwed() && a.has(e.id) }) {
			patience = 0
		}
	}
	wanted := a.Keepers + 1
	for _, name := range a.holders(d.record) {
		since, away := a.awaySince[name]
		if slices.Contains(present, name) && !a.isFailing(d.reports[name]) || away && now.Sub(since) < patience {
			wanted--
		}
	}
	for _, name := range d.keepers {
		if a.member(name).Removed {
			ch[keeperField+name] = nil
		}
	}
	if wanted <= 0 || !a.hasAny(d.record) {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(a.members), func(m Member) bool { return !a.canAsk(m.Name) || d.names(m.Name) })
	cost := func(m Member) uint64 {
		if m.Near {
			return d.rank(m.Name) >> 1
		}
		return d.rank(m.Name) | 1<<63
	}
	slices.SortStableFunc(candidates, func(x, y Member) int { return cmp.Compare(cost(x), cost(y)) })
	for _, m := range candidates[:min(wanted, len(candidates))] {
		ch.set(keeperField+m.Name, "")
	}
}

// promote makes the drafts that have enough copies part of what the list must have.
func (a *Aside) promote(d *duty, ch change) {
	for _, e := range d.segments {
		if e.stage == merged || !a.has(e.id) {
			continue
		}
		kept := a.isKept(d, e.id) && (e.isOwed() || a.hasSpread(e))
		if e.stage != owed && (kept || e.stage == unshared && a.copies(d, e.id, a.inTouch(d.record), time.Time{}) > 0) {
			e.stage = owed
			ch.name(e)
		} else if kept && !a.isAlone() { // or else it has no copy, and others may join before its values are let go
			a.made.Delete(e.id)
		}
	}
}
