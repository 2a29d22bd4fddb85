package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
)

const promises = 111

// A judge holds a record, and what can be worked out from it about who may have seen what.
type judge struct {
	events []*Event
	calls  []*Event
	shape
	size        int
	title       string
	wall        float64 // the Unix time at which the run began
	marks       map[string]*Event
	faults      []*Event
	links       []*Event
	clocks      [][]*Event // each node's lists of the changes that it holds
	writes      []*write
	resends     []*Event
	compactions []*Event           // the requests to compact that succeeded
	born        map[int]*Event     // the first answer that named each epoch
	joining     map[[2]int]float64 // when each node and disk first answered 503 joining
	reached     map[[3]int][]bool  // what reach has worked out, by node and range of links
	asked       map[int]float64
	settled     map[string]string // what was done with each entry after the second audit
	audits      [4]*audit
	gaps        map[string][]*write // for each key, the writes that went with a disk

	histories map[string]*history // of the shared keys
	lapsed    lapsedLists

	checked  map[int]int
	breaches []breach
}

type breach struct {
	promises []int
	rule     string
	evidence []any // it must not be changed afterwards
}

// A write is one request that edits documents, with all its resends.
type write struct {
	*Event         // the attempt that was answered, or else the last
	t0             float64
	run            int // the process that made it, or -1 if that is in doubt
	edits          []edit
	acked, refused bool
	owed           bool // it is acknowledged, and no replaced disk can have taken it
	claim          bool
	writer         string
	seq            int
}

// made says whether a change is one of the write's. Each edit of a batch has its own, and the answer names the last.
func (w *write) made(change string) bool {
	writer, seq := splitChange(change)
	return w.acked && writer == w.writer && seq <= w.seq && seq > w.seq-len(w.edits)
}

func (w *write) String() string {
	return fmt.Sprintf("[%.3f d%d e%d %s %s %s%s -> %d %s]", w.t0, w.Node, w.epoch(), w.Method, w.Path, cut(w.Body, 200), map[bool]string{true: " (claim)"}[w.claim], w.Status, w.A().Change)
}

func (e *Event) String() string {
	return fmt.Sprintf("[%.3f-%.3f d%d %s %s -> %d %s%s]", e.T0, e.T1, e.Node, e.Method, cut(e.Path, 90), e.Status, e.Err, cut(brief(e), 420))
}

func cut(s string, n int) string {
	if s = padding.ReplaceAllString(s, "~"); len(s) > n {
		return s[:n] + "..."
	}
	return s
}

// expect counts one test of a rule toward its promises, and notes a breach if the rule does not hold.
func (j *judge) expect(holds bool, promises []int, rule string, evidence ...any) bool {
	for _, p := range promises {
		j.checked[p]++
	}
	if !holds {
		j.breaches = append(j.breaches, breach{promises, rule, evidence})
	}
	return holds
}

func (b breach) example() string {
	return padding.ReplaceAllString(strings.TrimSpace(fmt.Sprintln(b.evidence...)), "~")
}

var padding = regexp.MustCompile(`~[t0-9]+`)

func P(numbers ...int) []int { return numbers }

func newJudge(events []*Event) *judge {
	j := &judge{events: events, marks: map[string]*Event{}, born: map[int]*Event{}, checked: map[int]int{},
		joining: map[[2]int]float64{}, asked: map[int]float64{}, reached: map[[3]int][]bool{}, settled: map[string]string{}}
	byKey := map[string]*write{}
	for _, e := range events {
		switch e.Kind {
		case "mark":
			if j.marks[e.Who] = e; e.Who == "begin" {
				j.size, j.title, j.wall, j.clocks = e.Node, e.Note, e.Value, make([][]*Event, e.Node)
				j.shape = *cmp.Or(e.Shape, &shape{Full: e.Node})
			}
		case "fault":
			if j.faults = append(j.faults, e); e.Who == "links" {
				j.links = append(j.links, e)
			}
		case "call":
			j.calls = append(j.calls, e)
			if (e.Who == "retry" || e.Who == "discard") && e.ok() || e.Who == "restore" {
				j.settled[strings.Split(e.Path, "/")[3]] = e.Who
			}
			if e.Path == "/v1/epochs" && e.Method == "POST" && e.ok() {
				j.compactions = append(j.compactions, e)
			}
			if e.A().Code == "joining" {
				j.joining[[2]int{e.Node, e.Disk}] = min(j.foundOld(e), e.T1)
			}
			if e.A().Applied != nil {
				j.clocks[e.Node] = append(j.clocks[e.Node], e)
			}
			if n := e.epoch(); n > 0 && (j.born[n] == nil || e.T1 < j.born[n].T1) {
				j.born[n] = e
			}
			if key := e.Head["Idempotency-Key"]; key != "" { // even a refused connection may be the transport's own second try
				j.attempt(byKey, key, e)
			}
		}
	}
	for n := slices.Max(append(slices.Collect(maps.Keys(j.born)), 0)) - 1; n > 0; n-- {
		j.born[n] = cmp.Or(j.born[n], j.born[n+1]) // all nodes may skip an epoch that another follows at once
	}
	for _, w := range j.writes {
		w.owed = w.acked && j.survives(w)
	}
	for n := 1; n <= 3; n++ {
		j.audits[n] = j.readAudit(fmt.Sprint("audit ", n))
	}
	return j
}

