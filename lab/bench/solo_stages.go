package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// peakBacklog is how far ahead of the node the fleet runs to keep it busy, in
	// seconds of the real rate.
	peakBacklog = 15
	// memtableChanges is just short of what makes a node start a new log.
	memtableChanges = 950_000
)

// writesIn is how many writes one depot makes in so much time.
func (s *solo) writesIn(d time.Duration) int64 { return int64(d.Seconds() * float64(s.Spec.Rate)) }

func (s *solo) others() int64 { return int64(s.Spec.Depots - 1) }

// skimTo plays the present epoch up to a share of its length.
func (s *solo) skimTo(ctx context.Context, share float64) error {
	due := s.compactedAt + int64(share*float64(s.writesIn(s.Epoch))) - s.fleet.Written()
	if s.EveryChange {
		return s.fleet.Write(ctx, due)
	}
	return s.fleet.Skim(ctx, due)
}

func (s *solo) compact(ctx context.Context) error {
	s.compactedAt = s.fleet.Written()
	_, err := s.fleet.Compact(ctx)
	return err
}

// history brings the swarm late into an epoch, when the overlay is at its largest.
func (s *solo) history(ctx context.Context) error {
	return errors.Join(s.settle(ctx), s.skimTo(ctx, 0.9), s.settle(ctx))
}

// peak keeps the node's neighbours ahead of it, and counts what it takes.
func (s *solo) peak(ctx context.Context) error {
	var first, last reading
	for began := time.Now(); time.Since(began) < s.Window/3; {
		var err error
		if last, err = s.read(ctx); err != nil {
			return err
		}
		if first.at.IsZero() || time.Since(began) < s.Window/12 {
			first = last // it is still warming up
		}
		room := s.writesIn(peakBacklog*time.Second) - (changes(s.fleet.Clock())-last.changes)/s.others()
		if room > 0 {
			err = s.fleet.Write(ctx, room)
		}
		if err := errors.Join(err, sleepUntil(ctx, last.at.Add(50*time.Millisecond))); err != nil {
			return err
		}
	}
	seconds := last.at.Sub(first.at).Seconds()
	s.record(Figure{Name: "highest sustained rate of remote changes", Value: float64(last.changes-first.changes) / seconds, Unit: "/s", AtLeast: 300_000})
	s.record(Figure{Name: "... CPU at that rate", Value: 100 * last.coreShare(first), Unit: "%"})
	return s.settle(ctx)
}

// steady measures the real rate, first without the node's own clients.
func (s *solo) steady(ctx context.Context) error {
	var before, after reading
	window := func(ctx context.Context) (err error) {
		if err := sleepUntil(ctx, time.Now().Add(s.Window/12)); err != nil {
			return err
		}
		before, err = s.read(ctx)
		if err = errors.Join(err, sleepUntil(ctx, time.Now().Add(s.Window))); err == nil {
			after, err = s.read(ctx)
		}
		return err
	}
	if err := s.atRealRate(ctx, window); err != nil {
		return err
	}
	taken := float64(after.changes - before.changes)
	s.record(Figure{Name: "changes taken at the real rate", Value: taken / after.at.Sub(before.at).Seconds(), Unit: "/s"})
	s.record(Figure{Name: "... CPU to receive, log, apply and relay them", Value: 100 * after.coreShare(before), Unit: "%", AtMost: 25})
	s.record(Figure{Name: "... bytes received for each", Value: (onEthernet(after.live) - onEthernet(before.live)) / taken, Unit: "B", AtMost: 10})
	sent, received := after.live.ReceivedBytes-before.live.ReceivedBytes, after.live.SentBytes-before.live.SentBytes
	s.record(Figure{Name: "... sent, as a share of received", Value: 100 * float64(sent) / float64(received), Unit: "%"})

	if err := s.underLoad(ctx, "steady", window); err != nil {
		return err
	}
	s.steadyShare = after.coreShare(before)
	s.record(Figure{Name: "... CPU with those clients", Value: 100 * s.steadyShare, Unit: "%"})
	return nil
}

