package home

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A fold forgets a removal, and a later term could then not list one that came late. So a grant that removes a field
// also says so with a value, under [zone.Removed]. Its home deletes that once it is itself on an epoch that has the grant.

// removedBy returns the patch that says so for a grant's entries, or nil.
func removedBy(entries []crdt.Entry, grant clock.Seq) []byte {
	isRemoval := func(e crdt.Entry) bool { return e.Kind == crdt.Removal || e.Kind == crdt.Reset }
	if !slices.ContainsFunc(entries, isRemoval) {
		return nil
	}
	filled, marks := map[crdt.Path]bool{deadlinePath: true}, map[string]clock.Seq{}
	for _, e := range entries {
		filled[e.Path] = filled[e.Path] || !isRemoval(e)
	}
	for _, e := range entries {
		if !filled[e.Path] {
			marks[zone.MarkOf(e.Path.Pointer())] = grant
		}
	}
	if len(marks) == 0 {
		return nil
	}
	patch, _ := json.Marshal(marks) // numbers always encode
	return patch
}

// marksPerPage bounds the grants that one document of marks takes, since each write reads all of that.
const marksPerPage = 64

// markCounts counts the grants that have left marks, by a hash of their keys. Keys that share a count only turn their pages sooner.
type markCounts [4096]atomic.Uint32

// marking follows an edit's grant and its copy. A delete takes the key's present page with it.
func (h *Homes) marking(z *zone.Record, e *edit) store.Act {
	count := &h.marked[xxh3.HashString(e.Key)%uint64(len(h.marked))]
	key := zone.PageOf(zone.Removed(z.Name, z.Term).GrantKey(e.Key), count.Load()/marksPerPage)
	isNeeded := func(s *crdt.State) bool {
		return !e.skipped && (e.deletes && s.Exists() || !e.deletes && e.marks != nil)
	}
	return store.Act{Key: key, Consults: true, Unlimited: true, IsNeeded: isNeeded, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if e.deletes {
			return apply(c, key, s, deletion, by)
		}
		count.Add(1)
		patch, err := crdt.ParseOwnEdit(crdt.Patch, e.marks)
		if err != nil {
			return nil, err
		}
		return apply(c, key, s, patch, by)
	}}
}

// takeMarks returns all the marks of another term's key, and the scripts that take them away.
func (h *Homes) takeMarks(v *view.View, z *zone.Record, stored string) (marks []crdt.Entry, scripts []store.Script, _ error) {
	key, _ := zone.ClientKey(stored)
	first := zone.Removed(z.Name, zone.TermOf(stored)).GrantKey(key)
	later, failure := collect(v.StoredKeys(context.Background(), first+zone.PageSeparator, first+"\xff"))
	for _, page := range append(later, first) {
		entries, err := v.Entries(page)
		found := crdt.Resolve(entries, v)
		marks, scripts, failure = append(marks, marksIn(found)...), append(scripts, h.unmarking(z, page, found)...), cmp.Or(failure, err)
	}
	return marks, scripts, failure
}

// marksIn returns those that show, and those that have raced a delete.
func marksIn(s *crdt.State) (marks []crdt.Entry) {
	if s.Exists() {
		for _, e := range s.Authors() {
			marks = append(marks, *e)
		}
	}
	for _, held := range s.Quarantine() {
		marks = append(marks, held.Relisted()...)
	}
	return slices.DeleteFunc(marks, func(e crdt.Entry) bool { return e.Kind != crdt.Value })
}

// markedRemovals returns the removals that some marks tell of, as far as a document has those fields.
func markedRemovals(marks []crdt.Entry, doc []byte) (removals []crdt.Entry) {
	byPath := map[crdt.Path][]crdt.Entry{}
	for _, e := range marks {
		byPath[e.Path] = append(byPath[e.Path], e)
	}
	var walk func(p crdt.Path, object gjson.Result)
	walk = func(p crdt.Path, object gjson.Result) {
		for name, value := range object.ForEach {
			field := p.Member(name.Str)
			for _, e := range byPath[crdt.Path("").Member(zone.MarkOf(field.Pointer()))] {
				grant, _ := strconv.ParseUint(e.Value, 10, 63) // zero is never late
				removals = append(removals, crdt.Entry{Path: field, Kind: crdt.Removal, Writer: e.Writer, Seq: clock.Seq(grant), Time: e.Time})
			}
			if value.IsObject() {
				walk(field, value)
			}
		}
	}
	if len(marks) > 0 && doc != nil {
		walk("", gjson.ParseBytes(doc))
	}
	return removals
}

// addMarked adds one of those, unless the grants still tell of it, or have filled the field again. A counter that they have begun afresh is set to zero.
func (g *lateGrants) addMarked(removal crdt.Entry) {
	within := removal.Path.Pointer() + "/"
	for _, e := range g.left {
		if e.Path == removal.Path && e.Kind == crdt.Shard {
			removal.Kind, removal.Value = crdt.Value, "0"
		} else if strings.HasPrefix(e.Path.Pointer()+"/", within) && (e.Kind != crdt.Removal || e.Path == removal.Path) {
			return
		}
	}
	g.add(removal.Seq, removal.Time, removal)
	g.shows = true
}

// unmarking takes away the marks that were found under a key. If more have come since, it leaves all for the next survey.
func (h *Homes) unmarking(z *zone.Record, key string, found *crdt.State) (scripts []store.Script) {
	seen := clock.Vector{}
	for _, e := range found.Entries() {
		seen.Raise(e.Dot())
	}
	if found.Exists() {
		scripts = append(scripts, h.script(z, store.Act{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if slices.ContainsFunc(s.Entries(), func(e crdt.Entry) bool { return e.Kind == crdt.Value && !seen.Covers(e.Dot()) }) {
				return nil, errNeedless
			}
			return c.Edit(key, s, deletion, by)
		}}))
	}
	return append(scripts, h.discardingAll(z, key, found)...)
}

// surveyMarks takes away this term's that an epoch has. For earlier terms' it returns the keys of their grants.
func (h *Homes) surveyMarks(ctx context.Context, z *zone.Record, found *findings) (outdated []string, _ error) {
	var scripts []store.Script
	err := h.read(func(v *view.View) error {
		ours := zone.Removed(z.Name, z.Term).Grants()
		for key, err := range v.StoredKeys(ctx, zone.FirstRemoved(z.Name), ours+"\xff") {
			if found.keys++; err != nil {
				return err
			} else if key < ours {
				outdated = append(outdated, zone.GrantOfRemoved(key))
				continue
			}
			entries, err := v.Entries(key)
			if err != nil {
				return err
			} else if !slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.Kind == crdt.Value && !v.Committed(e.Dot()) }) {
				scripts = append(scripts, h.unmarking(z, key, crdt.Resolve(entries, v))...)
			}
		}
		return nil
	})
	return outdated, cmp.Or(err, h.performAll(ctx, scripts))
}
