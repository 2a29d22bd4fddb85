package history

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A Family is a way of using keys, chosen so that the right outcome follows
// from the record. A key is the run's prefix, its family, a slash and a name.
type Family string

const (
	// Own keys have one writer, which does anything to them, also in batches.
	Own Family = "own"
	// Shared keys are written by all. Each client patches only the object under
	// its own name, and increments its "sum" there together with the common "total".
	Shared Family = "shared"
	// Same keys get one patch from each client: {"v": CLIENT, "by": {CLIENT: true}}.
	Same Family = "same"
	// Claim keys are created, if absent, as {"holder": CLIENT}.
	Claim Family = "claim"
	// Hold keys begin as {"base": true}. A client that reads no holder patches
	// in {"holder": CLIENT} with If-Match.
	Hold Family = "hold"
	// Doomed keys begin as {"base": true}. One client deletes each with If-Match,
	// which pins what the delete saw. The others set or increment {CLIENT: 1}, once.
	Doomed Family = "doomed"
	// Hot keys are Shared keys whose every patch, {CLIENT: {"n": N}}, also sets "v" to "CLIENT/N". N rises from 1.
	Hot Family = "hot"
	// Churn keys are created, edited, deleted and replaced by all, again and again. A write sets or
	// increments a new field to 1. Deletes and puts have If-Match, which pins the fields that they saw.
	Churn Family = "churn"
	// Tally keys begin as {"base": true}. All increment {"total": N, CLIENT: N}, through several
	// epochs. One client deletes each with If-Match, and any may retry its entries.
	Tally Family = "tally"
	// Taken keys begin as {"base": true, "n": 0}. A client that reads them so makes one claim
	// with If-Match: a delete, or a put, patch or increment of {"n": 1, CLIENT: 1}.
	Taken Family = "taken"
	// Booking keys come in groups. A client's one batch for a group creates NAME/crane, if absent,
	// as {"holder": CLIENT}. It also puts NAME/slot/CLIENT, and increments NAME/count by {CLIENT: 1}.
	Booking Family = "booking"
	// Meter keys get one write from each client, {"n": N, "by": {CLIENT: 1}}. It is a patch with
	// a multiple of [MeterUnit], or an increment by a power of two below that. No two have the same N.
	Meter Family = "meter"
)

// hasConflicts reports whether the family's writes may give one field different values concurrently.
func (f Family) hasConflicts() bool { return f == Same || f == Hot || f == Meter }

// MeterUnit lets the number in a Meter key say which set and which increments it is made of.
const MeterUnit = 1 << 40

// Setup is the client that creates the Hold, Doomed, Taken and Tally keys before the load.
const Setup = "setup"

// An exchange is a call with its answer parsed.
type exchange struct {
	*Call
	answer     Answer
	route      string // the path, without its query
	superseded bool   // it asks for the superseded values, and not for the rest of the quarantine
	life       int    // 1 once the node's disk has been tampered with, and until then 0
}

func (x *exchange) aboutDocs() bool {
	return strings.HasPrefix(x.route, "/v1/docs") || strings.HasPrefix(x.route, "/v1/increment/") || x.route == "/v1/batch"
}

// A write is all the attempts that share an Idempotency-Key.
type write struct {
	*exchange           // the first attempt
	result    *exchange // the first definite answer, if any came
	attempts  []*exchange
	edits     []edit
}

func (w *write) acked() bool    { return w.result != nil && w.result.Status == http.StatusOK }
func (w *write) rejected() bool { return w.result != nil && !w.acked() }

func (w *write) String() string { return cmp.Or(w.result, w.exchange).String() }

// A read is what one answer showed of one key, be it only the key's absence.
type read struct {
	*exchange
	doc   Doc
	epoch uint64
}

// An index is a record, arranged for checking. Its lists are in order of sending.
type index struct {
	*Record
	exchanges []*exchange
	writes    []*write
	keys      []string // every key written, sorted
	writesOf  map[string][]*write
	readsOf   map[string][]*read
	disk      *Fault // the fault that tampered with a disk, if any
	alarmed   bool   // the node with that disk raised an alarm afterwards
	names     map[int]string
	report    *Report
}

func newIndex(rec *Record) *index {
	h := &index{Record: rec, names: map[int]string{}, writesOf: map[string][]*write{}, readsOf: map[string][]*read{}, report: &Report{Seen: map[string]int{}}}
	for _, f := range rec.Faults {
		h.count("faults: " + string(f.Kind))
		if f.Kind == Cut && f.End-f.Start > LongWait {
			h.count("long cuts")
		}
		if f.Kind == Kill && f.Detail == "rejoining" {
			h.count("kills in the midst of a rejoin")
		}
		if slices.Contains([]FaultKind{Wipe, Restore, Clone, Flip}, f.Kind) {
			h.disk = f
		}
	}
	for _, c := range rec.Calls {
		h.indexCall(c)
	}
	slices.SortStableFunc(h.exchanges, func(a, b *exchange) int { return cmp.Compare(a.Start, b.Start) })
	h.indexWrites()
	h.keys = slices.Sorted(maps.Keys(h.writesOf))
	for _, x := range h.exchanges {
		h.indexReads(x)
	}
	return h
}

