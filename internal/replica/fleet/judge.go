package fleet

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A row says what was so. Whether it still is depends on whom this node hears now.

// sight is whom the node heard at its last look.
type sight struct {
	depots map[string]*api.Member
	// heardSince has, for each depot whose rows can reach this node, since when they could. majoritySince is zero while it hears none.
	heardSince    map[string]time.Time
	majoritySince time.Time
	// hasOldHubs says that a leaf may be linked to a depot that tells of none.
	hasOldHubs bool
	// hosted has the rows of this node's guests, which are newer than the table's.
	hosted map[string]row
}

func (f *Fleet) look() {
	now, members, isLevel := f.host.Now(), f.cfg.Depots(), f.isLevel()
	s := sight{depots: make(map[string]*api.Member, len(members)), heardSince: map[string]time.Time{}, hosted: map[string]row{}}
	orNow := func(t time.Time) time.Time {
		if t.IsZero() {
			return now
		}
		return t
	}
	if f.cfg.InMajority() {
		s.majoritySince = orNow(f.majoritySince)
	}
	for i := range members {
		m := &members[i]
		f.find(m.Name)
		if s.depots[m.Name] = m; m.InTouch && isLevel {
			s.heardSince[m.Name] = orNow(f.heardSince[m.Name])
		}
		s.hasOldHubs = s.hasOldHubs || m.InTouch && m.Reachable && m.NewestFormat < int(epoch.Format11) && m.Name != f.cfg.Name
	}
	for _, g := range f.guests {
		if r, e := f.rowOf(g), f.find(g.name); e != nil && r.contact == linked && f.isLatest(g, &r, e) {
			s.hosted[g.name] = r
		}
	}
	f.sight = s
}

func (f *Fleet) hasHadMajority(d time.Duration) bool {
	return !f.majoritySince.IsZero() && f.host.Now().Sub(f.majoritySince) >= d
}

// standing is how sure this node is that a site is in touch.
type standing byte

const (
	outOfTouch standing = iota
	inDoubt
	inTouch
)

// standingOf also returns a time at which the site was heard, if the row may not have that.
func (f *Fleet) standingOf(e *entry) (standing, second) {
	if m := f.depots[e.name]; m != nil && m.InTouch {
		return inTouch, secondOf(m.LastHeard)
	} else if m != nil {
		return outOfTouch, secondOf(m.LastHeard)
	} else if r, isHere := f.hosted[e.name]; isHere {
		return inTouch, r.heard
	}
	hub, since, crossing := f.depots[e.upstream], f.heardSince[e.upstream], f.pace().crossing()
	switch isLinked := e.contact == linked && e.upstream != f.cfg.Name && hub != nil && hub.InTouch; {
	case !isLinked && f.hasOldHubs, e.isBlank() && !f.isLevel() && len(f.depots) > 1:
		return inDoubt, 0
	case !isLinked:
		return outOfTouch, 0
	case since.IsZero():
	case f.host.Now().Sub(since) >= crossing: // time enough for the upstream to have said otherwise
		return inTouch, secondOf(hub.LastHeard).add(-e.patience() - crossing)
	case f.now().sub(e.heard).Abs() <= e.patience():
		return inTouch, 0
	}
	return inDoubt, 0
}

// sweep notes who is in touch, so that the table can say since when a site has not been.
func (f *Fleet) sweep(pace pace) {
	f.look()
	isSteady := f.hasHadMajority(max(steadyAfter, pace.crossing()))
	for _, e := range f.entries {
		standing, heard := f.standingOf(e)
		f.pressing = f.pressing || e.wasInTouch && standing != inTouch
		e.seen, e.wasInTouch = max(e.seen, heard), standing == inTouch
		switch r := e.row; {
		case f.cfg.Removed(e.name):
			e.row, e.seen = row{name: e.name}, 0
		case standing == inTouch:
		case e.upstream == f.cfg.Name && e.contact == linked: // by a link of an earlier run
			r.contact, r.heard = lost, max(e.heard, e.seen)
			f.learn(r, nil)
		case standing == outOfTouch && isSteady && e.seen.sub(e.heard) > pace.crossing(): // for nodes that were not there to see
			r.heard = e.seen
			f.learn(r, nil)
		}
	}
}

// IsAway reports that a leaf was out of touch at the last sweep.
func (f *Fleet) IsAway(leaf string) bool {
	e := f.byName[leaf]
	if e == nil {
		return false
	}
	standing, _ := f.standingOf(e)
	return standing == outOfTouch
}

// AwayHomes names those such leaves that hold a zone.
func (f *Fleet) AwayHomes() (names []string) {
	for _, e := range f.entries {
		if e.IsHome && f.IsAway(e.name) {
			names = append(names, e.name)
		}
	}
	return names
}

// List describes every site. It leaves [api.Site.HoldsUp] to the caller.
func (f *Fleet) List() api.Fleet {
	f.look()
	now := f.cfg.TimeOfDay().UTC()
	list := api.Fleet{Time: now.Truncate(time.Millisecond), CutOff: f.majoritySince.IsZero()}
	names := slices.Clone(f.cfg.Leaves())
	for name := range f.depots {
		names = append(names, name)
	}
	for _, e := range f.entries {
		if _, isHere := f.hosted[e.name]; isHere || e.upstream != "" && f.depots[e.upstream] != nil { // the swarm may have yet to be told of it
			names = append(names, e.name)
		}
	}
	slices.Sort(names)
	list.Sites = make([]api.Site, 0, len(names))
	for _, name := range slices.Compact(names) {
		if !f.cfg.Removed(name) {
			list.Sites = append(list.Sites, f.describe(name, now))
		}
	}
	return list
}

func (f *Fleet) describe(name string, now time.Time) api.Site {
	e, depot := f.byName[name], f.depots[name]
	if e == nil {
		e = &entry{row: row{name: name}}
	}
	standing, heard := f.standingOf(e)
	r, isFirstHand := f.hosted[name]
	if name == f.cfg.Name {
		r, isFirstHand = row{at: secondOf(now), Report: f.cfg.Self()}, true
	} else if !isFirstHand {
		r = e.row
	}
	s := api.Site{Name: name, Kind: api.KindLeaf, State: r.State, Upstream: r.upstream, LastHeard: min(max(e.heard, e.seen, heard), secondOf(now)).time()}
	for code := range strings.FieldsSeq(r.Alarms) {
		s.AlarmCodes = append(s.AlarmCodes, api.AlarmCode(code).Known())
	}
	if depot != nil {
		if s.Kind, s.Upstream, s.AlarmCodes = api.KindDepot, "", depot.AlarmCodes; !isFirstHand {
			s.State = depot.State // the mesh's word is the newer
		}
	}
	if at := r.at.time(); r.MonthBytes > 0 && at.Year() == now.Year() && at.Month() == now.Month() {
		s.MonthBytes, s.ForecastBytes, s.BudgetBytes, s.Reported = r.MonthBytes, r.ForecastBytes, r.BudgetBytes, at
	}
	switch {
	case standing == outOfTouch && f.hasHadMajority(f.pace().crossing()): // time enough for word of a return
		s.State = api.StateAway
	case standing != inTouch, s.State == "" && depot != nil:
		s.State = api.StateUnknown
	case s.State == "":
		s.State = api.StateLinked
	case s.State == r.State && (isFirstHand || f.isLevel()):
		s.Unsent, s.UnsentFiles = new(r.Unsent+r.UnsentFiles), r.UnsentFiles
		s.Stage, s.SecondsLeft = r.Stage, r.after(secondOf(now).sub(r.at)).Left.Round(time.Second).Seconds()
	}
	return s
}
