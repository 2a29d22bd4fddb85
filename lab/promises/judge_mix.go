package main

import (
	"fmt"
	"slices"
	"strings"
)

// These rules are for the keys that all nodes write in every way. They follow each value, and never work out one right answer:
// a value may go only if something was entitled to take it, and may stay only if nothing was bound to.

// A move is one edit of a shared key.
type move struct {
	*write
	edit
	value   string // the token that it wrote; "+3" for an increment and "=3" for a set, by their place; "" for a removal
	path    string // the field that it wrote or removed, as "/o/x/"
	pre     *Event // the read just before it
	certain bool   // nothing arrived between that read and the write, so the read is just what the write saw
}

func (m *move) String() string { return m.value + " " + m.write.String() }

func (m *move) increments() bool { return m.edit.Op == "increment" }

// ends says whether the move ends the document's life. A conditional put does not: it merges like a plain one.
func (m *move) ends() bool { return m.edit.Op == "delete" }

// wholeKey says whether the move takes, or claims, all of the document, and not only the fields that it names.
func (m *move) wholeKey() bool { return m.ends() || m.edit.Op == "put" && m.IfMatch != "" }

func (m *move) overlaps(o *move) bool {
	return m.path != "" && o.path != "" && (strings.HasPrefix(m.path, o.path) || strings.HasPrefix(o.path, m.path))
}

// replaces says whether the move takes away another's value, if it has seen it.
func (m *move) replaces(o *move) bool {
	return m != o && (m.edit.Op == "delete" || m.edit.Op == "put" || m.edit.Op == "patch" && m.overlaps(o))
}

// mayReplace also allows for a write into an object that takes the place of a plain value, which clears all that lay beaten under it.
func (h *history) mayReplace(k, m *move) bool {
	return k.replaces(m) || k != m && strings.HasPrefix(k.path, "/o/") && strings.HasPrefix(m.path, "/o/") &&
		h.some(func(flat *move) bool {
			return flat.path == "/o/" && flat.value != "" && h.mayHaveSeen(k.write, flat.write)
		})
}

func (m *move) sameDisk(o *move) bool { return m.Node == o.Node && m.Disk == o.Disk }

type values map[string]bool

// add notes each traceable value in a document. A counter that no choice of writes gives is noted as "?".
func (v values) add(x any) values {
	switch x := x.(type) {
	case doc:
		for _, inner := range x {
			v.add(inner)
		}
	case string:
		token, _, _ := strings.Cut(x, "~")
		v[token] = true
	case nil:
	default:
		n := number(x)
		if n>>setShift > 0 {
			v[fmt.Sprint("=", n>>setShift-1)] = true
		}
		for place := range maxWrites {
			if digit := n >> (2 * place) & 3; digit > 1 || n < 0 {
				v["?"] = true
			} else if digit == 1 {
				v[fmt.Sprint("+", place)] = true
			}
		}
	}
	return v
}

func counter(d doc) string {
	if d["n"] == nil {
		return ""
	}
	return fmt.Sprint("n", union(values{}.add(d["n"]), nil))
}

func conflictsOf(a *Answer, into values) values {
	for _, list := range a.Conflicts {
		for _, c := range list {
			into.add(c.Value)
		}
	}
	return into
}

func entriesOf(entries []*Answer, reasons ...string) values {
	v := values{}
	for _, e := range entries {
		if len(reasons) == 0 || slices.Contains(reasons, e.Reason) {
			v.add(e.Doc)
		}
	}
	return v
}

// A history is all that happened to one shared key.
type history struct {
	*judge
	key, profile string
	premade      bool
	moves        []*move
	byValue      map[string]*move
	related      []*write // the writes whose arrival can change this key
	reads        []*Event
	listings     []*Event
	settles      []*Event // retries and discards under load
}

