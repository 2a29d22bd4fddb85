package spill

// A copy is mostly made for a few edits, and then takes the place of its parent. So what it has copied is soon
// garbage, which is still in the processor's cache. That is used for the next copy's edits: fresh memory is in no cache.

// mostSpare is how many of each sort are kept.
const mostSpare = 512

// spares is memory that one copy at a time has, or else its [family].
type spares struct {
	pages   spare[Page]
	shelves spare[shelf]
	aisles  spare[aisle]
	buffer  []byte // for files
}

type spare[T any] struct {
	free []*T
	// replaced is what the copy no longer uses, though others may.
	replaced []*T
}

// insteadOf returns memory for a copy of something shared.
func (s *spare[T]) insteadOf(shared *T) *T {
	s.leave(shared)
	return s.take()
}

func (s *spare[T]) leave(unused *T) {
	if len(s.replaced)+len(s.free) < mostSpare {
		s.replaced = append(s.replaced, unused)
	}
}

// take returns memory that may hold anything.
func (s *spare[T]) take() (room *T) {
	n := len(s.free) - 1
	if n < 0 {
		return new(T)
	}
	room, s.free = s.free[n], s.free[:n]
	return room
}

// settle is for when a copy gives the spares up. It says whether it is the only one.
func (s *spares) settle(isAlone bool) {
	s.pages.settle(isAlone)
	s.shelves.settle(isAlone)
	s.aisles.settle(isAlone)
}

func (s *spare[T]) settle(isAlone bool) {
	if isAlone {
		s.free = append(s.free, s.replaced...)
	}
	clear(s.replaced)
	s.replaced = s.replaced[:0]
}

// handOnSpares is for a new copy, under the pool's lock.
func (p *Pages) handOnSpares() (s *spares) {
	if s, p.spares = p.spares, nil; s != nil {
		s.settle(p.family.copies == 1)
	} else {
		s, p.family.spares = p.family.spares, nil
	}
	return s
}

func (p *Pages) spare() *spares {
	if p.spares == nil {
		p.spares = new(spares)
	}
	return p.spares
}
