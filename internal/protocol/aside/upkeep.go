package aside

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// upkeep is the care of the folder.
type upkeep struct {
	agedAt, scrubAt, checkedAt, warnedAt, membersAt time.Time
	// unnamedSince has the files that the catalog does not name, as of the [Aside.version] namedAsOf.
	unnamedSince map[segment.ID]time.Time
	namedAsOf    uint64
	// formerName is the depot that the folder says it belongs to.
	formerName atomic.Pointer[string]
	// isSeed says that it came from a backup, and that [Aside.inherit] has yet to settle whose it is.
	isSeed bool
}

// noteHours counts running time on the steady clock, so that a wrong wall clock makes no value leave.
// A node that has not been current since it started may be an old disk, which does not know its lists' ages.
func (a *Aside) noteHours() {
	if now := a.host.Now(); now.Sub(a.agedAt) >= time.Hour {
		a.agedAt = now
		a.Age(1)
	}
}

// Age has the lists that this node looks after grow older by some hours.
func (a *Aside) Age(hours int64) {
	a.noteDuties()
	for _, d := range a.duties {
		if a.wasCurrent && (d.Owner == a.name || a.member(d.Owner).Removed && slices.Index(a.inTouch(d.record), a.name) == 0) {
			d.hoursDue += hours
		}
	}
}

// HasAged reports that the catalog has all the hours that have been counted.
func (a *Aside) HasAged() bool {
	return !slices.ContainsFunc(a.duties, func(d *duty) bool { return d.hoursDue > 0 })
}

func (a *Aside) tendFolder(current bool) {
	now := a.host.Now()
	all, doubted := a.folder.List()
	if !now.Before(a.scrubAt) {
		bytes := 0
		for _, id := range all {
			if s := a.folder.Get(id); s != nil && !a.scrubAt.IsZero() { // they were all read at the start
				bytes += s.Bytes
				a.folder.Doubt(id)
			}
		}
		a.scrubAt = now.Add(min(max(a.Patience, time.Duration(bytes/scrubBytesPerSec)*time.Second), time.Hour))
	}
	retry := now.Sub(a.checkedAt) >= min(a.Patience, lackingProbeEvery)
	if doubted = slices.DeleteFunc(doubted, func(id segment.ID) bool { return !retry && !a.has(id) }); retry {
		a.checkedAt = now
	}
	if len(doubted) > 0 { // a few at a time, since nothing is copied meanwhile
		a.host.Rand().Shuffle(len(doubted), func(i, j int) { doubted[i], doubted[j] = doubted[j], doubted[i] })
		a.run("mend a file of values kept aside", func(context.Context) (err error) {
			for _, id := range doubted[:min(len(doubted), checkAtOnce)] {
				err = errors.Join(err, a.folder.Check(id))
			}
			return err
		}, nil)
	}
	if current {
		a.tendPins()
		a.sweep(all)
	}
	if former := *a.formerName.Load(); former != "" && (former != a.name || a.isSeed) {
		a.inherit(current)
	}
}

// sweep deletes the files that the catalog has not named for a while. A file's name always reaches a node before the
// file does, or is written by the node that makes it. So one that a current node finds unnamed has been let go, however old the disk is.
// The exception is a name that damage has taken: see [Aside.tendPins].
func (a *Aside) sweep(all []segment.ID) {
	now := a.host.Now()
	// It goes by the duties. A job that this review has begun may already have changed the catalog.
	if version := a.dutiesAsOf; version != a.namedAsOf || len(all) == 0 {
		since := map[segment.ID]time.Time{}
		for _, id := range all {
			if since[id] = a.unnamedSince[id]; since[id].IsZero() {
				since[id] = now
			}
		}
		for _, d := range a.duties {
			for _, e := range d.segments {
				delete(since, e.id)
			}
		}
		for _, r := range a.catalog.all() {
			for _, id := range r.standby {
				delete(since, id)
			}
		}
		for _, id := range a.folder.Pinned() {
			if a.has(id) {
				delete(since, id)
			}
		}
		a.unnamedSince, a.namedAsOf = since, version
	}
	due := slices.DeleteFunc(slices.SortedFunc(maps.Keys(a.unnamedSince), segment.ID.Compare), func(id segment.ID) bool { return now.Sub(a.unnamedSince[id]) < a.Linger })
	if len(due) == 0 {
		return
	}
	a.namedAsOf = 0
	a.run("delete old files of values kept aside", func(ctx context.Context) error {
		a.catalog.invalidate("") // so that nothing is deleted on the word of a cache
		err := a.catalog.refreshAll(ctx)
		records := a.catalog.all()
		for _, id := range due {
			// A damaged file of a list that this node does not hold is among the due, though it is named.
			named := a.has(id) && slices.ContainsFunc(records, func(r *record) bool { _, found := r.find(id); return found || slices.Contains(r.standby, id) })
			if a.made.Delete(id); err == nil && !named {
				err = a.folder.Remove(id)
			}
		}
		return err
	}, nil)
}

// inherit is for a folder that another depot has used. If that depot has been removed, this is it under a new name, and
// its reads go on showing those values. If it answers, the folder was only a copy of its own, and the roster may not say so yet.
// So it was if this depot has run on another folder before: it has been restored from the other's backup.
// A leaf may have run without a trace, so it inherits only the very folder on which a depot ran.
func (a *Aside) inherit(current bool) {
	former := *a.formerName.Load()
	a.noteMembers()
	var lists []List
	lives, isRemoved := false, a.member(former).Removed
	mayInherit := former != a.name && !(a.isSeed && a.node.IsLeaf)
	for _, r := range a.catalog.all() {
		// Its keepers may have rewritten a removed depot's list, so that the folder has none of it.
		if d := a.dutyFor(r.List); mayInherit && (r.Owner == former || slices.Contains(r.heirs, former)) && (d != nil || len(r.segments) > 0 && (isRemoved || !current)) {
			lists, lives = append(lists, r.List), lives || d != nil && d.reports[former] != nil && d.reports[former].has != nil
		}
	}
	if len(lists) > 0 && !lives && !(current && isRemoved) {
		return
	}
	a.run("note whose values the folder has", func(context.Context) (err error) {
		lives = lives || a.hasRunElsewhere()
		for i := 0; i < len(lists) && err == nil && !lives; i++ {
			err = a.catalog.change(lists[i], change{}.set(heirField+a.name, ""))
		}
		if err != nil {
			return err
		}
		return segment.SaveOwner(a.fs, a.name)
	}, func(err error) {
		if err == nil {
			a.formerName.Store(&a.name)
			a.isSeed = false
		}
	})
}

// hasRunElsewhere reports whether this depot has made changes on any other folder. It is called off the loop.
func (a *Aside) hasRunElsewhere() bool {
	st := a.node.Store
	here := slices.Concat(st.OwnWriters(), st.WritersSinceStart())
	for writer := range st.WrittenBy(st.Clock(), func(name string) bool { return name == a.name }) {
		if !slices.Contains(here, writer) {
			return true
		}
	}
	return false
}
