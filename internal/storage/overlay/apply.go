package overlay

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// rowsPerLock bounds how long a huge span keeps readers from the memtable, or
// from the processor: about a millisecond.
const rowsPerLock = 2048

// row is a checked row of a span, with its entry still encoded.
type row struct {
	key, entry string
	seq        clock.Seq
	span       int    // the index of its span
	hash       uint32 // of the key, set by Apply
}

// Check reports whether Apply would refuse the spans as malformed, with an
// error that wraps [wire.ErrMalformed].
func Check(spans []crdt.Span) error { return parse(spans, nil) }

// parse gives the rows to each, unless that is nil.
func parse(spans []crdt.Span, each func(row)) error {
	var e crdt.Entry
	contexts := checkedContexts.Get().(*crdt.Contexts)
	defer checkedContexts.Put(contexts)
	for i, s := range spans {
		r := wire.NewReader(s.Rows)
		if s.Writer == 0 || s.From > s.To {
			r.Fail()
		}
		if s.Ordinary && each == nil && r.Err() == nil {
			continue
		}
		if s.Outline != nil && r.Err() == nil {
			if each != nil {
				outlined(s, i, each)
			}
			continue
		}
		for r.Len() > 0 {
			key := r.Text()
			entry := r.Rest()
			if s.Ordinary { // its decoder has checked it
				crdt.SkimEntry(r, &e)
			} else {
				contexts.Reuse()
				contexts.ReadEntry(r, &e)
			}
			if e.Writer != s.Writer || !(interval{s.From, s.To}).contains(e.Seq) {
				r.Fail()
			}
			if each != nil {
				each(row{key: key, entry: entry[:len(entry)-r.Len()], seq: e.Seq, span: i})
			}
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("changes %d to %d of writer %s: %w", s.From+1, s.To, s.Writer, err)
		}
	}
	return nil
}

// checkedContexts is for the causal contexts that are read only to be checked.
var checkedContexts = sync.Pool{New: func() any { return new(crdt.Contexts) }}

// outlined is parse for a span whose rows were checked as it was unpacked.
func outlined(s crdt.Span, index int, each func(row)) {
	start := uint32(0)
	for _, end := range s.Outline.Ends {
		r := wire.NewReader(s.Rows[start:end])
		key := r.Text()
		each(row{key: key, entry: r.Rest(), seq: crdt.PeekDot(r.Rest()).Seq, span: index})
		start = end
	}
}

// Apply adds spans in order, leaving out the changes that are already held.
// If any span is malformed, nothing is added. If one leaves a gap, it and those
// after it are not added, and the error is ErrGap. Apply does no I/O.
//
// Calls for different writers may overlap, so that a client's write never waits
// for a long run. Their rows mingle in the memtable, and until the slower call
// ends, views tell them apart by their clock.
func (o *Overlay) Apply(spans []crdt.Span) error {
	scratch := rowPool.Get().(*[]row)
	known := 0 // a run says how many rows it has
	for _, s := range spans {
		if s.Outline != nil {
			known += len(s.Outline.Ends)
		}
	}
	rows := slices.Grow((*scratch)[:0], known)
	err := parse(spans, func(r row) {
		r.hash = hashKey(r.key)
		rows = append(rows, r)
	})
	if err == nil {
		err = o.apply(spans, rows)
	}
	if cap(rows) <= 8*rowsPerLock {
		clear(rows) // the scratch space must not keep the spans alive
		*scratch = rows
		rowPool.Put(scratch)
	}
	return err
}

var rowPool = sync.Pool{New: func() any { return new([]row) }}

// settled is a position below which every record is published. It needs mu.
func (o *Overlay) settled() position {
	if len(o.underway) > 0 {
		return o.underway[0]
	}
	return o.limit
}

func (o *Overlay) apply(spans []crdt.Span, rows []row) (err error) {
	o.mu.Lock()
	mem, before := o.active, o.clock
	began, settled := o.limit, o.settled()
	dead := o.dead
	o.underway = append(o.underway, began)
	o.mu.Unlock()

	next := before.edit()
	var reached []clock.Dot
	mem.mu.Lock()
	mem.milestone(settled, before)
	done := 0
	var arrived []arrivedSift
	for i, s := range spans {
		held := next.seq(s.Writer)
		if s.From > held {
			err = fmt.Errorf("writer %s is at %d, not %d: %w", s.Writer, held, s.From, ErrGap)
			break
		}
		added, bytes := 0, 0
		for ; done < len(rows) && rows[done].span == i; done++ {
			if done%warmKeys == 0 {
				mem.keys.warm(rows[done:min(done+warmKeys, len(rows))])
			}
			if r := &rows[done]; r.seq > held {
				mem.add(r)
				if sift := siftIn(r); sift != nil {
					arrived = append(arrived, arrivedSift{sift, held})
				}
				added, bytes = added+1, bytes+len(r.key)+len(r.entry)
			}
			if done%rowsPerLock == rowsPerLock-1 {
				mem.mu.Unlock()
				runtime.Gosched()
				mem.mu.Lock()
			}
		}
		if s.To > held {
			mem.noteSpan(s.Writer, interval{held, s.To}, added, bytes)
			next.set(s.Writer, s.To)
			if n := len(reached); n > 0 && reached[n-1].Writer == s.Writer {
				reached = reached[:n-1]
			}
			reached = append(reached, s.Last())
		}
	}
	limit := mem.arena.end()
	mem.summarise()
	mem.mu.Unlock()

	for some := range slices.Chunk(rows, rowsPerLock) {
		dead.revive(some)
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.dead != dead { // a swap has come meanwhile
		o.dead.revive(rows)
	}
	o.rank.applies++
	i := slices.Index(o.underway, began)
	o.underway = slices.Delete(o.underway, i, i+1)
	o.clock = o.clock.raise(reached)
	o.limit = max(o.limit, limit)
	for _, a := range arrived {
		o.sifts = o.sifts.with(a.sift, a.held).within(o.clock)
	}
	return err
}
