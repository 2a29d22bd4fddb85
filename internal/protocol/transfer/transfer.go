// Package transfer moves bulk data between nodes, from many sources at once.
// It chooses the pieces and the sources for both kinds: the runs of package relay, and the
// snapshot differences of package rejoin.
//
// A [Set] is a named collection of numbered pieces, and a piece is a string of
// bytes that never changes. A node joins a set on a link by naming it, and then
// says which pieces it has. A node that wants pieces asks each link for a few
// blocks at a time, rarest piece first. A piece is checked against its checksum
// before the caller sees it, and can be passed on from that moment.
//
// The technique is BitTorrent's (Cohen, "Incentives Build Robustness in
// BitTorrent", 2003). Ours differs in four ways:
//
//   - There is no choking, because all peers are trusted to help.
//   - Many sets share a link, and both ends of a link serve. So a depot that can
//     only dial out is as good a source as any.
//   - A piece may be computed on demand, so its size is unknown until its first
//     block arrives.
//   - Links are shared with live changes and other bulk data. Package uplink says when each block may go.
//
// A Transfer is a state machine on the loop of package host. The caller must:
//
//  1. Register each protocol before adding a link;
//  2. call AddLink and DropLink as links come and go;
//  3. pass to Receive each frame that it [Carries], and close the link on an error;
//  4. at every tick, call Tick, then send live changes, and then call Advance.
//
// The messages are specified in docs/formats/transfer.md.
package transfer

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// Config describes the node.
type Config struct {
	// UplinkBytesPerSec paces blocks. At zero, what the host finds does.
	UplinkBytesPerSec int64
	// DownlinkBytesPerSec paces requests. At zero, what the host finds does.
	DownlinkBytesPerSec int64
	// BlockBytes is the most that is asked for at once. Zero takes about 25 ms of the uplink.
	BlockBytes int
	// ShortQueues asks less of a slow link at a time, so that small frames cross it sooner. It is off because it leaves
	// part of the link idle, and at worst over half. Only a leaf turns it on. See journal/273-urgent-prefixes.md.
	ShortQueues bool
	// Disk, if set, keeps unfinished transfers through a restart.
	Disk *resume.Disk
	Log  *slog.Logger
}

// Protocol is a user of the scheduler. Its sets travel under its own topic.
type Protocol interface {
	// Joined is called whenever a peer joins a set. The protocol may [Transfer.Open]
	// it. An error means that the name is malformed, and closes the link.
	Joined(link host.Link, name string) error
}

// Transfer is one node's scheduler.
type Transfer struct {
	Uplink   *uplink.Uplink
	Suspects *Suspects
	Disk     *resume.Disk

	host        host.Host
	blockBytes  int
	shortQueues bool
	protocols   map[host.Topic]Protocol
	links       []*link
	byID        map[host.Link]*link
	sets        map[setKey]*Set
	traffic     map[host.Topic]*Traffic

	tickedAt time.Time
	downlink downlink
	// firstToAsk takes the links in turn, while the downlink has no room for all.
	firstToAsk int
	inflow     uplink.Meter  // bytes of blocks received
	took       time.Duration // from a request to its block, on any link; a running average
	// moveCredit is how many overdue requests may go to another link before moveDueAt.
	moveCredit int
	moveDueAt  time.Time
	// duplicates counts, up to a few, the blocks that came twice since a move last paid.
	duplicates int
	seeded     []*Set // made here, and perhaps with pieces that nobody has been given
	gauge      gauge
	remnants   []*remnant // oldest first
}

// Traffic counts one protocol's bytes since the start.
type Traffic struct {
	BytesIn, BytesOut               int64 // of whole frames
	ControlBytesIn, ControlBytesOut int64 // the parts of those that were not blocks
	DuplicateBytes                  int64 // of blocks that were not needed when they came
	BadPieces                       int64 // that failed their checksum
}