func (j *judge) attempt(byKey map[string]*write, key string, e *Event) {
	w := byKey[key]
	switch {
	case w == nil:
		w = &write{t0: e.T0, run: e.Run, edits: editsOf(e)}
		w.claim = slices.ContainsFunc(w.edits, edit.conditional)
		byKey[key], j.writes = w, append(j.writes, w)
	case w.acked:
		j.resends = append(j.resends, w.Event, e)
		return
	case e.Run != w.run:
		w.run = -1
	}
	w.Event, w.acked, w.refused = e, e.ok(), e.Status/100 == 4
	w.writer, w.seq = splitChange(e.A().Change)
}

// ownChange leaves out the changes that a write rests on, which follow its own in the answer.
func ownChange(change string) string {
	own, _, _ := strings.Cut(change, ",")
	return own
}

func splitChange(change string) (writer string, seq int) {
	writer, number, _ := strings.Cut(ownChange(change), "-")
	seq, _ = strconv.Atoi(number)
	return writer, seq
}

func editsOf(e *Event) []edit {
	if e.Path == "/v1/batch" {
		var batch struct{ Edits []edit }
		_ = decode([]byte(e.Body), &batch)
		return batch.Edits
	}
	path, query, _ := strings.Cut(e.Path, "?")
	one := edit{Op: strings.ToLower(e.Method), Key: strings.TrimPrefix(path, "/v1/docs/"), IfMatch: e.Head["If-Match"], IfAbsent: e.Head["If-None-Match"] != ""}
	if key, is := strings.CutPrefix(path, "/v1/increment/"); is {
		one.Op, one.Key = "increment", key
	}
	if ttl, is := strings.CutPrefix(query, "ttl="); is {
		one.TTL = ttl
	}
	_ = decode([]byte(e.Body), &one.Doc)
	return []edit{one}
}

// keyOf returns the key that a GET of one document names, or "".
func keyOf(e *Event) string {
	if key, is := strings.CutPrefix(e.Path, "/v1/docs/"); is && e.Method == "GET" {
		key, _, _ = strings.Cut(key, "?")
		return key
	}
	return ""
}

func param(e *Event, name string) string {
	for _, pair := range strings.FieldsFunc(e.Path, func(r rune) bool { return r == '?' || r == '&' }) {
		if value, is := strings.CutPrefix(pair, name+"="); is {
			return value
		}
	}
	return ""
}

// rows returns the documents that a read, a scan or a query showed.
func rows(e *Event) []*Answer {
	if e.Status == 200 && keyOf(e) != "" {
		return []*Answer{e.A()}
	}
	return e.A().Docs
}

// next returns the first fault of one of these kinds that struck a node at or after a time.
func (j *judge) next(node int, t float64, kinds ...string) *Event {
	for _, f := range j.faults {
		if f.Node == node && f.T0 >= t && slices.Contains(kinds, f.Who) {
			return f
		}
	}
	return nil
}

func (j *judge) previous(node int, t float64, kinds ...string) (last *Event) {
	for _, f := range j.faults {
		if f.Node == node && f.T0 <= t && slices.Contains(kinds, f.Who) {
			last = f
		}
	}
	return last
}

// survives says whether a write outlives the replacement of its disk, if there was one: because the copy had it,
// because the runbook was followed, because it waited for a second copy, or because another node held it.
// A partial leaf cannot hand back what it was sent.
func (j *judge) survives(w *write) bool { return j.survivesAmong(w, j.Full+j.Whole) }