func (j *judge) judgeMix() {
	histories, byClient := map[string]*history{}, map[string][]*write{}
	j.histories = histories
	of := func(key string) *history {
		if histories[key] == nil {
			h := &history{judge: j, key: key, profile: strings.Split(key, "/")[1], byValue: map[string]*move{}}
			var n int
			_, _ = fmt.Sscan(strings.Split(key, "/")[2], &n)
			h.premade = n%2 == 0 && n < premade
			histories[key] = h
		}
		return histories[key]
	}
	for _, e := range j.calls {
		if key := keyOf(e); strings.HasPrefix(key, "mix/") && e.read() {
			of(key).reads = append(of(key).reads, e)
		} else if key := param(e, "prefix"); strings.HasPrefix(e.Path, "/v1/quarantine?") && strings.HasPrefix(key, "mix/") && e.ok() {
			of(key).listings = append(of(key).listings, e)
		} else if key := e.Head["X-Key"]; key != "" && e.Who == "settle" && e.Status/100 != 4 && !strings.Contains(e.Err, "refused") {
			of(key).settles = append(of(key).settles, e)
		}
	}
	for _, w := range j.writes {
		byClient[w.Who] = append(byClient[w.Who], w)
		for _, e := range w.edits {
			if strings.HasPrefix(e.Key, "mix/") && !w.refused {
				of(e.Key).add(w, e)
			}
		}
	}
	for _, key := range union(histories, nil) {
		h := histories[key]
		if profileNamed(h.profile).batches {
			h.related = byClient[h.profile]
		}
		for _, m := range h.moves {
			m.certain = m.pre != nil && m.acked && m.run != -1 && h.steady() && j.still(m.pre, m.Event, h.related)
		}
		for _, e := range h.reads {
			h.judgeView(e.A().Doc, conflictsOf(e.A(), values{}), e.T1, e)
			h.judgeOwnRead(e)
			for value := range (values{}).add(e.A().Doc) {
				if m := h.byValue[value]; m != nil && e.A().Final && m.acked && m.run != -1 {
					j.expect(m.epoch() < e.epoch(), P(20, 48), "a value is final in an epoch that came before its write", key, m, e)
				}
			}
		}
		for _, e := range h.listings {
			h.judgeValues(entriesOf(e.A().Entries), e.T1, e)
		}
		h.judgeAtRest(j.audits[1])
		h.judgeRetries(j.audits[1])
		h.judgeCompaction(j.audits[1], j.audits[2])
		h.judgeSettling(j.audits[2], j.audits[3])
	}
}

func (h *history) add(w *write, e edit) {
	m := &move{write: w, edit: e}
	for d := e.Doc; len(d) > 0; {
		field := union(d, nil)[0]
		m.path += "/" + field
		d, _ = d[field].(doc)
	}
	if m.path != "" {
		m.path += "/"
	}
	for value := range (values{}).add(e.Doc) {
		m.value, h.byValue[value] = value, m
	}
	for _, r := range h.reads {
		if r.Op == w.Event.Op && r.T1 <= w.t0 {
			m.pre = r
		}
	}
	h.moves, h.related = append(h.moves, m), append(h.related, w)
}

// steady says that only the arrival of a recorded write can change this key: no deadline, and no operator.
func (h *history) steady() bool {
	return len(h.settles) == 0 && !h.some(func(m *move) bool { return m.TTL != "" })
}

func (h *history) some(test func(*move) bool) bool { return slices.ContainsFunc(h.moves, test) }

func (h *history) surelySaw(k, m *move) bool {
	if k.certain && (values{}).add(k.pre.A().Doc)[m.value] {
		return true
	}
	// A counter that was never created or deleted waits for nothing, so a set has seen every increment that its node held.
	return h.profile == "counters" && h.premade && k.run != -1 && holds(h.clockBefore(k.Node, k.run, k.t0), m.write)
}

// firstLife says that a move was made on the document of the first epoch, before its node can have heard of any end to it.
func (h *history) firstLife(m *move) bool {
	return h.premade && !h.some(func(k *move) bool { return k.ends() && h.mayHaveSeen(m.write, k.write) })
}

// sameLife says that m edited just the document that k ended: both were shown one value, and k had every creation that m can have built on.
func (h *history) sameLife(k, m *move) bool {
	if !k.certain || !m.certain || h.mayHaveSeen(m.write, k.write) {
		return false
	}
	common := false
	for v := range (values{}).add(m.pre.A().Doc) {
		common = common || values{}.add(k.pre.A().Doc)[v] && v[0] == 't'
	}
	return common && !h.some(func(c *move) bool {
		creates := c.edit.Op != "delete" && (!c.certain || c.pre.Status == 404 || c.ends())
		return creates && h.mayHaveSeen(m.write, c.write) && !c.before(k.pre) && !holds(h.clockBefore(k.Node, k.run, k.pre.T0), c.write)
	})
}

// epochSlack is how long an epoch may exist before any answer names it.
const epochSlack = 0.5