// onEthernet is what the node would have received over 1,500-byte packets.
// Loopback's are far larger, so this adds a header for each further packet that
// it would have got, and an acknowledgement for every two that it would have sent.
func onEthernet(w transport.Wire) float64 {
	const payload = 1500 - transport.PacketHeaderBytes
	packets := w.SentPackets + w.SentBytes/payload + w.ReceivedBytes/(2*payload)
	return float64(w.SentBytes + packets*transport.PacketHeaderBytes)
}

// fold ends the epoch with the load running.
func (s *solo) fold(ctx context.Context) error {
	if err := errors.Join(s.skimTo(ctx, 1), s.settle(ctx)); err != nil {
		return err
	}
	var before, after reading
	s.compactedAt = s.fleet.Written()
	err := s.underLoad(ctx, "folding", func(ctx context.Context) (err error) {
		// Runs may not straddle the cut, and the node's merges must not count as its fold.
		if err := sleepUntil(ctx, time.Now().Add(s.Window/12)); err != nil {
			return err
		}
		if before, err = s.read(ctx); err != nil {
			return err
		}
		id, err := s.fleet.Compact(ctx)
		if err != nil {
			return err
		}
		err = s.until(ctx, func(ctx context.Context) (err error) {
			if after, err = s.read(ctx); err == nil && after.Epoch.Number < id.Number {
				err = errors.New("the node is on the old epoch")
			}
			return err
		})
		// The swap is followed by a checkpoint, a merge and a sweep.
		return errors.Join(err, sleepUntil(ctx, time.Now().Add(s.Window/12)))
	})
	if err != nil {
		return err
	}
	if after.bulk.SentBytes > before.bulk.SentBytes {
		s.Failures = append(s.Failures, "the node fetched an epoch that it should have folded")
	}
	seconds := after.at.Sub(before.at).Seconds()
	s.record(Figure{Name: "CPU to fold an epoch, beyond the steady load's", Value: after.cpu - before.cpu - s.steadyShare*seconds, Unit: "s", AtMost: 10})
	s.record(Figure{Name: "... from the proposal until the swap", Value: seconds, Unit: "s"})
	return nil
}

