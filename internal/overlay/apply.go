package overlay

import (
	"fmt"
	"runtime"

	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/wire"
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
func Check(spans []merge.Span) error { return parse(spans, func(row) {}) }

func parse(spans []merge.Span, each func(row)) error {
	var e merge.Entry
	for i, s := range spans {
		r := wire.NewReader(s.Rows)
		if s.Writer == 0 || s.From > s.To {
			r.Fail()
		}
		for r.Len() > 0 {
			key := r.Text()
			entry := r.Rest()
			merge.ReadEntry(r, &e)
			if e.Writer != s.Writer || !(interval{s.From, s.To}).contains(e.Seq) {
				r.Fail()
			}
			each(row{key: key, entry: entry[:len(entry)-r.Len()], seq: e.Seq, span: i})
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("changes %d to %d of writer %s: %w", s.From+1, s.To, s.Writer, err)
		}
	}
	return nil
}

// Apply adds spans in order, leaving out the changes that are already held.
// If any span is malformed, nothing is added. If one leaves a gap, it and those
// after it are not added, and the error is ErrGap. Apply does no I/O.
func (o *Overlay) Apply(spans []merge.Span) error {
	rows := o.rows[:0]
	err := parse(spans, func(r row) {
		r.hash = hashKey(r.key)
		rows = append(rows, r)
	})
	if err == nil {
		err = o.apply(spans, rows)
	}
	if cap(rows) <= 8*rowsPerLock {
		clear(rows) // the scratch space must not keep the spans alive
		o.rows = rows
	} else {
		o.rows = nil
	}
	return err
}

func (o *Overlay) apply(spans []merge.Span, rows []row) (err error) {
	// Only serialised calls change these two, so reading them needs no lock.
	mem, next := o.active, o.clock.edit()

	mem.mu.Lock()
	mem.milestone(o.clock)
	done := 0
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
		}
	}
	limit := mem.arena.end()
	mem.mu.Unlock()

	o.mu.Lock()
	defer o.mu.Unlock()
	o.clock, o.limit = next.frontier, limit
	return err
}