// epochWithout says that some epoch, by a time, may hold m and not k.
func (j *judge) epochWithout(m, k *write, t float64) bool {
	for n := m.epoch() + 1; j.born[n] != nil && j.born[n].T1 < t+epochSlack; n++ {
		if slices.ContainsFunc(j.compactions, func(c *Event) bool { return c.epoch() <= n && k.before(c) }) {
			return false // an epoch that was asked for at a depot holds its writes
		}
		born, asked := j.born[n], j.askedFor(n)
		for node := range j.size {
			run := -1
			if clock := j.clockBefore(node, -1, born.T1); clock != nil {
				run = clock.Run
			}
			if j.mayLackOrAwait(j.clockBefore(node, -1, asked), k) && j.reach(node, asked, born.T1)[born.Node] && j.mayHold(node, run, born.T1, m) {
				return true
			}
		}
	}
	return false
}

// mayLackOrAwait says whether a node with a clock lacks k, or k is a batch that may be waiting there for a write to one of its keys.
func (j *judge) mayLackOrAwait(clock *Event, k *write) bool {
	sharesKey := func(e edit) bool {
		return slices.ContainsFunc(k.edits, func(own edit) bool { return own.Key == e.Key })
	}
	return !holds(clock, k) || len(k.edits) > 1 && slices.ContainsFunc(j.writesBy(k.Who), func(w *write) bool {
		return w.acked && slices.ContainsFunc(w.edits, sharesKey) && !holds(clock, w) && j.mayHaveSeen(k, w)
	})
}

// askedFor returns the earliest time at which an epoch can have been proposed.
func (j *judge) askedFor(n int) float64 {
	if j.asked[n] == 0 && j.born[n-1] != nil {
		j.asked[n] = j.born[n-1].T1 - 1
		for _, e := range j.calls {
			if !strings.HasPrefix(j.title, "timer") && e.Path == "/v1/epochs" && e.Method == "POST" && (e.epoch() >= n || !e.ok() && e.T1 > j.born[n-1].T1-1) {
				if e.T0 < j.born[n].T1 {
					j.asked[n] = e.T0
				}
				break
			}
		}
		// Nobody asks for a homecoming. Its epoch has what each depot held as it handed in.
		if i := slices.IndexFunc(j.calls, func(e *Event) bool {
			return e.A().Homecoming != "" && e.A().Homecoming != "fetching" && e.epoch() < n && e.T0 < j.born[n].T1 && (e.T1 > j.born[n-1].T1 || j.born[n-1] == j.born[n])
		}); i >= 0 {
			j.asked[n] = min(j.asked[n], j.calls[i].T0-epochSlack)
		}
	}
	return j.asked[n]
}

// mayBeGone says whether anything was entitled to take m's value by a time. Only the moves that count are considered.
func (h *history) mayBeGone(m *move, t float64, counts func(k *move) bool) bool {
	return slices.ContainsFunc(h.settles, func(s *Event) bool { return s.T0 < t && h.mayHold(s.Node, s.Run, s.T1, m.write) }) ||
		h.some(func(k *move) bool {
			if h.mayExpire(m, k, t) {
				return true
			}
			if k.t0 > t || !h.mayReplace(k, m) {
				return false
			}
			return h.mayHaveSeen(k.write, m.write) && counts(k)
		})
}

// awaited says whether a request's Tideline-After names a write, or a later one by the same writer.
func awaited(e *Event, w *write) bool {
	return slices.ContainsFunc(strings.Split(e.Head["Tideline-After"], ","), func(change string) bool {
		writer, seq := splitChange(change)
		return writer != "" && writer == w.writer && seq >= w.seq
	})
}

// mayHaveForgotten says whether a node other than m's own can have forgotten m's value as superseded: its epoch may hold a write that beat it.
func (h *history) mayHaveForgotten(m *move, e *Event) bool {
	return m.Node != e.Node && !m.increments() && h.some(func(k *move) bool {
		return h.mayReplace(k, m) && k.value != "" && k.epoch() < e.epoch() && k.t0 < h.born[e.epoch()].T1 && !k.before(m.Event) && h.mayHold(e.Node, e.Run, e.T1, k.write)
	})
}

func (h *history) judgeValues(shown values, t float64, evidence any) {
	for value := range shown {
		if m := h.byValue[value]; value == "?" {
			h.expect(false, P(4, 38), "a counter has a value that counts some increment twice, or less than never", h.key, evidence)
		} else if value != "base" {
			h.expect(m != nil && m.t0 < t, P(5), "a value shows that nobody wrote", h.key, value, evidence)
		}
	}
}

