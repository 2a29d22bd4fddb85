package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// model is the slow and obvious Tideline: a list of every change ever made, and
// a map for each epoch. It shares package merge with the real one, and nothing
// else; it makes its own entries from the clients' requests.
type model struct {
	keys    []string             // in order
	changes map[string][]*change // by key
	first   map[string][]crdt.Entry
	epochs  []*modelEpoch // epochs[i] is number i+1
	scratch []crdt.Entry
}

type modelEpoch struct {
	*snapshot.Manifest
	id   epoch.ID
	docs map[string][]crdt.Entry
	eras crdt.Eras
}

// write is one attempt at a request that reached a disk.
type write struct {
	receiptAtRisk bool // damage has reached every copy of its receipt
	skipped       bool // it was lost, and an empty span has taken its place

	request *request
	writer  clock.WriterID
	// It is the writer's changes from+1 through to.
	from, to clock.Seq
	saw      clock.Vector
	changes  []*change
	version  uint64
}

func (w *write) last() clock.Dot { return clock.Dot{Writer: w.writer, Seq: w.to} }

// landedIn reports whether a depot with this clock has the write.
func (w *write) landedIn(held clock.Vector) bool { return held.Covers(w.last()) && !w.skipped }

// change is what a write does to one document.
type change struct {
	*write
	dot     clock.Dot
	edit    api.Edit
	entries []crdt.Entry
	// overScalar says that a read just before it showed field o as a scalar.
	overScalar bool
}

// beginsOrEnds reports that the change creates, claims or deletes something.
func (c *change) beginsOrEnds() bool {
	return slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind <= crdt.Lost })
}

func newModel() model {
	return model{changes: map[string][]*change{}, first: map[string][]crdt.Entry{}}
}

func (m *model) found(docs []importer.Document, birth clock.Dot, timeMs int64) {
	for _, doc := range docs {
		m.first[doc.Key], _ = crdt.Import(doc.Doc, birth, timeMs) // the swarm has just taken it
		m.addKey(doc.Key)
	}
}

func (m *model) addKey(key string) {
	if i, ok := slices.BinarySearch(m.keys, key); !ok {
		m.keys = slices.Insert(m.keys, i, key)
	}
}

func (m *model) add(w *write) {
	for _, c := range w.changes {
		m.addKey(c.edit.Key)
		m.changes[c.edit.Key] = append(m.changes[c.edit.Key], c)
	}
	w.request.attempts = append(w.request.attempts, w)
}

// retract forgets a write that can no longer take effect.
func (m *model) retract(w *write) {
	for _, c := range w.changes {
		m.changes[c.edit.Key] = slices.DeleteFunc(m.changes[c.edit.Key], func(o *change) bool { return o == c })
	}
	w.request.attempts = slices.DeleteFunc(w.request.attempts, func(o *write) bool { return o == w })
}

func (m *model) newest() *modelEpoch {
	if len(m.epochs) == 0 {
		return nil
	}
	return m.epochs[len(m.epochs)-1]
}

// adopted hears that some depot is on an epoch, and holds it to promise 2.
func (m *model) adopted(id epoch.ID, manifest *snapshot.Manifest) error {
	if id.Number <= uint64(len(m.epochs)) {
		if known := m.epochs[id.Number-1].id; known != id {
			return fmt.Errorf("two successors: %s and %s", known, id)
		}
		return nil
	}
	if manifest.ID() != id {
		return fmt.Errorf("epoch %s has the manifest of %s", id, manifest.ID())
	}
	next := &modelEpoch{Manifest: manifest, id: id, docs: m.first, eras: crdt.Eras{}}
	if parent := m.newest(); parent != nil {
		if id.Number != parent.Number+1 || manifest.Ancestors[0] != parent.id.Hash || !manifest.Cut.Includes(parent.Cut) {
			return fmt.Errorf("epoch %s does not follow %s", id, parent.id)
		}
		next.docs, next.eras = maps.Clone(parent.docs), maps.Clone(parent.eras)
		for _, key := range m.keys {
			changed := m.between(key, parent.Cut, manifest.Cut)
			if old := parent.docs[key]; len(changed) > 0 || crdt.Resolve(old, parent.Cut).Unsettled() {
				next.eras.Note(changed)
				whole := crdt.Join(nil, old, changed)
				next.docs[key] = crdt.Fold(whole, manifest.Cut, parent.eras)
				before, after := everything(key, crdt.Resolve(whole, manifest.Cut)), everything(key, crdt.Resolve(next.docs[key], manifest.Cut))
				if before != after {
					return fmt.Errorf("folding %s changed %s from\n\t%s\nto\n\t%s", id, key, before, after)
				}
			}
		}
	}
	m.epochs = append(m.epochs, next)
	return nil
}

