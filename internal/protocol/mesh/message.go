package mesh

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A frame's first byte. The version of these frames is the link's.
const (
	kindHello = iota + 1
	kindGoodbye
	kindStatus
	kindHeartbeat
	kindGossip
	kindAlarms
	kindAlarmChanges
)

const (
	maxTextBytes = 512 // a name, an address or a state
	maxDuration  = 50 * 365 * 24 * time.Hour
	maxRound     = 1 << 62 // leaves room to count on
	// capacityUnit is in bytes a second. It is coarse, so that many hubs share a profile.
	capacityUnit = 12_500 // 0.1 Mbit/s
)

type message interface{ appendTo([]byte) []byte }

// hello opens a link, and accepts it.
type hello struct {
	instance  uint64
	addr      string        // as advertised
	seenAs    string        // the receiver's host, as the sender sees it
	roundTrip time.Duration // the dialler's first estimate
	need      need          // casual in an answer
	status    status
	referrals []record
}

func (h *hello) appendTo(b []byte) []byte {
	b = append(b, kindHello)
	b = wire.AppendUint64(b, h.instance)
	b = wire.AppendString(b, h.addr)
	b = wire.AppendString(b, h.seenAs)
	b = appendDuration(b, h.roundTrip, time.Millisecond)
	b = append(b, byte(h.need))
	b = h.status.appendFields(b)
	return appendRecords(b, h.referrals)
}

func readHello(r *wire.Reader) *hello {
	h := &hello{
		instance:  r.Uint64(),
		addr:      readText(r),
		seenAs:    readText(r),
		roundTrip: readDuration(r, time.Millisecond),
		need:      need(r.Byte()),
		status:    readStatus(r),
		referrals: readRecords(r),
	}
	if h.need > vital {
		r.Fail()
	}
	return h
}

// goodbye declines a link, or ends one.
type goodbye struct {
	reason    reason
	status    status     // only with noRoom
	referrals []record   // only with noRoom
	genesis   epoch.Hash // the sender's; only with nameRemoved and certificateRevoked
}

type reason uint8

const (
	noRoom reason = iota + 1
	otherSwarm
	otherVersion // never sent: both ends learn it from the transport
	nameRemoved
	certificateRevoked
)

func (g *goodbye) appendTo(b []byte) []byte {
	b = append(b, kindGoodbye, byte(g.reason))
	switch g.reason {
	case noRoom:
		b = g.status.appendFields(b)
		b = appendRecords(b, g.referrals)
	case nameRemoved, certificateRevoked:
		b = append(b, g.genesis[:]...)
	}
	return b
}

func readGoodbye(r *wire.Reader) *goodbye {
	g := &goodbye{reason: reason(r.Byte())}
	switch g.reason {
	case noRoom:
		g.status = readStatus(r)
		g.referrals = readRecords(r)
	case nameRemoved, certificateRevoked:
		g.genesis = epoch.ReadHash(r)
	case otherSwarm:
	default:
		r.Fail()
	}
	return g
}

// status is what changes rarely, and is sent as soon as it does.
type status struct {
	genesis        epoch.Hash
	epoch, newest  epoch.ID
	voters, roster uint64 // fingerprints
	state          string
	joining, stuck bool
	capacity       int64        // in bytes a second; zero until somebody has dialled the node
	version        host.Version // the newest that it speaks
	refused        epoch.ID     // the last that it has found not to be of its chain
}

func (s *status) appendTo(b []byte) []byte { return s.appendFields(append(b, kindStatus)) }

func (s *status) appendFields(b []byte) []byte {
	b = append(b, s.genesis[:]...)
	b = s.epoch.Append(b)
	b = s.newest.Append(b)
	b = wire.AppendUint64(b, s.voters)
	b = wire.AppendUint64(b, s.roster)
	b = wire.AppendString(b, s.state)
	b = wire.AppendBool(b, s.joining)
	b = wire.AppendBool(b, s.stuck)
	b = appendCapacity(b, s.capacity)
	return s.refused.Append(wire.AppendUvarint(b, uint64(s.version)))
}

func readStatus(r *wire.Reader) status {
	return status{
		genesis:  epoch.ReadHash(r),
		epoch:    epoch.ReadID(r),
		newest:   epoch.ReadID(r),
		voters:   r.Uint64(),
		roster:   r.Uint64(),
		state:    readText(r),
		joining:  r.Bool(),
		stuck:    r.Bool(),
		capacity: readCapacity(r),
		version:  readVersion(r),
		refused:  epoch.ReadID(r),
	}
}

// heartbeat shows that a link works, measures its round trip, and carries the quorum lease.
type heartbeat struct {
	sent       time.Duration // the sender's steady clock
	echo       time.Duration // the receiver's last sent, plus how long it was held; 0 if none
	wallClock  time.Time     // the sender's time of day; zero in most
	clockRight bool          // with that: the sender's own neighbours bear its clock out
	clockSure  bool          // with that too: see [Config.ClockSure]
	correction time.Duration // likewise: see [Config.ClockCorrection]
	leaps      string        // likewise: see [Config.ClockLeaps]
	degree     int           // how many neighbours the sender has
	hasSurplus bool          // it has more links to hubs than it wants
	pleaseMove bool          // it is crowded, and would like the receiver to leave
	lag        time.Duration
	lease      leaseReport
	lagging    bool        // no node sets it, or goes by it
	flowApart  bool        // the flow says something other than the lease
	flow       leaseReport // only with flowApart
}

