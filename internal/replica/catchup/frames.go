package catchup

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// The frames are specified in docs/formats/join.md. This is their first byte.
const (
	kindQuestion = iota + 1
	kindGoal
	kindOwnWrites
	kindWhose
	kindAuthors
)

// maxAge bounds a time on the wire, in milliseconds, so that it can be added to another.
const maxAge = 1 << 41

// frame is a [question], a [goal], [ownWrites], [whose] or [authors].
type frame interface{ encode() []byte }

// question asks for a goal, which repeats it.
type question struct {
	asked   time.Duration // after the asker's start
	joining bool
	// afterMajority says that the neighbour had heard from a majority since the asker began to join.
	afterMajority bool
}

// witness is a [testimony], as old as it was when the frame was made.
type witness struct {
	worth worth
	age   time.Duration
}

// ownWrites is what a node knows of the changes of its neighbour's depot.
type ownWrites clock.Vector

// whose asks which depots some writers belong to, and authors answers.
type (
	whose   []clock.WriterID
	authors []author
)

type author struct {
	writer clock.WriterID
	depot  string
}

func (q question) encode() []byte { return q.appendTo([]byte{kindQuestion}) }

func (q question) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(q.asked.Microseconds()))
	return wire.AppendBool(wire.AppendBool(b, q.joining), q.afterMajority)
}

func readQuestion(r *wire.Reader) question {
	return question{asked: time.Duration(min(r.Uvarint(), 1000*maxAge)) * time.Microsecond, joining: r.Bool(), afterMajority: r.Bool()}
}

func (g goal) encode() []byte {
	b := append(g.appendTo([]byte{kindGoal}), byte(g.grade))
	b = wire.AppendUvarint(b, g.epoch)
	b = g.offers.Append(g.changes.Append(b))
	b = wire.AppendUvarint(b, uint64(len(g.witnesses)))
	for _, w := range g.witnesses {
		if b = append(b, byte(w.worth)); w.worth != unheard {
			b = wire.AppendUvarint(b, uint64((w.age + time.Millisecond - 1).Milliseconds()))
		}
	}
	return b
}

func readGoal(r *wire.Reader) goal {
	g := goal{question: readQuestion(r), grade: grade(r.Byte()), epoch: r.Uvarint(), changes: clock.ReadVector(r), offers: clock.ReadVector(r)}
	for range r.Count(1) {
		w := witness{worth: worth(r.Byte())}
		if w.worth > whole {
			r.Fail()
		} else if w.worth != unheard {
			w.age = time.Duration(min(r.Uvarint(), maxAge)) * time.Millisecond
		}
		g.witnesses = append(g.witnesses, w)
	}
	if g.grade > level || g.epoch == 0 {
		r.Fail()
	}
	return g
}

func (o ownWrites) encode() []byte { return clock.Vector(o).Append([]byte{kindOwnWrites}) }

func (ws whose) encode() []byte {
	b := wire.AppendUvarint([]byte{kindWhose}, uint64(len(ws)))
	for _, w := range ws {
		b = wire.AppendUint64(b, uint64(w))
	}
	return b
}

func readWhose(r *wire.Reader) (ws whose) {
	for range r.Count(8) {
		ws = append(ws, clock.WriterID(r.Uint64()))
	}
	if len(ws) > maxAuthors {
		r.Fail()
	}
	return ws
}

func (as authors) encode() []byte {
	b := wire.AppendUvarint([]byte{kindAuthors}, uint64(len(as)))
	for _, a := range as {
		b = wire.AppendString(wire.AppendUint64(b, uint64(a.writer)), a.depot)
	}
	return b
}

func readAuthors(r *wire.Reader) (as authors) {
	for range r.Count(8 + 1) {
		as = append(as, author{clock.WriterID(r.Uint64()), r.Text()})
	}
	return as
}

func decode(body []byte) (m frame, err error) {
	r := wire.NewReader(string(body))
	switch r.Byte() {
	case kindQuestion:
		m = readQuestion(r)
	case kindGoal:
		m = readGoal(r)
	case kindOwnWrites:
		m = ownWrites(clock.ReadVector(r))
	case kindWhose:
		m = readWhose(r)
	case kindAuthors:
		m = readAuthors(r)
	default:
		r.Fail()
	}
	return m, r.Done()
}
