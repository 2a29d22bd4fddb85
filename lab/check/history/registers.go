package history

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sort"
)

// A register is a value with one sequential writer: an Own document, or one
// client's part of a Shared one. Its states are known exactly, so every read of
// it, on any node, can be placed in its history.
type register struct {
	key    string
	part   func(Object) Object // picks the register out of the document
	writes []*write            // writes[i] turns state i into state i+1
	value  Object              // the last state
	states map[string][]int    // the numbers of the states with each canonical value
}

// A sighting is a read placed in a register's history. A value can recur, as
// absence does, so it gives the first and last states that the read may show.
type sighting struct {
	*read
	of          *register
	first, last int
}

func (h *index) checkRegisters() {
	pages := map[*exchange][]sighting{}
	for _, key := range h.keys {
		var seen []sighting
		switch h.family(key) {
		case Own:
			reg := newRegister(key, h.writesOf[key], func(doc Object) Object { return doc })
			seen = h.checkRegister(reg, func(doc Object) Object { return doc })
		case Shared:
			seen = h.checkShared(key)
		case Hot:
			h.checkShared(key)
			h.checkHot(key)
			continue
		default:
			continue
		}
		for _, s := range seen {
			pages[s.exchange] = append(pages[s.exchange], s)
		}
		mayBeOrphaned := h.mayBeOrphaned(key)
		for _, r := range h.readsOf[key] {
			// A value shows as a conflict while a node lacks the write that replaced it, and has a later one.
			mayLinger := h.family(key) == Own && h.mayLackARestartedNodesPast(h.writesOf[key][0], r)
			if len(r.doc.Conflicts) > 0 && !mayLinger || len(r.doc.Quarantined) > 0 && (r.Phase != Load || !mayBeOrphaned) {
				h.violate(NoNeedlessHoldback, "no write to %s raced another, yet a read shows %s: %v", key, r.doc.content(), r)
			}
		}
	}
	for _, x := range h.exchanges {
		h.checkBatches(pages[x])
	}
}

// checkListings requires that no listing of the quarantine, at any time, has an entry for a key that
// nobody deleted or claimed concurrently. An orphan may be listed until its cause has come.
func (h *index) checkListings() {
	for _, x := range h.exchanges {
		for _, e := range x.answer.Entries {
			f := h.family(e.Key)
			switch {
			case x.superseded != (e.Reason == "superseded"):
				h.violate(WellFormed, "%s does not belong in %v", Canonical(e), x)
			case e.orphaned() && h.mayBeOrphaned(e.Key):
				h.count("orphans listed")
			case e.orphaned() || f == Own || f == Shared || f.hasConflicts() && !x.superseded:
				h.violate(NoNeedlessHoldback, "%s raced nothing, yet is listed by %v", Canonical(e), x)
			}
		}
	}
}

// mayBeOrphaned reports whether an epoch could hold a write to the key without an earlier one.
// A writer's changes come in order, so that takes two writers.
func (h *index) mayBeOrphaned(key string) bool {
	writes := slices.DeleteFunc(slices.Clone(h.writesOf[key]), (*write).rejected)
	return slices.ContainsFunc(writes, func(w *write) bool { return !w.acked() || w.writer() != writes[0].writer() })
}

func (h *index) checkShared(key string) (seen []sighting) {
	byClient := map[string][]*write{}
	for _, w := range h.writesOf[key] {
		byClient[w.Client] = append(byClient[w.Client], w)
	}
	for _, client := range slices.Sorted(maps.Keys(byClient)) {
		part := func(doc Object) Object { return object(doc[client]) }
		seen = append(seen, h.checkRegister(newRegister(key, byClient[client], part), part)...)
	}
	for _, r := range h.readsOf[key] {
		var sum int64
		for client := range byClient {
			sum += integer(object(r.doc.Value[client])["sum"])
		}
		if total := integer(r.doc.Value["total"]); total > sum {
			h.violate(NothingInvented, "%s totals %d, but its increments add up to %d: %v", key, total, sum, r)
		} else if total < sum {
			h.violate(NothingLost, "%s totals %d, but its increments add up to %d: %v", key, total, sum, r)
		}
	}
	return seen
}

// newRegister replays one client's writes to key. part picks the register out of the document.
func newRegister(key string, writes []*write, part func(Object) Object) *register {
	reg := &register{key: key, part: part, states: map[string][]int{"null": {0}}}
	for _, w := range writes {
		if w.rejected() {
			continue
		}
		for _, e := range w.edits {
			if e.Key == key {
				reg.value = e.apply(reg.value)
			}
		}
		reg.writes = append(reg.writes, w)
		state := Canonical(part(reg.value))
		reg.states[state] = append(reg.states[state], len(reg.writes))
	}
	return reg
}

