package busy

import (
	"math/rand/v2"
	"sort"
)

// A serial numbers the swarm's writes in the order in which they are made. The writers take turns, so it gives a write's
// writer, its change and its time. Zero is the import.
type serial uint32

// lags says when each writer hears of each write. Every path's lag rises and falls between the bounds, by a second in
// four, which keeps its writes in order. With steady lags, the busiest document's Removals would be a sixth of the size.
type lags struct {
	writers     serial
	least, most serial // as numbers of writes
	drift       uint32
	phases      [][]uint32 // by hearer, and then by writer
}

func newLags(writers int, most serial, dice *rand.Rand) lags {
	l := lags{writers: serial(writers), least: most / 2, most: most}
	l.drift = 1 << 29 / uint32(max(1, l.most-l.least))
	for range writers {
		phases := make([]uint32, writers)
		for i := range phases {
			phases[i] = dice.Uint32()
		}
		l.phases = append(l.phases, phases)
	}
	return l
}

// writerOf counts the importer after the others.
func (l *lags) writerOf(n serial) serial {
	if n == 0 {
		return l.writers
	}
	return n % l.writers
}

// arrival is the first write whose writer has heard of write n, over a path with this phase.
func (l *lags) arrival(n serial, phase uint32) serial {
	x := phase + uint32(n)*l.drift
	return n + l.least + serial(uint64(min(x, ^x))*uint64(l.most-l.least)>>31)
}

// hasHeard reports whether the writer of n had write m, which is not the import.
func (l *lags) hasHeard(n, m serial) bool {
	hearer, writer := n%l.writers, m%l.writers
	return hearer == writer || l.arrival(m, l.phases[hearer][writer]) <= n
}

// lastHeard is the last write of another writer's that the writer of n had.
func (l *lags) lastHeard(n, writer serial) serial {
	phase, first := l.phases[n%l.writers][writer], (n-min(n, l.most))/l.writers
	heard := sort.Search(int(n/l.writers-first+1), func(turn int) bool {
		return l.arrival((first+serial(turn))*l.writers+writer, phase) > n
	})
	return (max(1, first+serial(heard))-1)*l.writers + writer
}