// judgeView holds any one view of the document, at any node, to the rules that need no more than that.
func (h *history) judgeView(d doc, conflicts values, t float64, evidence any) {
	shown := values{}.add(d)
	h.judgeValues(shown, t, evidence)
	h.judgeValues(conflicts, t, evidence)
	if len(h.settles) > 0 || shown["?"] {
		return
	}
	for _, k := range h.moves {
		for _, m := range h.moves {
			if k == m || !shown[k.value] {
				continue
			}
			if k.replaces(m) && m.value != "" && h.surelySaw(k, m) {
				if m.increments() && k.overlaps(m) {
					h.expect(!shown[m.value], P(38), "a counter shows an increment that its set had seen", h.key, k, m, evidence)
				} else if !m.increments() {
					h.expect(!shown[m.value], P(37), "a value shows beside the write that replaced it", h.key, k, m, evidence)
				}
			}
			rivals := k.conditional() && m.conditional() && (k.overlaps(m) || k.wholeKey() || k.IfAbsent && m.IfAbsent)
			if rivals && m.value != "" && !h.mayHaveSeen(k.write, m.write) && !h.mayHaveSeen(m.write, k.write) {
				h.expect(!shown[m.value], P(47), "two rival claims both stand", h.key, k, m, evidence)
			}
			if conflicts[m.value] && !shown[m.value] && m.path == k.path && !k.increments() && !m.increments() && h.profile == "fields" {
				h.expect(h.mayBeLater(k.write, m.write), P(36), "the earlier of two concurrent values shows", h.key, k, m, evidence)
			}
		}
	}
}

// judgeRemoval requires that what k took away does not show in a view in which k stands.
func (h *history) judgeRemoval(k *move, shown values, promises []int, evidence any) {
	for _, m := range h.moves {
		if m.value == "" || !k.replaces(m) || len(h.settles) > 0 {
			continue
		}
		// A put that removes a counter is a set like any other, and a later one may stand in its place, with the increments that that one had not seen.
		onlySet := k.wholeKey() && !h.some(func(o *move) bool { return o != k && !o.ends() && o.replaces(m) && !o.before(k.Event) })
		if h.surelySaw(k, m) && (k.ends() || onlySet || !m.increments()) {
			h.expect(!shown[m.value], append(P(map[bool]int{true: 39, false: 37}[k.ends()]), promises...), "a value came back after a write had seen and removed it", h.key, k, m, evidence)
		} else if k.ends() && !m.ends() && h.steady() && (h.firstLife(k) && h.firstLife(m) || h.sameLife(k, m)) {
			h.expect(!shown[m.value], append(P(39), promises...), "an edit shows in spite of a delete that it raced", h.key, k, m, evidence)
		}
	}
}

// mayActAt says whether k can have taken m's value at the node of a read. That must hold k, or if m is an increment, a set that follows on from k:
// what a set takes stays away under the later sets that have seen it.
func (h *history) mayActAt(e *Event, k, m *move) bool {
	carriers := []*move{k}
	for i := 0; i < len(carriers); i++ {
		if h.mayHold(e.Node, e.Run, e.T1, carriers[i].write) {
			return true
		}
		for _, next := range h.moves {
			if m.increments() && next.replaces(m) && !slices.Contains(carriers, next) && h.mayHaveSeen(next.write, carriers[i].write) {
				carriers = append(carriers, next)
			}
		}
	}
	return false
}

