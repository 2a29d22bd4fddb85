package main

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// A race is a record of a few writes to one shared key, written by hand. It holds one rule of the judge
// to both sides: the history that is allowed, or is an open bug's, and its nearest neighbours that are not.
type race struct {
	events []*Event
	op     int
}

const (
	raceNodes = 3
	raceEnd   = 20.0
	raced     = "mix/bookings/1/"
	beside    = "mix/bookings/3/"
)

func newRace() *race {
	links := slices.Repeat([][]bool{slices.Repeat([]bool{true}, raceNodes)}, raceNodes)
	return &race{events: []*Event{{Kind: "mark", Who: "begin", Node: raceNodes}, {Kind: "fault", Who: "links", Links: links}}}
}

func (r *race) call(t float64, who string, node int, method, path string, status int, answer doc) *Event {
	answer["epoch"] = doc{"number": 1}
	e := &Event{Kind: "call", Who: who, Node: node, Op: r.op, T0: t, T1: t + 0.001, Method: method, Path: path, Status: status, Answer: []byte(encode(answer))}
	r.events = append(r.events, e)
	return e
}

// A sight is what a node held just before it wrote: each writer's number of changes, and the document with its deadline, if any.
type sight struct {
	holds   doc
	doc     doc
	expires float64
}

// write adds a read, a write that is given a change, and the node's list of what it held.
func (r *race) write(t float64, node int, change string, saw sight, edits ...edit) {
	r.op++
	read, status := doc{"doc": saw.doc}, 200
	if saw.doc == nil {
		status = 404
	} else if saw.expires != 0 {
		read["expires"] = time.UnixMilli(int64(saw.expires * 1000))
	}
	r.call(t-0.004, "bookings", node, "GET", "/v1/status", 200, doc{"applied": saw.holds})
	r.call(t-0.002, "bookings", node, "GET", "/v1/docs/"+raced, status, read)
	method, path, body, head := request("", edits)
	w := r.call(t, "bookings", node, method, path, 200, doc{"change": change})
	w.Body, w.Head = body, map[string]string{"Idempotency-Key": fmt.Sprint(r.op)}
	for pair := range slices.Chunk(head, 2) {
		w.Head[pair[0]] = pair[1]
	}
	r.call(t+0.002, "bookings", node, "GET", "/v1/status", 200, doc{"applied": saw.holds})
}

func (r *race) audit(n int, docs map[string]doc, entries ...doc) {
	name, at := fmt.Sprint("audit ", n), raceEnd+float64(n)
	r.events = append(r.events, &Event{Kind: "mark", Who: name, T0: at})
	var rows []doc
	for key, d := range docs {
		rows = append(rows, doc{"key": key, "doc": d})
	}
	r.call(at, name, 0, "GET", "/v1/docs?prefix=mix/", 200, doc{"docs": rows})
	r.call(at, name, 0, "GET", "/v1/quarantine?prefix=", 200, doc{"entries": entries})
}

func (r *race) rests(docs map[string]doc, entries ...doc) {
	for n := 1; n <= 3; n++ {
		r.audit(n, docs, entries...)
	}
}

func (r *race) lapses(node int, values doc) {
	r.call(raceEnd+4, "lapsed", 0, "GET", "/v1/quarantine?reason=lapsed&node="+name(node), 200, doc{"entries": []doc{{"key": raced, "doc": values}}})
}

const noBreach, newBreach = "no breach", "a new breach"

// requireVerdict wants every breach of a promise to be new, or to be of one open bug, or wants none.
func (r *race) requireVerdict(t *testing.T, promise int, want string) {
	t.Helper()
	j := newJudge(append(r.events, &Event{Kind: "mark", Who: "end", T0: raceEnd + 5}))
	j.judgeMix()
	j.judgeLapsed()
	got := noBreach
	for _, b := range j.breaches {
		if slices.Contains(b.promises, promise) && got != newBreach {
			got = cmp.Or(j.bugBehind(b), newBreach)
		}
	}
	if got != want {
		t.Errorf("P%d: got %s, want %s", promise, got, want)
	}
}

