package relay

import "time"

// On one core the loop outweighs a job three to one. So a node that live changes keep busy would leave its
// backlogs and its snapshot a tenth of the processor, and be last by a minute. Such a node is *strained*.
//
// Neighbours are then told to prefer other sources. And while it has catching up to do, its live changes are
// put off: they wait in the inbox. That is the same work in another order, and cheaper, since it passes none on. See journal 851.
// All of this needs [Config.HeedsStrain], which is off by default.
type strain struct {
	// load is the share of the time that live changes take, counting what other threads take meanwhile. It stands still while they are put off.
	load float64
	// spent is how long they have taken since measuredAt.
	spent        time.Duration
	measuredAt   time.Time
	isPuttingOff bool
	putOffAt     time.Time // when it last was
}

const (
	// An ordinary depot's load is about 0.4, in a return at the target's rate.
	strainedLoad, loadWindow = 0.6, 2 * time.Second
	// A node's price rises with its load beyond that, up to fullPrice at fullLoad.
	fullLoad, fullPrice = 0.8, time.Second
	// Runs come first once the oldest has waited for runsWaitAtMost. After runsStarveAfter they do so from starvingLoad
	// on: clients and flushes may take all that live changes leave.
	runsWaitAtMost, runsStarveAfter, starvingLoad = 500 * time.Millisecond, 2 * time.Second, 0.45
	// longestPutOff bounds how long a batch waits for that reason.
	longestPutOff = time.Minute
)

func (s *strain) measure(now time.Time) {
	elapsed := min(now.Sub(s.measuredAt), loadWindow)
	if !s.isPuttingOff {
		s.load = (s.load*loadWindow.Seconds() + min(s.spent, loadWindow).Seconds()) / (loadWindow + elapsed).Seconds()
	}
	s.spent, s.measuredAt = 0, now
}

func (s *strain) isStrained() bool { return s.load > strainedLoad }

// price is the delay that neighbours should accept to spare this node's processor.
func (s *strain) price() time.Duration {
	return time.Duration(min(max(s.load-strainedLoad, 0)/(fullLoad-strainedLoad), 1) * float64(fullPrice))
}

// reviewStrain decides, at each tick, whether live changes are put off.
func (in *receiver) reviewStrain(now time.Time) {
	if !in.cfg.HeedsStrain {
		return
	}
	s := &in.strain
	s.measure(now)
	isStarving := s.load > starvingLoad && in.runsHaveWaited(runsStarveAfter, now)
	s.isPuttingOff = in.cfg.OneCore && (isStarving || (s.isStrained() || in.cfg.PutsOffEagerly) && in.isPressed(now))
	if !s.isPuttingOff {
		return
	}
	if now.Sub(s.putOffAt) > longestPutOff {
		in.cfg.Log.Info("short of processor; putting off live changes while it catches up", "percent", int(100*s.load))
	}
	s.putOffAt = now
	in.releaseSubscribers()
}

// isPressed reports that the node's catching up waits for a job, or that the swarm's does.
func (in *receiver) isPressed(now time.Time) bool {
	runsWait := in.runsHaveWaited(runsWaitAtMost, now) || in.cfg.PutsOffEagerly && in.unpacker.running && len(in.unpacker.queue) > 0
	return runsWait || in.packingSoleCopy || in.cfg.AwaitsProcessor != nil && in.cfg.AwaitsProcessor()
}

func (in *receiver) runsHaveWaited(long time.Duration, now time.Time) bool {
	k := &in.unpacker
	return k.running && len(k.queue) > 0 && now.Sub(k.queue[0].queuedAt) > long
}

// releaseSubscribers spares the neighbours that get changes through this node the wait for a stall.
func (in *receiver) releaseSubscribers() {
	for _, w := range in.writers {
		for _, s := range w.subscriptions {
			if w.source != nil && s.state == sending && s.cursor >= w.have {
				s.lapse()
			}
		}
	}
}

// putsOff reports that a batch which came at some time should wait.
func (s *strain) putsOff(cameAt, now time.Time) bool {
	return s.isPuttingOff && now.Sub(cameAt) < longestPutOff
}
