package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// reference is a Tideline with no disks and no network: a list of every change ever
// made, and a map for each epoch. It shares package crdt with the real one, and nothing
// else. So for any epoch and clock it has the one answer that a depot may give.
type reference struct {
	keys    []string             // the clients', in order
	txnKeys []string             // those under [crdt.TxnPrefix], in order
	changes map[string][]*change // by key
	writes  map[clock.WriterID][]*write
	first   map[string][]crdt.Entry
	epochs  []*modelEpoch // epochs[i] is number i+1
	// revision counts the times that a write was taken back or lost.
	revision int
	disputed []*write // see givenup.go
	leaked   []leakedSift
}

type modelEpoch struct {
	*snapshot.Manifest
	id   epoch.ID
	docs map[string][]crdt.Entry
	eras crdt.Closes
	// lapsed is what its fold took by deadlines, by key.
	lapsed   map[string][]crdt.Lapsed
	dropped  map[string][]crdt.Conflict
	released map[string]releasedClaims
}

// write is one attempt at a request that reached a disk, or a change that a depot made by itself.
type write struct {
	// mayRepeat means that damage has reached every copy of its receipt, and can pass for a
	// crash. After any other damage the depot must know a repeat, or refuse it.
	mayRepeat bool
	skipped   bool    // it was lost, and a filler has taken its place
	heldOn    []*disk // the others that had it by then

	request *request // nil if no client asked for it
	writer  clock.WriterID
	// It is the writer's changes from+1 through to.
	from, to clock.Seq
	saw      clock.Vector
	changes  []*change
	version  string // that it was first acknowledged with
	// copied means that its disk was copied while it was in doubt.
	copied  bool
	spentBy []*write // see spent.go
}

func (w *write) last() clock.Dot { return clock.Dot{Writer: w.writer, Seq: w.to} }

// landedIn reports whether a depot with this clock has the write.
func (w *write) landedIn(held clock.Vector) bool { return held.Covers(w.last()) && !w.skipped }

// change is what a write does to one key.
type change struct {
	*write
	key     string
	entries []crdt.Entry
}

func newReference() reference {
	return reference{changes: map[string][]*change{}, writes: map[clock.WriterID][]*write{}, first: map[string][]crdt.Entry{}}
}

func (m *reference) found(docs []importer.Document, birth clock.Dot, timeMs int64) {
	for _, doc := range docs {
		m.first[doc.Key], _ = crdt.Import(doc.Doc, birth, timeMs) // the swarm has just taken it
		m.addKey(doc.Key)
	}
}

func (m *reference) addKey(key string) {
	keys := &m.keys
	if strings.HasPrefix(key, crdt.TxnPrefix) {
		keys = &m.txnKeys
	}
	if i, ok := slices.BinarySearch(*keys, key); !ok {
		*keys = slices.Insert(*keys, i, key)
	}
}

// add records the rows that a write is made of. It leaves out the roster and the writers' names.
func (m *reference) add(w *write, rows string) {
	byKey := map[string]*change{}
	for r := wire.NewReader(rows + m.spellOutSifts(rows)); r.Len() > 0; {
		var e crdt.Entry
		key := crdt.ReadRow(r, &e)
		if key >= crdt.SystemPrefix && !strings.HasPrefix(key, crdt.TxnPrefix) {
			continue
		}
		if byKey[key] == nil {
			byKey[key] = &change{write: w, key: key}
			w.changes = append(w.changes, byKey[key])
			m.changes[key] = append(m.changes[key], byKey[key])
			m.addKey(key)
		}
		byKey[key].entries = append(byKey[key].entries, e)
	}
	m.writes[w.writer] = append(m.writes[w.writer], w)
	if w.request != nil {
		w.request.attempts = append(w.request.attempts, w)
	}
}

// spellOutSifts returns, for any sift among the rows, the Removals that it stands for.
// So a depot that obeys a sift is compared with a reference that has never heard of one.
func (m *reference) spellOutSifts(rows string) string {
	var removals []byte
	for r := wire.NewReader(rows); r.Len() > 0; {
		var row crdt.Entry
		if !strings.HasPrefix(crdt.ReadRow(r, &row), crdt.SiftPrefix) || crdt.ReadSift(&row).TakesTransactions() {
			continue
		}
		sift := crdt.Sifts{}.With(crdt.ReadSift(&row))
		for _, key := range m.keys {
			held := crdt.Prune(m.between(key, nil, clock.Vector{row.Writer: row.Seq}))
			for _, e := range slices.Concat(held, m.writtenOver(key, held)) {
				if len(sift.Filter(key, []crdt.Entry{e})) == 0 {
					removal := crdt.Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: crdt.Removal, Writer: row.Writer, Seq: row.Seq, CausalContext: []clock.Dot{e.Dot()}}
					removals = crdt.AppendRow(removals, key, &removal)
				}
			}
		}
	}
	return string(removals)
}

