package compact

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A frame of withAnnouncement has one after all its other parts. Release 0.4.0 reads none.
const frameVersion, withAnnouncement = 4, 5

// The flags of a frame. Its parts follow in this order.
const (
	flagPing = 1 << iota
	flagPong
	flagValue
	flagGossip
	flagProgress
	flagDraft
	flagClocks
	flagSeats
)

// message is a frame, as docs/formats/compact.md lays it out. Every part but
// the parent and the term is optional.
type message struct {
	parent       epoch.ID
	term         uint64
	ping, pong   bool
	value        *paxos.Value
	gossip       paxos.Gossip
	progress     uint64
	draft        paxos.ValueID // that the witnesses folded, and the review is of
	witnesses    []witness
	review       review
	clocks       clockSample
	seats        []epoch.Voter // of the term
	announcement announcement
}

func (m message) tellsOfDraft() bool { return len(m.witnesses) > 0 || m.review != review{} }

func (m message) encode() []byte {
	const flags = 1 // their offset
	b := m.parent.Append(append(make([]byte, 0, 128), frameVersion, 0))
	b = wire.AppendUvarint(b, m.term)
	if m.ping {
		b[flags] |= flagPing
	}
	if m.pong {
		b[flags] |= flagPong
	}
	if m.value != nil {
		b[flags] |= flagValue
		b = m.value.Append(b)
	}
	if m.gossip != (paxos.Gossip{}) {
		b[flags] |= flagGossip
		b = m.gossip.Append(b)
	}
	if m.progress > 0 {
		b[flags] |= flagProgress
		b = wire.AppendUvarint(b, m.progress)
	}
	if m.tellsOfDraft() {
		b[flags] |= flagDraft
		b = wire.AppendUvarint(append(b, m.draft[:]...), uint64(len(m.witnesses)))
		for _, w := range m.witnesses {
			b = append(wire.AppendUint64(b, uint64(w.writer)), w.hash[:]...)
		}
		b = wire.AppendBool(m.review.cleared.Append(b), m.review.objected)
	}
	if len(m.clocks.readings) > 0 {
		b[flags] |= flagClocks
		b = wire.AppendUvarint(b, m.clocks.round)
		b = wire.AppendUvarint(b, uint64(len(m.clocks.readings)))
		for _, r := range m.clocks.readings {
			b = wire.AppendUint64(b, uint64(r.writer))
			b = epoch.AppendTime(b, r.time)
		}
	}
	if m.seats != nil {
		b[flags] |= flagSeats
		b = epoch.AppendVoters(b, m.seats)
	}
	if m.announcement != (announcement{}) {
		b[0] = withAnnouncement
		b = m.announcement.Append(b)
	}
	return b
}

// decode reads a frame for a node at parent, which has so many voters. Of a
// frame about any other epoch it reads only which.
func decode(body []byte, parent epoch.ID, voters int) (message, error) {
	r := wire.NewReader(string(body))
	version := r.Byte()
	if version != frameVersion && version != withAnnouncement {
		return message{}, fmt.Errorf("%w: version %d (this build reads %d and %d)", wire.ErrMalformed, version, frameVersion, withAnnouncement)
	}
	flags := r.Byte()
	m := message{parent: epoch.ReadID(r)}
	if m.parent != parent {
		return m, r.Err()
	}
	m.term = r.Uvarint()
	m.ping = flags&flagPing != 0
	m.pong = flags&flagPong != 0
	if flags&flagValue != 0 {
		m.value = new(paxos.ReadValue(r))
	}
	if flags&flagGossip != 0 {
		m.gossip = paxos.ReadGossip(r, voters)
	}
	if flags&flagProgress != 0 {
		m.progress = r.Uvarint()
	}
	if flags&flagDraft != 0 {
		m.draft = paxos.ReadValueID(r)
		for range r.Count(8 + len(epoch.Hash{})) {
			m.witnesses = append(m.witnesses, witness{clock.WriterID(r.Uint64()), epoch.ReadHash(r)})
		}
		m.review = review{paxos.ReadVoteSet(r, voters), r.Bool()}
		if !m.tellsOfDraft() || len(m.witnesses) > maxWitnesses {
			r.Fail()
		}
	}
	if flags&flagClocks != 0 {
		m.clocks.round = r.Uvarint()
		for range r.Count(8 + 1) {
			m.clocks.readings = append(m.clocks.readings, reading{writer: clock.WriterID(r.Uint64()), time: epoch.ReadTime(r)})
		}
		if len(m.clocks.readings) == 0 || len(m.clocks.readings) > maxReadings {
			r.Fail()
		}
	}
	if flags&flagSeats != 0 {
		if m.seats = epoch.ReadVoters(r); len(m.seats) == 0 {
			r.Fail()
		}
	}
	if version == withAnnouncement {
		if m.announcement = paxos.ReadGossip(r, voters); !m.announcement.Named() {
			r.Fail()
		}
	}
	return m, r.Done()
}
