// Package revert works out how to undo what still shows of one depot's writes in a stretch of time.
//
// A document remembers who wrote each value that it shows, but not what that replaced, so the old values come
// from a backup. It acts only where what the node still holds shows that there was no other writer. The rest is
// reported and left alone. The package does no I/O.
package revert

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Mistake is the writes of one depot from Since to Until, both included.
type Mistake struct {
	Node         string
	Since, Until time.Time
	// NoOthers is the operator's word that nobody else has made a write of a kind that an epoch forgets.
	NoOthers bool
	// Leaves counts the writes that the depot may have made for partial leaves as its own.
	Leaves bool
	// IsLeaf says that Node is a leaf, whose conditional writes a depot may have made as its own.
	IsLeaf bool
	// Unmarked says that depots may have run a release that wrote for leaves with no mark.
	Unmarked bool
	// Zones are those in which every write of that time is the mistake's, on the operator's word.
	Zones []string

	// inZone says that authors name the home, whichever depot took the write.
	inZone bool
}

func (m Mistake) made(a api.Author) bool {
	return (a.Node == m.Node || m.inZone && a.Node != "") && m.isInTime(a)
}

func (m Mistake) isInTime(a api.Author) bool {
	return !a.Time.Before(m.Since) && !a.Time.After(m.Until)
}

// mayHaveAskedFor reports that a depot may have made a write for the mistake's leaf.
func (m Mistake) mayHaveAskedFor(a api.Author) bool {
	return m.IsLeaf && a.Node != m.Node && (a.MayBeALeafs || m.Unmarked) && m.isInTime(a)
}

// mayHaveMade allows for increments, of which only the latest has a time, and a sum no depot.
func (m Mistake) mayHaveMade(a api.Author) bool {
	return m.made(a) || a.Act == api.Incremented && (a.Node == m.Node || a.Node == "" || m.inZone) && !a.Time.Before(m.Since)
}

// Action is what a [Step] does.
type Action string

// The first three change the document.
const (
	Restore Action = "restore" // a field, or the deadline, gets what the backup has
	Remove  Action = "remove"  // a field that the backup lacks
	Delete  Action = "delete"  // the document
	Keep    Action = "keep"    // somebody else, or a later write, has changed it
	Unsure  Action = "unsure"  // it cannot be told whether the mistake did this, or what it replaced
)

// Step is one line of a plan.
type Step struct {
	Action Action `json:"action"`
	// Field is a JSON pointer, "expires", or empty for the whole document.
	Field  string          `json:"field"`
	Now    json.RawMessage `json:"now,omitempty"`
	Backup json.RawMessage `json:"backup,omitempty"`
	// Lost is another depot's value that does not show.
	Lost json.RawMessage `json:"lost,omitempty"`
	Why  string          `json:"why,omitempty"`
}

// Plan is what to do about one document.
type Plan struct {
	Steps []Step
	// Edit carries the steps out, on condition that the document has not changed. It is nil if they change nothing.
	Edit    *api.Edit
	Written Written
}

const deadlineField = "expires"

// Live is all that a node knows of a document.
type Live struct {
	*api.Doc // with its authors and its history
	// Superseded has the values that lost to the mistake or to this node, and may since have left the document.
	Superseded []api.OutcomeValue
	// Node is the one that was asked, and that is written to. Now is its time, if the document or the backup's has a deadline.
	Node string
	Now  time.Time
	// OnBackupsEpoch says that no fold has forgotten anything since the backup.
	OnBackupsEpoch bool
}

func (l *Live) hidden() []api.Author { return hiddenIn(l.Doc) }

func hiddenIn(doc *api.Doc) []api.Author {
	if doc.History == nil { // as from an older release
		return nil
	}
	return doc.History.Hidden
}

