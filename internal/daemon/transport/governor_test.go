package transport

import (
	"math"
	"testing"
	"time"
)

// modem is a link with a queue of two seconds each way, and a node that would fill it.
type modem struct {
	*governor
	now       time.Time
	roundTrip time.Duration
	// In bytes a second: what the link carries, and what the node has to send of live changes and of bulk data.
	capacity, live, bulk [2]float64
	// rival is the queue that another download keeps. It gets half of the downlink, or what the node leaves.
	rival  time.Duration
	queued [2]float64
	// onTheirWay are the looks that the round trip has yet to show.
	onTheirWay []look
}

func newModem(roundTrip time.Duration, upPerSec, downPerSec float64) *modem {
	return &modem{governor: newGovernor(false, false), now: time.Unix(1e9, 0), roundTrip: roundTrip, capacity: [2]float64{upPerSec, downPerSec}}
}

// run returns the share of each direction that the node used, and the mean queue.
func (m *modem) run(d time.Duration) (used [2]float64, queue time.Duration) {
	looks, step := float64(d/governEvery), governEvery.Seconds()
	for range d / governEvery {
		l := look{samples: 8, roundTrip: m.roundTrip, queue: m.rival}
		for way, capacity := range m.capacity {
			offered := m.live[way] + m.bulk[way]
			if limit := m.limit(way); limit > 0 {
				offered = max(min(offered, linkShare*limit), m.live[way])
			}
			if way == down && m.rival > 0 {
				offered = min(offered, capacity/2)
			}
			waiting := m.queued[way] + offered*step
			l.bytesPerSec[way] = min(waiting/step, capacity)
			m.queued[way] = min(waiting-l.bytesPerSec[way]*step, 2*capacity)
			l.queue += time.Duration(m.queued[way] / capacity * float64(time.Second))
			used[way] += l.bytesPerSec[way] / capacity / looks
		}
		queue += l.queue / time.Duration(looks)
		m.now = m.now.Add(governEvery)
		if m.onTheirWay = append(m.onTheirWay, l); len(m.onTheirWay) > int(m.roundTrip/governEvery) {
			m.take(m.onTheirWay[0], m.now)
			m.onTheirWay = m.onTheirWay[1:]
		}
	}
	return used, queue
}

func (m *modem) expect(t *testing.T, leastUsed [2]float64, longestQueue time.Duration) {
	t.Helper()
	if used, queue := m.run(5 * time.Minute); used[up] < leastUsed[up] || used[down] < leastUsed[down] || queue > longestQueue {
		t.Errorf("on %.0f B/s and %v, it used %.2f, with a queue of %v", m.capacity, m.roundTrip, used, queue)
	}
}

var endless = math.MaxFloat32

func TestTheGovernorFillsALinkAndNotItsQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{90 * time.Millisecond, 1260 * time.Millisecond} {
		for _, capacity := range [][2]float64{{32e3, 32e3}, {64e3, 250e3}, {1.9e6, 12.5e6}} {
			for _, c := range []struct{ bulk, used [2]float64 }{
				{[2]float64{endless, 0}, [2]float64{0.85, 0}},
				{[2]float64{0, endless}, [2]float64{0, 0.85}},
				{[2]float64{endless, endless}, [2]float64{0.7, 0.7}},
			} {
				m := newModem(roundTrip, capacity[up], capacity[down])
				m.live, m.bulk = [2]float64{capacity[up] / 7, capacity[up] / 7}, c.bulk
				m.run(time.Minute)
				queue := 250*time.Millisecond + roundTrip/10 + time.Duration(burstBytes/capacity[up]*float64(time.Second))
				if c.bulk[up] == c.bulk[down] { // there is one each way
					queue *= 2
				}
				m.expect(t, c.used, queue)
			}
		}
	}
}

func TestTheGovernorFollowsALinkThatChanges(t *testing.T) {
	m := newModem(90*time.Millisecond, 100e3, 1e6)
	m.bulk[down] = endless
	for _, capacity := range []float64{1e6, 12.5e6, 100e3} {
		m.capacity[down], m.queued[down] = capacity, 0
		m.run(20 * time.Second)
		m.expect(t, [2]float64{0, 0.85}, 250*time.Millisecond)
	}
	m.bulk[down] = 0
	if m.run(2 * rateLasts); m.limit(down) != 0 {
		t.Errorf("an idle link is still held to %.0f B/s", m.limit(down))
	}
}

// A path that has become longer looks the same.
func TestTheGovernorKeepsItsShareBesideAnotherDownload(t *testing.T) {
	m := newModem(600*time.Millisecond, 64e3, 250e3)
	m.live[up], m.bulk[down] = 5e3, endless
	m.run(time.Minute)
	m.rival = time.Second
	m.expect(t, [2]float64{0, 0.45}, 2*m.rival)
	m.rival = 0
	m.run(longestRest + time.Minute)
	m.expect(t, [2]float64{0, 0.85}, 250*time.Millisecond)
}

func TestAQueueThatPassesBesideLiveChangesGivesNoRate(t *testing.T) {
	m := newModem(90*time.Millisecond, 1.9e6, 12.5e6)
	m.live = [2]float64{30e3, 30e3}
	for seconds := range time.Duration(10) {
		m.rival = time.Second
		m.run((seconds + 1) * time.Second)
		m.rival = 0
		if m.run(10 * time.Second); m.limit(up)+m.limit(down) > 0 {
			t.Fatalf("after a queue of %d s it goes by %.0f and %.0f B/s", seconds+1, m.limit(up), m.limit(down))
		}
	}
}

func TestOneSlowRoundTripShowsAtOnce(t *testing.T) {
	const least = 100 * time.Millisecond
	w := watched{kernelStats: kernelStats{rtt: least, minRTT: least, ackedPackets: 7}}
	if w.note(kernelStats{rtt: least + time.Second/8, minRTT: least, ackedPackets: 8}, time.Now()); w.delay != time.Second {
		t.Errorf("the delay is %v", w.delay)
	}
}
