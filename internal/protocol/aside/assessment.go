package aside

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Assessment says which values this disk may be the only one to have, and which it lacks.
type Assessment struct {
	// Uncopied counts the values of this depot's own lists that no other disk is known ever to have had.
	Uncopied uint64
	// Unsafe names the depots whose lists this one has a part in, and that are not known to be on two disks.
	Unsafe []string
	// Fetching says that the node has just started, and that a depot in touch may have values that it should hold and lacks.
	Fetching bool
	Alarms   []api.Alarm
}

// Doubt has every holder asked afresh, and returns the time to give [Aside.Assessment] to go only by their new answers.
func (a *Aside) Doubt() time.Time {
	a.doubtedAt, a.reviewAt = a.host.Now().Add(time.Nanosecond), time.Time{}
	return a.doubtedAt
}

// Assessment goes by what other holders have said when asked at or after a time.
func (a *Aside) Assessment(since time.Time) (st Assessment) {
	current := a.node.State() == api.StateCurrent
	if !a.fetched && a.catalog.refreshAll(context.Background()) != nil {
		st.Unsafe, current = []string{a.name}, false
	}
	a.noteDuties()
	a.noteMembers()
	a.noteFetched(current)
	for _, d := range a.duties {
		a.assess(d, since, current, &st)
	}
	isLost := func(e entry) bool { return e.isOwed() && !a.spares.MayCome(e.id) }
	for _, r := range a.catalog.all() {
		if current && len(a.members) > 0 && a.dutyFor(r.List) == nil && len(a.holders(r)) == 0 && slices.ContainsFunc(r.segments, isLost) {
			st.Alarms = append(st.Alarms, r.lostAlarm())
		}
	}
	if former := *a.formerName.Load(); former != a.name && a.member(former).Removed && slices.ContainsFunc(a.catalog.all(), func(r *record) bool { return r.Owner == former && len(r.segments) > 0 }) {
		st.Unsafe = append(st.Unsafe, former) // until the catalog says that its lists are this depot's too
	}
	if why := a.incomplete.Load(); why != nil {
		st.Unsafe, st.Alarms = append(st.Unsafe, a.name), append(st.Alarms, api.Alarm{Code: api.AlarmListIncomplete, Text: (*why).Error()})
	} else if own := a.catalog.cached(a.Superseded()); len(a.catalog.uncarried(own)) > 0 {
		st.Alarms = append(st.Alarms, api.Alarmf(api.AlarmListIncomplete, "this disk lacks some of %s's superseded values: %s", a.name, own.uncarriedAlarm()))
	}
	if damage := a.folder.Damage(); damage != nil {
		st.Alarms = append(st.Alarms, api.Alarmf(api.AlarmDamageFound, "a list of superseded values was damaged on disk (%v). "+
			"It is mended from its second file, or from another depot. Check this depot's disk", damage))
	}
	st.Unsafe, st.Alarms = slices.Compact(slices.Sorted(slices.Values(st.Unsafe))), slices.Compact(st.Alarms)
	st.Fetching = !a.fetched && current
	return st
}

// Disks returns how many, this one included, are known to have every superseded or spent value that has left this depot's
// changes, or else most. Those that the list does not owe yet count as on one.
func (a *Aside) Disks(most int) int {
	if a.catalog.isUnread() {
		return 1
	}
	a.noteDuties()
	for _, l := range []List{a.Superseded(), a.Own(api.ReasonSpent)} {
		d := a.dutyFor(l)
		if d == nil {
			continue
		}
		for _, e := range d.segments {
			switch {
			case !a.has(e.id) || e.everywhere || e.stage == merged:
			case e.stage == unshared:
				return 1
			default: // it has had a second copy, or its values are with a fold's custodians
				most = min(most, max(2, 1+a.copies(d, e.id, a.inTouch(d.record), time.Time{})))
			}
		}
	}
	return most
}

// AddedSince reports whether any have been listed at or after a time, other than those that every depot keeps. It may be called on any goroutine.
func (a *Aside) AddedSince(t time.Time) bool {
	at := a.addedAt.Load()
	return at != nil && !at.Before(t)
}

func (a *Aside) noteFetched(current bool) {
	a.wasCurrent = a.wasCurrent || current
	a.fetched = a.fetched || current && (a.trouble != nil || !slices.ContainsFunc(a.duties, func(d *duty) bool {
		return a.holds(d.record) && slices.ContainsFunc(d.segments, func(e entry) bool {
			return e.isOwed() && !a.has(e.id) && slices.ContainsFunc(a.mayHave(d, e), a.canAsk)
		})
	}))
}

// mayHave returns the other holders that have not said that they lack a segment.
func (a *Aside) mayHave(d *duty, e entry) []string {
	return slices.DeleteFunc(a.holders(d.record), func(name string) bool { return name == a.name || d.reports[name].lacks(e.id) })
}