// Plan compares a document in the backup with what a node has. Both must have their authors, and one may be nil.
func (m Mistake) Plan(backup *api.Doc, live *Live) Plan {
	if live == nil {
		return unsure(nil, backup.Doc, "it has gone, and nothing says who deleted it")
	}
	zone := api.ZoneOf(live.Key)
	m.inZone = zone != ""
	plan := m.plan(backup, live)
	switch {
	case m.inZone && !slices.Contains(m.Zones, zone):
		return plan.withheld("a zone does not record which depot took a write; --zone " + zone)
	case !m.Leaves && !m.IsLeaf && slices.ContainsFunc(live.Authors, func(a api.Author) bool { return a.MayBeALeafs && m.made(a) }):
		return plan.withheld(m.Node + " may have written it for a partial leaf; --leaves")
	case !m.Leaves && m.Unmarked && !m.IsLeaf && !m.inZone:
		return plan.withheld("the backup is from before the swarm's upgrade, when " + m.Node + " did not mark what it wrote for leaves; --leaves")
	case !m.inZone && slices.ContainsFunc(live.Authors, m.mayHaveAskedFor):
		step := Step{Action: Unsure, Now: live.Doc.Doc, Why: "a depot may have written it for " + m.Node + "; to undo that, name the depot, with --leaves and this key as --prefix"}
		if backup != nil {
			step.Backup = backup.Doc
		}
		plan.Steps = append(plan.Steps, step)
	}
	return plan
}

// withheld only reports the steps. The reason ends with the flag that would take them.
func (p Plan) withheld(reason string) Plan {
	for i, s := range p.Steps {
		if s.Action != Keep && s.Action != Unsure {
			p.Steps[i].Action, p.Steps[i].Why = Unsure, reason+" would "+string(s.Action)+" it"
		}
	}
	return Plan{Steps: p.Steps}
}

func unsure(now, backup json.RawMessage, why string) Plan {
	return Plan{Steps: []Step{{Action: Unsure, Now: now, Backup: backup, Why: why}}}
}

func (m Mistake) plan(backup *api.Doc, live *Live) Plan {
	doc := live.Doc.Doc
	p := planner{Mistake: m, doc: live, live: byField(live.Doc), touched: slices.ContainsFunc(live.Authors, m.made), losers: live.losers()}
	p.created = !slices.ContainsFunc(live.Authors, func(a api.Author) bool { return a.Act == api.Created && !m.made(a) })
	p.others = slices.DeleteFunc(slices.Concat(live.Authors, live.hidden()), func(a api.Author) bool {
		return m.made(a) || backup != nil && (has(backup.Authors, a) || has(hiddenIn(backup), a))
	})
	old := json.RawMessage("{}")
	switch {
	case backup != nil && !sharesACreation(backup, live.Doc):
		if !p.touched {
			return Plan{}
		}
		return unsure(doc, backup.Doc, "the backup has an earlier document with this key, and nothing says who deleted that")
	case backup != nil:
		old, p.backup = backup.Doc, byField(backup)
		if slices.ContainsFunc(backup.Authors, m.made) {
			p.steps = append(p.steps, Step{Action: Unsure, Why: "the backup has some of the mistake too"})
		}
		p.noteLateLosers(old)
	case !p.touched && !slices.ContainsFunc(live.Authors, m.mayHaveMade):
		return Plan{}
	case !p.created:
		return unsure(doc, nil, "the backup lacks it or its deadline there has passed, and the mistake did not create it")
	case all(live.Authors, func(a api.Author) bool { return m.made(a) || !shows(a) }):
		return p.deletion()
	}
	target, ttl := encode(p.object("", members(old), members(doc))), api.TTL("")
	if backup != nil {
		ttl = p.deadline(backup.Expires, live.Expires)
	}
	return Plan{Steps: p.steps, Edit: editTo(live.Doc, target, ttl, live.Now), Written: writtenBy(p.steps, live)}
}

// shows reports whether an author stands for a value, or a part of one.
func shows(a api.Author) bool { return a.Act == api.SetValue || a.Act == api.Incremented }