func (j *judge) survivesAmong(w *write, holders int) bool {
	lost := j.next(w.Node, w.t0, "wipe", "restore")
	if lost == nil || j.next(w.Node, w.t0, "drained", "wipe", "restore").Who == "drained" {
		return true
	}
	together := j.lostWithAnother(w.Node, w.t0)
	if w.Status == 200 && strings.Contains(w.Path, "copies=2") && !together {
		return true
	}
	if copied := j.previous(w.Node, lost.T0, "copy"); lost.Who == "restore" && copied.Note != "another's" && w.T1 < copied.T0 {
		if later := j.next(w.Node, lost.T0+1e-6, "wipe"); later == nil {
			return true
		}
	}
	for other := range holders {
		wentToo := together && j.lostWithAnother(other, lost.T0-1) && j.next(other, lost.T0-1, "together").T0 < lost.T0+1
		if other != w.Node && !wentToo && holds(j.clockBefore(other, -1, lost.T0+1), w) {
			return true
		}
	}
	return false
}

// gone says whether a replaced disk took a write with it: nothing shows that it survived, and the swarm at rest does not hold it.
func (j *judge) gone(w *write) bool {
	return !w.refused && !j.survives(w) && !holds(j.clockBefore(0, -1, j.marks["end"].T0), w)
}

// findGaps notes the keys whose history has a gap: a write to one is gone, or a batch that edits it may have built on such a write.
func (j *judge) findGaps() {
	j.gaps = map[string][]*write{}
	note := func(w, missing *write) (news bool) {
		for _, e := range w.edits {
			if !slices.Contains(j.gaps[e.Key], missing) {
				j.gaps[e.Key], news = append(j.gaps[e.Key], missing), true
			}
		}
		return news
	}
	var batches []*write
	for _, w := range j.writes {
		if w.Who != "bulk" && j.gone(w) {
			note(w, w)
		} else if len(w.edits) > 1 && !w.refused && w.Who != "bulk" {
			batches = append(batches, w)
		}
	}
	for _, e := range j.calls {
		if key := e.Head["X-Key"]; key != "" && j.gone(settling(e)) {
			j.gaps[key] = append(j.gaps[key], settling(e))
		}
	}
	for grew := len(j.gaps) > 0; grew; {
		grew = false
		for _, w := range batches {
			for _, e := range w.edits {
				for _, missing := range j.gaps[e.Key] {
					if (w.Node != missing.Node || w.Disk == missing.Disk) && j.mayHaveSeen(w, missing) && note(w, missing) {
						grew = true
					}
				}
			}
		}
	}
}

func (j *judge) hasGap(key string) bool { return len(j.gaps[key]) > 0 }

// settling is a retry or a discard, as a write.
func settling(e *Event) *write {
	w := &write{Event: e, t0: e.T0, run: e.Run, acked: e.ok(), refused: e.Status/100 == 4}
	w.writer, w.seq = splitChange(e.A().Change)
	return w
}

// frozen returns the seconds between two times for which a node was paused, or this machine stalled.
func (j *judge) frozen(node int, t0, t1 float64) (seconds float64) {
	for _, f := range j.faults {
		end := f.T1
		if f.Who == "pause" && f.Node == node {
			if end = math.Inf(1); j.next(node, f.T0, "resume", "kill") != nil {
				end = j.next(node, f.T0, "resume", "kill").T0
			}
		} else if f.Who != "stall" {
			continue
		}
		seconds += max(0, min(end, t1)-max(f.T0, t0))
	}
	return seconds
}

// reach returns the nodes to which the links could have carried, by t1, something that one node had at t0.
func (j *judge) reach(from int, t0, t1 float64) []bool {
	first := max(0, sort.Search(len(j.links), func(i int) bool { return j.links[i].T0 > t0-0.05 })-1)
	end := max(first, sort.Search(len(j.links), func(i int) bool { return j.links[i].T0 > t1 }))
	if known := j.reached[[3]int{from, first, end}]; known != nil {
		return slices.Clone(known)
	}
	has := make([]bool, j.size)
	has[from] = true
	for _, l := range j.links[first:end] {
		for grew := true; grew; {
			grew = false
			for a := range has {
				for b := range has {
					if has[a] && !has[b] && l.Links[a][b] {
						has[b], grew = true, true
					}
				}
			}
		}
	}
	j.reached[[3]int{from, first, end}] = has
	return slices.Clone(has)
}

