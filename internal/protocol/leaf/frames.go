package leaf

import (
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// The kinds of frame. A piece is counted as changes are, so it shares their topic.
const (
	frameHello = 1 + iota
	frameWelcome
	frameGoodbye
	frameWant
	framePulse
	frameEnd
	frameReceipt
	frameBanned
	frameOutlook = 12
	framePiece   = 64
)

// Owns reports whether a frame of a leaf's link is this package's.
func Owns(f host.Frame) bool {
	return f.Topic == host.TopicLeaf || f.Topic == host.TopicRelay && len(f.Body) > 0 && f.Body[0] == framePiece
}

// A moment is a time on the leaf's steady clock, since the link came up. So the two ends need not agree on the time of day.
type moment = time.Duration

type hello struct {
	genesis  epoch.Hash // zero on an empty disk
	instance uint64     // tells one start of the leaf from another
	lane     string     // see [Options.Lane]
	bansSum  uint64     // of those that the leaf knows. Zero is left out
}

// banned has some entries of the upstream's [Bans].
type banned struct{ entries []string }

// welcome is sent again when the upstream first becomes current.
type welcome struct {
	// own is the last change that the upstream knows of each writer that has had the leaf's name.
	own []clock.Dot
	// writer is the upstream's own. Zero is left out.
	writer clock.WriterID
}

type goodbye struct {
	why Refusal
	// detail explains a refusal that has no number.
	detail string
}

type want struct {
	at moment
	// The terms count only if the leaf is ready, and has seen the end of every update.
	ready, prompt bool
	seen          uint64
	wait, pace    time.Duration
	roomBytes     uint64
	position      string // empty if it is as the upstream left it
	// keepsOpen says that the want is only a sign of life, so that an open update may go on.
	keepsOpen bool
	// partial is what it has kept of a part whose link failed. It goes with a position.
	partial resume.Point
	// These are for operators.
	epoch  uint64
	age    time.Duration
	alarms []string
}

type pulse struct {
	at        moment // errs early
	timeOfDay int64  // in Unix milliseconds
	// level says that the leaf holds all that the upstream does, if it has applied so many updates.
	current, sureOfTime, level bool
	// hasAll says that the upstream holds all that the leaf's position names.
	hasAll          bool
	catchingUp      bool // see [Source.CatchingUp]
	updates, tokens uint64
	epoch           epoch.ID // zero if it has not changed
	lacks           []clock.Dot
	leaps           string // see [Source.Leaps]
}

type piece struct {
	// last says that it ends its part, and resumes that it follows the want's partial one.
	last, resumes, wantsReceipt bool
	data                        string
}

type end struct {
	at             moment
	whole, current bool
	// unaffordable says that the next part was larger than the leaf's room.
	unaffordable bool
	// goesOn says that the update is whole so far, and stays open for later changes. The leaf does not answer.
	goesOn bool
}

// receipt counts the data of all the pieces that the leaf has had on this link.
type receipt struct{ bytes uint64 }

// outlook estimates the data that the pieces of an update have yet to bring. It needs [host.Version12].
type outlook struct{ bytes uint64 }

type frame interface{ encode() []byte }

func (h hello) encode() []byte {
	return appendLast(wire.AppendString(wire.AppendUint64(append([]byte{frameHello}, h.genesis[:]...), h.instance), h.lane), h.bansSum)
}

func (w welcome) encode() []byte {
	return appendLast(clock.AppendDots([]byte{frameWelcome}, w.own), uint64(w.writer))
}

func (b banned) encode() []byte { return wire.AppendStrings([]byte{frameBanned}, b.entries) }

// appendLast ends a frame with a number, unless that is zero.
func appendLast(b []byte, n uint64) []byte {
	if n == 0 {
		return b
	}
	return wire.AppendUint64(b, n)
}

func readLast(r *wire.Reader) uint64 {
	if r.Len() == 0 {
		return 0
	}
	return r.Uint64()
}

func (g goodbye) encode() []byte {
	return wire.AppendString([]byte{frameGoodbye, byte(g.why)}, g.detail)
}

func (w want) encode() []byte {
	b := appendDurations([]byte{frameWant, flags(w.ready, w.prompt, w.keepsOpen)}, w.at, w.wait, w.pace, w.age)
	b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, w.seen), w.roomBytes), w.epoch)
	return wire.AppendStrings(w.partial.Append(wire.AppendString(b, w.position)), w.alarms)
}

