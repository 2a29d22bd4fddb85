package mesh

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const protocolVersion = 1

// A frame's first byte.
const (
	kindHello = iota + 1
	kindGoodbye
	kindStatus
	kindBeat
	kindNews
)

const (
	maxTextBytes = 512 // a name, an address or a state
	maxDuration  = 50 * 365 * 24 * time.Hour
	maxRound     = 1 << 62 // leaves room to count on
)

type message interface{ appendTo([]byte) []byte }

// hello opens a link, and accepts it.
type hello struct {
	version   uint64
	instance  uint64
	addr      string        // as advertised
	seenAs    string        // the receiver's host, as the sender sees it
	roundTrip time.Duration // the dialler's first estimate
	casual    bool          // the sender can do without this link
	status    status
	referrals []record
}

// goodbye declines a link, or ends one.
type goodbye struct {
	reason    reason
	status    status   // only with noRoom
	referrals []record // only with noRoom
}

type reason uint8

const (
	noRoom reason = iota + 1
	otherSwarm
	otherVersion
	shutOut // removed, or its certificate is revoked
)

// status is what changes rarely, and is sent as soon as it does.
type status struct {
	genesis        epoch.Hash
	epoch, newest  epoch.ID
	voters, roster uint64 // fingerprints
	state          string
}

// beat is a heartbeat.
type beat struct {
	sent   time.Duration // the sender's clock
	echo   time.Duration // the receiver's last sent, plus how long it was held; 0 if none
	degree int
	lag    time.Duration
	call   call
}

func (h *hello) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(append(b, kindHello), h.version)
	b = wire.AppendUint64(b, h.instance)
	b = wire.AppendString(wire.AppendString(b, h.addr), h.seenAs)
	b = wire.AppendBool(appendDuration(b, h.roundTrip, time.Millisecond), h.casual)
	return appendRecords(h.status.appendFields(b), h.referrals)
}

func readHello(r *wire.Reader) *hello {
	h := &hello{version: r.Uvarint()}
	if h.version != protocolVersion {
		r.Fixed(r.Len()) // the rest is for that version to define
		return h
	}
	h.instance, h.addr, h.seenAs = r.Uint64(), readText(r), readText(r)
	h.roundTrip, h.casual = readDuration(r, time.Millisecond), r.Bool()
	h.status, h.referrals = readStatus(r), readRecords(r)
	return h
}

func (g *goodbye) appendTo(b []byte) []byte {
	b = append(b, kindGoodbye, byte(g.reason))
	if g.reason != noRoom {
		return b
	}
	return appendRecords(g.status.appendFields(b), g.referrals)
}

func readGoodbye(r *wire.Reader) *goodbye {
	g := &goodbye{reason: reason(r.Byte())}
	switch g.reason {
	case noRoom:
		g.status, g.referrals = readStatus(r), readRecords(r)
	case otherSwarm, otherVersion, shutOut:
	default:
		r.Fail()
	}
	return g
}

func (s *status) appendTo(b []byte) []byte { return s.appendFields(append(b, kindStatus)) }

func (s *status) appendFields(b []byte) []byte {
	b = s.newest.Append(s.epoch.Append(append(b, s.genesis[:]...)))
	return wire.AppendString(wire.AppendUint64(wire.AppendUint64(b, s.voters), s.roster), s.state)
}

func readStatus(r *wire.Reader) status {
	return status{epoch.ReadHash(r), epoch.ReadID(r), epoch.ReadID(r), r.Uint64(), r.Uint64(), readText(r)}
}

func (h *beat) appendTo(b []byte) []byte {
	b = appendDuration(append(b, kindBeat), h.sent, time.Millisecond)
	b = appendDuration(b, h.echo, time.Millisecond)
	b = appendDuration(append(b, byte(h.degree)), h.lag, time.Millisecond)
	b = wire.AppendUvarint(wire.AppendUvarint(b, h.call.round), h.call.round-h.call.proven)
	return wire.AppendString(appendDuration(b, h.call.proofAge, time.Millisecond), h.call.signed)
}

func readBeat(r *wire.Reader) *beat {
	b := &beat{sent: readDuration(r, time.Millisecond), echo: readDuration(r, time.Millisecond)}
	b.degree, b.lag = int(r.Byte()), readDuration(r, time.Millisecond)
	round, unproven := r.Uvarint(), r.Uvarint()
	if round > maxRound || unproven > round {
		r.Fail()
	}
	b.call = call{round, round - unproven, readDuration(r, time.Millisecond), []byte(r.Text())}
	return b
}

func decode(body []byte) (msg message, err error) {
	r := wire.NewReader(string(body))
	kind := r.Byte()
	switch kind {
	case kindHello:
		msg = readHello(r)
	case kindGoodbye:
		msg = readGoodbye(r)
	case kindStatus:
		s := readStatus(r)
		msg = &s
	case kindBeat:
		msg = readBeat(r)
	case kindNews:
		msg = readNews(r)
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("decode kind %d: %w", kind, err)
	}
	return msg, nil
}

// appendDuration adds d as a number of units, rounded up.
func appendDuration(b []byte, d, unit time.Duration) []byte {
	return wire.AppendUvarint(b, uint64((min(max(d, 0), maxDuration)+unit-1)/unit))
}

func readDuration(r *wire.Reader, unit time.Duration) time.Duration {
	return time.Duration(min(r.Uvarint(), uint64(maxDuration/unit))) * unit
}

// readText copies, so that keeping the text does not keep the whole frame.
func readText(r *wire.Reader) string {
	s := r.Text()
	if len(s) > maxTextBytes {
		r.Fail()
		return ""
	}
	return strings.Clone(s)
}
