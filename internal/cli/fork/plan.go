// Package fork carries the writes of a swarm's forked side over to the side that is kept.
//
// Their histories cannot be merged, since each has folded what the other lacks. But every value still names its
// change, and each side's clock says which changes it has had. So a value that the kept side never had is the forked
// side's work, and so is the absence of one that the forked side did have. Only a sum forgets whose it is.
//
//	plan.go      what to do about one document
//	counter.go   how much of a counter is the forked side's
//	sums.go      whose increments a sum may hold
//	removals.go  what a side has done that does not show
//	carry.go     the pass over both sides
//	task.go      one key's plan, given what earlier runs did about it
//	copies.go    what the copies that were carried over before had
//	write.go     one key's writes, beside those of the kept side's clients
//	absent.go    increments that a depot on neither side may bring too
//	held.go      what the forked side had set aside
//	lapses.go    what deadlines have taken on each side
//	settings.go  tokens, certificates, removals and indexes
package fork

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Why a write is listed, and not made.
const (
	bothChanged     = "both sides changed the document"
	mayBeRemoved    = "one side may have removed a field that the other has changed, which only --base can tell"
	keptDeleted     = "the kept side deleted the document"
	outlived        = "the forked side used the key again, but the kept side's document has another deadline, or none"
	cannotBeTold    = "both sides have summed increments of the field; --base would tell them apart"
	notACounter     = "the forked side incremented a field that the kept side has made something else"
	retriedShared   = "the forked side retried increments that the kept side has too, shown or in its quarantine"
	holdsNull       = "no patch can set a field to null"
	mayComeAgain    = "a depot that is on neither side may bring its increments; run carry-over again once that is in touch, or removed"
	changedAgain    = "the forked side changed the document again after it was carried over"
	otherIncrements = "this copy has increments that the one which was carried over lacked, though their sums are equal"
	copiesRaced     = "an earlier copy of the forked side has changed the document too, and this one may have missed that"
	wasQuarantined  = "the forked side had it in quarantine"
	wasAside        = "the forked side had it as a superseded or lapsed value"
	wasBeaten       = "the forked side had it as a conflict"
)

// Listed is a write of the forked side's that an operator must settle. It is kept as a document.
type Listed struct {
	Key   string `json:"key"`
	Why   string `json:"why"`
	Field string `json:"field,omitempty"` // a JSON pointer, if the value is not the whole document
	// Value is what the forked side had.
	Value   json.RawMessage `json:"value,omitempty"`
	Deleted bool            `json:"deleted,omitempty"`
	Expires int64           `json:"expires_unix_ms,omitempty"`
	Node    string          `json:"node,omitempty"`
	// Change names the write of a value that was set aside, or else its quarantine entry, or an increment that no earlier copy had, so that equal ones are told apart.
	Change string `json:"change,omitempty"`
	// A value that would not fit is written as text, in Parts documents.
	Text  string `json:"text,omitempty"`
	Part  int    `json:"part,omitempty"`
	Parts int    `json:"parts,omitempty"`
}

// plan is what one key needs. It shares no memory with the documents that it was made from.
type plan struct {
	create, remove bool
	sets           []setting // a value of null removes the field
	increments     []setting
	// deadline is in Unix milliseconds. It is zero to leave it as it is, and negative to take it away.
	deadline int64
	listed   []Listed
	// settles has the listed documents that the increments take the place of.
	settles []api.Doc
}

type setting struct {
	names []string
	value json.RawMessage
}

func (p *plan) overwrites() bool { return p.create || p.remove || len(p.sets) > 0 || p.deadline != 0 }

// dispute lists the forked side's document in place of its edits, but for increments. To make some
// of them could leave a document that nobody wrote, such as half of a claim.
func (p *plan) dispute(whole Listed, why string) {
	whole.Why = why
	*p = plan{increments: p.increments, settles: p.settles, listed: append(p.listed, whole)}
}

func whole(key string, forked *view.Traced) Listed {
	return Listed{Key: key, Value: forked.Doc.Doc, Deleted: forked.Doc.Doc == nil, Expires: forked.Deadline}
}

// clocks are those of the two sides, and of a copy from before the fork, if there is one.
type clocks struct{ forked, kept, base clock.Vector }

func anyBeyond(c clock.Vector, dots ...clock.Dot) bool {
	return slices.ContainsFunc(dots, func(d clock.Dot) bool { return !c.Covers(d) })
}

func anyWithin(c clock.Vector, dots []clock.Dot) bool { return slices.ContainsFunc(dots, c.Covers) }

func isIncremented(f crdt.Field, beyond clock.Vector) bool {
	return slices.ContainsFunc(f.Totals, func(t crdt.Total) bool { return anyBeyond(beyond, t.Last...) })
}