func tokens(names ...string) doc {
	d := doc{}
	for _, token := range names {
		d[token] = token
	}
	return d
}

func patchOf(token, ttl string) edit {
	return edit{Op: "patch", Key: raced, Doc: tokens(token), TTL: ttl}
}

func listed(reason, change string, values doc) doc {
	return doc{"id": reason + change, "key": raced, "reason": reason, "change": change, "doc": values}
}

// book is a batch with a claim on another key, which stands.
func (r *race) book(t float64, saw sight, ttl string) {
	r.write(t, 0, "a-2", saw, patchOf("t1", ttl), edit{Op: "put", Key: beside, Doc: tokens("t2"), IfAbsent: true})
}

func TestAClaimThatOverrulesARenewalListsAllOfTheDocument(t *testing.T) {
	for about, c := range map[string]struct {
		renewal string
		at      float64
		takes   bool
		holds   doc
		want    string
	}{
		"it lacks the renewal":     {"never", 3, true, doc{"a": 2}, noBreach},
		"it has the renewal":       {"never", 3, true, doc{"a": 2, "b": 1}, newBreach},
		"it lacks the deadline":    {"never", 3, true, doc{}, newBreach},
		"it comes in time":         {"never", 1.8, true, doc{"a": 2}, newBreach},
		"it has no condition":      {"never", 3, false, doc{"a": 2}, newBreach},
		"the other renews nothing": {"", 3, true, doc{"a": 2}, newBreach},
	} {
		t.Run(about, func(t *testing.T) {
			r, taker := newRace(), patchOf("t4", "")
			taker.IfAbsent = c.takes
			r.book(1, sight{holds: doc{}}, "1s")
			r.write(1.5, 1, "b-1", sight{doc{"a": 2}, tokens("t1"), 2}, patchOf("t3", c.renewal))
			r.write(c.at, 2, "c-1", sight{holds: c.holds}, taker)
			r.rests(map[string]doc{raced: tokens("t4"), beside: tokens("t2")}, listed("expired", "a-1", tokens("t1")), listed("expired", "b-1", tokens("t3")))
			r.requireVerdict(t, 50, c.want)
		})
	}
}

func TestSoDoesAClaimOnTheDocumentThatTookItsPlace(t *testing.T) {
	for want, holds := range map[string]doc{noBreach: {"a": 2, "c": 1}, newBreach: {"a": 2, "b": 1, "c": 1}} {
		r, taker := newRace(), patchOf("t5", "")
		taker.IfMatch = "v"
		r.book(1, sight{holds: doc{}}, "1s")
		r.write(1.5, 1, "b-1", sight{doc{"a": 2}, tokens("t1"), 2}, patchOf("t3", "never"))
		r.write(3, 2, "c-1", sight{holds: doc{"a": 2}}, patchOf("t4", ""))
		r.write(4, 2, "c-2", sight{holds: holds, doc: tokens("t4")}, taker)
		r.rests(map[string]doc{raced: tokens("t4", "t5"), beside: tokens("t2")}, listed("expired", "a-1", tokens("t1")), listed("expired", "b-1", tokens("t3")))
		r.requireVerdict(t, 50, want)
	}
}

