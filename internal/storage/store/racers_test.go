package store_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// racers is like a [fleet], but its depots see one another's writes half a second late, and go by the true verdicts.
type racers struct {
	crdt.Outlook
	tb       testing.TB
	state    crdt.State
	dice     *rand.Rand
	bays     int
	holds    int // that each depot keeps
	ttlMs    int64
	nowMs    int64
	steps    int64
	depots   []racer
	ousted   map[string]*fleetHold // by body, in case it stands again
	flying   []flyingWrite
	landed   clock.Vector
	docs     map[string][]crdt.Entry
	folded   map[string][]crdt.Entry
	epochMs  int64
	replay   *crdt.Replay
	verdicts crdt.Verdicts
}

type racer struct {
	last    clock.Dot
	held    []*fleetHold
	writing map[string]bool
}

type fleetHold struct {
	fleetBooking
	body string
}

type flyingWrite struct {
	dueMs int64
	depot int
	span  crdt.Span
	docs  []crdt.Doc
}

func newRacers(tb testing.TB, seed uint64, depots, bays int, beganMs, ttlMs int64) *racers {
	f := &racers{
		Outlook: crdt.Committed{}, tb: tb, dice: rand.New(rand.NewPCG(seed, 0)), bays: bays, holds: max(2, bays*workload.BerthsPerBay/9/600), ttlMs: ttlMs, nowMs: beganMs,
		ousted: map[string]*fleetHold{}, landed: clock.Vector{}, docs: map[string][]crdt.Entry{}, replay: crdt.NewReplay(nil),
	}
	for range depots {
		f.depots = append(f.depots, racer{last: clock.Dot{Writer: clock.WriterID(f.dice.Uint64())}, writing: map[string]bool{}})
	}
	return f
}

func (f *racers) Covers(d clock.Dot) bool              { return f.landed.Covers(d) }
func (f *racers) Verdict(txn clock.Dot) crdt.Verdict   { return f.verdicts.Verdict(txn) }
func (f *racers) Delayed(txn clock.Dot) bool           { return f.verdicts.Delayed(txn) }
func (f *racers) EpochTime() int64                     { return f.epochMs }
func (f *racers) get(key string) ([]crdt.Entry, error) { return f.docs[key], nil }

func (f *racers) whole(key string) ([]crdt.Entry, error) {
	return crdt.Join(nil, f.folded[key], f.docs[key]), nil
}

func (f *racers) resolve(key string) *crdt.State {
	entries, _ := f.whole(key)
	return f.state.Resolve(entries, f).At(f.nowMs)
}

// adopt moves all the depots to a store's epoch, which holds just what has landed.
func (f *racers) adopt(d *booker) {
	snap := d.Snapshot()
	defer snap.Close()
	m := snap.Manifest()
	f.docs, f.folded, f.epochMs = map[string][]crdt.Entry{}, map[string][]crdt.Entry{}, m.Time
	for c := snap.Cursor(); c.Next(); {
		f.folded[c.Key()] = c.Entries()
	}
	f.Outlook, f.replay, f.verdicts = crdt.Committed(m.Cut).In(m.Format, m.Cuts), crdt.NewReplay(m.Cut).In(m.Format, m.Cuts), crdt.Verdicts{}
}

// shows is the body with which a key was booked, or empty.
func (f *racers) shows(key string) string {
	if s := f.resolve(key); s.Exists() {
		return string(s.JSON()[:len(`{"booking":1000000000`)]) + "}"
	}
	return ""
}

// race returns so many writes, in the order in which they arrive. Each depot makes five a second.
func (f *racers) race(writes int) []crdt.Span { return f.raceOn(writes)[:writes] }

// raceOn returns a few more, so that it can be called again.
func (f *racers) raceOn(writes int) (spans []crdt.Span) {
	const lagMs, perSec = 500, 5
	beganMs, depots := f.nowMs, int64(len(f.depots))
	for step := int64(0); len(spans) < writes; step++ {
		if f.nowMs = beganMs + step*1000/perSec/depots; step%16 == 0 {
			spans = f.land(spans)
		}
		f.steps++
		n := f.dice.IntN(len(f.depots))
		if dueMs := f.nowMs + lagMs/2 + lagMs*int64(n)/depots; len(f.depots[n].held) < f.holds {
			f.book(&fleetHold{fleetBooking{depot: n}, fmt.Sprintf(`{"booking":%d}`, 1e9+f.steps-1)}, dueMs)
		} else {
			f.renewOrRelease(&f.depots[n], dueMs)
		}
	}
	return spans
}