// showsOnly reports whether all that a write of a field would replace is this node's, and lies in some fields.
func (l *Live) showsOnly(own []write, field string) bool {
	return all(l.Authors, func(a api.Author) bool {
		return !shows(a) || !overlap(a.Field, field) || a.Node == l.Node && slices.ContainsFunc(own, func(f write) bool { return overlap(a.Field, f.field) })
	})
}

// deletion decides about a document that the mistake created, and that shows only its values.
func (p *planner) deletion() Plan {
	live := p.doc.Doc
	switch {
	case len(p.others) > 0:
		return unsure(live.Doc, nil, "the mistake created it, but "+cmp.Or(p.others[0].Node, "another depot")+" has written to it since")
	case p.isDisputed(""):
		return unsure(live.Doc, nil, "the mistake created it, but has beaten another depot's value in it")
	case !p.NoOthers && (live.History == nil || !live.History.Whole):
		return unsure(live.Doc, nil, "the mistake created it, but an epoch has forgotten whether others removed fields of it; --assume-no-others would delete it")
	}
	return Plan{Steps: []Step{{Action: Delete, Now: live.Doc}}, Edit: &api.Edit{Op: api.Delete, Key: live.Key, IfMatch: api.Matching(live.Version)}}
}

// noteLateLosers reports writes that may have lost to an earlier run, which had ended or been killed when they arrived.
// A client of this node may as well have written the backup's value, so nothing is put back.
func (p *planner) noteLateLosers(backup json.RawMessage) {
	was, is := jsontree.New(backup), jsontree.New(p.doc.Doc.Doc)
	for _, v := range p.losers {
		lostToARestore := func(a api.Author) bool {
			return a.Act == api.SetValue && a.Node == p.doc.Node && a.Time.After(p.Until) && overlap(a.Field, v.field) && isSame(valueAt(was, a.Field), valueAt(is, a.Field))
		}
		if v.node != p.doc.Node && !v.at.Before(p.Since) && !p.made(v.author()) && slices.ContainsFunc(p.doc.Authors, lostToARestore) {
			p.steps = append(p.steps, Step{Action: Unsure, Field: v.field, Now: valueAt(is, v.field), Lost: v.value, Why: v.node + "'s write of it may have lost to an earlier revert"})
		}
	}
}

func sharesACreation(backup, live *api.Doc) bool {
	return slices.ContainsFunc(live.Authors, func(a api.Author) bool { return a.Act == api.Created && has(backup.Authors, a) })
}

func has(authors []api.Author, a api.Author) bool {
	return slices.ContainsFunc(authors, func(b api.Author) bool {
		return a.Act == b.Act && a.Field == b.Field && a.Node == b.Node && a.Time.Equal(b.Time)
	})
}

type planner struct {
	Mistake
	backup, live map[string][]api.Author // by field, each also under the objects that it lies in
	doc          *Live
	losers       []write
	// others is the writes since the backup, shown or not, that are not the mistake's.
	others []api.Author
	// touched says that some of the mistake surely shows, and created that it made the document.
	touched, created bool
	steps            []Step
}

// object returns what an object should become.
func (p *planner) object(at string, old, live object) object {
	whole := maps.Clone(live)
	for _, name := range namesIn(old, live) {
		field := at + crdt.Path("").Member(name).Pointer()
		was, is := old[name], live[name]
		if isSame(was, is) {
			continue
		}
		// An object that the mistake added goes whole, unless others have written in it.
		if isObject(is) && (isObject(was) || was == nil && !all(p.live[field], p.made) && string(is) != "{}") {
			whole[name] = encode(p.object(field, members(was), members(is)))
			continue
		}
		step := Step{Field: field, Now: is, Backup: was}
		switch step.Action, step.Why = p.judge(field, was, is); step.Action {
		case Restore:
			whole[name] = was
		case Remove:
			delete(whole, name)
		case Unsure:
			step.Lost = p.beaten(field).value
		}
		if step.Action != Keep || p.touched {
			p.steps = append(p.steps, step)
		}
	}
	return whole
}