// hearsMajority says whether word from a majority could have reached a node between two times.
func (j *judge) hearsMajority(node int, t0, t1 float64) bool {
	heard := 0
	for other := range j.Full {
		if j.reach(other, t0, t1)[node] {
			heard++
		}
	}
	return 2*heard > j.Full
}

// clockAfter returns the first list of held changes that a process gave when asked after t, or nil.
func (j *judge) clockAfter(node, run int, t float64) *Event {
	all := j.clocks[node]
	if i := sort.Search(len(all), func(i int) bool { return all[i].T0 >= t }); i < len(all) && all[i].Run == run {
		return all[i]
	}
	return nil
}

// clockBefore returns the last one that it had given by t. A run of -1 is any.
func (j *judge) clockBefore(node, run int, t float64) *Event {
	all := j.clocks[node]
	for i := sort.Search(len(all), func(i int) bool { return all[i].T0 >= t }) - 1; i >= 0; i-- {
		if all[i].T1 <= t && (run == -1 || all[i].Run == run) {
			return all[i]
		} else if run != -1 && all[i].Run < run {
			break
		}
	}
	return nil
}

func holds(clock *Event, w *write) bool {
	return clock != nil && w.writer != "" && clock.A().Applied[w.writer] >= w.seq
}

// mayHold says whether a process can have had a write by a time. The links must allow it. What the node says that it holds can only narrow this.
func (j *judge) mayHold(node, run int, t float64, w *write) bool {
	if w.refused || w.t0 > t {
		return false
	}
	if clock := j.clockAfter(node, run, t); clock != nil && w.writer != "" && !holds(clock, w) {
		return false
	}
	return w.Node == node || j.reach(w.Node, w.t0, t)[node]
}

func (j *judge) mayHaveSeen(later, w *write) bool {
	return later != w && j.mayHold(later.Node, later.run, later.T1, w)
}

// surelyHeld says whether a write's node is known to have had another when it made that one.
func (j *judge) surelyHeld(later, w *write) bool {
	return w.before(later.Event) || later.run != -1 && holds(j.clockBefore(later.Node, later.run, later.t0), w)
}

// before says whether a write was acknowledged, on the same disk, before a call began.
func (w *write) before(e *Event) bool {
	return w.acked && w.Node == e.Node && w.Disk == e.Disk && w.T1 <= e.T0
}

func (j *judge) judge() *judge {
	if j.marks["end"] == nil {
		must(fmt.Errorf("the record is not complete"))
	}
	j.findGaps()
	j.judgeServing()
	j.judgeEpochs()
	j.judgeStaleness()
	j.judgeShapes()
	j.judgeAnswers()
	j.judgeResends()
	j.judgeAudits()
	j.judgeOwn()
	j.judgeLog()
	j.judgeSums()
	j.judgeBank()
	j.judgeLeases()
	j.judgeDuels()
	j.judgeLocks()
	j.judgeMix()
	j.judgeLapsed()
	j.judgeFloods()
	j.judgeFeeds()
	j.judgeWatches()
	j.judgeFaults()
	j.judgeRedis()
	j.judgeHashes()
	j.judgeHomes()
	j.judgeLeaves()
	j.judgeDemands()
	return j
}