// judgeOwnRead requires that a read accounts for each write that its node had acknowledged.
func (h *history) judgeOwnRead(e *Event) {
	a := e.A()
	shown := values{}.add(a.Doc)
	kept := conflictsOf(a, values{}.add(a.Doc))
	if shown["?"] {
		return
	}
	var listed values // nil if it is not known what the entries hold
	for _, l := range h.listings {
		unlisted := func(id string) bool {
			return !slices.ContainsFunc(l.A().Entries, func(x *Answer) bool { return x.ID == id })
		}
		if l.Op == e.Op && l.T0 >= e.T1 && listed == nil && h.steady() && !slices.ContainsFunc(a.Quarantined, unlisted) && h.still(e, l, h.related) &&
			!slices.ContainsFunc(h.related, func(w *write) bool { return w.Node == e.Node && w.t0 < l.T1 && w.T1 > e.T0 }) {
			listed = entriesOf(l.A().Entries)
		}
	}
	accounted := func(m *move) bool {
		return kept[m.value] || len(a.Quarantined) > 0 && (listed == nil || listed[m.value] || listed["?"]) || h.mayLackRenewal(m, e) ||
			h.mayBeGone(m, e.T1, func(k *move) bool { return h.mayActAt(e, k, m) })
	}
	for _, m := range h.moves {
		if m.acked && m.A().Change == e.Head["Tideline-After"] && len(h.settles) == 0 {
			if m.value != "" {
				h.expect(accounted(m) || h.mayHaveForgotten(m, e), P(28), "a read with Tideline-After lacks that write", h.key, m, e)
			}
			if !m.claim {
				h.judgeRemoval(m, shown, P(28), e)
			}
		}
		if !m.before(e) {
			continue
		}
		promise := map[bool]int{true: 26, false: 25}[m.claim]
		if !m.claim {
			h.judgeRemoval(m, shown, P(27), e)
		} else if m.Event.Op == e.Op && len(a.Quarantined) == 0 {
			h.judgeRemoval(m, shown, P(26), e)
		}
		if m.value != "" {
			h.expect(accounted(m), P(promise), "an acknowledged write neither shows nor is listed at its own node", h.key, m, e)
		}
	}
}

// beaten returns the values that an audit found beaten but listed, at any depot.
func (h *history) beaten(a *audit) values {
	v := entriesOf(a.superseded[h.key])
	for _, docs := range a.docs {
		if row := docs[h.key]; row != nil {
			conflictsOf(row, v)
		}
	}
	return v
}

