package crdt

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// The model is the README's table, slowly. It keeps every value and every single
// increment for ever, and each change lists the very ones that it took away. It
// has no slots, marks, running totals or folds.

type atom struct {
	by    *change
	life  clock.Dot
	path  string // a JSON pointer
	text  string // "{}" for an object, and "" for a claim's removal or an increment
	added *int64
	// forgotten is, for a retry's increment, the first epoch in which it and its life were gone.
	forgotten uint64
}

type change struct {
	Author
	saw clock.Vector

	creates, claims bool
	parent          clock.Dot // of a conditional patch
	atoms, removes  []*atom
	ends, judges    []clock.Dot
	spends          []clock.Dot // lives whose birth it saw, as a delete or discard
	retries         string      // the quarantine entry, with its last retry
	copies          []*atom     // the increments that a retry takes
}

type model struct {
	changes map[clock.Dot]*change
	stood   map[clock.Dot]uint64 // the first epoch in which it stood
	lost    map[clock.Dot]uint64
	ended   map[clock.Dot]uint64
	// overruled is the first epoch to hold a discard of a life that stood in it.
	overruled map[clock.Dot]uint64
}

// sight is what one replica should see.
type sight struct {
	all                     []*change
	order                   []*change // those with effect, by rank
	fate                    map[clock.Dot]fate
	gone                    map[*atom]bool
	spent, ended, overruled map[clock.Dot]bool
	roots                   []clock.Dot
}

func (m *model) look(r *replica) *sight {
	v := &sight{fate: map[clock.Dot]fate{}, gone: map[*atom]bool{}, spent: map[clock.Dot]bool{}, ended: map[clock.Dot]bool{}, overruled: map[clock.Dot]bool{}}
	in := func(when map[clock.Dot]uint64, d clock.Dot) bool { return when[d] != 0 && when[d] <= r.epoch.number }
	var all []*change
	for dot, c := range m.changes {
		if r.clock.Covers(dot) {
			all = append(all, c)
		}
	}
	byFinal := func(a, b *change) int { return compareTrueFirst(in(m.stood, a.Dot), in(m.stood, b.Dot)) }
	slices.SortFunc(all, func(a, b *change) int {
		return cmp.Or(compareTrueFirst(r.epoch.cut.Covers(a.Dot), r.epoch.cut.Covers(b.Dot)), cmp.Compare(a.Time, b.Time))
	})
	v.all = all
	retried, effective := map[string]bool{}, map[string]bool{"": true}
	for _, c := range all {
		// An increment that is no longer in quarantine cannot be retried.
		tooLate := !r.epoch.cut.Covers(c.Dot) && slices.ContainsFunc(c.copies, func(a *atom) bool {
			return !effective[a.by.Dot.String()] || a.forgotten != 0 && a.forgotten <= r.epoch.number ||
				slices.Contains(c.judges, a.life) && in(m.stood, a.life)
		})
		if _, follows, _ := strings.Cut(c.retries, "after"); c.retries != "" && (retried[c.retries] || !effective[follows] || tooLate || in(m.lost, retryMark(c.Dot))) {
			repeat := *c // of a repeat, only a birth and its verdicts are left
			repeat.atoms, repeat.removes, repeat.spends, repeat.retries = nil, nil, nil, ""
			c = &repeat
		} else {
			retried[c.retries], effective[c.Dot.String()] = true, true
		}
		v.order = append(v.order, c)
	}
	slices.SortStableFunc(v.order, func(a, b *change) int {
		return cmp.Or(byFinal(a, b), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.Time, b.Time))
	})
	for _, c := range v.order {
		for _, life := range c.ends {
			v.fate[life], v.ended[life] = deleted, true
		}
	}
	for _, c := range v.order {
		for _, life := range c.judges {
			if !in(m.stood, life) && !in(m.ended, life) {
				v.fate[life] = lost
			}
		}
		if in(m.lost, c.Dot) {
			v.fate[c.Dot] = lost
		}
		for _, life := range c.spends {
			v.spent[life] = true
		}
		for _, a := range c.removes {
			// A discard of a claim that turns out to be final, and is not deleted.
			overruled := slices.Contains(c.judges, a.life) && (in(m.stood, a.life) && !v.ended[a.life] || in(m.overruled, c.Dot))
			v.overruled[c.Dot] = v.overruled[c.Dot] || overruled
			v.gone[a] = v.gone[a] || c.parent == clock.Dot{} && !overruled
		}
	}
	for _, c := range v.order {
		if c.creates && v.fate[c.Dot] == orphaned {
			v.fate[c.Dot] = lost
			if len(v.roots) == 0 || !c.claims && !m.changes[v.roots[0]].claims {
				v.fate[c.Dot], v.roots = standing, append(v.roots, c.Dot)
			}
		}
	}
	var stand []*change
	for _, c := range v.order {
		if c.parent == (clock.Dot{}) {
			continue
		}
		v.fate[c.Dot] = max(v.fate[c.Dot], v.fate[c.parent])
		if v.fate[c.Dot] == standing && !in(m.stood, c.Dot) && slices.ContainsFunc(stand, func(o *change) bool { return v.rivals(c, o) }) {
			v.fate[c.Dot] = lost
		}
		if v.fate[c.Dot] == standing {
			stand = append(stand, c)
		}
		for _, a := range c.removes {
			v.gone[a] = v.gone[a] || v.fate[c.Dot] != lost
		}
	}
	for _, c := range v.order {
		for _, a := range c.removes {
			v.gone[a] = v.gone[a] || v.fate[c.Dot] == lost && v.fate[a.life] == lost && c.parent != clock.Dot{}
		}
	}
	return v
}