func TestOnlyASecondWriteUnderALongerDeadlineExplainsAnExpiredPartOfABatch(t *testing.T) {
	const bug = "longer-deadline-gets-a-due-write-listed"
	for about, c := range map[string]struct {
		first, second float64 // the deadlines that the two writes were shown
		node          int
		change, entry string // the second's, and that of the entry which lists the batch
		shown         string
		want          string
	}{
		"a longer one":        {4, 7, 0, "a-3", "a-3", "t1", bug},
		"none":                {4, 0, 0, "a-3", "a-3", "t1", bug},
		"the same":            {4, 4, 0, "a-3", "a-3", "t1", newBreach},
		"the first saw none":  {0, 7, 0, "a-3", "a-3", "t1", newBreach},
		"at another node":     {4, 7, 2, "c-1", "c-1", "t1", newBreach},
		"in another entry":    {4, 7, 0, "a-3", "a-1", "t1", newBreach},
		"on another document": {4, 7, 0, "a-3", "a-3", "t0", newBreach},
	} {
		t.Run(about, func(t *testing.T) {
			r, renewal := newRace(), patchOf("t3", "5s")
			renewal.IfMatch = "v"
			r.write(1, 1, "b-1", sight{holds: doc{}}, patchOf("t0", "3s"))
			r.book(1.5, sight{doc{"b": 1}, tokens("t0"), c.first}, "")
			r.write(2, 1, "b-2", sight{doc{"a": 2, "b": 1}, tokens("t0", "t1"), 4}, renewal)
			r.write(3, c.node, c.change, sight{doc{"a": 2, "b": 2}, tokens(c.shown, "t3"), c.second}, patchOf("t4", ""))
			r.rests(map[string]doc{beside: tokens("t2")}, listed("lost-claim", "b-2", tokens("t3")), listed("expired", c.entry, tokens("t1", "t4")))
			r.requireVerdict(t, 50, c.want)
		})
	}
}

func TestAHiddenWriteIsKnownToLapseOnlyIfItIsListedSo(t *testing.T) {
	const bug = "hidden-write-that-raced-a-deadline-lapses"
	for about, c := range map[string]struct {
		shown, lapsed doc
		expires       float64
		want          string
	}{
		"hidden and listed": {tokens("t3"), tokens("t1", "t4"), 4, bug},
		"not listed":        {tokens("t3"), tokens("t4"), 4, newBreach},
		"not hidden":        {tokens("t1", "t3"), tokens("t1", "t4"), 4, newBreach},
		"under no deadline": {tokens("t3"), tokens("t1", "t4"), 0, newBreach},
	} {
		t.Run(about, func(t *testing.T) {
			r := newRace()
			r.write(1, 1, "b-1", sight{holds: doc{}}, patchOf("t3", "3s"))
			r.book(1.5, sight{holds: doc{}}, "")
			r.write(2, 0, "a-3", sight{doc{"a": 2, "b": 1}, c.shown, c.expires}, patchOf("t4", ""))
			r.call(2.1, "bookings", 0, "GET", "/v1/docs/"+raced, 200, doc{"doc": c.shown, "quarantined": []string{"the batch"}})
			r.rests(map[string]doc{beside: tokens("t2")})
			r.lapses(0, c.lapsed)
			r.requireVerdict(t, 1, c.want)
		})
	}
}

// readFinal adds a read which shows that an epoch holds the document with no deadline.
func (r *race) readFinal(t float64, d doc) {
	r.op++
	r.call(t, "bookings", 2, "GET", "/v1/docs/"+raced, 200, doc{"doc": d, "final": true})
}

func TestAValueWhoseDeadlineWasLiftedGoesOnlyWithALaterOne(t *testing.T) {
	for ttl, want := range map[string]string{"3s": noBreach, "": newBreach, "60s": newBreach} {
		r := newRace()
		r.write(1, 0, "a-1", sight{holds: doc{}}, patchOf("t1", "1s"))
		r.write(1.5, 1, "b-1", sight{holds: doc{}}, patchOf("t2", "never"))
		r.readFinal(3, tokens("t1", "t2"))
		r.write(4, 1, "b-2", sight{holds: doc{"b": 1}, doc: tokens("t2")}, patchOf("t3", ttl))
		r.rests(map[string]doc{raced: tokens("t2", "t3")})
		r.requireVerdict(t, 1, want)
	}
}