func (h *history) judgeAtRest(a *audit) {
	d, entries := a.docs[0][h.key].content(), a.entries[0][h.key]
	shown, beaten, held := values{}.add(d), h.beaten(a), entriesOf(entries)
	evidence := fmt.Sprint("at rest: ", encode(d), counter(d), " beaten ", union(beaten, nil), " ", describe(entries))
	h.judgeView(d, beaten, a.at, evidence)
	h.judgeValues(held, a.at, evidence)
	if shown["?"] || held["?"] {
		return
	}
	// An entry names the last of a row of claims, so it speaks for the earlier ones of that process too.
	mayHaveLost := func(k *move) bool {
		return k.claim && !shown[k.value] && (k.value != "" || len(k.edits) > 1 || slices.ContainsFunc(entries, func(e *Answer) bool { return nodeNamed(e.Node) == k.Node || e.Node == "" }))
	}
	lost := func(k *move) bool {
		return k.claim && slices.ContainsFunc(entries, func(e *Answer) bool { return e.Reason == "lost-claim" && k.made(e.Change) })
	}
	wasFinal, finallyHeld := values{}, values{}
	for _, e := range h.reads {
		if e.A().Final {
			wasFinal.add(e.A().Doc)
		}
	}
	for _, l := range h.listings {
		for _, e := range l.A().Entries {
			if e.Final {
				finallyHeld.add(e.Doc)
			}
		}
	}
	for _, m := range h.moves {
		if m.owed && !mayHaveLost(m) && !h.hasGap(h.key) {
			h.judgeRemoval(m, shown, nil, evidence)
		}
		v := m.value
		if v == "" {
			continue
		}
		contested := !m.increments() && h.some(func(k *move) bool { return k.replaces(m) && k.edit.Op != "delete" })
		diskWent := contested && h.next(m.Node, m.t0, "wipe", "restore") != nil
		if m.owed && beaten[v] && diskWent {
			h.checked[43]++
		}
		if m.owed && !shown[v] && !beaten[v] && !held[v] {
			promises := append(P(1), h.outlived(m.write)...)
			if diskWent {
				promises = append(promises, 43)
			}
			if profileNamed(h.profile).ttls != "" {
				promises = append(promises, 59)
			}
			if h.expect(h.mayBeGone(m, a.at, func(*move) bool { return true }), promises, "a value is gone, and nothing that can have seen it replaced it", h.key, m, evidence) {
				h.expect(h.mayBeGone(m, a.at, func(k *move) bool {
					if lost(k) && !k.sameDisk(m) && !h.some(func(l *move) bool { return l.replaces(m) && !lost(l) && h.mayHaveSeen(l.write, k.write) }) {
						return false
					}
					blind := k.certain && !m.increments() && !k.sameDisk(m) && !conflictsOf(k.pre.A(), values{}.add(k.pre.A().Doc))[v]
					return !blind || !h.mayHaveSeen(k.write, m.write) || h.some(func(l *move) bool { return l.claim })
				}), P(1, 42), "a value is gone, though each write that replaced it was not shown it, or lost its claim", h.key, m, evidence)
			}
		} else if m.owed {
			h.checked[1]++
			h.checked[map[bool]int{true: 35, false: 36}[shown[v]]]++
		}
		if m.increments() && len(h.settles) == 0 {
			h.expect(!shown[v] || !held[v], P(4), "an increment both counts and is quarantined", h.key, m, evidence)
		}
		if len(h.settles) > 0 {
			continue
		}
		if m.claim && held[v] && !h.hasGap(h.key) {
			h.judgeFallenBatch(m, a, evidence)
		}
		if finallyHeld[v] {
			h.expect(!shown[v], P(53, 48), "a value that was finally quarantined shows", h.key, m, evidence)
		}
		if wasFinal[v] && m.claim && h.steady() {
			h.expect(!held[v] || !entriesOf(entries, "lost-claim")[v] && h.some(func(k *move) bool { return k.ends() && !k.conditional() || k.ends() && !m.conditional() }),
				P(48), "a final claim was undone by a claim", h.key, m, evidence)
		}
		if beaten[v] && !shown[v] {
			h.expect(h.some(func(k *move) bool { return h.mayReplace(k, m) }), P(6, 36), "a value that raced nothing is listed as beaten", h.key, m, evidence)
		}
		if entriesOf(entries, "deleted")[v] && h.steady() && !h.hasGap(h.key) {
			h.expect(!h.some(func(k *move) bool { return k.edit.Op == "delete" && !k.claim && !m.claim && h.surelySaw(k, m) }), P(40), // a claim that lost stays listed
				map[bool]string{true: "an entry holds an increment that a delete had seen", false: "an entry holds a value that a delete had seen"}[m.increments()], h.key, m, evidence)
			h.expect(h.some(func(k *move) bool {
				seen := !k.claim && (k.before(m.Event) || h.firstLife(k) && m.run != -1 && holds(h.clockBefore(m.Node, m.run, m.t0), k.write) && !h.some(func(l *move) bool { return l.claim }))
				return k != m && k.ends() && !seen
			}) || profileNamed(h.profile).batches, P(41, 6), "a write is quarantined as deleted, but raced no delete", h.key, m, evidence)
		}
		if entriesOf(entries, "lost-claim")[v] && !profileNamed(h.profile).batches && !h.hasGap(h.key) {
			h.expect(h.some(func(k *move) bool { return k.claim }) && h.some(func(k *move) bool { return !k.sameDisk(m) }), P(41, 6), "a write is quarantined as a lost claim, but had no rival", h.key, m, evidence)
		}
		if entriesOf(entries, "expired")[v] {
			h.expect(h.some(func(k *move) bool { return k.TTL != "" && k.TTL != "never" }), P(41, 59), "a write is quarantined as expired, but there was no deadline", h.key, m, evidence)
		}
		if set := h.byValue[fmt.Sprint("=", number(d["n"])>>setShift-1)]; h.profile == "counters" && set != nil && m.increments() && m.owed && !shown[v] && !h.hasGap(h.key) {
			past := []*move{set}
			for i := 0; i < len(past); i++ {
				for _, k := range h.moves {
					if !k.increments() && !slices.Contains(past, k) && (k.value == "" || h.mayHaveSeen(past[i].write, k.write)) {
						past = append(past, k)
					}
				}
			}
			h.expect(slices.ContainsFunc(past, func(k *move) bool { return h.mayHaveSeen(k.write, m.write) }), P(38), "a counter lacks an increment that its set had not seen", h.key, set, m, evidence)
		}
	}
}