// retryMark is where the model notes that an epoch found a retry to be a repeat.
func retryMark(d clock.Dot) clock.Dot { return clock.Dot{Writer: d.Writer + 100, Seq: d.Seq} }

func under(path, parent string) bool { return path == parent || strings.HasPrefix(path, parent+"/") }

func (v *sight) rivals(a, b *change) bool {
	if a.saw.Covers(b.Dot) || b.saw.Covers(a.Dot) {
		return false
	}
	for _, x := range a.atoms {
		for _, y := range b.atoms {
			if !v.gone[x] && !v.gone[y] && (x.text != "{}" && under(y.path, x.path) || y.text != "{}" && under(x.path, y.path)) {
				return true
			}
		}
	}
	return false
}

func (v *sight) atoms(keep func(*atom) bool) (out []*atom) {
	for _, c := range v.order {
		for _, a := range c.atoms {
			if !v.gone[a] && keep(a) {
				out = append(out, a)
			}
		}
	}
	slices.SortStableFunc(out, func(a, b *atom) int { return cmp.Compare(a.by.Time, b.by.Time) })
	return out
}

func (v *sight) visible(path string) []*atom {
	return v.atoms(func(a *atom) bool { return v.fate[a.life] == standing && under(a.path, path) })
}

// show builds the value at path from atoms in time order, and lists those beaten.
func show(atoms []*atom, path string, beaten bool, conflicts *[]string) (text string) {
	var values, increments, inside []*atom
	names := map[string]bool{}
	for _, a := range atoms {
		switch {
		case !under(a.path, path) || a.text == "" && a.added == nil:
		case a.path != path:
			name, _, _ := strings.Cut(a.path[len(path)+1:], "/")
			names[name], inside = true, append(inside, a)
		case a.text == "{}":
			inside = append(inside, a)
		case a.added != nil:
			increments = append(increments, a)
		default:
			values = append(values, a)
		}
	}
	type candidate struct {
		time int64
		text string
	}
	var rivals []candidate
	for _, a := range values {
		rivals = append(rivals, candidate{a.by.Time, a.text})
	}
	if len(increments) > 0 {
		sum, at := int64(0), increments[len(increments)-1].by.Time
		for _, a := range increments {
			sum += *a.added
		}
		for i, base := range slices.Backward(rivals) {
			if n, err := strconv.ParseInt(base.text, 10, 64); err == nil {
				sum, at, rivals = sum+n, max(at, base.time), slices.Delete(rivals, i, i+1)
				break
			}
		}
		rivals = append(rivals, candidate{at, fmt.Sprint(sum)})
	}
	slices.SortStableFunc(rivals, func(a, b candidate) int { return cmp.Compare(a.time, b.time) })
	objectWins := path == "" || len(inside) > 0 && (len(rivals) == 0 || inside[len(inside)-1].by.Time > rivals[len(rivals)-1].time)
	if !objectWins && !beaten && len(rivals) > 0 {
		text, rivals = rivals[len(rivals)-1].text, rivals[:len(rivals)-1]
	}
	if len(inside) > 0 && len(names) == 0 && (beaten || !objectWins) {
		rivals = append(rivals, candidate{text: "{}"})
	}
	for _, c := range rivals {
		*conflicts = append(*conflicts, "conflict "+path+"="+c.text)
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(names)) {
		members = append(members, fmt.Sprintf("%q:%s", name, show(inside, path+"/"+name, beaten || !objectWins, conflicts)))
	}
	if objectWins {
		return "{" + strings.Join(members, ",") + "}"
	}
	return text
}