// The bits of a heartbeat's flags.
const (
	flagSurplus = 1 << iota
	flagPleaseMove
	flagWallClock
	flagHeardMajority
	flagClockRight
	flagFlowApart
	flagLagging
	flagClockSure
)

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (h *heartbeat) appendTo(b []byte) []byte {
	flags := flagIf(h.hasSurplus, flagSurplus) | flagIf(h.pleaseMove, flagPleaseMove) |
		flagIf(!h.wallClock.IsZero(), flagWallClock) | flagIf(h.lease.heardMajority, flagHeardMajority) | flagIf(h.clockRight, flagClockRight) |
		flagIf(h.flowApart, flagFlowApart) | flagIf(h.lagging, flagLagging) | flagIf(h.clockSure, flagClockSure)
	b = append(b, kindHeartbeat, flags)
	b = appendDuration(b, h.sent, time.Millisecond)
	b = appendDuration(b, h.echo, time.Millisecond)
	b = wire.AppendUvarint(b, uint64(h.degree))
	b = appendDuration(b, h.lag, time.Millisecond)
	if flags&flagWallClock != 0 {
		b = wire.AppendVarint(b, h.wallClock.UnixMilli())
	}
	b = h.lease.appendTo(b)
	if h.flowApart {
		b = h.flow.appendTo(b)
	}
	if ms := h.correction.Milliseconds(); ms != 0 || h.leaps != "" {
		b = wire.AppendVarint(b, ms)
	}
	if h.leaps != "" {
		b = wire.AppendString(b, h.leaps)
	}
	return b
}

func (q leaseReport) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(b, q.round)
	b = wire.AppendUvarint(b, q.round-q.proven)
	b = appendDuration(b, q.proofAge, time.Millisecond)
	if q.heardMajority {
		b = appendDuration(b, q.majorityAge, time.Millisecond)
	}
	b = wire.AppendString(b, q.signed)
	if len(q.signed) > 0 {
		b = appendDuration(b, q.signedAge, time.Millisecond)
	}
	return b
}

func readHeartbeat(r *wire.Reader) *heartbeat {
	flags := r.Byte()
	h := &heartbeat{
		hasSurplus: flags&flagSurplus != 0,
		pleaseMove: flags&flagPleaseMove != 0,
		clockRight: flags&flagClockRight != 0,
		clockSure:  flags&flagClockSure != 0,
		lagging:    flags&flagLagging != 0,
		sent:       readDuration(r, time.Millisecond),
		echo:       readDuration(r, time.Millisecond),
		degree:     int(min(r.Uvarint(), maxDepots)),
		lag:        readDuration(r, time.Millisecond),
	}
	if flags&flagWallClock != 0 {
		if wall := time.UnixMilli(r.Varint()); !wall.IsZero() {
			h.wallClock = wall
		}
	}
	h.lease = readLeaseReport(r, flags&flagHeardMajority != 0)
	if flags&flagFlowApart != 0 {
		h.flowApart, h.flow = true, readLeaseReport(r, false)
	}
	if r.Len() > 0 {
		const most = math.MaxInt64 / int64(time.Millisecond)
		h.correction = time.Duration(max(-most, min(r.Varint(), most))) * time.Millisecond
	}
	if r.Len() > 0 {
		h.leaps = r.Text()
	}
	return h
}

func readLeaseReport(r *wire.Reader, heardMajority bool) leaseReport {
	round := r.Uvarint()
	unproven := r.Uvarint()
	if round > maxRound || unproven > round {
		r.Fail()
	}
	q := leaseReport{round: round, proven: round - unproven, proofAge: readDuration(r, time.Millisecond), heardMajority: heardMajority}
	if heardMajority {
		q.majorityAge = readDuration(r, time.Millisecond)
	}
	q.signed = []byte(r.Text())
	if len(q.signed) > 0 {
		q.signedAge = readDuration(r, time.Millisecond)
	}
	return q
}

func decode(body []byte) (message, error) {
	r := wire.NewReader(string(body))
	var msg message
	kind := r.Byte()
	switch kind {
	case kindHello:
		msg = readHello(r)
	case kindGoodbye:
		msg = readGoodbye(r)
	case kindStatus:
		s := readStatus(r)
		msg = &s
	case kindHeartbeat:
		msg = readHeartbeat(r)
	case kindGossip:
		msg = readGossip(r)
	case kindAlarms:
		msg = new(alarmSet(r.Uvarint()))
	case kindAlarmChanges:
		msg = readAlarmChanges(r)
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
	d = min(max(d, 0), maxDuration)
	return wire.AppendUvarint(b, uint64((d+unit-1)/unit))
}

func readDuration(r *wire.Reader, unit time.Duration) time.Duration {
	return time.Duration(min(r.Uvarint(), uint64(maxDuration/unit))) * unit
}

func appendCapacity(b []byte, bytesPerSec int64) []byte {
	return wire.AppendUvarint(b, uint64(bytesPerSec/capacityUnit))
}

// readCapacity bounds its result, so that a whole swarm's can be added up.
func readCapacity(r *wire.Reader) int64 {
	return int64(min(r.Uvarint(), math.MaxUint32)) * capacityUnit
}

func readVersion(r *wire.Reader) host.Version { return host.Version(min(r.Uvarint(), math.MaxUint32)) }

// readText copies, so that keeping the text does not keep the whole frame.
func readText(r *wire.Reader) string {
	s := r.Text()
	if len(s) > maxTextBytes {
		r.Fail()
		return ""
	}
	return strings.Clone(s)
}
