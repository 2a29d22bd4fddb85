package extract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A fleet has many thousands of writers, and a leaf's keys name few. From format 11 on it is told only of those, of its own,
// and of any that it expects. Each comes with the part that first names it. See journal 881.
//
// What the leaf has learnt stays true, as a lower bound, so it forgets nothing. A writer that it has never met has made no change that it knows of.

// meeting is what one part tells of writers.
type meeting struct {
	// cut has the place of each in the epoch's, which may be zero.
	cut     clock.Vector
	names   map[clock.WriterID]string
	courses map[clock.WriterID]crdt.Course
}

func newMeeting() meeting {
	return meeting{clock.Vector{}, map[clock.WriterID]string{}, map[clock.WriterID]crdt.Course{}}
}

// before puts the meeting in front of a part, unless it is empty.
func (m *meeting) before(part []byte) []byte {
	if len(m.cut) == 0 {
		return part
	}
	return append(m.append([]byte{partMeeting}), part...)
}

// A writer's place in the cut has these flags beneath it.
const (
	hasName = 1 << iota
	hasCourse
	meetingBits = iota
)

func (m *meeting) append(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(len(m.cut)))
	for _, w := range slices.Sorted(maps.Keys(m.cut)) {
		name, course := m.names[w], m.courses[w]
		b = wire.AppendUint64(b, uint64(w))
		b = wire.AppendUvarint(b, uint64(m.cut[w])<<meetingBits|flagIf(name != "", hasName)|flagIf(course.To > 0, hasCourse))
		if name != "" {
			b = wire.AppendString(b, name)
		}
		if course.To > 0 {
			b = course.Append(b)
		}
	}
	return b
}

func readMeeting(r *wire.Reader) meeting {
	m := newMeeting()
	for range r.Count(9) {
		w, head := clock.WriterID(r.Uint64()), r.Uvarint()
		if m.cut[w] = clock.Seq(head >> meetingBits); w == 0 {
			r.Fail()
		}
		if head&hasName != 0 {
			m.names[w] = strings.Clone(r.Text())
		}
		if head&hasCourse != 0 {
			m.courses[w] = crdt.ReadCourse(r)
		}
	}
	return m
}

// splitMeeting is the inverse of [meeting.before].
func splitMeeting(part string) (m meeting, rest string, err error) {
	r := wire.NewReader(part)
	if r.Byte() != partMeeting {
		return m, part, nil
	}
	if m = readMeeting(r); r.Err() != nil || r.Len() == 0 {
		return m, "", fmt.Errorf("the writers of a part: %w", wire.ErrMalformed)
	}
	return m, r.Rest(), nil
}

// acquaintance is all that a leaf knows of writers, as a meeting whose courses are from the start. Its maps are its own.
type acquaintance struct {
	meeting
	// allCourses is as in [introducer]. A writer with no course was idle until then.
	allCourses int
}

// acquaintanceOf copies what a layer has been told, or else what its extract has. Either may be nil.
func acquaintanceOf(told *view.Told, m *snapshot.Manifest) acquaintance {
	a := acquaintance{meeting: newMeeting()}
	var known view.Writers
	if told != nil && told.Writers != nil {
		known = *told.Writers
	} else if m != nil {
		known = view.Writers{Cut: m.Cut, Cuts: m.Cuts, Names: m.Extract.Names}
	}
	if m != nil && !isLean(m) {
		a.allCourses = m.Cuts.Len()
	}
	maps.Copy(a.cut, known.Cut)
	maps.Copy(a.names, known.Names)
	maps.Copy(a.courses, known.Cuts.Courses())
	return a
}

var errCourseGap = fmt.Errorf("a writer's past cuts do not follow on from those that this leaf has: %w", wire.ErrMalformed)

func (a acquaintance) add(m meeting) error {
	for w, seq := range m.cut {
		a.cut[w] = max(a.cut[w], seq)
	}
	maps.Copy(a.names, m.names)
	for w, course := range m.courses {
		if course.From > 0 {
			held, follows := a.courses[w], false
			held.To = max(held.To, a.allCourses)
			if course, follows = held.Then(course); !follows {
				return errCourseGap
			}
		}
		a.courses[w] = course
	}
	return nil
}

