package crdt

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Course is one writer's part of the past cuts after From, up to To. A partial leaf has those of the writers that its counters name, and no others.
type Course struct {
	From, To int
	// steps has an advance for each of those cuts, as [appendAdvances] gives them. Zeros at the end may be left out.
	steps string
}

func appendIdle(steps []byte, cuts int) []byte {
	if cuts <= 0 {
		return steps
	}
	return wire.AppendUvarint(append(steps, 0), uint64(cuts-1))
}

// walkSteps yields each advance that is not zero, after the number of cuts that it completes. It returns the number of them all.
func walkSteps(steps string, yield func(cuts int, by clock.Seq) bool) (cuts int) {
	for r := wire.NewReader(steps); r.Len() > 0; {
		if by := r.Uvarint(); by == 0 {
			cuts += int(min(r.Uvarint(), maxCuts)) + 1
		} else if cuts++; !yield(cuts, clock.Seq(by)) {
			break
		}
	}
	return cuts
}

// maxCuts keeps the numbers in a peer's courses from overflowing.
const maxCuts = 1 << 30

// seqAfter adds up the first n advances.
func seqAfter(steps string, n int) (seq clock.Seq) {
	walkSteps(steps, func(cuts int, by clock.Seq) bool {
		if cuts <= n {
			seq += by
		}
		return cuts < n
	})
	return seq
}

// at is the writer's place in a cut, if the course is from the start. After its end that is a lower bound.
func (c Course) at(number int) clock.Seq { return seqAfter(c.steps, number) }

// Then returns a course from the start, with a later one that follows on from it or overlaps it. It reports false if there is a gap.
func (c Course) Then(later Course) (Course, bool) {
	if later.From > c.To || later.To <= c.To {
		return c, later.From <= c.To
	}
	steps, reached := []byte(c.steps), walkSteps(c.steps, func(int, clock.Seq) bool { return true })
	walkSteps(later.steps, func(cuts int, by clock.Seq) bool {
		if number := later.From + cuts; number > c.To {
			steps, reached = wire.AppendUvarint(appendIdle(steps, number-1-reached), uint64(by)), number
		}
		return true
	})
	return Course{To: later.To, steps: string(steps)}, true
}

// Append adds the course's encoding to b.
func (c Course) Append(b []byte) []byte {
	return wire.AppendString(wire.AppendUvarint(wire.AppendUvarint(b, uint64(c.To)), uint64(c.To-c.From)), c.steps)
}

// ReadCourse is the inverse of [Course.Append]. It shares no memory with the reader.
func ReadCourse(r *wire.Reader) Course {
	to, cuts, steps := r.Uvarint(), r.Uvarint(), r.Text()
	if to > maxCuts || cuts > to || walkSteps(steps, func(int, clock.Seq) bool { return true }) > int(cuts) {
		r.Fail()
		return Course{}
	}
	return Course{int(to - cuts), int(to), string([]byte(steps))}
}

// Course returns a writer's after a cut. It may read the archive.
func (c *Cuts) Course(w clock.WriterID, from int) Course {
	if c != nil && c.courses != nil {
		return c.courses[w]
	}
	course := Course{From: min(from, c.Len()), To: c.Len()}
	if c.Len() == 0 {
		return course
	}
	at, known := c.positions[w]
	if !known {
		return course
	}
	var steps []byte
	var seq clock.Seq
	reached := course.From
	note := func(number int, now clock.Seq) {
		if now > seq && number > course.From {
			steps, reached = wire.AppendUvarint(appendIdle(steps, number-1-reached), uint64(now-seq)), number
		}
		seq = now
	}
	follow := func(after int, start clock.Seq, steps string) {
		walkSteps(steps, func(cuts int, by clock.Seq) bool {
			start += by
			note(after+cuts, start)
			return true
		})
	}
	// No block has the step of cut 1, and the first step in memory adds up all before it. So each gives where it starts, and anything new in that is from cut 1.
	recent := c.recent()[at]
	if course.From <= c.sealed {
		for s := range c.archive.stretches(at, course.From) {
			note(1, s.start)
			follow(s.after, s.start, s.steps)
		}
	}
	if c.archive != nil {
		note(1, seqAfter(recent, 1))
	}
	follow(c.sealed, 0, recent)
	course.steps = string(steps)
	return course
}

// OfCourses returns so many cuts, of only some writers. The courses must be from the start, and must not change.
func OfCourses(cuts int, courses map[clock.WriterID]Course) *Cuts {
	if courses == nil {
		courses = map[clock.WriterID]Course{}
	}
	return &Cuts{sealed: cuts, courses: courses}
}

// Courses returns every writer's, in a map that must not be changed.
func (c *Cuts) Courses() map[clock.WriterID]Course {
	if c != nil && c.courses != nil {
		return c.courses
	}
	all := map[clock.WriterID]Course{}
	for _, w := range c.knownWriters() {
		all[w] = c.Course(w, 0)
	}
	return all
}

func (c *Cuts) knownWriters() []clock.WriterID {
	switch {
	case c == nil:
		return nil
	case c.courses != nil:
		return slices.Sorted(maps.Keys(c.courses))
	}
	return c.writers
}

// AppendCourses adds the encoding of cuts that [OfCourses] has made, or of nil.
func (c *Cuts) AppendCourses(b []byte) []byte {
	writers := c.knownWriters()
	b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(c.Len())), uint64(len(writers)))
	for _, w := range writers {
		b = c.courses[w].Append(wire.AppendUint64(b, uint64(w)))
	}
	return b
}

// ReadCourses is the inverse of [Cuts.AppendCourses].
func ReadCourses(r *wire.Reader) *Cuts {
	cuts, courses := min(r.Uvarint(), maxCuts), map[clock.WriterID]Course{}
	for range r.Count(11) {
		w := clock.WriterID(r.Uint64())
		courses[w] = ReadCourse(r)
	}
	return OfCourses(int(cuts), courses)
}
