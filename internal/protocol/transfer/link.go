package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// link is one connection, on which this node both asks and serves.
type link struct {
	id    host.Link
	depot string
	// isLocal is as the host said at the last tick. Nothing that it brings crosses the downlink.
	isLocal bool
	joined  int // how many sets the peer has joined

	// outbox has each topic's unsealed control frames. Urgent says that they hold more than news of what this node holds.
	outbox    [host.TopicRejoin + 1][][]byte
	urgent    bool
	flushedAt time.Time

	// What this node asks of the peer.
	useful     []*member  // the sets in which the peer may have something wanted
	requests   []*request // oldest first
	recalls    int        // requests that other links are being asked to give up for this one
	askedBytes int        // Invariant: the sum of the requests' charges.
	// unsizedBytes is what the pieces are expected to come to, whose first blocks have been asked for.
	unsizedBytes int
	shortQueue   bool      // see [Config.ShortQueues]
	window       int       // bytes
	heardAt      time.Time // when a request was last answered, or the first fell due
	// askedInVainAt is when it last had room, and nothing to be asked for. Ticks pass it over for a while then.
	askedInVainAt  time.Time
	awaitsPong     bool
	hasVolunteered bool // see [Transfer.HasJustVolunteered]
	pingedAt       time.Time
	// pings has, for each that is unanswered, the flight that it follows, or nil if it times the link.
	pings []*flight
	// roundTrip is zero until it has been measured, and leastTrip is the lowest that it has been.
	roundTrip, leastTrip time.Duration
	// perBlock is what each open request adds to the wait for the last; a running average.
	perBlock time.Duration

	// What the peer asks of this node.
	runs, epochs lane
	share        float64 // see [Transfer.SetShare]
}

func newLink(id host.Link, depot string, blockBytes int) *link {
	return &link{id: id, depot: depot, window: firstWindowBlocks * blockBytes, share: 1}
}

// post adds a control message to the outbox.
func (l *link) post(topic host.Topic, m *message) {
	const fullFrameBytes = 64 << 10
	frames := l.outbox[topic]
	if len(frames) == 0 || len(frames[len(frames)-1]) > fullFrameBytes {
		frames = append(frames, append(make([]byte, 0, 128), frameControl))
	}
	last := len(frames) - 1
	frames[last] = m.append(frames[last])
	l.outbox[topic] = frames
	if m.kind != kindHave && m.kind != kindJoin && m.kind != kindLeave {
		l.urgent = true
	}
}

func (l *link) ping(topic host.Topic, after *flight) {
	l.pings = append(l.pings, after)
	l.post(topic, &message{kind: kindPing})
}

func (t *Transfer) receivePong(l *link) {
	if len(l.pings) == 0 {
		return
	}
	after := l.pings[0]
	l.pings = slices.Delete(l.pings, 0, 1)
	if after != nil {
		t.land(after)
	} else {
		l.notePong(t.host.Now())
	}
}

// notePong estimates the path's round trip without its queues. So the estimate falls
// at once, and rises only by steps, which still follows a path that has changed.
//
// The rise is bounded, because a pong waits behind the blocks that the window has asked for. Where a proxy or a modem
// will buffer any amount, each would raise the other, until heartbeats came so late that the node called itself offline.
func (l *link) notePong(now time.Time) {
	l.awaitsPong = false
	trip := now.Sub(l.pingedAt)
	if l.roundTrip != 0 {
		trip = min(trip, l.roundTrip*3/2+trip/8, l.leastTrip+longestRise)
	}
	l.roundTrip = max(trip, 1)
	l.leastTrip = min(cmp.Or(l.leastTrip, l.roundTrip), l.roundTrip)
}

// adaptWindow is called when a request has been answered after took. By Little's
// law the link delivers the bytes that were then asked of it in that time.
func (l *link) adaptWindow(q *request, took time.Duration, blockBytes int) {
	l.perBlock = average(l.perBlock, max(1, (took-l.roundTrip)*time.Duration(q.chargeBytes)/time.Duration(max(q.aheadBytes, 1))))
	aim := time.Duration(windowTrips*float64(l.roundTrip)) + queueAllowance
	if l.shortQueue && l.window <= leastFlyingBytes/2 {
		aim = l.leastTrip + l.leastTrip/4 + queueAllowance
	}
	growth := min(float64(aim)/float64(max(took, 1)), maxGrowth)
	fits := int(growth * float64(q.aheadBytes))
	// A late answer to one of a few requests says nothing of what the link could carry.
	overfull := took > aim && 2*q.aheadBytes >= l.window
	if overfull || fits > l.window {
		l.window = max(fits, minWindowBlocks*blockBytes)
	}
}

func average(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/4
}