// judgeFallenBatch requires that no other edit stands of a batch with a condition, of which m is quarantined.
// A plain delete or a deadline that came once the batch was final must take its own document alone. A delete with a condition must lose.
func (h *history) judgeFallenBatch(m *move, a *audit, evidence string) {
	entries, by := a.entries[0][h.key], a.at
	for _, l := range h.listings {
		if slices.ContainsFunc(l.A().Entries, func(e *Answer) bool { return e.Final && values{}.add(e.Doc)[m.value] }) {
			by = min(by, h.born[l.epoch()].T1-epochSlack) // that epoch holds what took it
		}
	}
	cameLate := func(k *move) bool { return k != m && !k.before(m.Event) && h.epochWithout(m.write, k.write, by) }
	deleted, expired := entriesOf(entries, "deleted")[m.value], entriesOf(entries, "expired")[m.value]
	if h.some(func(k *move) bool {
		return (deleted && k.ends() && !k.conditional() || (deleted || expired) && k.TTL != "" && k.TTL != "never") && cameLate(k)
	}) {
		return
	}
	// A batch has stood whole if its value then went with a deadline that it did not race. It is listed if all of the document is.
	// The deadline that it knew may be an earlier one than that which took the document.
	if expired && h.some(func(k *move) bool { return h.mayBeDue(m, k, a.at) }) &&
		h.some(func(k *move) bool { return h.mayBeContested(k, m, a.at) || h.mayBeOverruled(k) }) {
		return
	}
	promises, rule := P(50), "part of a batch with a condition stands, and part is quarantined"
	if expired {
		rule = "part of a batch with a condition stands, and part has expired"
	} else if deleted && h.some(func(k *move) bool { return k.ends() && cameLate(k) }) {
		promises, rule = P(48, 50), "a delete with a condition took part of a final batch"
	}
	for _, e := range m.edits {
		for value := range (values{}).add(e.Doc) {
			h.expect(e.Key == h.key || !values{}.add(a.docs[0][e.Key].content())[value], promises, rule, h.key, m, evidence)
		}
	}
}

// judgeRetries follows the values that a retry under load was seen to bring back.
func (h *history) judgeRetries(a *audit) {
	var retries []*write
	for _, s := range h.settles {
		if s.Method == "POST" {
			retries = append(retries, settling(s))
		}
	}
	d, entries := a.docs[0][h.key].content(), a.entries[0][h.key]
	kept := h.beaten(a).add(d)
	for _, e := range entries {
		kept.add(e.Doc)
	}
	evidence := fmt.Sprint("at rest: ", encode(d), counter(d), " ", describe(entries))
	sawRetry := func(node, run int, t float64) bool {
		return slices.ContainsFunc(retries, func(r *write) bool { return h.mayHold(node, run, t, r) })
	}
	for _, r := range retries {
		var before, after values
		for _, e := range h.reads {
			if e.Op == r.Event.Op && e.T1 <= r.t0 {
				before = values{}.add(e.A().Doc)
			} else if e.Op == r.Event.Op {
				after = values{}.add(e.A().Doc)
			}
		}
		for v := range after {
			m := h.byValue[v]
			if m == nil || before[v] || !r.acked || h.hasGap(h.key) || kept["?"] || !slices.ContainsFunc(h.listings, func(l *Event) bool { return l.Op == r.Event.Op && entriesOf(l.A().Entries)[v] }) {
				continue
			}
			h.expect(kept[v] || h.some(func(k *move) bool {
				return k.replaces(m) && (k.overlaps(m) || h.mayHaveSeen(k.write, m.write) || sawRetry(k.Node, k.run, k.T1))
			}) ||
				slices.ContainsFunc(h.settles, func(s *Event) bool { return s.Path != r.Path && sawRetry(s.Node, s.Run, s.T1) }),
				P(1, 54), "a value that a retry brought back is gone, and nothing that can have seen the retry replaced it", h.key, m, r.Event, evidence)
			// Retries of one entry that knew nothing of each other take effect once, so a delete that saw one has seen them all.
			if slices.ContainsFunc(retries, func(o *write) bool { return o.Path != r.Path || o != r && h.mayHaveSeen(o, r) }) {
				continue
			}
			for _, k := range h.moves {
				if k.edit.Op == "delete" && !k.claim && k.owed && k.pre != nil && (values{}).add(k.pre.A().Doc)[v] && r.before(k.pre) && k.run != -1 && h.still(k.pre, k.Event, slices.Concat(h.related, retries)) {
					h.expect(!values{}.add(d)[v], P(54, 39), "a retried value came back after a delete had seen it", h.key, m, r.Event, k, evidence)
				}
			}
		}
	}
}

func (h *history) judgeCompaction(before, after *audit) {
	if after == nil {
		return
	}
	was, now := entriesOf(before.entries[0][h.key]), entriesOf(after.entries[0][h.key])
	still := h.beaten(after)
	for _, e := range before.entries[0][h.key] {
		for v := range (values{}).add(e.Doc) {
			now[v] = now[v] || !e.Final && still[v] // an entry that is not final may turn out to be a beaten value
		}
	}
	if len(was)+len(now) > 0 {
		h.expect(same(was, now), P(34, 53), "a compaction changed what is quarantined", h.key, describe(before.entries[0][h.key]), "then", describe(after.entries[0][h.key]))
	}
	for v := range h.beaten(before) {
		if m := h.byValue[v]; m != nil && !m.increments() {
			h.expect(still[v] || now[v] || h.mayBeGone(m, before.at, func(k *move) bool { return h.mayHaveSeen(k.write, m.write) }), P(42), "a compaction dropped a beaten value", h.key, m)
		}
	}
}