func (a *Aside) assess(d *duty, since time.Time, current bool, st *Assessment) {
	present, own := a.inTouch(d.record), d.Owner == a.name
	var alarm api.Alarm
	for _, e := range d.segments {
		others := a.mayHave(d, e)
		switch copied := a.copies(d, e.id, present, since) > 0; {
		case e.stage == merged:
		case !a.has(e.id):
			fetchable := slices.ContainsFunc(others, a.canAsk)
			if !e.isOwed() || !a.holds(d.record) {
				continue
			}
			if fetchable && (own || !a.fetched) {
				st.Unsafe = append(st.Unsafe, d.Owner)
			}
			if len(others) == 0 && a.spares.MayCome(e.id) {
				alarm = api.Alarmf(api.AlarmListIncomplete, "no holder has some of %s's %s values, so this depot is looking for a spare copy", d.Owner, d.Reason)
			} else if len(others) == 0 && current {
				st.Alarms = append(st.Alarms, d.lostAlarm())
			} else if len(others) > 0 && (own || !a.fetched || !fetchable) {
				alarm = api.Alarmf(api.AlarmListIncomplete, "this disk lacks some of %s's %s values, and has yet to get them from %s, which may have the only copy",
					d.Owner, d.Reason, strings.Join(others, " or "))
			}
		case a.isAlone():
		case !copied || own && e.stage == unshared:
			st.Unsafe = append(st.Unsafe, d.Owner)
			if own && !copied && (!e.isOwed() || len(others) == 0) {
				st.Uncopied += uint64(e.values)
			}
			if e.isOwed() && len(others) == 0 && len(d.reports) > 0 && alarm.Code == "" {
				alarm = api.Alarmf(api.AlarmListUncopied, "the second copy of %s's %s values has gone. Until it has been made again, this disk has the only one", d.Owner, d.Reason)
			}
		}
	}
	if alarm.Code != "" {
		st.Alarms = append(st.Alarms, alarm)
	}
	if d.someAreOld {
		st.Alarms = append(st.Alarms, a.ageingAlarm(d.List))
	}
	for _, name := range present {
		if r := d.reports[name]; own && a.isFailing(r) && !a.Kept(d.List) {
			st.Alarms = append(st.Alarms, api.Alarmf(api.AlarmListUncopied, "this depot's %s values cannot be copied to %s, so no more leave their documents. %s", d.Reason, name, r.trouble))
		}
	}
}

func (l List) lostAlarm() api.Alarm {
	return api.Alarmf(api.AlarmListLost, "some of %s's %s values have gone with all the disks that had them, so its list is refused. "+
		"Restore a backup at any depot, or give them up with: tideline losses clear %s", l.Owner, l.Reason, l.Tag())
}

func (l List) uncarriedAlarm() string {
	return "some are on a disk that has yet to be upgraded, or that has gone. Upgrade the depots that keep them, " +
		"restore a backup at any depot, or give them up with: tideline losses clear " + l.Tag()
}

// Lose has a list owe a segment that no disk has, so that it is refused, with an alarm, until [Aside.ClearLoss]. It is called off the loop.
func (a *Aside) Lose(l List) error {
	missing := entry{id: segment.IDOf(segment.Content{Owner: l.Owner, Salt: a.salt.Add(1)}.Encode()), stage: owed, hours: segment.Hours(a.KeepFor), born: unborn}
	return a.catalog.change(l, a.holding(l).name(missing))
}

// ClearLoss gives up whatever no disk has any more of the list with a [List.Tag]. It reports false if there is no such list.
// All of its segments become drafts, so those that any holder has are soon owed again, and a backup can still bring back the rest.
// It is called off the loop.
func (a *Aside) ClearLoss(ctx context.Context, tag string) (found bool, err error) {
	if err := a.catalog.refreshAll(ctx); err != nil {
		return false, err
	}
	records := a.catalog.all()
	for _, owner := range a.catalog.ownersOfEditions() {
		records = append(records, a.catalog.cached(List{api.ReasonSuperseded, owner}))
	}
	i := slices.IndexFunc(records, func(r *record) bool { return r.Tag() == tag })
	if i < 0 {
		return false, nil
	}
	r, ch := records[i], change{}
	r.recallStandbys(ch)
	for _, e := range r.segments {
		if e.isOwed() {
			e.stage = unshared
			ch.name(e)
		}
	}
	for _, e := range a.catalog.uncarried(r) {
		ch.set(e.field(), "")
	}
	return true, a.catalog.change(r.List, ch)
}

// Holders returns the depots that should have a list, as this node last read it: its owner first, unless that has been removed.
func (a *Aside) Holders(l List) []string {
	a.noteMembers()
	return a.holders(a.catalog.cached(l))
}