// print gives a verdict for each promise, and says whether an open bug explains every breach.
func (j *judge) print(examples int) bool {
	faults, acked := map[string]int{}, 0
	for _, f := range j.faults {
		if !slices.Contains([]string{"start", "resume", "disk works", "clock right", "burst ends", "readmitted", "home settled"}, f.Who) && f.Note != "heal" {
			faults[strings.Replace(f.Who, "links", "cut", 1)]++
		}
	}
	for _, w := range j.writes {
		if w.acked {
			acked++
		}
	}
	rules, broken := map[string][]breach{}, map[int]int{}
	var order, failed []string
	allKnown := true
	for _, b := range j.breaches {
		name := strings.ReplaceAll(fmt.Sprint("P", strings.Trim(fmt.Sprint(b.promises), "[]")), " ", ",P") + ": " + b.rule
		if bug := j.bugBehind(b); bug != "" {
			name += ", by the open bug " + bug
		} else {
			allKnown = false
		}
		if rules[name] == nil {
			order = append(order, name)
		}
		rules[name] = append(rules[name], b)
		for _, p := range b.promises {
			broken[p]++
		}
	}
	var uncovered []string
	for p := 1; p <= promises; p++ {
		switch {
		case broken[p] > 0:
			fmt.Printf("P%-3d BROKEN %d of %d\n", p, broken[p], j.checked[p])
			failed = append(failed, fmt.Sprint("P", p))
		case j.checked[p] > 0:
			fmt.Printf("P%-3d held %d\n", p, j.checked[p])
		default:
			uncovered = append(uncovered, fmt.Sprint("P", p))
		}
	}
	fmt.Println("not covered:", strings.Join(uncovered, " "))
	for _, name := range order {
		fmt.Printf("\nBREACH %s (%d)\n", name, len(rules[name]))
		for _, b := range rules[name][:min(examples, len(rules[name]))] {
			fmt.Println("   ", b.example())
		}
	}
	verdict := "every promise that was tested held"
	if len(failed) > 0 {
		verdict = "BROKEN: " + strings.Join(failed, " ")
	}
	fmt.Printf("\n%s; %d requests, %d writes acknowledged, %d epochs, faults %s; %s\n",
		j.title, len(j.calls), acked, len(j.born), strings.TrimPrefix(fmt.Sprint(faults), "map"), verdict)
	return allKnown
}

// brief is an answer without the members that say little.
func brief(e *Event) string {
	var plain any
	_ = decode(e.Answer, &plain)
	var trim func(v any)
	trim = func(v any) {
		switch v := v.(type) {
		case map[string]any:
			for k, x := range v {
				text := fmt.Sprint(x)
				if m, is := x.(map[string]any); is && k == "epoch" {
					v[k] = cmp.Or(m["number"], m["Number"])
				} else if k == "title" || k == "status" || k == "time" || k == "next" || k != "doc" && (text == "false" || text == "[]" || text == "map[]") {
					delete(v, k)
				} else if k != "doc" {
					trim(x)
				}
			}
		case []any:
			for _, x := range v {
				trim(x)
			}
		}
	}
	if trim(plain); plain == nil {
		return ""
	}
	return strings.ReplaceAll(encode(plain), `"`, "")
}

// tell prints the history of some keys, with the faults and epochs among it. Each call also shows which of those writes its node then held.
func (j *judge) tell(prefix string) {
	var mine []*write
	for _, w := range j.writes {
		if !w.refused && slices.ContainsFunc(w.edits, func(e edit) bool { return strings.HasPrefix(e.Key, prefix) }) {
			mine = append(mine, w)
		}
	}
	for _, e := range j.events {
		if j.born[e.epoch()] == e {
			fmt.Printf("%8.3f == epoch %d, first named by d%d\n", e.T1, e.epoch(), e.Node)
		}
		switch {
		case e.Kind == "fault" || e.Kind == "mark":
			fmt.Printf("%8.3f == %s d%d %s\n", e.T0, e.Who, e.Node, e.Note)
		case e.Kind != "call" && e.Kind != "zone" || strings.Contains(e.Err, "refused"):
		case strings.HasPrefix(e.Who, "audit"):
			for _, row := range append(e.A().Docs, e.A().Entries...) {
				if strings.HasPrefix(row.Key, prefix) && (e.Node == 0 || len(row.Conflicts) > 0) {
					fmt.Printf("%8.3f d%d %s: %s %s %s %s %s deletes=%v final=%v %v %s\n", e.T0, e.Node, e.Who, row.Key, encode(row.Doc), row.Reason, row.Node, row.Change, row.Deletes, row.Final, row.Conflicts, counter(row.Doc))
				}
			}
		case strings.Contains(e.Path+e.Body+e.Head["X-Key"], prefix):
			label := ""
			for i, w := range mine {
				if w.Event == e {
					label = fmt.Sprintf("#%d ", i)
				}
			}
			var held []int
			for i, w := range mine {
				if holds(j.clockAfter(e.Node, e.Run, e.T1), w) {
					held = append(held, i)
				}
			}
			fmt.Printf("%8.3f d%d %s%s %s %s%s %s -> %d %s%s %s holds%v\n", e.T0, e.Node, label, e.Method, strings.TrimPrefix(e.Path, "/v1/"), e.Head["If-Match"], e.Head["If-None-Match"],
				cut(e.Body, 500), e.Status, e.Err, cut(brief(e), 1200), counter(e.A().Doc), held)
		}
	}
}