// prefix returns how many of the register's writes, from the first on, satisfy ok.
func (reg *register) prefix(ok func(*write) bool) int {
	return sort.Search(len(reg.writes), func(i int) bool { return !ok(reg.writes[i]) })
}

func (h *index) checkRegister(reg *register, part func(Object) Object) []sighting {
	var seen, gapped []sighting
	owed := reg.prefix(func(w *write) bool { return w.Phase == Load && w.acked() && !h.atRisk(w) })
	latest := map[int]sighting{} // by node
	for _, r := range h.readsOf[reg.key] {
		value := Canonical(part(r.doc.Value))
		sent := reg.prefix(func(w *write) bool { return w.Start <= r.End })
		states := reg.states[value]
		states = states[:sort.SearchInts(states, sent+1)]
		shown := h.shownBefore(r, latest[r.Node])
		if len(states) == 0 {
			gapped = append(gapped, sighting{r, reg, shown, sent})
			continue
		}
		s := sighting{r, reg, states[0], states[len(states)-1]}
		if own := reg.prefix(r.follows); s.last < own {
			h.violate(ReadYourWrites, "%s is %s in %v, after %v", reg.key, value, r, reg.writes[own-1])
		}
		if h.vouches(r) && r.Phase == Load {
			owed = max(owed, s.first)
		}
		seen = append(seen, s)
		latest[r.Node] = s
	}
	for _, s := range seen {
		if s.Phase != Settled {
			continue
		}
		if s.last < owed {
			h.violate(NothingLost, "node %d ends with %s as %s, without %v", s.Node, reg.key, Canonical(part(s.doc.Value)), reg.writes[s.last])
		} else if s.Node == 0 && s.last < reg.prefix(func(w *write) bool { return w.Phase == Load && w.acked() }) {
			h.count("values that a lost disk took with it, seen by nobody else")
		}
	}
	h.checkViews(seen)
	for _, s := range gapped {
		h.checkGapped(s, seen)
	}
	return seen
}

// checkGapped judges a read that shows none of a register's states, so that it must have a later
// write without an earlier one. It has the writes before s.first, and none from s.last on.
func (h *index) checkGapped(s sighting, seen []sighting) {
	reg, r, has, sent := s.of, s.read, s.first, s.last
	for _, other := range seen {
		if other.doc.Final && other.epoch <= r.epoch {
			has = max(has, other.first)
		}
	}
	value := reg.part(r.doc.Value)
	possible := sent >= has+2 && reg.hasEachValue(value, has, sent)
	switch {
	case possible && h.mayLackAnEarlierWriter(reg, r, sent, has):
		h.count("reads with a restarted node's writes, but not yet all from before its restart")
	case possible && h.mayHideAWaitingWrite(reg, r):
		h.count("reads with a client's later writes, while an earlier one waits")
	default:
		h.violate(NothingInvented, "the writes sent so far never make %s of %s: %v", Canonical(value), reg.key, r)
	}
}

// shownBefore is how many of a register's writes the node had shown, and must still. Latest is the
// last read at that node that showed an unbroken series of them.
func (h *index) shownBefore(r *read, latest sighting) int {
	if latest.read == nil || h.restarted(r.Node, Span{latest.Start, r.End}) {
		return 0
	}
	return latest.first
}

// mayLackAnEarlierWriter reports whether a read may have writes that a node took after a restart
// without some from before it. Each process's changes travel in order, but apart from any other's.
func (h *index) mayLackAnEarlierWriter(reg *register, r *read, sent, shown int) bool {
	for i := shown + 1; i < sent; i++ {
		earlier := reg.writes[i-1]
		if earlier.writer() != reg.writes[i].writer() && !r.follows(earlier) && (r.Phase == Load || h.atRisk(earlier)) {
			return true
		}
	}
	return false
}

// mayHideAWaitingWrite reports whether a read may show a write without an earlier one that the same
// process took. The earlier one must then wait for a change that the node lacks. Once an epoch holds
// both, it is listed as an orphan, so a read that is final and lists nothing has no such excuse.
func (h *index) mayHideAWaitingWrite(reg *register, r *read) bool {
	if len(reg.writes) == 0 || r.Phase != Load || r.sharesADisk(reg.writes[0]) || r.doc.Final && len(r.doc.Quarantined) == 0 {
		return false
	}
	if h.family(reg.key) == Own {
		return h.mayLackARestartedNodesPast(reg.writes[0], r)
	}
	// Several clients may have created a shared document, and an edit waits for the creation that it went into.
	return slices.ContainsFunc(h.writesOf[reg.key], func(w *write) bool {
		return w.Start <= r.End && (r.doc.Value[w.Client] == nil && w.Client != reg.writes[0].Client || h.mayLackARestartedNodesPast(w, r))
	})
}

