package extract

// BytesLeft estimates the pieces that a refill has yet to make: those so far, in proportion to the blocks that
// have yet to be passed. It is zero if there is no telling, and does no I/O.
func (s *Source) BytesLeft() int {
	d := s.difference
	if d == nil || d.isOver() {
		return 0
	}
	drafted := d.from.resumesAfter(d.to.ID())
	var passed, left int
	for _, prefix := range d.keys.stored {
		passed += d.to.BlocksBetween(max(prefix, drafted), min(endOf(prefix), d.last))
		left += d.to.BlocksBetween(max(prefix, drafted, d.last), endOf(prefix))
	}
	if passed == 0 {
		return 0
	}
	return d.madeBytes / passed * left
}