// judge decides about a field that differs from the backup's.
func (p *planner) judge(field string, was, is json.RawMessage) (_ Action, why string) {
	authors := p.live[field]
	if is != nil { // removals inside what shows say nothing of who wrote it
		authors = slices.DeleteFunc(slices.Clone(authors), func(a api.Author) bool { return a.Act == api.Removed })
	}
	counts := slices.ContainsFunc(authors, func(a api.Author) bool { return a.Act == api.Incremented && p.mayHaveMade(a) })
	switch {
	case len(authors) == 0:
		return Unsure, "it has gone, and nothing says who removed it"
	case counts && !(p.created && was == nil && all(authors, p.made)):
		return Unsure, "it is a counter, and nothing says how much the mistake added"
	case !all(authors, p.made):
		return Keep, "it has been written since, or by another depot"
	case slices.ContainsFunc(p.backup[field], p.made):
		return Unsure, "the backup has a value from the same time"
	case p.isDisputed(field):
		return Unsure, "it has beaten another depot's value"
	case slices.ContainsFunc(p.others, func(a api.Author) bool { return a.Act == api.PutAsItWas && !a.Time.Before(p.Since) }):
		return Unsure, "the whole document has been put since, as it was"
	case was != nil && slices.ContainsFunc(p.others, func(a api.Author) bool { return a.Act == api.Removed && overlap(field, a.Field) }):
		return Unsure, "it has also been removed since the backup"
	case was == nil:
		return Remove, ""
	}
	return Restore, ""
}

// beaten is the latest of others' values that lost in a field, if it would have beaten the backup's.
func (p *planner) beaten(field string) write {
	for _, v := range slices.Backward(p.losers) {
		isOlder := func(a api.Author) bool { return a.Time.Before(v.at) }
		if v.value != nil && overlap(v.field, field) && !p.made(v.author()) && all(p.backup[v.field], isOlder) {
			return v
		}
	}
	return write{}
}

// isDisputed allows for a loser that equals the winner, and so is no conflict.
func (p *planner) isDisputed(field string) bool {
	return p.beaten(field).value != nil || slices.ContainsFunc(p.others, func(a api.Author) bool { return a.Act == api.WasBeaten && overlap(a.Field, field) })
}

// deadline returns the TTL that undoes the mistake's, if it set or took away a deadline.
func (p *planner) deadline(was, is *time.Time) (ttl api.TTL) {
	step := Step{Action: Restore, Field: deadlineField, Now: encode(is), Backup: encode(was)}
	authors := slices.DeleteFunc(slices.Clone(p.live[""]), func(a api.Author) bool { return a.Act != api.SetDeadline })
	switch {
	case bytes.Equal(step.Now, step.Backup), len(authors) > 0 && !p.made(authors[0]), len(authors) == 0 && !p.touched:
		return ""
	case len(authors) == 0:
		step.Action, step.Why = Unsure, "it has gone, and nothing says who took it away"
	case was == nil:
		ttl = api.Persist
	case is != nil && !was.Before(*is):
		ttl = ttlUntil(*was, p.doc.Now)
	case len(p.others) > 0:
		step.Action, step.Why = Unsure, "others have written since the backup, and may have put that deadline off"
	case !p.NoOthers && (!p.doc.OnBackupsEpoch || p.doc.History == nil || p.inZone):
		step.Action, step.Why = Unsure, "nothing says whether others put that deadline off; --assume-no-others would restore it"
	default:
		ttl = ttlUntil(*was, p.doc.Now)
	}
	p.steps = append(p.steps, step)
	return ttl
}

func byField(doc *api.Doc) map[string][]api.Author {
	fields := map[string][]api.Author{}
	for _, a := range doc.Authors {
		for field := a.Field; ; {
			fields[field] = append(fields[field], a)
			if field = field[:max(strings.LastIndexByte(field, '/'), 0)]; field == "" {
				break
			}
		}
	}
	return fields
}

func all(authors []api.Author, test func(api.Author) bool) bool {
	return !slices.ContainsFunc(authors, func(a api.Author) bool { return !test(a) })
}
