// Package revert works out how to undo what still shows of one depot's writes in a stretch of time.
//
// A document remembers who wrote each value that it shows, but not what that replaced, so the old values come
// from a backup. Whatever cannot be told from those two is reported and left alone. The package does no I/O.
package revert

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Mistake is the writes of one depot from Since to Until, both included.
type Mistake struct {
	Node         string
	Since, Until time.Time
}

func (m Mistake) made(a api.Author) bool {
	return a.Node == m.Node && !a.Time.Before(m.Since) && !a.Time.After(m.Until)
}

// mayHaveMade allows for increments, of which only the latest has a time, and a sum no depot.
func (m Mistake) mayHaveMade(a api.Author) bool {
	return m.made(a) || a.Act == api.Incremented && (a.Node == m.Node || a.Node == "") && !a.Time.Before(m.Since)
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
	Why    string          `json:"why,omitempty"`
}

// Plan is what to do about one document.
type Plan struct {
	Steps []Step
	// Edit carries the steps out, on condition that the document has not changed. It is nil if they change nothing.
	Edit *api.Edit
}

// Plan compares a document in the backup with what a node has at a time. Both must have their authors, and one may be nil.
func (m Mistake) Plan(backup, live *api.Doc, now time.Time) Plan {
	if live == nil {
		return Plan{Steps: []Step{{Action: Unsure, Backup: backup.Doc, Why: "it has gone, and nothing says who deleted it"}}}
	}
	p := planner{Mistake: m, live: byField(live), touched: slices.ContainsFunc(live.Authors, m.made), conflicts: live.Conflicts}
	p.created = !slices.ContainsFunc(live.Authors, func(a api.Author) bool { return a.Act == api.Created && !m.made(a) })
	edit := &api.Edit{Op: api.Patch, Key: live.Key, IfMatch: api.Matching(live.Version)}
	old := json.RawMessage("{}")
	switch {
	case backup != nil && !sharesACreation(backup, live):
		if !p.touched {
			return Plan{}
		}
		return Plan{Steps: []Step{{Action: Unsure, Now: live.Doc, Backup: backup.Doc, Why: "the backup has an earlier document with this key, and nothing says who deleted that"}}}
	case backup != nil:
		old, p.backup = backup.Doc, byField(backup)
		p.othersWrote = !all(live.Authors, func(a api.Author) bool { return m.made(a) || has(backup.Authors, a) })
		if slices.ContainsFunc(backup.Authors, m.made) {
			p.steps = append(p.steps, Step{Action: Unsure, Why: "the backup has some of the mistake too"})
		}
	case !p.touched && !slices.ContainsFunc(live.Authors, m.mayHaveMade):
		return Plan{}
	case !p.created:
		return Plan{Steps: []Step{{Action: Unsure, Now: live.Doc, Why: "the backup lacks it or its deadline there has passed, and the mistake did not create it"}}}
	case len(live.Conflicts) == 0 && all(live.Authors, m.made):
		edit.Op = api.Delete
		return Plan{Steps: []Step{{Action: Delete, Now: live.Doc}}, Edit: edit}
	}
	whole, patch := p.object("", members(old), members(live.Doc))
	if backup != nil {
		edit.TTL = p.deadline(backup.Expires, live.Expires, now)
	}
	if len(patch) == 0 && edit.TTL == "" {
		return Plan{Steps: p.steps}
	}
	edit.Doc = encode(patch)
	if p.restoresNull { // which a patch would take for a removal
		edit.Op, edit.Doc = api.Put, encode(whole)
		if edit.TTL == "" && live.Expires != nil {
			edit.TTL = ttlUntil(*live.Expires, now)
		}
	}
	return Plan{Steps: p.steps, Edit: edit}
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
	conflicts    map[string][]api.Conflict
	// touched says that some of the mistake surely shows, and created that it made the document.
	touched, created bool
	othersWrote      bool // since the backup
	restoresNull     bool
	steps            []Step
}

type object = map[string]json.RawMessage

// object returns what an object should become, and the patch that makes it so.
func (p *planner) object(at string, old, live object) (whole, patch object) {
	whole, patch = maps.Clone(live), object{}
	names := maps.Clone(live)
	maps.Copy(names, old)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		field := at + crdt.Path("").Member(name).Pointer()
		was, is := old[name], live[name]
		if was != nil && is != nil && jsonvalue.Same(string(was), string(is)) {
			continue
		}
		// An object that the mistake added goes whole, unless others have written in it.
		if isObject(is) && (isObject(was) || was == nil && !all(p.live[field], p.made) && string(is) != "{}") {
			if inner, changes := p.object(field, members(was), members(is)); len(changes) > 0 {
				whole[name], patch[name] = encode(inner), encode(changes)
			}
			continue
		}
		step := Step{Field: field, Now: is, Backup: was}
		switch step.Action, step.Why = p.judge(field, was, is); step.Action {
		case Restore:
			whole[name], patch[name] = was, was
			p.restoresNull = p.restoresNull || hasNullMember(was)
		case Remove:
			delete(whole, name)
			patch[name] = json.RawMessage("null")
		}
		if step.Action != Keep || p.touched {
			p.steps = append(p.steps, step)
		}
	}
	return whole, patch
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
	case p.hasConflict(field):
		return Unsure, "it has beaten another depot's value, which is under conflicts"
	case was == nil:
		return Remove, ""
	}
	return Restore, ""
}

func (p *planner) hasConflict(field string) bool {
	for other := range p.conflicts {
		if strings.HasPrefix(other+"/", field+"/") || strings.HasPrefix(field, other+"/") {
			return true
		}
	}
	return false
}

// deadline returns the TTL that undoes the mistake's, if it set or took away a deadline.
func (p *planner) deadline(was, is *time.Time, now time.Time) (ttl api.TTL) {
	step := Step{Action: Restore, Field: "expires", Now: encode(is), Backup: encode(was)}
	authors := slices.DeleteFunc(slices.Clone(p.live[""]), func(a api.Author) bool { return a.Act != api.SetDeadline })
	switch {
	case bytes.Equal(step.Now, step.Backup), len(authors) > 0 && !p.made(authors[0]), len(authors) == 0 && !p.touched:
		return ""
	case len(authors) == 0:
		step.Action, step.Why = Unsure, "it has gone, and nothing says who took it away"
	case was == nil:
		ttl = api.Persist
	case (is == nil || was.Before(*is)) && p.othersWrote:
		step.Action, step.Why = Unsure, "others have written since the backup, and may have put that deadline off"
	default:
		ttl = ttlUntil(*was, now)
	}
	p.steps = append(p.steps, step)
	return ttl
}

func ttlUntil(deadline, now time.Time) api.TTL {
	return api.TTLOf(max(deadline.Sub(now).Milliseconds(), 1))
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

func isObject(value json.RawMessage) bool { return bytes.HasPrefix(value, []byte("{")) }

func members(value json.RawMessage) object {
	all := object{}
	_ = json.Unmarshal(value, &all) // a node wrote it, and one that is absent has none
	return all
}

func hasNullMember(value json.RawMessage) bool {
	return string(value) == "null" || isObject(value) && slices.ContainsFunc(slices.Collect(maps.Values(members(value))), hasNullMember)
}

// encode keeps each value's spelling.
func encode(v any) json.RawMessage {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // it is only given JSON and times
	return bytes.TrimSpace(b.Bytes())
}