// between joins a key's changes that upto covers and after does not.
// The result is valid until the next call.
func (m *model) between(key string, after, upto clock.Vector) []crdt.Entry {
	entries := m.scratch[:0]
	for _, c := range m.changes[key] {
		// Going by the write's last change makes part of a batch a mismatch.
		if c.landedIn(upto) && !after.Covers(c.last()) {
			entries = append(entries, c.entries...)
		}
	}
	m.scratch = entries
	return crdt.Squash(entries)
}

// outlook is what a depot should show.
type outlook struct {
	*model
	epoch *modelEpoch
	clock clock.Vector
}

func (o outlook) entries(key string) []crdt.Entry {
	return crdt.Join(nil, o.epoch.docs[key], o.between(key, o.epoch.Cut, o.clock))
}

func (o outlook) state(key string) *crdt.State { return crdt.Resolve(o.entries(key), o.clock) }

// expected is a key's state in the form that answers are compared in.
func expected(key string, s *crdt.State) string {
	doc := api.Doc{Conflicts: map[string][]api.Conflict{}}
	if s.Exists() {
		doc.Doc, doc.Version = s.JSON(), view.FormatVersion(s.Version())
		for _, c := range s.Conflicts() {
			doc.Conflicts[c.Path.Pointer()] = append(doc.Conflicts[c.Path.Pointer()], api.Conflict{Value: []byte(c.Value)})
		}
	}
	for _, e := range expectedEntries(key, s) {
		doc.Quarantined = append(doc.Quarantined, e.ID)
	}
	return spell(doc)
}

func expectedEntries(key string, s *crdt.State) (entries []api.QuarantineEntry) {
	for _, h := range s.Quarantine() {
		id := view.QuarantineID{Key: key, Life: h.Life, Writer: h.Writer}
		entries = append(entries, api.QuarantineEntry{ID: id.String(), Key: key, Reason: h.Reason.String(), Doc: h.JSON()})
	}
	return entries
}

// everything is all that a client could learn of a key.
func everything(key string, s *crdt.State) string {
	return strings.TrimSpace(expected(key, s) + " " + spellEntries(expectedEntries(key, s)))
}

func spell(doc api.Doc) string {
	parts := []string{string(doc.Doc), doc.Version}
	for _, at := range slices.Sorted(maps.Keys(doc.Conflicts)) {
		for _, c := range doc.Conflicts[at] {
			parts = append(parts, at+"="+string(c.Value))
		}
	}
	return strings.Join(append(parts, doc.Quarantined...), " ")
}

func spellEntries(entries []api.QuarantineEntry) string {
	var parts []string
	for _, e := range entries {
		parts = append(parts, e.Key, e.ID, e.Reason, string(e.Doc))
	}
	return strings.Join(parts, " ")
}

var mergeOps = map[api.Op]crdt.Op{api.Put: crdt.Put, api.Patch: crdt.Patch, api.Increment: crdt.Increment, api.Delete: crdt.Delete}

// plan works out what a request should do, or the code that should refuse it.
func (o outlook) plan(r *request, writer clock.WriterID, timeMs int64) (*write, api.Code) {
	w := &write{request: r, writer: writer, from: max(o.clock[writer], 1), saw: o.clock} // a writer's first change introduces it
	known := o.clock.Clone()
	known[writer] = w.from + clock.Seq(len(r.edits))
	staged := map[string][]crdt.Entry{}
	for i, e := range r.edits {
		if staged[e.Key] == nil {
			staged[e.Key] = o.entries(e.Key)
		}
		w.to = w.from + clock.Seq(i) + 1
		c := &change{write: w, dot: w.last(), edit: e}
		if refusal := c.make(crdt.Resolve(staged[e.Key], known), crdt.Author{Dot: c.dot, Epoch: o.epoch.Number, Time: timeMs}); refusal != "" {
			return nil, refusal
		}
		staged[e.Key] = crdt.Join(nil, staged[e.Key], c.entries)
		w.changes, w.version = append(w.changes, c), crdt.Resolve(staged[e.Key], known).Version()
	}
	return w, ""
}

func (c *change) make(s *crdt.State, by crdt.Author) (refusal api.Code) {
	e := &c.edit
	c.overScalar = s.Exists() && bytes.Contains(s.JSON(), []byte(`"o":"`))
	if e.Op == opRetry || e.Op == opDiscard {
		id, _ := view.ParseQuarantineID(c.request.entry)
		held := id.In(s)
		if held == nil {
			return api.CodeNotFound
		}
		if e.Doc, c.entries = held.JSON(), s.Discard(held, by); e.Op == opRetry {
			c.entries = s.Retry(held, by)
		}
		return ""
	}
	edit, err := crdt.ParseEdit(mergeOps[e.Op], e.Doc)
	if err != nil {
		return api.CodeBadDocument
	}
	if edit.Claim = e.IfAbsent || e.IfMatch != ""; !e.Allows(s.Exists(), view.FormatVersion(s.Version())) {
		return api.CodePreconditionFailed
	}
	if c.entries, err = s.Write(edit, by); err != nil {
		return api.CodeNotACounter
	}
	return ""
}