func (h *index) indexCall(c *Call) {
	x := &exchange{Call: c}
	x.route, _, _ = strings.Cut(c.Path, "?")
	x.superseded = strings.Contains(c.Path, "reason=superseded")
	if c.Status != 0 {
		if err := Decode(c.Answer, &x.answer); err != nil {
			h.violate(WellFormed, "an answer is not the documented JSON (%v): %v", err, c)
			return
		}
	}
	if h.tampered(c.Node) && c.End > h.disk.Down {
		if c.Start < h.disk.Down && c.Method == http.MethodGet {
			return // either process may have answered
		}
		x.life = 1
		h.alarmed = h.alarmed || len(x.answer.Alarms) > 0
	}
	if x.route == "/v1/status" && x.answer.Name != "" {
		h.names[x.Node] = x.answer.Name
	}
	h.exchanges = append(h.exchanges, x)
}

func (h *index) indexWrites() {
	byID := map[string]*write{}
	for _, x := range h.exchanges {
		if x.Method == http.MethodGet || !x.aboutDocs() {
			continue
		}
		id := x.Header["Idempotency-Key"]
		w := byID[id]
		if w == nil {
			w = &write{exchange: x, edits: editsOf(x)}
			byID[id] = w
			h.writes = append(h.writes, w)
			for _, e := range w.edits {
				h.writesOf[e.Key] = append(h.writesOf[e.Key], w)
			}
		}
		w.attempts = append(w.attempts, x)
		if w.result == nil && x.Definite() {
			w.result = x
		}
	}
}

// editsOf says what a write asked for. A body that does not parse asks for nothing.
func editsOf(x *exchange) []edit {
	if x.route == "/v1/batch" {
		var batch struct{ Edits []edit }
		_ = Decode(x.Body, &batch)
		return batch.Edits
	}
	e := edit{Op: strings.ToLower(x.Method), Key: strings.TrimPrefix(x.route, "/v1/docs/")}
	if key, ok := strings.CutPrefix(x.route, "/v1/increment/"); ok {
		e = edit{Op: "increment", Key: key}
	}
	_ = Decode(x.Body, &e.Doc)
	return []edit{e}
}

func (h *index) indexReads(x *exchange) {
	if x.Method != http.MethodGet || !x.aboutDocs() || x.answer.Epoch == nil ||
		x.Status != http.StatusOK && x.Status != http.StatusNotFound {
		return
	}
	add := func(doc Doc) {
		h.readsOf[doc.Key] = append(h.readsOf[doc.Key], &read{x, doc, x.answer.Epoch.Number})
	}
	if key, ok := strings.CutPrefix(x.route, "/v1/docs/"); ok {
		x.answer.Key = key
		add(x.answer.Doc)
		return
	}
	query, _ := url.ParseQuery(strings.TrimPrefix(x.Path, x.route+"?"))
	prefix, after := query.Get("prefix"), query.Get("after")
	shown, previous := map[string]bool{}, after
	for _, doc := range x.answer.Docs {
		if doc.Key <= previous || !strings.HasPrefix(doc.Key, prefix) {
			h.violate(WellFormed, "%s is out of order or out of range in %v", doc.Key, x)
		}
		if h.writesOf[doc.Key] == nil {
			h.violate(NothingInvented, "nobody wrote %s, shown by %v", doc.Key, x)
		}
		shown[doc.Key], previous = true, doc.Key
		add(doc)
	}
	// A page also says that the other keys in its range are absent.
	first, _ := slices.BinarySearch(h.keys, max(prefix, after))
	for _, key := range h.keys[first:] {
		if !strings.HasPrefix(key, prefix) || x.answer.Next != nil && key > *x.answer.Next {
			break
		}
		if key != after && !shown[key] {
			add(Doc{Key: key})
		}
	}
}

// Family returns the family of one of the run's keys.
func (r Run) Family(key string) Family {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, r.Prefix), "/")
	return Family(name)
}

func (h *index) family(key string) Family { return h.Run.Family(key) }

// nodeName is the name that a node's status gave.
func (h *index) nodeName(node int) string { return h.names[node] }

// listMayBeLost reports whether w's node lost its disk, and with it the superseded values that it listed.
// A round is shorter than the ten minutes after which those must be safe.
func (h *index) listMayBeLost(w *write) bool { return h.tampered(w.Node) }

// surelyEarlier reports whether a had an earlier timestamp than b. The margin is for timestamps that
// were raised to pass others. Nodes that someone else runs may not share a clock.
func (h *index) surelyEarlier(a, b *write) bool {
	const margin = 100 * time.Millisecond
	return !h.Run.OutsideFaults && a.acked() && a.result.End+margin < b.Start
}

func (h *index) tampered(node int) bool {
	return h.disk != nil && slices.Contains(h.disk.Nodes, node)
}

// restarted reports whether the node's process was replaced within the span.
func (h *index) restarted(node int, span Span) bool {
	return slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return f.Down != 0 && slices.Contains(f.Nodes, node) && span.contains(Span{f.Down, f.Down})
	})
}

// atRisk reports whether w was kept only by a disk that then lost it. Such a
// write may vanish, unless a read has vouched for it.
func (h *index) atRisk(w *write) bool {
	if !h.tampered(w.Node) || w.life != 0 {
		return false
	}
	switch h.disk.Kind {
	case Restore:
		return !w.acked() || w.result.End >= h.disk.Copied
	case Flip:
		return h.disk.TwoCopies && h.alarmed // damage to both copies may cost writes, but never silently
	}
	return true
}

// vouches reports whether what r shows was, by then, on a disk that survived.
func (h *index) vouches(r *read) bool {
	return !h.tampered(r.Node) || r.life != 0 || r.doc.Final
}

// follows reports whether r was sent to the disk that acknowledged w, after it did.
func (r *read) follows(w *write) bool {
	return w.acked() && r.Node == w.Node && r.life == w.life && r.Start >= w.result.End
}