// judgeSettling compares the audits before and after one entry of this key was retried at two nodes, discarded, or left.
func (h *history) judgeSettling(before, after *audit) {
	if after == nil {
		return
	}
	was, now := before.docs[0][h.key].content(), after.docs[0][h.key].content()
	for _, e := range before.superseded[h.key] {
		if h.settled[e.ID] == "restore" {
			for v := range (values{}).add(e.Doc) {
				h.expect(values{}.add(now)[v] || !h.steady(), P(42), "a superseded value could not be restored", h.key, describe([]*Answer{e}), encode(was), "became", encode(now), counter(now))
			}
			return
		}
	}
	if slices.ContainsFunc(h.calls[len(h.calls)-min(len(h.calls), 5000):], func(e *Event) bool { return e.Who == "restore" && e.Head["X-Key"] == h.key }) {
		return // its entry was made while the audit ran
	}
	var left []*Answer
	want, promise, rule := was, P(53, 34), "a key or its entries changed though nobody touched them"
	for _, e := range before.entries[0][h.key] {
		switch h.settled[e.ID] {
		case "discard":
			promise, rule = P(55), "a discard did not just take its entry away"
		case "retry":
			promise, rule = P(54), "a retry did not write its values once, and take its entry away"
			if want = nil; !e.Deletes {
				want = applied(was, edit{Op: "patch", Doc: e.Doc})
			}
			if n := number(e.Doc["n"]); e.Doc["n"] != nil && n>>setShift == 0 {
				want["n"] = number(was["n"]) + n
			} else if unseen := h.unseenBySet(e) & number(was["n"]) & number(now["n"]) &^ n; n+unseen != 0 {
				want["n"] = n + unseen
			}
			if now == nil && h.some(func(m *move) bool { return m.TTL != "" }) {
				want = nil // a retry starts its entry's ttl afresh, which may have run out again
			}
			// Where a retry of a put, or of a removal, leaves other fields is not promised.
			for field := range want {
				if _, named := e.Doc[field]; !named || field == "o" {
					if want[field] = now[field]; now[field] == nil {
						delete(want, field)
					}
				}
			}
		default:
			left = append(left, e)
		}
	}
	h.expect(same(want, now) && same(entriesOf(left), entriesOf(after.entries[0][h.key])), promise, rule, h.key,
		encode(was), counter(was), describe(before.entries[0][h.key]), "became", encode(now), counter(now), describe(after.entries[0][h.key]), "expected", encode(want), describe(left))
}

// unseenBySet sums the increments that the retry of an entry may keep, if that is a lost claim's set or removal of the counter: those which it did not surely see.
func (h *history) unseenBySet(entry *Answer) (unseen int64) {
	n, isNamed := entry.Doc["n"]
	wasAnswered := h.some(func(m *move) bool { return m.made(entry.Change) })
	remover := h.lastRemoverUpTo(entry.Change)
	for _, set := range h.moves {
		mayBeItsWrite := set == remover || !wasAnswered && !set.acked && !set.refused && set.Node == nodeNamed(entry.Node)
		if !isNamed || !set.claim || n == nil && !(mayBeItsWrite && set.removesCounter()) || n != nil && set != h.byValue[fmt.Sprint("=", number(n)>>setShift-1)] {
			continue
		}
		for _, m := range h.moves {
			if m.increments() && !h.surelySaw(set, m) {
				unseen |= number(m.Doc["n"])
			}
		}
	}
	return unseen
}

func (m *move) removesCounter() bool {
	return m.edit.Op == "put" || m.edit.Op == "patch" && m.path == "/n/" && m.Doc["n"] == nil
}

// lastRemoverUpTo is the last claim that removed the counter, of a change and its writer's earlier ones. An entry names only the last of a row of claims.
func (h *history) lastRemoverUpTo(change string) (last *move) {
	writer, seq := splitChange(change)
	for _, m := range h.moves {
		if m.claim && m.removesCounter() && (m.made(change) || m.acked && m.writer == writer && m.seq < seq) {
			last = m
		}
	}
	return last
}