// writtenOver returns the earlier values in the slots of some entries of one writer. A sift
// withdraws those too, which shows only if damage destroys the write that had replaced one.
func (m *reference) writtenOver(key string, held []crdt.Entry) (earlier []crdt.Entry) {
	for _, c := range m.changes[key] {
		for _, e := range c.entries {
			replacesIt := func(later crdt.Entry) bool {
				return later.Writer == e.Writer && later.Seq > e.Seq && crdt.CompareField(&later, &e) == 0
			}
			// A Removal would take these as well, which the sift does not.
			isBeneathIt := func(other crdt.Entry) bool {
				return other.Writer == e.Writer && other.Seq <= e.Seq && crdt.CompareField(&other, &e) == 0 && other.Kind != crdt.Removal
			}
			if slices.ContainsFunc(held, replacesIt) && !slices.ContainsFunc(held, isBeneathIt) {
				earlier = append(earlier, e)
			}
		}
	}
	return earlier
}

// retract forgets a write that can no longer take effect.
func (m *reference) retract(w *write) {
	isIt := func(o *write) bool { return o == w }
	for _, c := range w.changes {
		m.changes[c.key] = slices.DeleteFunc(m.changes[c.key], func(o *change) bool { return o == c })
	}
	m.writes[w.writer] = slices.DeleteFunc(m.writes[w.writer], isIt)
	if w.request != nil {
		w.request.attempts = slices.DeleteFunc(w.request.attempts, isIt)
	}
	m.revision++
}

func (m *reference) newest() *modelEpoch {
	if len(m.epochs) == 0 {
		return nil
	}
	return m.epochs[len(m.epochs)-1]
}

// adopted hears that some depot is on an epoch, and holds it to promise 2.
func (m *reference) adopted(id epoch.ID, manifest *snapshot.Manifest) error {
	if id.Number <= uint64(len(m.epochs)) {
		if known := m.epochs[id.Number-1].id; known != id {
			return fmt.Errorf("two successors: %s and %s", known, id)
		}
		return nil
	}
	if manifest.ID() != id {
		return fmt.Errorf("epoch %s has the manifest of %s", id, manifest.ID())
	}
	next := &modelEpoch{Manifest: manifest, id: id, docs: m.first, eras: crdt.Closes{}}
	if parent := m.newest(); parent != nil {
		if id.Number != parent.Number+1 || manifest.Ancestors[0] != parent.id.Hash || !manifest.Cut.Includes(parent.Cut) {
			return fmt.Errorf("epoch %s does not follow %s", id, parent.id)
		}
		if err := m.fold(parent, next); err != nil {
			return err
		}
	}
	m.epochs = append(m.epochs, next)
	return nil
}