// held returns one quarantine entry's atoms, with a claim's removals as nulls.
func (v *sight) held(life clock.Dot, w clock.WriterID) (atoms []*atom, doc string) {
	atoms = v.atoms(func(a *atom) bool { return a.life == life && a.by.Writer == w })
	shown := slices.Clone(atoms)
	for i, a := range shown {
		if a.text == "" && a.added == nil {
			shown[i] = &atom{by: a.by, path: a.path, text: "null"}
		}
	}
	return atoms, show(shown, "", false, new([]string))
}

func (m *model) describe(v *sight, writers int) string {
	var lines []string
	if doc := show(v.visible(""), "", false, &lines); len(v.roots) > 0 {
		lines = append(lines, doc)
	}
	for life, f := range v.fate {
		for w := range clock.WriterID(writers + 1) {
			atoms, doc := v.held(life, w)
			if f != standing && len(atoms) > 0 || f == lost && life.Writer == w && m.changes[life].creates && !v.spent[life] {
				lines = append(lines, fmt.Sprintf("%s %d %s", map[fate]string{deleted: "deleted", lost: "lost-claim"}[f], w, doc))
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "; ")
}

func (m *model) begin(r *replica, v *sight, by Author) *change {
	c := &change{Author: by, saw: r.clock.Clone()}
	for life, f := range v.fate {
		if f == lost {
			c.judges = append(c.judges, life)
		}
	}
	m.changes[by.Dot] = c
	return c
}

// edit records a change. Increments names the fields that are added to, if not all or none are.
func (c *change) edit(v *sight, op Op, body string, claim bool, increments func(path string) bool) {
	defer c.widen(v)
	if op == Delete || op == Put && claim {
		c.removes = v.visible("")
		for life, f := range v.fate {
			if f == standing {
				c.ends, c.spends = append(c.ends, life), append(c.spends, life)
			}
		}
	}
	into := c.Dot
	switch {
	case op == Delete:
		return
	case len(v.roots) == 0 || op == Put && claim:
		c.creates, c.claims = true, claim && op != Increment
	case op == Patch && claim:
		c.parent = v.roots[0]
	default:
		into = v.roots[0]
	}
	if op == Put {
		c.removes = v.visible("")
	}
	var walk func(path string, body string, fresh bool)
	walk = func(path string, body string, fresh bool) {
		var members map[string]json.RawMessage
		_ = json.Unmarshal([]byte(body), &members)
		for name, raw := range members {
			a := &atom{by: c, life: into, path: path + "/" + name, text: string(raw)}
			old, shown := v.visible(a.path), ""
			if !fresh {
				shown = show(old, a.path, false, new([]string))
			}
			_, notInteger := strconv.Atoi(cmp.Or(shown, "0"))
			switch {
			case raw[0] == '{':
				isObject := strings.HasPrefix(shown, "{")
				walk(a.path, a.text, !isObject)
				if a.text = "{}"; isObject {
					old = slices.DeleteFunc(old, func(o *atom) bool { return o.path != a.path })
					if len(old) > 0 && !slices.ContainsFunc(old, func(o *atom) bool { return o.text != "{}" }) {
						continue
					}
				}
			case increments(a.path) && notInteger == nil:
				n, _ := strconv.ParseInt(a.text, 10, 64)
				a.text, a.added = "", &n
				old = slices.DeleteFunc(old, func(o *atom) bool { // all but the writer's own beaten values
					_, notInteger := strconv.Atoi(o.text)
					return o.by.Writer != c.Writer || o.text == "" && o.added == nil || o.path == a.path && (o.added != nil || notInteger == nil)
				})
			case a.text == "null" && op == Patch && !increments("null"+a.path):
				a.text = ""
			}
			if c.removes = append(c.removes, old...); a.text != "" || a.added != nil || c.parent != (clock.Dot{}) {
				c.atoms = append(c.atoms, a)
			}
		}
	}
	walk("", body, op == Put)
}

// widen adds what a change takes away beside what was on show: whatever it held
// that only a claim or retry had set aside, and that might yet return. That
// is a field's other increments, a writer's earlier values in it, and every
// value in a life that it ends.
func (c *change) widen(v *sight) {
	removed := slices.Clone(c.removes)
	for _, a := range c.atoms {
		if a.added == nil && c.retries == "" { // a writer's value replaces its own last
			removed = append(removed, a)
		}
	}
	for _, o := range v.all {
		for _, a := range o.atoms {
			if v.fate[a.life] == standing && a.added == nil && slices.Contains(c.ends, a.life) {
				c.removes = append(c.removes, a)
			} else if v.fate[a.life] == standing && slices.ContainsFunc(removed, func(r *atom) bool {
				same := r.life == a.life && r.path == a.path && (r.added == nil) == (a.added == nil)
				return same && (a.added != nil || r.by.Writer == o.Writer && o.Seq < r.by.Seq)
			}) {
				c.removes = append(c.removes, a)
			}
		}
	}
}

// settle records a discard or a retry.
func (m *model) settle(r *replica, v *sight, by Author, h *Held, retry bool) {
	c := m.begin(r, v, by)
	atoms, doc := v.held(h.Life, h.Writer)
	entry := fmt.Sprint(h.Life, h.Writer, "after")
	var last *change
	for _, o := range v.order {
		if strings.HasPrefix(o.retries, entry) && (last == nil || o.Time > last.Time) {
			last = o
		}
	}
	increments := slices.DeleteFunc(slices.Clone(atoms), func(a *atom) bool { return a.added == nil })
	// A discard of increments stands or falls with the retry that it follows.
	if retry || len(increments) > 0 && last != nil && !r.epoch.cut.Covers(last.Dot) {
		if c.retries, c.copies = entry, increments; last != nil {
			c.retries += last.Dot.String()
		}
	}
	if retry {
		c.edit(v, Patch, doc, false, func(path string) bool {
			if path, ok := strings.CutPrefix(path, "null"); ok { // a null that was put is a value
				return slices.ContainsFunc(atoms, func(a *atom) bool { return a.path == path && a.text == "null" })
			}
			at := slices.DeleteFunc(slices.Clone(atoms), func(a *atom) bool { return a.path != path })
			counts := slices.ContainsFunc(at, func(a *atom) bool { return a.added != nil })
			return counts && !slices.ContainsFunc(at, func(a *atom) bool { _, err := strconv.Atoi(a.text); return err == nil })
		})
	}
	c.removes = append(c.removes, atoms...)
	for _, o := range v.all { // and, as in widen, that writer's earlier values
		for _, a := range o.atoms {
			if a.life == h.Life && o.Writer == h.Writer && o.Seq <= h.Seq && a.added == nil {
				c.removes = append(c.removes, a)
			}
		}
	}
	if h.Life.Writer == h.Writer {
		c.spends = append(c.spends, h.Life)
	}
	if h.Reason == Deleted {
		c.ends = append(c.ends, h.Life)
	}
}

func (m *model) finalise(v *sight, number uint64) {
	for _, c := range v.order {
		if m.changes[c.Dot] != c {
			m.lost[retryMark(c.Dot)] = cmp.Or(m.lost[retryMark(c.Dot)], number)
		}
		for _, a := range c.atoms {
			if c.retries != "" && v.gone[a] && v.fate[a.life] != standing {
				a.forgotten = cmp.Or(a.forgotten, number)
			}
		}
		if v.overruled[c.Dot] {
			m.overruled[c.Dot] = cmp.Or(m.overruled[c.Dot], number)
		}
		switch v.fate[c.Dot] {
		case deleted:
			if v.ended[c.Dot] {
				m.ended[c.Dot] = cmp.Or(m.ended[c.Dot], number)
			}
		case standing:
			m.stood[c.Dot] = cmp.Or(m.stood[c.Dot], number)
		case lost:
			m.lost[c.Dot] = cmp.Or(m.lost[c.Dot], number)
		}
	}
}

// TestAgainstModel compares every replica with the model after every step.
// Replicas pass on all that they hold, as the model knows nothing of changes
// that overtake one another; TestAnyOrder covers those.
func TestAgainstModel(t *testing.T) {
	seeds(t, 1500, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 3)
		s.pools = false // pools merge writers' entries; TestCountersAcrossEpochs covers them
		m := &model{map[clock.Dot]*change{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}}
		var story []string
		for range 50 {
			r, dice := s.anyone(), s.rng.IntN(100)
			v, held := m.look(r), r.state().Quarantine()
			switch {
			case dice < 45:
				op, body, claim := s.randomEdit(seed%2 == 1)
				if by, err := s.write(r, op, body, claim); err == nil {
					m.begin(r, v, by).edit(v, op, body, claim, func(path string) bool { return op == Increment })
					story = append(story, fmt.Sprint(by.Dot, " op ", op, " ", body, " claim ", claim))
				}
			case dice < 55 && len(held) > 0:
				h, by, retry := &held[s.rng.IntN(len(held))], s.author(r), dice < 51
				m.settle(r, v, by, h, retry)
				s.commit(r, by, map[bool]func(*Held, Author) []Entry{true: r.state().Retry, false: r.state().Discard}[retry](h, by))
				story = append(story, fmt.Sprint(by.Dot, " settles ", h.Life, " of ", h.Writer, " retry ", retry))
			case dice < 85:
				from := s.anyone()
				s.sync(from, r)
				story = append(story, fmt.Sprint(r.writer, " syncs from ", from.writer))
			case r.epoch == s.newest:
				s.compact(r)
				m.finalise(v, s.newest.number)
				story = append(story, fmt.Sprint(r.writer, " compacts"))
			default:
				r.adopt(s.newest)
				story = append(story, fmt.Sprint(r.writer, " adopts"))
			}
			if got, want := describe(r.state()), m.describe(m.look(r), len(s.replicas)); got != want {
				t.Fatalf("%s\nreplica %d shows %s\nand should show %s", strings.ReplaceAll(strings.Join(story, "\n"), "000000000000000", ""), r.writer, got, want)
			}
		}
		s.heal()
	})
}