func isChanged(f crdt.Field, beyond clock.Vector) bool {
	return anyBeyond(beyond, f.Set...) || isIncremented(f, beyond)
}

// hasNews reports whether anything shows in a document that the other side never had.
func hasNews(d *view.Traced, other clock.Vector) bool {
	return anyBeyond(other, changesBehind(d)...)
}

func changesBehind(d *view.Traced) []clock.Dot {
	dots := append(slices.Clip(d.Created), d.DeadlineBy)
	for _, f := range d.Fields {
		dots = append(dots, f.Set...)
		for _, t := range f.Totals {
			dots = append(dots, t.Last...)
		}
	}
	return dots
}

// past reads, if need be, the document from before the fork, and what does not show in each side's.
type past struct {
	base         func() *view.Traced
	forked, kept func() unseen
	keptLapsed   bool  // the kept side has lapsed values of the key
	expired      int64 // see [lapses.deadlineThatTook]
}

// plan compares a key's documents, of which either may be absent.
func (c clocks) plan(key string, forked, kept *view.Traced, before past) (p plan) {
	switch {
	case forked.Doc.Doc == nil && !anyWithin(c.forked, kept.Created):
	case forked.Doc.Doc == nil:
		// What the forked side holds back may be this very document, which it has then not deleted.
		// A delete in place of a deadline would leave no lapsed value.
		if p.remove, p.deadline = before.expired == 0, before.expired; hasNews(kept, c.forked) || len(forked.Quarantined) > 0 {
			p.dispute(whole(key, forked), bothChanged)
		} else if why := before.kept().objects(""); why != "" {
			p.dispute(whole(key, forked), why)
		}
	case kept.Doc.Doc != nil:
		return c.merge(key, forked, kept, before)
	case !anyWithin(c.kept, forked.Created):
		repeats := func(f crdt.Field) bool { return c.repeats(f, before.keptLapsed) }
		if p.create, p.deadline = true, forked.Deadline; slices.ContainsFunc(forked.Fields, repeats) {
			p.dispute(whole(key, forked), retriedShared)
		}
	case hasNews(forked, c.kept):
		p.dispute(whole(key, forked), keptDeleted)
	}
	return p
}

func (c clocks) merge(key string, forked, kept *view.Traced, before past) (p plan) {
	forkedAnew, keptAnew := !anyWithin(c.kept, forked.Created), !anyWithin(c.forked, kept.Created)
	if keptAnew && !forkedAnew { // the forked side has only the document that this one replaced
		if hasNews(forked, c.kept) {
			p.dispute(whole(key, forked), keptDeleted)
		}
		return p
	}
	var why string
	if forkedAnew && !keptAnew && (before.expired != 0 || anyBeyond(c.forked, kept.DeadlineBy) || c.base != nil && before.base().Deadline != 0 && kept.Deadline == 0) {
		why = outlived
	} else if forkedAnew && !keptAnew && hasNews(kept, c.forked) { // as for the delete alone
		why = bothChanged
	} else if forkedAnew && !keptAnew {
		why = before.kept().objects("")
	}
	for _, f := range forked.Fields {
		if !isChanged(f, c.kept) {
			continue
		}
		if c.repeats(f, before.keptLapsed || kept.Counters[f.Path]) {
			p.listed = append(p.listed, Listed{Key: key, Why: retriedShared, Field: f.Path.Pointer(), Value: json.RawMessage(f.JSON)})
			continue
		}
		rivals := overlapping(kept.Fields, f.Path)
		// A fold forgets a removal, so a counter may seem to have been there all along.
		replaced := func(k crdt.Field) bool {
			return c.hadForked(k) && (k.Path != f.Path && k.JSON != "{}" || isWithin(k.Path, f.Path) && k.Value != f.Value)
		}
		if !anyBeyond(c.kept, f.Set...) && forkedAnew == keptAnew && !slices.ContainsFunc(rivals, replaced) {
			c.addIncrement(&p, key, f, kept, before.base)
			continue
		}
		sameValue := len(rivals) == 1 && rivals[0].Path == f.Path && jsonvalue.Same(rivals[0].JSON, f.JSON)
		switch disputed := slices.ContainsFunc(rivals, func(k crdt.Field) bool { return isChanged(k, c.forked) }); {
		case disputed || keptAnew: // even to equal values, which may be two claims on one version
			why = bothChanged
		case sameValue:
		case !shows(kept, f.Path) && before.kept().objects(f.Path) != "":
			why = before.kept().objects(f.Path)
		case f.JSON == "null":
			why = holdsNull
		default:
			p.sets = append(p.sets, newSetting(f.Path.Names(), f.JSON))
		}
	}
	if !keptAnew && !c.addRemovals(&p, forked, kept) || !c.addDeadline(&p, forked, kept) || keptAnew && len(forked.Fields) == 0 {
		why = bothChanged
	}
	for _, k := range kept.Fields {
		if why == "" && anyBeyond(c.forked, k.Value) && !shows(forked, k.Path) {
			why = before.forked().objects(k.Path)
		}
	}
	if endsSooner := p.deadline > 0 && (kept.Deadline == 0 || p.deadline < kept.Deadline); endsSooner && hasNews(kept, c.forked) {
		why = bothChanged
	} else if endsSooner {
		why = cmp.Or(why, before.kept().objects(""))
	}
	if why != "" {
		p.dispute(whole(key, forked), why)
	}
	return p
}