// New returns a scheduler with no links.
func New(h host.Host, cfg Config) *Transfer {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	u := uplink.New(h, cfg.UplinkBytesPerSec)
	blockBytes := min(cmp.Or(cfg.BlockBytes, u.PieceBytes()), MaxBlockBytes)
	t := &Transfer{
		Uplink:      u,
		Disk:        cfg.Disk,
		Suspects:    NewSuspects(h, cfg.Log),
		host:        h,
		blockBytes:  blockBytes,
		downlink:    newDownlink(cfg.DownlinkBytesPerSec, blockBytes),
		shortQueues: cfg.ShortQueues,
		protocols:   map[host.Topic]Protocol{},
		byID:        map[host.Link]*link{},
		sets:        map[setKey]*Set{},
		traffic:     map[host.Topic]*Traffic{},
		tickedAt:    h.Now(),
	}
	for _, found := range t.Disk.Register(resume.Pieces, t.unfinished) {
		t.recover(found)
	}
	return t
}

// Register names the protocol that owns a topic's sets. It returns that topic's counters.
func (t *Transfer) Register(topic host.Topic, p Protocol) *Traffic {
	t.protocols[topic] = p
	t.traffic[topic] = &Traffic{}
	return t.traffic[topic]
}

// BlockBytes is the size of this node's requests.
func (t *Transfer) BlockBytes() int { return t.blockBytes }

// AddLink starts using a link to the named depot. Adding it again does nothing.
func (t *Transfer) AddLink(id host.Link, depot string) {
	if t.link(id) == nil {
		l := newLink(id, depot, t.blockBytes)
		l.shortQueue = t.shortQueues
		t.openLane(l, &l.runs, uplink.Runs)
		t.openLane(l, &l.epochs, uplink.Epochs)
		t.byID[id], t.links = l, append(t.links, l)
	}
}

// DropLink forgets a link. What was asked of it will be asked of others.
func (t *Transfer) DropLink(id host.Link) {
	l := t.link(id)
	if l == nil {
		return
	}
	delete(t.byID, id)
	l.runs.queue.Sleep()
	l.epochs.queue.Sleep()
	t.links = slices.DeleteFunc(t.links, func(other *link) bool { return other == l })
	t.endFlights(func(f *flight) bool { return f.link == l })
	for len(l.requests) > 0 {
		l.requests[0].retract()
	}
	for _, set := range t.sets { // nothing here depends on the order
		if m := set.memberOn(l); m != nil {
			set.remove(m)
		}
	}
}

// Carries reports whether a frame of a registered topic is for [Transfer.Receive].
func Carries(body []byte) bool {
	return len(body) > 0 && (body[0] == frameBlock || body[0] == frameControl)
}

// Receive handles a frame. An error means that the link must be closed.
func (t *Transfer) Receive(id host.Link, f host.Frame) error {
	l := t.link(id)
	if l == nil || t.protocols[f.Topic] == nil {
		return fmt.Errorf("link %d does not carry pieces of topic %d", id, f.Topic)
	}
	t.traffic[f.Topic].BytesIn += int64(len(f.Body))
	if len(f.Body) > 0 && f.Body[0] == frameControl {
		t.traffic[f.Topic].ControlBytesIn += int64(len(f.Body))
	}
	messages, err := decodeFrame(f.Body)
	for i := 0; i < len(messages) && err == nil; i++ {
		err = t.handle(l, f.Topic, &messages[i], messages[i+1:])
	}
	if err != nil {
		t.Suspects.Blame(l.depot, err)
		return err
	}
	// A join may have a pushed piece right behind it, so what it offers waits for the next event.
	if !slices.ContainsFunc(messages, func(m message) bool { return m.kind == kindJoin }) {
		t.ask(l)
	}
	t.Uplink.Serve()
	t.flushAlone(l, false)
	return nil
}

func (t *Transfer) handle(l *link, topic host.Topic, m *message, later []message) error {
	set := t.sets[setKey{topic, m.key}]
	switch m.kind {
	case kindJoin:
		return t.receiveJoin(l, topic, m.name, later)
	case kindHave:
		set.receiveHave(l, m)
	case kindLeave:
		set.receiveLeave(l)
	case kindRequest:
		return l.receiveRequest(topic, set, m)
	case kindCancel:
		l.receiveCancel(topic, m)
	case kindCancelled:
		t.receiveCancelled(l, set, m)
	case kindVolunteer:
		set.receiveVolunteer(l, m)
	case kindLack:
		set.memberOn(l).takeVolunteered(m.piece, m.offset)
		t.receiveLack(l, set, m)
	case kindBlock:
		set.memberOn(l).takeVolunteered(m.piece, m.offset)
		t.receiveBlock(l, topic, set, m)
	case kindPing:
		l.post(topic, &message{kind: kindPong})
	case kindPong:
		t.receivePong(l)
	}
	return nil
}

