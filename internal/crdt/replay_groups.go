package crdt

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A backlog that is judged in the order of time touches all its keys in turn, and none is still at hand when it comes round again.
// But a transaction meets only those that shared keys tie it to. So a large backlog is judged in groups of those, each as if
// it had arrived by itself. Any grouping would give the same verdicts: see [Replay.isYetToBeTaken].

// groupsPerBudget makes a group fit the processor's cache, if the budget is a node's. A notice takes about 300 bytes.
const groupsPerBudget = 300 * 400

// advanceByGroups gives most of a backlog its verdicts. It returns the notices that are left.
func (r *Replay) advanceByGroups(notices []Entry, known Known, folded func(key string) ([]Entry, error), changes Changes) (left []Entry, _ error) {
	size := max(4, r.pool.Budget()/groupsPerBudget)
	if len(notices) < 2*size || r.isLongWay || len(r.overturned) > 0 || len(r.arrived) > 0 || !r.docket.Ready.IsEmpty() {
		return notices, nil
	}
	order, ends := r.tie(notices)
	if len(ends) < 2 {
		return notices, nil
	}
	var group []Entry
	take := func(upto int32) {
		group = group[:0]
		for _, i := range order[:upto] {
			group = append(group, notices[i])
		}
	}
	r.isInAGroup = true
	defer func() { r.isInAGroup = false }()
	start := int32(0)
	for i, end := range ends {
		if int(end-start) < size && i+1 < len(ends) {
			continue
		}
		take(end - start)
		if err := r.judgeGroup(group, known, folded, changes); err != nil {
			return nil, err
		}
		order, start = order[end-start:], end
	}
	take(int32(len(order)))
	for _, t := range r.putOff {
		r.docket.Ready.Add(r.docket.Txn(t))
	}
	r.putOff = nil
	return group, nil
}

// judgeGroup wakes nothing that was parked, since that may build on any group.
func (r *Replay) judgeGroup(group []Entry, known Known, folded func(key string) ([]Entry, error), changes Changes) error {
	folded = r.guesses.orNothing(folded)
	err := cmp.Or(r.TakeAll(group), r.Fetch(changes))
	if err == nil {
		err = r.readEndings(folded)
	}
	if err == nil {
		err = r.giveTurns(known, folded)
	}
	if err == nil {
		err = r.playAll(r.docket.Due.Drain(), folded)
	}
	r.readTo = beforeAllTurns
	return err
}

// isYetToBeTaken reports whether a dependency that has arrived, and that is not undecided, may lie in a later group. A grant may build on one of another key.
func (r *Replay) isYetToBeTaken(d dependency) bool {
	return r.isInAGroup && d.first != 0 && !r.cut.Covers(d.Dot)
}

// tie returns the places of some notices in a new order, and where each set of those that are tied together ends in that.
// The sets are in the order of their keys, as a snapshot is best read. After them come the notices that no record has a key in common with.
func (r *Replay) tie(notices []Entry) (order, ends []int32) {
	var keys keySets
	setOf := make([]int32, len(notices))
	for i, text := 0, &r.beside.text; i < len(notices); i++ {
		if e := &notices[i]; e.Kind == Record && r.cut.Covers(e.Dot()) { // the snapshot's come first
			return nil, nil
		} else if e.Kind == Record && text.Read(e.Value, e.txn()) == nil {
			for _, key := range text.Keys {
				setOf[i] = keys.join(setOf[i], key)
			}
		}
	}
	next := make([]int32, len(keys.sets)+1) // by set, the count of its notices, and then the place of the next
	for i := range notices {
		if e := &notices[i]; e.Kind != Record {
			setOf[i] = keys.byHash[xxh3.HashString(keyOf(e))]
		}
		setOf[i] = keys.root(setOf[i])
		next[setOf[i]]++
	}
	placed := int32(0)
	for _, set := range keys.roots() {
		next[set], placed = placed, placed+next[set]
		ends = append(ends, placed)
	}
	next[0], order = placed, make([]int32, len(notices))
	for i, set := range setOf {
		order[next[set]] = int32(i)
		next[set]++
	}
	return order, ends
}

// keySets is disjoint sets of keys, numbered from one. Two keys with one hash are in one set.
type keySets struct {
	byHash map[uint64]int32
	sets   []keySet
}

type keySet struct {
	within int32 // itself, unless it has been joined to another
	key    string
}

func (s *keySets) root(set int32) int32 {
	for set != 0 && s.sets[set-1].within != set {
		up := &s.sets[set-1].within
		*up = s.sets[*up-1].within
		set = *up
	}
	return set
}

// join adds a key to a set, or with zero to a new one. It returns the set that has both.
func (s *keySets) join(set int32, key string) int32 {
	hash := xxh3.HashString(key)
	its := s.root(s.byHash[hash])
	if its == 0 {
		if its = set; set == 0 {
			its = int32(len(s.sets) + 1)
			s.sets = append(s.sets, keySet{its, key})
		}
		if s.byHash == nil {
			s.byHash = map[uint64]int32{}
		}
		s.byHash[hash] = its
	} else if set != 0 {
		s.sets[set-1].within = its
	}
	return its
}

func (s *keySets) roots() (roots []int32) {
	for i, set := range s.sets {
		if int(set.within) == i+1 {
			roots = append(roots, set.within)
		}
	}
	slices.SortFunc(roots, func(a, b int32) int { return strings.Compare(s.sets[a-1].key, s.sets[b-1].key) })
	return roots
}