// storm has a third of the depots return with the net effect of two epochs each,
// one after another, within a sixth of the window.
func (s *solo) storm(ctx context.Context) error {
	away := max(1, s.Spec.Depots/3)
	if err := errors.Join(s.settle(ctx), s.fleet.CutOff(ctx, away, s.writesIn(2*s.Epoch)), sleepUntil(ctx, time.Now().Add(s.Window/6))); err != nil {
		return err
	}
	var before, after reading
	err := s.underLoad(ctx, fmt.Sprintf("taking %d runs", away), func(ctx context.Context) (err error) {
		if before, err = s.read(ctx); err != nil {
			return err
		}
		for due, more := before.at, true; more; due = due.Add(s.Window / 6 / time.Duration(away)) {
			more, err = s.fleet.Return(ctx)
			if err := errors.Join(err, sleepUntil(ctx, due)); err != nil {
				return err
			}
		}
		owed := s.fleet.Clock()
		return s.until(ctx, func(ctx context.Context) (err error) {
			if after, err = s.read(ctx); err == nil && !after.clock.Includes(owed) {
				err = errors.New("the node lacks some runs")
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	s.record(Figure{Name: "... time to take them", Value: after.at.Sub(before.at).Seconds(), Unit: "s"})
	s.record(Figure{Name: "... CPU, with the steady load's", Value: after.cpu - before.cpu, Unit: "s"})
	return errors.Join(s.compact(ctx), s.settle(ctx))
}

// epochs watches for the disk to grow.
func (s *solo) epochs(ctx context.Context) error {
	for range s.Epochs {
		if err := errors.Join(s.skimTo(ctx, 1), s.settle(ctx)); err != nil {
			return err
		}
		before := diskBytes(s.node.DataDir)
		if err := errors.Join(s.compact(ctx), s.settle(ctx)); err != nil {
			return err
		}
		s.record(Figure{Name: fmt.Sprint("disk at the end of epoch ", s.fleet.Epoch().Number-1), Value: float64(before) / 1e9, Unit: "GB", AtMost: 5})
	}
	return nil
}

func (s *solo) rejoins(ctx context.Context) error {
	for _, offline := range s.Offline {
		if err := s.rejoin(ctx, offline); err != nil {
			return err
		}
	}
	return nil
}

func (s *solo) rejoin(ctx context.Context, offline int) error {
	if err := s.settle(ctx); err != nil {
		return err
	}
	s.say("outage")
	s.fleet.Sever(true)
	from := s.fleet.Written()
	played, err := s.depot.Play(ctx, PlayConfig{Hours: (float64(offline) + 0.5) / float64(s.work.WritesPerHour()), Batch: 100})
	if err != nil {
		return err
	}
	s.check(played)
	for range s.Missed {
		if err := errors.Join(s.fleet.Skim(ctx, s.writesIn(s.Epoch)), s.compact(ctx)); err != nil {
			return err
		}
	}
	var stretches []workload.Stretch
	for depot := 1; depot < s.Spec.Depots; depot++ {
		stretches = append(stretches, workload.Stretch{Depot: depot, From: from, To: s.fleet.Written()})
	}
	net := s.work.NetChange(stretches)

	s.say("heal")
	var before, after reading
	label := fmt.Sprintf("rejoining with %d offline changes", offline)
	err = s.underLoad(ctx, label, func(ctx context.Context) (err error) {
		if before, err = s.read(ctx); err != nil {
			return err
		}
		owed, target := s.fleet.Clock(), s.fleet.Epoch().Number
		s.fleet.Sever(false)
		return s.until(ctx, func(ctx context.Context) (err error) {
			if after, err = s.read(ctx); err != nil {
				return err
			}
			if after.Epoch.Number < target || after.State != api.StateCurrent || !after.clock.Includes(owed) || !s.fleet.Clock().Includes(before.clock) {
				return fmt.Errorf("the node is %s on epoch %d", after.State, after.Epoch.Number)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	pause, err := lastSwapPause(s.node.LogFile)
	fetched := onEthernet(after.bulk) - onEthernet(before.bulk)
	s.record(Figure{Name: "... time to rejoin", Value: after.at.Sub(before.at).Seconds(), Unit: "s", AtMost: 15})
	s.record(Figure{Name: "... CPU", Value: after.cpu - before.cpu, Unit: "s"})
	s.record(Figure{Name: "... writers paused by the swap", Value: pause.Seconds() * 1000, Unit: "ms", AtMost: 5})
	s.record(Figure{Name: "... fetched", Value: fetched / 1e6, Unit: "MB"})
	s.record(Figure{Name: "... over the compressed net change", Value: fetched / float64(net.Stamped), Unit: "x", AtMost: 1.5})
	s.record(Figure{Name: "... over that, without writers and times", Value: fetched / float64(net.Values), Unit: "x"})
	return err
}

// restart kills the node twice. The first leaves its log empty, so that the
// second can come when the log is as long as it gets.
func (s *solo) restart(ctx context.Context) error {
	if err := errors.Join(s.skimTo(ctx, 0.95), s.settle(ctx)); err != nil {
		return err
	}
	var slowest time.Duration
	for _, writes := range []int64{0, min(memtableChanges/s.others(), s.writesIn(s.Window))} {
		if err := errors.Join(s.fleet.Write(ctx, writes), s.settle(ctx), s.notePeakRSS(ctx)); err != nil {
			return err
		}
		s.node.Kill()
		began := time.Now()
		if err := s.node.Start(ctx); err != nil {
			return err
		}
		slowest = max(slowest, time.Since(began))
	}
	s.record(Figure{Name: "restart to serving, after a kill late in an epoch", Value: slowest.Seconds(), Unit: "s", AtMost: 5})
	return nil
}

func changes(c clock.Vector) (n int64) {
	for _, seq := range c {
		n += int64(seq)
	}
	return n
}
