package handin

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// The kinds of frame. They share a topic with packages relay and transfer, which have 1 to 4.
const (
	frameAsk = 5 + iota
	framePiece
	frameAnswer
)

// ForTaker reports whether a frame of the shared topic is for [Taker.Receive].
func ForTaker(body []byte) bool {
	return len(body) > 0 && (body[0] == frameAsk || body[0] == framePiece)
}

// ForGiver reports whether it is for [Giver.Receive].
func ForGiver(body []byte) bool { return len(body) > 0 && body[0] == frameAnswer }

// form is how a parcel is encoded.
type form uint8

const (
	formBatch form = 1 + iota // changes one by one, from a fresh [codec.Encoder]
	formRun                   // one writer's net effect, from [codec.Pack]
)

// ask begins a round, and ends the link's last one. With no writers it only ends that.
type ask struct {
	round uint64
	// The giver is on epoch, and has found that vetted descends from it.
	epoch, vetted epoch.ID
	own           []clock.Dot
}

// piece is the next bytes of a parcel.
type piece struct {
	form form
	left int // bytes of the parcel that follow these
	data string
	// resumes says that these follow the partial parcel of the round's first answer.
	resumes bool
}

// resumesFlag is added to a piece's form.
const resumesFlag = 0x80

// answer follows an ask, each piece, and each parcel that has been applied.
type answer struct {
	round    uint64
	refused  bool
	received uint64 // bytes of this round's parcels
	held     []clock.Dot
	// partial is what the taker has kept of a parcel whose link failed. Only a round's first answer has it.
	partial resume.Point
}

func (a ask) encode() []byte {
	b := wire.AppendUvarint([]byte{frameAsk}, a.round)
	return clock.AppendDots(a.vetted.Append(a.epoch.Append(b)), a.own)
}

func (p piece) encode() []byte {
	if p.resumes {
		p.form |= resumesFlag
	}
	return wire.AppendString(wire.AppendUvarint([]byte{framePiece, byte(p.form)}, uint64(p.left)), p.data)
}

func (a answer) encode() []byte {
	b := wire.AppendBool(wire.AppendUvarint([]byte{frameAnswer}, a.round), a.refused)
	return a.partial.Append(clock.AppendDots(wire.AppendUvarint(b, a.received), a.held))
}

type frame interface{ encode() []byte }

func decode(body []byte) (f frame, err error) {
	r := wire.NewReader(string(body))
	switch r.Byte() {
	case frameAsk:
		f = ask{r.Uvarint(), epoch.ReadID(r), epoch.ReadID(r), clock.ReadDots(r)}
	case framePiece:
		flagged, left, data := r.Byte(), r.Uvarint(), r.Text()
		form := form(flagged &^ resumesFlag)
		if form != formBatch && form != formRun || left > maxHeldBytes || data == "" {
			r.Fail()
		}
		f = piece{form, int(left), data, flagged&resumesFlag != 0}
	case frameAnswer:
		f = answer{r.Uvarint(), r.Bool(), r.Uvarint(), clock.ReadDots(r), resume.Read(r)}
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("read a frame of a hand-in: %w", err)
	}
	return f, nil
}

func send(h host.Host, link host.Link, f frame) {
	h.Send(link, host.Frame{Topic: host.TopicRelay, Body: f.encode()})
}
