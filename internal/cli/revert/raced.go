package revert

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
)

// A condition holds only against what one node has heard. A good write that was still on its way from another depot
// is older than the revert's, and loses to it. So a revert remembers what it wrote, and gives way to such writes.

// write is one to a field.
type write struct {
	field string
	value json.RawMessage // nil for a removal
	node  string
	at    time.Time
}

// losers lists the values that have been beaten, and the removals of fields that show, oldest first.
func (l *Live) losers() (lost []write) {
	for _, field := range slices.Sorted(maps.Keys(l.Conflicts)) {
		for _, c := range l.Conflicts[field] {
			lost = append(lost, write{field, c.Value, c.Node, c.Time})
		}
	}
	var listed []write
	for _, v := range l.Superseded {
		for field, value := range jsontree.New(v.Doc).Leaves() {
			isKnown := func(c write) bool { return c.field == field && c.node == v.Node && c.at.Equal(v.Time) }
			if !slices.ContainsFunc(lost, isKnown) {
				listed = append(listed, write{field, json.RawMessage(value.Raw), v.Node, v.Time})
			}
		}
	}
	for _, a := range l.hidden() {
		withdraws := slices.ContainsFunc(listed, func(v write) bool { return v.node == a.Node && v.field == a.Field })
		if a.Act == api.Removed && a.Node != "" && !withdraws {
			lost = append(lost, write{a.Field, nil, a.Node, a.Time})
		}
	}
	lost = append(lost, listed...)
	// A write that replaces an object also removes its members, and that comes first.
	slices.SortStableFunc(lost, func(a, b write) int { return cmp.Or(a.at.Compare(b.at), min(len(a.value), 1)-min(len(b.value), 1)) })
	return lost
}

// Written is what a revert has written in one document.
type Written struct {
	// fields have the time of the write that the revert last gave way to, if any.
	fields []write
	// seen is the writes that the revert knew of.
	seen []api.Author
}

// Any reports whether any field was written.
func (w Written) Any() bool { return len(w.fields) > 0 }

func writtenBy(steps []Step, live *Live) (w Written) {
	for _, s := range steps {
		if (s.Action == Restore || s.Action == Remove) && strings.HasPrefix(s.Field, "/") {
			w.fields = append(w.fields, write{field: s.Field, value: s.Backup})
		} else if s.Action == Restore {
			w.fields = append(w.fields, write{field: deadlineField})
		}
	}
	w.seen = live.known()
	return w
}

// known is every write that the document tells of.
func (l *Live) known() []api.Author {
	all := slices.Concat(l.Authors, l.hidden())
	for _, v := range l.losers() {
		all = append(all, v.author())
	}
	return all
}

func (v write) author() api.Author {
	if v.value == nil {
		return api.Author{Act: api.Removed, Field: v.field, Node: v.node, Time: v.at}
	}
	return api.Author{Act: api.WasBeaten, Field: v.field, Node: v.node, Time: v.at}
}

// GiveWay plans to put back the writes that have lost to the revert's since it last looked. One that would also
// undo something else is only reported. The plan's Written stands in for w once it has been carried out.
func (w Written) GiveWay(live *Live) (p Plan) {
	shown := jsontree.New(live.Doc.Doc)
	standing := slices.DeleteFunc(slices.Clone(w.fields), func(f write) bool {
		return f.field != deadlineField && !isSame(valueAt(shown, f.field), f.value)
	})
	target, after := live.Doc.Doc, standing
	for _, v := range live.losers() {
		beatIt := func(f write) bool { return overlap(f.field, v.field) }
		if v.node == live.Node || has(w.seen, v.author()) || !slices.ContainsFunc(standing, beatIt) ||
			slices.ContainsFunc(standing, func(f write) bool { return beatIt(f) && f.at.After(v.at) }) {
			continue
		}
		step := Step{Action: Keep, Field: v.field, Now: v.value, Why: v.node + " wrote it meanwhile, so it is put back"}
		if v.value == nil {
			step.Why = v.node + " removed it meanwhile, so it goes again"
		}
		if live.showsOnly(standing, v.field) {
			target = with(target, v.field, v.value)
			after = append(slices.DeleteFunc(slices.Clone(after), func(f write) bool { return isWithin(f.field, v.field) }), v)
		} else {
			step.Action, step.Why = Unsure, v.node+"'s write of it lost meanwhile, and to make that again would undo others"
		}
		p.Steps = append(p.Steps, step)
	}
	tree := jsontree.New(target)
	for _, f := range after {
		if f.field != deadlineField {
			f.value = valueAt(tree, f.field)
		} else {
			p.Steps = append(p.Steps, w.racedDeadlines(live)...)
		}
		p.Written.fields = append(p.Written.fields, f)
	}
	p.Edit, p.Written.seen = editTo(live.Doc, target, "", live.Now), live.known()
	return p
}

func (w Written) racedDeadlines(live *Live) (steps []Step) {
	for _, a := range live.hidden() {
		if a.Act == api.SetDeadline && a.Node != live.Node && !has(w.seen, a) {
			steps = append(steps, Step{Action: Unsure, Field: deadlineField, Now: encode(live.Expires), Why: a.Node + " set another meanwhile, which lost"})
		}
	}
	return steps
}
