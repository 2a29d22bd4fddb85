package sim

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// cut stalls what one set of machines sends to another.
type cut struct{ from, to []*simnet.Node }

func nodes(depots ...*depot) (out []*simnet.Node) {
	for _, d := range depots {
		out = append(out, d.Node)
	}
	return out
}

func names(nodes []*simnet.Node) (out []string) {
	for _, n := range nodes {
		out = append(out, n.Name)
	}
	return out
}

// cutFor returns a way to end the cut early.
func (s *swarm) cutFor(spell time.Duration, from, to []*depot) (mend func()) {
	c := &cut{nodes(from...), nodes(to...)}
	s.tracef("cut %v -> %v for %v", names(c.from), names(c.to), spell)
	s.faults.cuts = append(s.faults.cuts, c)
	s.world.Cut(c.from, c.to)
	mend = func() {
		s.faults.cuts = slices.DeleteFunc(s.faults.cuts, func(o *cut) bool { return o == c })
		s.world.Heal()
		for _, o := range s.faults.cuts {
			s.world.Cut(o.from, o.to)
		}
	}
	s.after(spell, mend)
	return mend
}

func (s *swarm) partitionFor(spell time.Duration, side ...*depot) (mend func()) {
	rest := s.others(side...)
	out, in := s.cutFor(spell, side, rest), s.cutFor(spell, rest, side)
	return func() { out(); in() }
}

func (s *swarm) isolate(d *depot) { s.partitionFor(s.spell(), d) }

func (s *swarm) someWith(d *depot) []*depot {
	return append(slices.DeleteFunc(s.others(d), func(*depot) bool { return !s.oneIn(3) }), d)
}

func (s *swarm) split(d *depot) { s.partitionFor(s.spell(), s.someWith(d)...) }

func (s *swarm) cutOneWay(d *depot) {
	s.cutFor(s.spell(), s.someWith(d), s.someWith(pick(s, s.depots...)))
}

// cutPairs leaves a sparse graph, over which changes must be relayed.
func (s *swarm) cutPairs(*depot) {
	spell := 2 * s.spell()
	for i, a := range s.depots {
		for _, b := range s.depots[:i] {
			if s.oneIn(2) {
				s.cutFor(spell, []*depot{a}, []*depot{b})
				s.cutFor(spell, []*depot{b}, []*depot{a})
			}
		}
	}
}

func (s *swarm) flap(d *depot) {
	period := s.between(200*time.Millisecond, 3*time.Second)
	for i := range time.Duration(6) {
		s.after(i*period, func() { s.partitionFor(period/2, d) })
	}
}

// degrade makes a depot's links slow and lossy. Frames on different links then
// overtake one another by seconds.
func (s *swarm) degrade(d *depot) {
	d.Path.Loss, d.Path.Jitter = pick(s, 0.02, 0.2), s.between(0, time.Second)
	d.Path.DownlinkBytesPerSec = pick[int64](s, 2000, 20_000, 0)
	d.Path.UplinkBytesPerSec = pick(s, 2000, 20_000, s.path.UplinkBytesPerSec)
	s.tracef("%s has a bad path: %+v", d.Name, d.Path)
	s.after(s.spell(), func() { d.Path = s.path })
}

// garbleRejoins stands for peers that serve wrong snapshots and runs. TLS guards the links,
// so nothing else that arrives is ever altered.
func (s *swarm) garbleRejoins(*depot) {
	s.faults.garbling++
	s.after(4*s.spell(), func() { s.faults.garbling-- })
}

func (s *swarm) garble(f host.Frame) host.Frame {
	isBulk := f.Topic == host.TopicRejoin || f.Topic == host.TopicRelay && transfer.Carries(f.Body)
	if s.faults.garbling == 0 || !isBulk || len(f.Body) == 0 || s.rng.IntN(len(f.Body)+300) <= 290 || !s.oneIn(2) {
		return f
	}
	// Most wrong pieces have checksums to match, so that only the hashes can catch them.
	if block, isWhole := codectest.ReadWholeBlock(f.Body); isWhole && !s.oneIn(4) {
		f.Body = block.Forge(s.rng.IntN(8 * len(block.Data)))
		return f
	}
	f.Body = slices.Clone(f.Body)
	f.Body[s.rng.IntN(len(f.Body))] ^= 1 << s.rng.IntN(8)
	return f
}