// fold makes the next epoch's documents. It requires that this changes nothing
// that a client can see, at the epoch's time, but for the listing of orphans, and that a node
// which was sent the changes as pruned runs would fold the same.
func (m *reference) fold(parent, next *modelEpoch) error {
	before := m.outlookUntil(next.Time+next.Doubt, parent, next.Cut)
	next.docs, next.eras = maps.Clone(parent.docs), maps.Clone(parent.eras)
	for _, key := range m.txnKeys {
		for _, e := range m.between(key, parent.Cut, next.Cut) {
			if e.Kind == crdt.Close {
				next.eras.Note(&e)
			}
		}
	}
	for writer, writes := range m.writes {
		if slices.ContainsFunc(writes, func(w *write) bool { return w.skipped && next.Cut.Covers(w.last()) }) {
			next.eras[writer] = crdt.Frozen
		}
	}
	if next.Format != epoch.Format8 { // the model keeps them all in memory, where a depot's manifest has only the latest
		whole := *next.Manifest
		whole.Cuts, next.Manifest = parent.Cuts.Then(next.Cut, next.eras), &whole
	}
	at := &crdt.Folding{
		Parent: parent.Cut, Cut: next.Cut, ParentCuts: parent.Cuts, NewCuts: next.Cuts, Closes: next.eras, Verdicts: before.verdicts, Backlogs: next.OwnBacklogs(),
		Time: next.Time, Doubt: next.Doubt, ParentTime: parent.Time, ParentFormat: parent.Format, NewFormat: next.Format, Absent: epoch.IndexAbsences(next.Absent),
	}
	at.Lapses.Wanted, next.lapsed = everyWriter, map[string][]crdt.Lapsed{}
	for _, key := range slices.Concat(m.keys, m.txnKeys) {
		changed := len(m.between(key, parent.Cut, next.Cut)) > 0 || at.Rewrites(parent.docs[key])
		if changed || parent.committed(key).Unsettled() || (&crdt.Folding{Time: parent.Time, Doubt: parent.Doubt}).Doubts(parent.docs[key]) {
			at.Key = key
			next.docs[key] = new(crdt.State).Fold(nil, before.entries(key), at)
			next.lapsed[key], _ = at.Lapses.Take(nil) // it has no long values to load
			pruned := crdt.Join(nil, parent.docs[key], crdt.Prune(m.between(key, parent.Cut, next.Cut)))
			if again := new(crdt.State).Fold(nil, pruned, at); !slices.EqualFunc(again, next.docs[key], sameEntry) {
				return fmt.Errorf("pruning changed how %s folds, from\n\t%+v\nto\n\t%+v", key, next.docs[key], again)
			}
			if again, _ := at.Lapses.Take(nil); !reflect.DeepEqual(again, next.lapsed[key]) {
				return fmt.Errorf("pruning changed what lapses of %s, from\n\t%+v\nto\n\t%+v", key, next.lapsed[key], again)
			}
		}
	}
	after := m.outlook(next, next.Cut)
	before.now, after.now = next.Time, next.Time
	for _, key := range m.keys {
		if deadline := after.stored(key).Expires(); deadline != 0 && deadline <= next.Time {
			continue // a renewal may be waiting, so the fold has treated it as live
		}
		was, is := before.state(key), after.state(key)
		if lasting(key, was) != lasting(key, is) {
			return fmt.Errorf("folding %s changed %s from\n\t%s\nto\n\t%s", next.id, key, lasting(key, was), lasting(key, is))
		}
	}
	return m.drop(parent, next, at)
}

func sameEntry(a, b crdt.Entry) bool {
	return string(crdt.AppendEntry(nil, &a)) == string(crdt.AppendEntry(nil, &b))
}

// between joins a key's changes that upto covers and after does not.
func (m *reference) between(key string, after, upto clock.Vector) (entries []crdt.Entry) {
	for _, c := range m.changes[key] {
		// Going by the write's last change makes part of a batch a mismatch.
		if c.landedIn(upto) && !after.Covers(c.last()) && !m.isTakenBack(c.write, upto) {
			entries = append(entries, c.entries...)
		}
	}
	return m.withReleases(key, after, upto, crdt.Squash(entries))
}

// outlook is what a depot should show. It is a [crdt.Outlook].
type outlook struct {
	*reference
	epoch    *modelEpoch
	clock    clock.Vector
	verdicts crdt.Verdicts
	now      int64 // the depot's wall clock
	grace    crdt.Grace
	states   map[string]*crdt.State // those resolved so far
	shown    map[string]shownState  // the same, as of some time
	madeAt   int                    // the reference's revision
}

// shownState is a key's state as a reader sees it at one time.
type shownState struct {
	*crdt.State
	now   int64
	grace crdt.Grace
}

// outlook judges every transaction afresh, where a depot redoes only those that a change may affect.
func (m *reference) outlook(on *modelEpoch, held clock.Vector) outlook {
	return m.outlookUntil(0, on, held)
}

// outlookUntil is that of a fold: see [crdt.Replay.Until].
func (m *reference) outlookUntil(latest int64, on *modelEpoch, held clock.Vector) outlook {
	replay := m.replay(latest, on, held)
	defer replay.Close()
	return outlook{
		reference: m, epoch: on, clock: held, verdicts: replay.Verdicts(), madeAt: m.revision,
		states: map[string]*crdt.State{}, shown: map[string]shownState{},
	}
}