func TestAReadMayFindItsOwnWriteExpiredOnlyForWantOfARenewal(t *testing.T) {
	for want, holds := range map[string]doc{noBreach: {"a": 1}, newBreach: {"a": 1, "b": 1}} {
		r := newRace()
		r.write(1, 0, "a-1", sight{holds: doc{}}, patchOf("t1", "1s"))
		r.write(1.5, 1, "b-1", sight{doc{"a": 1}, tokens("t1"), 2}, patchOf("t2", "60s"))
		r.write(3, 0, "a-2", sight{holds: holds}, patchOf("t3", "never"))
		r.call(3.5, "bookings", 0, "GET", "/v1/docs/"+raced, 200, doc{"doc": tokens("t3")})
		r.readFinal(4, tokens("t1", "t2", "t3"))
		r.rests(map[string]doc{raced: tokens("t1", "t2", "t3")})
		r.requireVerdict(t, 25, want)
	}
}

// The reader lacks the set that saw its increment, and may hold a second set.
func TestAnIncrementStaysAwayOnlyUnderASetThatSawItsRemover(t *testing.T) {
	for about, c := range map[string]struct {
		secondHeld, readerHolds doc
		want                    string
	}{
		"the second saw the first":    {doc{"b": 1}, doc{"a": 1, "c": 1}, noBreach},
		"the second saw neither":      {doc{}, doc{"a": 1, "c": 1}, newBreach},
		"the reader lacks the second": {doc{"b": 1}, doc{"a": 1}, newBreach},
	} {
		t.Run(about, func(t *testing.T) {
			r := newRace()
			set := func(place int) edit { return edit{Op: "patch", Key: raced, Doc: doc{"n": (place + 1) << setShift}} }
			r.write(1, 0, "a-1", sight{holds: doc{}}, edit{Op: "increment", Key: raced, Doc: doc{"n": 1}})
			r.write(2, 1, "b-1", sight{holds: doc{"a": 1}, doc: doc{"n": 1}}, set(1))
			r.write(3, 2, "c-1", sight{holds: c.secondHeld}, set(2))
			r.op++
			r.call(4, "bookings", 0, "GET", "/v1/docs/"+raced, 200, doc{"doc": set(2).Doc})
			r.call(4.1, "bookings", 0, "GET", "/v1/status", 200, doc{"applied": c.readerHolds})
			r.rests(map[string]doc{raced: set(2).Doc})
			r.requireVerdict(t, 25, c.want)
		})
	}
}

// The entry names the second of two claims, and the first had removed the counter.
func TestARetriedRemovalKeepsOnlyTheIncrementsThatItHadNotSeen(t *testing.T) {
	for want, left := range map[string]int{noBreach: 4, newBreach: 5} {
		r := newRace()
		add := func(n int) edit { return edit{Op: "increment", Key: raced, Doc: doc{"n": n}} }
		r.write(1, 0, "a-1", sight{holds: doc{}}, add(1))
		r.write(2, 0, "a-2", sight{holds: doc{"a": 1}, doc: doc{"n": 1}}, edit{Op: "put", Key: raced, Doc: tokens("t1"), IfMatch: "v"})
		r.write(3, 0, "a-3", sight{holds: doc{"a": 2}, doc: tokens("t1")}, edit{Op: "patch", Key: raced, Doc: tokens("t2"), IfMatch: "w"})
		r.write(4, 1, "b-1", sight{holds: doc{"a": 1}, doc: doc{"n": 1}}, add(4))
		lost := listed("lost-claim", "a-3", doc{"n": nil, "t1": "t1", "t2": "t2"})
		r.audit(1, map[string]doc{raced: {"n": 5}}, lost)
		r.audit(2, map[string]doc{raced: {"n": 5}}, lost)
		r.call(raceEnd+2.5, "retry", 0, "POST", "/v1/quarantine/lost-claima-3/retry", 200, doc{})
		r.audit(3, map[string]doc{raced: {"n": left, "t1": "t1", "t2": "t2"}})
		r.requireVerdict(t, 54, want)
	}
}
