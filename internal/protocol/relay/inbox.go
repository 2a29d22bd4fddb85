package relay

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A node that is short of processor cannot apply live changes as fast as they come. If it left them in the sockets, every
// offer, block and clock would wait behind them. Each round trip would then take as long as the node is behind, so no run
// would arrive; and it would take its own delay for its sources', and ask others for the same changes.
//
// So the loop gives batches a tick's time at each tick. The rest wait here undecoded, and other frames pass them. See journal 740.
//
// Once many wait, the node stops its streams, and asks again when it has applied them all. Its lag then lies in its neighbours'
// tails, where it costs nothing, and a writer whose gap has become long comes as a run. See journal 1000.
type inbox struct {
	batches []arrival // oldest first
	bytes   int
	// isDraining says that the streams have been stopped, at stoppedAt.
	isDraining bool
	stoppedAt  time.Time
	// spent is how long batches have taken since the last tick.
	spent time.Duration
	// busyUntil is ahead only by [Config.BatchTakes].
	busyUntil time.Time
}

// arrival is a frame of live changes.
type arrival struct {
	from *peer
	at   time.Time
	// inStep says that both ends were on the frame's epoch when it came. Word of its sender's swap may since have passed it.
	epochNumber uint64
	inStep      bool
	body        string
}

const (
	// Streams are stopped once the inbox has this fraction of [Config.TailBytes]: by default, some 15 s of the target's load.
	inboxesPerTail = 8
	// maxInboxBytes leaves room for what is on its way by then. Beyond it, the sockets fill after all.
	maxInboxBytes = 16 << 20
	// Until it is empty, runs are asked for only in the first askingLasts of each askEvery. One scan then serves many.
	askEvery, askingLasts = 30 * time.Second, time.Second
	// arrivalBytes is charged on top of each body, so that tiny ones count.
	arrivalBytes = 128
	// A node is swamped once a batch has waited for swampedAfter.
	swampedAfter = 250 * time.Millisecond
)

// receiveBatch applies a batch at once, if the loop has time. Senders batch when there is load, so
// the store gets large batches exactly when that matters.
func (in *receiver) receiveBatch(p *peer, epochNumber uint64, body string) error {
	box := &in.inbox
	a := arrival{from: p, at: in.host.Now(), epochNumber: epochNumber, inStep: in.inStep(p) && epochNumber == in.epoch.Number, body: body}
	if len(body) >= heavyBatchBytes {
		p.heavyAt = a.at
	}
	if len(box.batches) == 0 && in.hasTime() {
		return in.takeTimed(a)
	}
	in.stats.BatchesPutOff++
	box.batches, box.bytes = append(box.batches, a), box.bytes+len(body)+arrivalBytes
	p.inInbox++
	for box.bytes > maxInboxBytes {
		in.takeOldest()
	}
	return nil
}

// tendInbox is called at each tick.
func (in *receiver) tendInbox(now time.Time) {
	box := &in.inbox
	for box.spent = 0; len(box.batches) > 0 && in.hasTime(); {
		in.takeOldest()
	}
	if len(box.batches) == 0 {
		box.isDraining = false
	} else if !box.isDraining && box.bytes > in.cfg.TailBytes/inboxesPerTail && in.isSwamped(now) {
		box.isDraining, box.stoppedAt = true, now
		in.stats.Drains++
		for _, w := range in.writers {
			if w.state == streaming {
				w.becomeIdle()
				in.watch(w, now)
			}
		}
	}
}

// mayAsk is about a neighbour that has so many of a writer's changes. While the inbox drains, it may be asked only for a run.
func (in *receiver) mayAsk(w *writerState, has clock.Seq, r request) bool {
	isRun := r == requestBackfill && has > w.have+longGap*in.cfg.SmallGap
	return !in.inbox.isDraining || isRun && in.host.Now().Sub(in.inbox.stoppedAt)%askEvery < askingLasts
}

func (in *receiver) takeOldest() {
	box := &in.inbox
	a := box.batches[0]
	box.batches[0] = arrival{}
	box.batches, box.bytes = box.batches[1:], box.bytes-len(a.body)-arrivalBytes
	// A link's batches go with it, as those in its socket do.
	p := a.from
	if p.inInbox--; in.peer(p.link) != p || p.isSpoilt {
		return
	}
	if err := in.takeTimed(a); err != nil {
		in.cfg.Log.Warn("closing a link that sent a bad frame", "peer", p.depot, "error", err)
		p.isSpoilt = true
		in.host.Close(p.link)
	}
}

func (in *receiver) takeTimed(a arrival) error {
	began := in.host.Now()
	err := in.takeBatch(a)
	in.inbox.spent += in.host.Now().Sub(began)
	in.inbox.busyUntil = began.Add(in.cfg.BatchTakes)
	return err
}

func (in *receiver) hasTime() bool {
	return in.inbox.spent < host.TickEvery && !in.host.Now().Before(in.inbox.busyUntil)
}

// isSwamped reports that the node's own processor is what holds its live changes up.
func (in *receiver) isSwamped(now time.Time) bool {
	return len(in.inbox.batches) > 0 && now.Sub(in.inbox.batches[0].at) > swampedAfter
}

// mayBeInInbox reports that the changes which a writer's source has owed for so long may have come already.
// The source must say that it has them, but its clock comes less often than its changes do.
//
// For a node that is swamped it is enough that the source has any more. Another would repeat all of the writer's that wait here.
func (in *receiver) mayBeInInbox(w *writerState, waited time.Duration, now time.Time) bool {
	p, has := w.source.peer, w.source.has
	return p.inInbox > 0 && (has >= w.wanted || has > w.have && in.isSwamped(now) || waited < p.timeout()+2*maxClockGap)
}