// Tick also ticks the uplink and the disk.
func (t *Transfer) Tick() {
	now := t.host.Now()
	t.inflow.Tick(now.Sub(t.tickedAt))
	t.downlink.tick(now.Sub(t.tickedAt), t.host.Rates().Down, t.inflow.PerSec)
	t.trimRemnants(now.Sub(t.tickedAt))
	t.Disk.Tick()
	t.tickedAt = now
	t.endFlights(func(f *flight) bool { return now.Sub(f.at) > longestFlight })
	t.seeded = slices.DeleteFunc(t.seeded, func(s *Set) bool { return s.unsent == 0 })
	for _, l := range t.links {
		l.isLocal = len(l.useful) > 0 && t.host.IsLocal(l.id)
	}
	t.Uplink.Tick()
}

// Advance asks for what has become wanted, and serves what has become ready.
// Calling it after a job has ended saves waiting for the next tick.
func (t *Transfer) Advance() {
	now := t.host.Now()
	for i := range t.links {
		if l := t.links[(t.firstToAsk+i)%len(t.links)]; len(l.useful) > 0 && now.Sub(l.askedInVainAt) >= min(time.Duration(len(l.useful)-1)*restPerSet, longestRest) {
			t.ask(l)
		}
	}
	if !t.downlink.hasRoom() {
		t.firstToAsk++
	}
	t.Uplink.Serve()
	gap := t.Uplink.NewsGap(len(t.links))
	for _, l := range t.links {
		t.flushAlone(l, !now.Before(l.flushedAt.Add(gap)))
	}
}

// Flush sends all that waits for a link, so that it arrives before the caller's next frame.
func (t *Transfer) Flush(id host.Link) {
	if l := t.link(id); l != nil {
		t.flush(l)
	}
}

// Starved reports that blocks are arriving at a small fraction of what a link like
// this node's could send. A download that is late then is not just waiting its turn.
func (t *Transfer) Starved() bool { return t.inflow.PerSec < starvedShare*t.Uplink.BytesPerSec() }

// Inflow is the rate at which blocks are arriving, in bytes a second.
func (t *Transfer) Inflow() float64 { return t.inflow.PerSec }

// IsAsked reports that a link owes a block.
func (t *Transfer) IsAsked(id host.Link) bool {
	return t.link(id) != nil && len(t.link(id).requests) > 0
}

// IsStalled reports that a link has owed a block for timeout longer than blocks usually take, and sent none.
func (t *Transfer) IsStalled(id host.Link, timeout time.Duration) bool {
	l := t.link(id)
	return l != nil && len(l.requests) > 0 && t.host.Now().Sub(l.heardAt) > timeout+4*t.took
}

func (t *Transfer) link(id host.Link) *link { return t.byID[id] }

// flushAlone is flush when nothing else is about to leave. Mere news is not worth
// a packet each time, so it waits for other messages unless force is set.
func (t *Transfer) flushAlone(l *link, force bool) {
	if (l.urgent || force) && t.flush(l) {
		t.Uplink.NotePacket()
	}
}

// flush sends a link's control messages, and reports whether there were any.
func (t *Transfer) flush(l *link) (sent bool) {
	l.urgent = false
	for topic, outbox := range l.outbox {
		for _, body := range outbox {
			t.Uplink.NoteLive(len(body))
			body = sealControl(body)
			t.traffic[host.Topic(topic)].ControlBytesOut += int64(len(body))
			t.send(l, host.Topic(topic), body)
			l.flushedAt, sent = t.host.Now(), true
		}
		l.outbox[topic] = nil
	}
	return sent
}

func (t *Transfer) send(l *link, topic host.Topic, body []byte) {
	t.traffic[topic].BytesOut += int64(len(body))
	t.host.Send(l.id, host.Frame{Topic: topic, Body: body})
}