// replay judges the transactions beyond an epoch. The caller should close it.
func (m *reference) replay(latest int64, on *modelEpoch, held clock.Vector) *crdt.Replay {
	var records []crdt.Entry
	for _, key := range m.txnKeys {
		for _, e := range slices.Concat(on.docs[key], m.between(key, on.Cut, held)) {
			if crdt.IsRecord(key, &e) {
				records = append(records, e)
			}
		}
	}
	replay := crdt.NewReplay(on.Cut).In(on.Format, on.Cuts).Until(latest).TheLongWay()
	for i := range records {
		replay.Take(&records[i])
	}
	_ = replay.Fetch(crdt.ChangesByKey(func(key string) ([]crdt.Entry, error) { return m.between(key, on.Cut, held), nil }))
	_, _ = replay.Judge(held, func(key string) ([]crdt.Entry, error) { return on.docs[key], nil }) // a map cannot fail
	return replay
}

// isOf reports whether it is still the outlook of a depot with that epoch and clock.
func (o outlook) isOf(on *modelEpoch, held clock.Vector) bool {
	return o.epoch == on && o.madeAt == o.revision && maps.Equal(o.clock, held)
}

// Covers implements [crdt.Outlook].
func (o outlook) Covers(d clock.Dot) bool { return o.clock.Covers(d) }

// Committed implements [crdt.Outlook].
func (o outlook) Committed(d clock.Dot) bool { return o.epoch.Cut.Covers(d) }

// EpochTime implements [crdt.Outlook].
func (o outlook) EpochTime() int64 { return o.epoch.Time }

// Cuts implements [crdt.Outlook].
func (o outlook) Cuts() *crdt.Cuts { return o.epoch.Cuts }

// Format implements [crdt.Outlook].
func (o outlook) Format() epoch.Format { return o.epoch.Format }

// Verdict implements [crdt.Outlook].
func (o outlook) Verdict(txn clock.Dot) crdt.Verdict { return o.verdicts.Verdict(txn) }

// Delayed implements [crdt.Outlook].
func (o outlook) Delayed(txn clock.Dot) bool { return o.verdicts.Delayed(txn) }

// Shortened implements [crdt.Outlook].
func (o outlook) Shortened(txn clock.Dot) bool { return o.verdicts.Shortened(txn) }

// Overturned implements [crdt.Outlook].
func (o outlook) Overturned() []clock.Dot { return o.verdicts.Overturned() }

func (o outlook) entries(key string) []crdt.Entry {
	return crdt.Join(nil, o.epoch.docs[key], o.between(key, o.epoch.Cut, o.clock))
}

// stored is a key's state, whether or not its time has run out.
func (o outlook) stored(key string) *crdt.State {
	if o.states[key] == nil {
		o.states[key] = crdt.Resolve(o.entries(key), o)
	}
	return o.states[key]
}

func (o outlook) state(key string) *crdt.State {
	if s := o.stored(key); s.Expires() == 0 && !s.Provisional() {
		return s
	}
	last := o.shown[key]
	if last.State == nil || last.now != o.now || !slices.Equal(last.grace, o.grace) {
		last = shownState{crdt.Resolve(o.entries(key), o).AtWith(o.now, o.grace), o.now, o.grace}
		o.shown[key] = last
	}
	return last.State
}

// committed is a key's state in the epoch alone.
func (e *modelEpoch) committed(key string) *crdt.State {
	return crdt.Resolve(e.docs[key], e.Outlook())
}

// doc is what a read of the key should answer.
func (o outlook) doc(key string) api.Doc {
	s := o.state(key)
	doc := docOf(key, s)
	if doc.Expires != nil {
		doc.Expires = new(time.UnixMilli(s.ExpiresWith(o.grace)))
	}
	doc.Final = s.Exists() && s.IsFinal(o.epoch.committed(key))
	return doc
}

// quarantine is what a list of the key's quarantine entries should answer.
func (o outlook) quarantine(key string) []api.QuarantineEntry {
	entries := entriesOf(key, o.state(key))
	if len(entries) == 0 {
		return nil
	}
	committed := o.epoch.committed(key).Quarantine()
	for i, now := range o.state(key).Quarantine() {
		entries[i].Final = slices.ContainsFunc(committed, func(then crdt.Held) bool {
			isDecided := then.Reason != crdt.Orphaned && !then.Unended
			return then.Incarnation == now.Incarnation && then.Writer == now.Writer && then.Apart == now.Apart && isDecided && then.Seq >= now.Seq
		})
	}
	return entries
}

