package rejoin

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Phase is the stage that a fetch is in, in a word fit for an operator.
type Phase string

// The phases, in their usual order.
const (
	Idle      Phase = "idle"
	Searching Phase = "searching" // for a peer with the manifest
	Preparing Phase = "preparing" // finding what is on disk already
	Fetching  Phase = "fetching"
	Finishing Phase = "finishing" // making the snapshot durable
	Waiting   Phase = "waiting"   // to try again after a local failure
)

// Progress describes the present fetch.
type Progress struct {
	Phase                   Phase
	RangesDone, RangesTotal int // done includes those that needed no fetching
	BytesFetched            int64
	BytesUnverified         int64 // of those, what a change of target would waste
	BytesPerSec             int64 // over the last few seconds
	Elapsed                 time.Duration
	Left                    time.Duration // an estimate; zero if there is none
	Vetted                  epoch.ID      // the target, once its manifest has passed
	Failure                 error         // the local failure, until a range is stored again
	Retrying                bool          // since that failure, it is the disk that the fetch waits for, and not a peer
}

// Progress reports on the present fetch.
func (r *Rejoin) Progress() Progress {
	f := r.fetch
	if f == nil {
		return Progress{Phase: Idle}
	}
	_, unfinished := f.offer.set.Received()
	p := Progress{
		Phase:           f.phase,
		BytesFetched:    f.receivedBytes(),
		BytesUnverified: int64(f.heldBytes) + unfinished,
		BytesPerSec:     int64(f.meter.perSec),
		Elapsed:         r.host.Now().Sub(f.started),
		Failure:         f.failure,
		Retrying:        f.failure != nil && (f.phase == Waiting || r.building || len(f.arrivals) > 0),
	}
	if f.manifest != nil {
		p.RangesTotal = len(f.manifest.Ranges)
	}
	if f.builder != nil {
		p.RangesDone, p.Left = p.RangesTotal-f.left, f.timeLeft()
	}
	if f.vetted {
		p.Vetted = f.id
	}
	return p
}

// timeLeft goes by bytes, since ranges differ a thousandfold, and many need no fetching. Requests keep
// only a little ahead of the builder, so the rate is the builder's if that is the slower.
func (f *fetch) timeLeft() time.Duration {
	if f.meter.steadyPerSec < 1 || f.phase == Waiting {
		return 0
	}
	fetching := min(float64(f.offer.set.Lacking())/f.meter.steadyPerSec, longestEstimate.Seconds())
	return max(time.Duration(fetching*float64(time.Second)), time.Duration(f.left)*f.buildTime, time.Second)
}

// Building reports that the fetch is waiting for this node's processor, and not for its links or for disk space.
func (r *Rejoin) Building() bool {
	f := r.fetch
	if f == nil || f.failure != nil {
		return false
	}
	return f.backlog() > stock || f.phase == Finishing
}

// backlog is how long the pieces that have come will take to build.
func (f *fetch) backlog() time.Duration { return time.Duration(len(f.arrivals)) * f.buildTime }

// Stats holds totals since the start.
type Stats struct {
	Fetches        int64 // completed
	FetchedBytes   int64 // all that peers sent about snapshots
	FetchedRanges  int64
	DuplicateBytes int64 // of pieces that came from a second source too
	BadPieces      int64 // that failed their hash

	ServedBytes     int64 // all that this node sent about snapshots
	DifferencesMade int64 // other pieces were served from the cache
	Fetchers        int   // peers that are fetching a snapshot now
}

// Stats reports on the client and the server.
func (r *Rejoin) Stats() Stats {
	stats := r.stats
	stats.FetchedBytes = r.traffic.BytesIn
	stats.ServedBytes = r.traffic.BytesOut
	stats.DuplicateBytes = r.traffic.DuplicateBytes
	stats.BadPieces += r.traffic.BadPieces
	for _, o := range r.offers {
		stats.Fetchers += o.set.Downloaders()
	}
	return stats
}

// meter smooths the rate of a count of bytes.
type meter struct {
	before  int64 // what the set had received when the fetch began
	sampled int64
	at      time.Time // of the last sample
	perSec  float64
	// steadyPerSec is the average since bytes began to come, or over the last steadyOver.
	steadyPerSec float64
	flowedFor    time.Duration
}

func (m *meter) sample(now time.Time, total int64) {
	if elapsed := now.Sub(m.at); elapsed >= time.Second/2 {
		rate := float64(total-m.sampled) / elapsed.Seconds()
		if total > 0 {
			m.flowedFor = min(m.flowedFor+elapsed, max(steadyOver, elapsed))
			m.steadyPerSec += (rate - m.steadyPerSec) * elapsed.Seconds() / m.flowedFor.Seconds()
		}
		if m.sampled > 0 {
			rate = m.perSec + (rate-m.perSec)/4
		}
		m.sampled = total
		m.at = now
		m.perSec = rate
	}
}