// mayLackARestartedNodesPast reports whether w's node had restarted by the time of a read at another node.
func (h *index) mayLackARestartedNodesPast(w *write, r *read) bool {
	return r.Phase == Load && !r.sharesADisk(w) && (h.Run.OutsideFaults || h.restarted(w.Node, Span{End: r.End}))
}

func (r *read) sharesADisk(w *write) bool { return r.Node == w.Node && r.life == w.life }

// hasEachValue reports whether each field of a value was set by one of the writes sent, or is a
// counter that some of them add up to. If no write resets a counter, the first few, which the node has, must all count.
func (reg *register) hasEachValue(value Object, has, sent int) bool {
	set := map[string]bool{}
	totals := map[string]*big.Int{} // bit n is 1 if the counter can be n
	resets := slices.ContainsFunc(reg.writes[:sent], func(w *write) bool { return w.mayReset(reg.key) })
	for i, w := range reg.writes[:sent] {
		for _, e := range w.edits {
			if e.Key != reg.key {
				continue
			}
			eachLeaf("", reg.part(e.Doc), func(path string, v any) {
				if e.Op != "increment" {
					set[path+"="+Canonical(v)] = true
					return
				}
				without := cmp.Or(totals[path], big.NewInt(1))
				totals[path] = new(big.Int).Lsh(without, uint(integer(v)))
				if resets || i >= has {
					totals[path].Or(totals[path], without)
				}
			})
		}
	}
	all := true
	eachLeaf("", value, func(path string, v any) {
		isATotal := totals[path] != nil && integer(v) > 0 && totals[path].Bit(int(integer(v))) == 1
		all = all && (set[path+"="+Canonical(v)] || isATotal)
	})
	return all
}

// mayReset reports whether a write puts or deletes the key, or removes one of its fields.
func (w *write) mayReset(key string) bool {
	return slices.ContainsFunc(w.edits, func(e edit) bool {
		removes := false
		eachLeaf("", e.Doc, func(_ string, v any) { removes = removes || v == nil })
		return e.Key == key && (e.Op == "put" || e.Op == "delete" || removes)
	})
}

func eachLeaf(path string, doc Object, visit func(path string, v any)) {
	for name, v := range doc {
		if inner, isObject := v.(Object); isObject {
			eachLeaf(path+"/"+name, inner, visit)
		} else {
			visit(path+"/"+name, v)
		}
	}
}

// checkViews holds reads to the epochs that they name. A final read tells what
// its epoch holds, and every view on that epoch or a later one has as much.
func (h *index) checkViews(seen []sighting) {
	seen = slices.Clone(seen)
	finalFirst := func(s sighting) int {
		if s.doc.Final {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(seen, func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), finalFirst(a)-finalFirst(b))
	})
	var held sighting
	for _, s := range seen {
		if s.last < held.first {
			h.violate(NoMixedEpochs, "%s lacks, in %v, what epoch %d holds by %v", s.of.key, s.read, held.epoch, held.read)
		}
		if !s.doc.Final {
			continue
		}
		if s.first > held.first {
			held = s
		}
		// The write before the one shown was answered before that one was sent,
		// so the epoch named in that answer is too old to hold it.
		if s.first >= 2 {
			before := s.of.writes[s.first-2]
			if before.acked() && before.result.answer.Epoch != nil && before.result.answer.Epoch.Number >= s.epoch {
				h.violate(NoMixedEpochs, "%v calls %s final in an epoch older than %v", s.read, s.of.key, s.of.writes[s.first-1])
			}
		}
	}
}

// checkBatches requires that a page shows each batch on all its keys or on none.
func (h *index) checkBatches(page []sighting) {
	for _, ahead := range page {
		for _, behind := range page {
			if ahead.first == 0 || behind.last == len(behind.of.writes) {
				continue
			}
			// One writer's writes are in order of time, so only those that behind
			// lacks and that were sent no later than ahead's last can be torn.
			newest := ahead.of.writes[ahead.first-1]
			if newest.Client != behind.of.writes[0].Client {
				continue
			}
			for _, w := range behind.of.writes[behind.last:] {
				if w.Start > newest.Start {
					break
				}
				// An earlier batch may wait whole, though the newest write shows.
				showsOnAhead := w == newest || w.writer() == newest.writer() && !h.mayHideAWaitingWrite(ahead.of, ahead.read)
				if showsOnAhead && slices.ContainsFunc(w.edits, func(e edit) bool { return e.Key == ahead.of.key }) {
					h.violate(BatchesAtomic, "%v shows on %s but not on %s in %v", w, ahead.of.key, behind.of.key, ahead.read)
				}
			}
		}
	}
}