// writers hands the maps over to views, on an epoch with so many past cuts.
func (a acquaintance) writers(cuts int) *view.Writers {
	maps.DeleteFunc(a.cut, func(_ clock.WriterID, seq clock.Seq) bool { return seq == 0 })
	return &view.Writers{Cut: a.cut, Names: a.names, Cuts: crdt.OfCourses(cuts, a.courses)}
}

// appendWriters is the end of a layer's head.
func appendWriters(b []byte, known *view.Writers) []byte {
	if known == nil {
		return b
	}
	return known.Cuts.AppendCourses(snapshot.AppendNames(known.Cut.Append(b), known.Names))
}

func readWriters(r *wire.Reader) *view.Writers {
	if r.Len() == 0 {
		return nil
	}
	return &view.Writers{Cut: clock.ReadVector(r), Names: snapshot.ReadNames(r), Cuts: crdt.ReadCourses(r)}
}

// heldCourses says up to which cut a leaf has each of some writers' courses.
type heldCourses map[clock.WriterID]int

// coursesReaching leaves out those that have been left behind. They are sent again if they are ever needed, so a position does not grow with the leaf's age.
func coursesReaching(cuts int, courses map[clock.WriterID]crdt.Course) heldCourses {
	held := heldCourses{}
	for w, course := range courses {
		if course.To >= cuts {
			held[w] = course.To
		}
	}
	return held
}

func (h heldCourses) append(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(len(h)))
	for _, w := range slices.Sorted(maps.Keys(h)) {
		b = wire.AppendUvarint(wire.AppendUint64(b, uint64(w)), uint64(h[w]))
	}
	return b
}

func readHeldCourses(r *wire.Reader) heldCourses {
	h := heldCourses{}
	for range r.Count(9) {
		w := clock.WriterID(r.Uint64())
		h[w] = int(min(r.Uvarint(), maxPartBytes))
	}
	return h
}

// introducer is an upstream's memory of what one leaf knows of writers.
type introducer struct {
	// placed has those whose places it knows in the cut of the epoch that it is being sent.
	placed, named map[clock.WriterID]bool
	courses       heldCourses
	// allCourses is how many cuts it has of every writer, as it does until its first extract in format 11.
	allCourses int
}

// introduction is a meeting in the making. Its methods do nothing if it is nil, as it is before format 11.
type introduction struct {
	*introducer
	meeting
	// view is for names, and may be of a later epoch.
	view     *view.View
	snap     *snapshot.Snapshot
	misreads uint64
	err      error
}

func (in *introducer) begin(v *view.View, snap *snapshot.Snapshot) *introduction {
	if !isLean(snap.Manifest()) {
		return nil
	}
	return &introduction{introducer: in, meeting: newMeeting(), view: v, snap: snap, misreads: snap.Misreads()}
}

// entries introduces the writers that some entries name, and shows each to also, unless that is nil. New entries bring their writers' names.
func (in *introduction) entries(entries []crdt.Entry, isNew func(*crdt.Entry) bool, also func(clock.WriterID)) {
	for i := 0; in != nil && i < len(entries); i++ {
		wantsName := isNew(&entries[i])
		entries[i].EachWriter(func(w clock.WriterID, inACounter bool) {
			if in.writer(w, wantsName, inACounter) && also != nil {
				also(w)
			}
		})
	}
}

// writer reports whether there is such a one.
func (in *introduction) writer(w clock.WriterID, withName, withCourse bool) bool {
	if in == nil || w == 0 || !in.placed[w] && in.view.Overlay.Seq(w) == 0 {
		return false
	}
	tell := !in.placed[w]
	if withName && !in.named[w] {
		name, err := in.view.NameIfAny(w)
		in.names[w], in.named[w], in.err, tell = name, true, cmp.Or(in.err, err), true
	}
	if cuts, held := in.snap.Cuts(), max(in.introducer.courses[w], in.allCourses); withCourse && held < cuts.Len() {
		in.meeting.courses[w], in.introducer.courses[w], tell = cuts.Course(w, held), cuts.Len(), true
	}
	if tell {
		in.cut[w], in.placed[w] = in.snap.Manifest().Cut[w], true
	}
	return true
}

// finish returns the meeting. After an error, the introducer is wrong about the leaf.
func (in *introduction) finish() (meeting, error) {
	if in == nil {
		return meeting{}, nil
	}
	return in.meeting, cmp.Or(in.err, in.snap.Misread(in.misreads))
}