func (f *racers) book(h *fleetHold, dueMs int64) {
	d, u := &f.depots[h.depot], f.dice.Float64()
	for _, berth := range f.dice.Perm(workload.BerthsPerBay)[:1+f.dice.IntN(2)*(1+f.dice.IntN(4))] {
		key := workload.BerthKey(int(u*u*float64(f.bays)), berth)
		if body := f.shows(key); body == "" && !d.writing[key] {
			h.keys = append(h.keys, key)
		} else if back := f.ousted[body]; back != nil {
			delete(f.ousted, body)
			f.depots[back.depot].held = append(f.depots[back.depot].held, back)
		}
	}
	if len(h.keys) > 0 {
		d.held = append(d.held, h)
		f.write(h, crdt.Put, h.body, dueMs)
	}
}

func (f *racers) renewOrRelease(d *racer, dueMs int64) {
	switch h := d.held[0]; {
	case d.writing[h.keys[0]]:
	case f.shows(h.keys[0]) != h.body:
		d.held, f.ousted[h.body] = d.held[1:], h
	case f.dice.IntN(4) == 0:
		d.held = append(d.held[1:], h)
		f.write(h, crdt.Patch, fmt.Sprintf(`{"renewed":%d}`, f.nowMs), dueMs)
	default:
		d.held = d.held[1:]
		f.write(h, crdt.Delete, "", dueMs)
	}
}

// land shows all depots the writes that are due, and adds them to some spans.
func (f *racers) land(spans []crdt.Span) []crdt.Span {
	var notices []crdt.Entry
	f.flying = slices.DeleteFunc(f.flying, func(w flyingWrite) bool {
		if w.dueMs > f.nowMs {
			return false
		}
		for _, doc := range w.docs {
			if doc.Key < crdt.TxnPrefix || len(w.docs) == 3 { // a lone claim may be extended
				f.docs[doc.Key] = crdt.Join(nil, f.docs[doc.Key], doc.Entries)
			}
			delete(f.depots[w.depot].writing, doc.Key)
		}
		spans, notices = append(spans, w.span), slices.AppendSeq(notices, crdt.Notices(w.span))
		f.landed.Raise(w.span.Last())
		return true
	})
	if _, err := f.replay.Advance(notices, f.landed, func(key string) ([]crdt.Entry, error) { return f.folded[key], nil }, f.get); err != nil {
		f.tb.Fatal(err)
	}
	f.verdicts = f.replay.Verdicts()
	return spans
}

func (f *racers) write(h *fleetHold, op crdt.Op, body string, dueMs int64) {
	d := &f.depots[h.depot]
	span, docs := claimAll(f.tb, h.keys, op, body, f.ttlMs, crdt.Author{Dot: d.last, Time: f.nowMs}, f, f.resolve, f.whole)
	for _, key := range h.keys {
		d.writing[key] = true
	}
	d.last, f.flying = span.Last(), append(f.flying, flyingWrite{dueMs, h.depot, span, docs})
}

// claimAll makes one edit of some keys, with a condition on each. The author is at its last change.
func claimAll(
	tb testing.TB, keys []string, op crdt.Op, body string, ttlMs int64, by crdt.Author,
	outlook crdt.Outlook, resolve func(key string) *crdt.State, get func(key string) ([]crdt.Entry, error),
) (span crdt.Span, docs []crdt.Doc) {
	span, change := crdt.Span{Writer: by.Writer, From: by.Seq}, crdt.NewChange(true)
	edit, err := crdt.ParseEdit(op, []byte(body))
	if edit.Claim = true; op != crdt.Delete {
		edit.TTL = ttlMs
	}
	for again := true; again && err == nil; {
		docs, by.Seq = nil, span.From
		for _, key := range keys {
			by.Seq++
			entries, refused := change.Edit(key, resolve(key), edit, by)
			docs, err = append(docs, crdt.Doc{Key: key, Entries: entries}), cmp.Or(err, refused)
		}
		again, _ = change.Revise(outlook, get)
	}
	if err != nil {
		tb.Fatal(err)
	}
	var rows []byte
	docs = append(docs, change.Finish()...)
	for _, doc := range docs {
		for i := range doc.Entries {
			rows = crdt.AppendRow(rows, doc.Key, &doc.Entries[i])
		}
	}
	span.To, span.Rows = by.Seq, string(rows)
	return span, docs
}