func docOf(key string, s *crdt.State) api.Doc {
	doc := api.Doc{Key: key, Conflicts: map[string][]api.Conflict{}}
	if s.Exists() {
		doc.Doc, doc.Version = s.JSON(), view.FormatVersion(s.Version())
		if deadline := s.Expires(); deadline != 0 {
			doc.Expires = new(time.UnixMilli(deadline))
		}
		for _, c := range s.Conflicts() {
			doc.Conflicts[c.Path.Pointer()] = append(doc.Conflicts[c.Path.Pointer()], api.Conflict{Value: []byte(c.Value)})
		}
	}
	for _, e := range entriesOf(key, s) {
		doc.Quarantined = append(doc.Quarantined, e.ID)
	}
	return doc
}

func entriesOf(key string, s *crdt.State) (entries []api.QuarantineEntry) {
	for _, h := range s.Quarantine() {
		id := view.QuarantineID{Key: key, Incarnation: h.Incarnation, Writer: h.Writer, Apart: h.Apart}
		e := api.QuarantineEntry{ID: id.String(), Key: key, Reason: h.Reason.String(), Doc: h.JSON(), Deletes: h.Deletes, TTL: api.TTLOf(h.TTL)}
		if h.Writer != 0 {
			e.Change = clock.Dot{Writer: h.Writer, Seq: h.Seq}.String()
		}
		entries = append(entries, e)
	}
	return entries
}

// everything is all that a client could learn of a key, but for what is final.
func everything(key string, s *crdt.State) string {
	return strings.TrimSpace(spell(docOf(key, s)) + " " + spellEntries(entriesOf(key, s)))
}

// lasting is the part of [everything] that no fold may change.
func lasting(key string, s *crdt.State) string {
	doc := docOf(key, s)
	doc.Quarantined = nil
	entries := slices.DeleteFunc(entriesOf(key, s), func(e api.QuarantineEntry) bool { return e.Reason == api.ReasonOrphaned })
	return spell(doc) + " " + spellEntries(entries)
}

// spell puts a document in the form that answers are compared in.
func spell(doc api.Doc) string {
	parts := []string{string(doc.Doc), doc.Version}
	if doc.Final {
		parts = append(parts, "final")
	}
	if doc.Expires != nil {
		parts = append(parts, fmt.Sprint("expires at ", doc.Expires.UnixMilli()))
	}
	for _, at := range slices.Sorted(maps.Keys(doc.Conflicts)) {
		for _, c := range doc.Conflicts[at] {
			parts = append(parts, at+"="+string(c.Value))
		}
	}
	// A read names only the first few quarantine entries, and counts the rest.
	named := min(len(doc.Quarantined), api.MaxListedQuarantine)
	parts = append(parts, doc.Quarantined[:named]...)
	if more := len(doc.Quarantined) - named + doc.MoreQuarantined; more > 0 {
		parts = append(parts, fmt.Sprint("and ", more, " more"))
	}
	return strings.Join(parts, " ")
}

func spellEntries(entries []api.QuarantineEntry) string {
	var parts []string
	for _, e := range entries {
		parts = append(parts, e.Key, e.ID, e.Reason, string(e.Doc), e.Change)
		if e.Deletes {
			parts = append(parts, "deletes")
		}
		if e.Final {
			parts = append(parts, "final")
		}
	}
	return strings.Join(parts, " ")
}

// plan numbers the changes that a request should make, or gives the code that should refuse it.
func (o outlook) plan(r *request, writer clock.WriterID) (*write, api.Code) {
	touched := map[string]bool{}
	for _, e := range r.edits {
		doc := o.doc(e.Key)
		if r.entry != "" && !slices.Contains(doc.Quarantined, r.entry) {
			return nil, api.CodeNotFound
		}
		if id, _ := view.ParseQuarantineID(r.entry); e.Op == opDiscard && o.state(e.Key).CheckDiscard(id.In(o.state(e.Key))) != nil {
			return nil, api.CodeConflict
		}
		// The workload puts no condition on a key that the same batch has already edited.
		if !touched[e.Key] && !e.Allows(doc.Doc != nil, doc.Version) {
			return nil, api.CodePreconditionFailed
		}
		if r.entry == "" && e.Op != api.Increment && o.Format() == epoch.Format8 && o.state(e.Key).CheckOverwrite() != nil {
			return nil, api.CodeConflict
		}
		touched[e.Key] = true
	}
	from := max(o.clock[writer], 1) // a writer's first change introduces it
	return &write{request: r, writer: writer, from: from, to: from + clock.Seq(len(r.edits)), saw: o.clock}, ""
}

// Outlook is that of the epoch with nothing on top of it.
func (e *modelEpoch) Outlook() crdt.Outlook { return crdt.Committed(e.Cut).In(e.Format, e.Cuts) }
