package fleet

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// guest is a leaf that is linked to this node.
type guest struct {
	link     host.Link
	name     string
	report   Report
	reportAt second
	// heardAt is by the steady clock, as of the last look.
	heardAt time.Time
	// isAway says that its silence has been told.
	isAway bool
	wavering
}

// SetLeaf notes a leaf's link, in place of any other of that name.
func (f *Fleet) SetLeaf(link host.Link, name string) {
	f.guests = slices.DeleteFunc(f.guests, func(g *guest) bool { return g.name == name })
	f.guests = append(f.guests, &guest{link: link, name: name, heardAt: f.host.Now()})
}

// DropLeaf takes the end of any link.
func (f *Fleet) DropLeaf(link host.Link) {
	if g := f.guestOn(link); g != nil {
		f.reportGone(g)
		f.guests = slices.DeleteFunc(f.guests, func(other *guest) bool { return other == g })
	}
}

func (f *Fleet) guestOn(link host.Link) *guest {
	if i := slices.IndexFunc(f.guests, func(g *guest) bool { return g.link == link }); i >= 0 {
		return f.guests[i]
	}
	return nil
}

// take does nothing for a nil guest, whose link has been replaced.
func (g *guest) take(r Report, now second) {
	if g != nil {
		g.report, g.reportAt = r, now
	}
}

// rowOf is what this node would say of a guest now. The leaf would have told of any change, so its report holds as of its last word.
func (f *Fleet) rowOf(g *guest) row {
	now := f.host.Now()
	if quiet := f.host.Quiet(g.link); quiet < now.Sub(g.heardAt) {
		g.heardAt = now.Add(-quiet)
	}
	silence := now.Sub(g.heardAt)
	r := row{name: g.name, upstream: f.cfg.Name, at: secondOf(f.cfg.TimeOfDay().Add(-silence))}
	if r.heard, r.Report = r.at, g.report.after(r.at.sub(g.reportAt)); silence > r.patience() {
		r.contact = gone
	}
	if e := f.byName[g.name]; e != nil && r.State == "" { // until it reports, its last bill stands
		r.at, r.Report = e.at, Report{MonthBytes: e.MonthBytes, ForecastBytes: e.ForecastBytes, BudgetBytes: e.BudgetBytes, IsHome: e.IsHome}
	}
	return r
}

// patience is the longest that a linked leaf is silent.
func (r *row) patience() time.Duration {
	if r.IsHome {
		return homePatience
	}
	return leafPatience
}

// isLatest reports that this node has heard a guest since any other upstream did. A leaf's old link outlasts its move.
func (f *Fleet) isLatest(g *guest, r *row, e *entry) bool {
	return e.upstream == f.cfg.Name || r.heard > e.heard || g.heardAt.After(e.takenAt)
}

func (f *Fleet) reportGuests(pace pace) {
	for _, g := range f.guests {
		r, e := f.rowOf(g), f.find(g.name)
		if r.contact == gone {
			f.reportGone(g)
			continue
		}
		if g.isAway = false; e == nil || !f.isLatest(g, &r, e) {
			continue
		}
		hasCome, hold := e.upstream != r.upstream || e.contact != linked, pace.hold()
		if hasCome {
			hold = pace.gap()
		}
		// A small fleet can afford to hear of every sign of life.
		isAffordable := pace.bill() < leafPatience && r.heard.sub(e.heard) >= pace.bill()
		if g.hasSettled(hasCome || isAffordable || pace.isWorthTelling(&r, &e.row), f.host.Now(), hold) {
			f.publish(r)
		}
	}
}

func (f *Fleet) reportGone(g *guest) {
	if g.isAway {
		return
	}
	g.isAway = true
	r, e := f.rowOf(g), f.find(g.name)
	if r.contact = gone; e != nil && f.isLatest(g, &r, e) {
		f.publish(r)
	}
}