func (p pulse) encode() []byte {
	hasEpoch := p.epoch != epoch.ID{}
	b := appendDurations([]byte{framePulse, flags(p.current, p.sureOfTime, p.level, hasEpoch, p.hasAll, p.catchingUp)}, p.at)
	b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendVarint(b, p.timeOfDay), p.updates), p.tokens)
	if b = clock.AppendDots(b, p.lacks); hasEpoch {
		b = p.epoch.Append(b)
	}
	return append(b, p.leaps...)
}

func (p piece) encode() []byte {
	return append([]byte{framePiece, flags(p.last, p.resumes, p.wantsReceipt)}, p.data...)
}

func (e end) encode() []byte {
	return appendDurations([]byte{frameEnd, flags(e.whole, e.current, e.unaffordable, e.goesOn)}, e.at)
}

func (r receipt) encode() []byte { return wire.AppendUvarint([]byte{frameReceipt}, r.bytes) }

func (o outlook) encode() []byte { return wire.AppendUvarint([]byte{frameOutlook}, o.bytes) }

func decode(body []byte) (f frame, err error) {
	r := wire.NewReader(string(body))
	switch r.Byte() {
	case frameHello:
		f = hello{epoch.ReadHash(r), r.Uint64(), r.Text(), readLast(r)}
	case frameWelcome:
		f = welcome{clock.ReadDots(r), clock.WriterID(readLast(r))}
	case frameBanned:
		f = banned{r.Texts()}
	case frameGoodbye:
		f = goodbye{Refusal(r.Byte()), r.Text()}
	case frameWant:
		f = readWant(r)
	case framePulse:
		f = readPulse(r)
	case framePiece:
		var p piece
		readFlags(r, &p.last, &p.resumes, &p.wantsReceipt)
		p.data = r.Fixed(r.Len())
		f = p
	case frameEnd:
		var e end
		readFlags(r, &e.whole, &e.current, &e.unaffordable, &e.goesOn)
		e.at = readDuration(r)
		f = e
	case frameReceipt:
		f = receipt{r.Uvarint()}
	case frameOutlook:
		f = outlook{r.Uvarint()}
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("read a frame of a leaf's link: %w", err)
	}
	return f, nil
}

func readWant(r *wire.Reader) (w want) {
	readFlags(r, &w.ready, &w.prompt, &w.keepsOpen)
	w.at, w.wait, w.pace, w.age = readDuration(r), readDuration(r), readDuration(r), readDuration(r)
	w.seen, w.roomBytes, w.epoch = r.Uvarint(), r.Uvarint(), r.Uvarint()
	if w.position, w.partial, w.alarms = r.Text(), resume.Read(r), r.Texts(); w.pace < LeastPace || w.wait < 0 {
		r.Fail()
	}
	return w
}

func readPulse(r *wire.Reader) (p pulse) {
	var hasEpoch bool
	readFlags(r, &p.current, &p.sureOfTime, &p.level, &hasEpoch, &p.hasAll, &p.catchingUp)
	p.at, p.timeOfDay, p.updates, p.tokens = readDuration(r), r.Varint(), r.Uvarint(), r.Uvarint()
	if p.lacks = clock.ReadDots(r); hasEpoch {
		p.epoch = epoch.ReadID(r)
	}
	p.leaps = r.Fixed(r.Len())
	return p
}

// flags puts the first in the lowest bit.
func flags(all ...bool) (b byte) {
	for i, set := range all {
		if set {
			b |= 1 << i
		}
	}
	return b
}

func readFlags(r *wire.Reader, all ...*bool) {
	b := r.Byte()
	for i, flag := range all {
		*flag = b>>i&1 != 0
	}
	if b>>len(all) != 0 {
		r.Fail()
	}
}

func appendDurations(b []byte, all ...time.Duration) []byte {
	for _, d := range all {
		b = wire.AppendVarint(b, min(max(d.Milliseconds(), -maxMilliseconds), maxMilliseconds))
	}
	return b
}

// maxMilliseconds is 35 years, so that no sum of a few overflows.
const maxMilliseconds = 1 << 40

func readDuration(r *wire.Reader) time.Duration {
	ms := r.Varint()
	if ms > maxMilliseconds || ms < -maxMilliseconds {
		r.Fail()
	}
	return time.Duration(ms) * time.Millisecond
}

func send(h host.Host, link host.Link, f frame) {
	topic := host.TopicLeaf
	if _, isPiece := f.(piece); isPiece {
		topic = host.TopicRelay
	}
	h.Send(link, host.Frame{Topic: topic, Body: f.encode()})
}

func outOfTurn(f frame) error { return fmt.Errorf("%w: %T is out of turn", wire.ErrMalformed, f) }