// hadForked reports that the forked side has had a field of the kept side's, though perhaps not all its increments.
func (c clocks) hadForked(k crdt.Field) bool {
	return !isChanged(k, c.forked) || k.Value != clock.Dot{} && c.forked.Covers(k.Value)
}

// addRemovals takes away each field that the forked side had, and has no more. It reports false if the kept side has written there since.
func (c clocks) addRemovals(p *plan, forked, kept *view.Traced) bool {
	removed := map[crdt.Path][]string{}
	for _, k := range kept.Fields {
		if !c.hadForked(k) && !anyBeyond(c.kept, forked.Resets[k.Path]...) {
			continue
		}
		var path crdt.Path
		for depth, name := range k.Path.Names() { // down to the first member that the forked side lacks
			path = path.Member(name)
			there := overlapping(forked.Fields, path)
			if len(there) > 0 && (there[0].Path != path || there[0].JSON == "{}") && (there[0].Path == path || isWithin(there[0].Path, path)) {
				continue // it is an object there
			}
			if len(there) == 0 || !isWithin(there[0].Path, path) && there[0].JSON == "{}" {
				removed[path] = k.Path.Names()[:depth+1]
			}
			break
		}
	}
	for _, path := range slices.Sorted(maps.Keys(removed)) {
		if len(forked.Quarantined) > 0 || slices.ContainsFunc(overlapping(kept.Fields, path), func(k crdt.Field) bool { return isChanged(k, c.forked) }) {
			return false
		}
		p.sets = append(p.sets, newSetting(removed[path], "null"))
	}
	return true
}

// addDeadline reports false if both sides have changed it.
func (c clocks) addDeadline(p *plan, forked, kept *view.Traced) bool {
	keptSetIt := anyBeyond(c.forked, kept.DeadlineBy)
	tookItAway := forked.Deadline == 0 && !keptSetIt // a fold forgets who did
	switch {
	case forked.Deadline == kept.Deadline || !tookItAway && !anyBeyond(c.kept, forked.DeadlineBy):
	case keptSetIt:
		return false
	case forked.Deadline == 0:
		p.deadline = -1
	default:
		p.deadline = forked.Deadline
	}
	return true
}

func newSetting(names []string, value string) setting {
	for i := range names {
		names[i] = strings.Clone(names[i])
	}
	return setting{names: names, value: json.RawMessage(value)}
}

// isWithin reports whether p is q, or lies beneath it.
func isWithin(p, q crdt.Path) bool { return p == q || strings.HasPrefix(string(p), string(q)+"\x00") }

// overlapping returns the fields at or beneath a path, or else the one that it lies beneath.
func overlapping(fields []crdt.Field, path crdt.Path) []crdt.Field {
	compare := func(f crdt.Field, p crdt.Path) int { return strings.Compare(string(f.Path), string(p)) }
	lo, _ := slices.BinarySearchFunc(fields, path, compare)
	hi, _ := slices.BinarySearchFunc(fields, path+"\x01", compare)
	if lo == hi && lo > 0 && isWithin(path, fields[lo-1].Path) {
		lo--
	}
	return fields[lo:hi]
}

// nest makes the body of a patch or an increment.
func nest(settings []setting) json.RawMessage {
	root := map[string]any{}
	for _, s := range settings {
		object := root
		for _, name := range s.names[:len(s.names)-1] {
			inner, ok := object[name].(map[string]any)
			if !ok {
				inner = map[string]any{}
				object[name] = inner
			}
			object = inner
		}
		object[s.names[len(s.names)-1]] = s.value
	}
	body, _ := json.Marshal(root) // the values are JSON already
	return body
}

func integer(text string) *big.Int {
	if n, ok := crdt.WholeNumber(text); ok {
		return big.NewInt(n)
	}
	n, _ := new(big.Int).SetString(text, 10) // merged increments may pass 64 bits
	return n
}
