package codec

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

// The documents of a queue are made, and deleted, in about the order of their keys. So in a run of
// [queuesVersion], a change's number may be given as a short step from one of the last few in its role: one for each of the queue's workers.

const queueWorkers, longestQueueStep = 8, 64

// queueOdds is the last change numbers in one role, and what has been learnt about those that follow them.
type queueOdds struct {
	recent      [queueWorkers]clock.Seq // the last comes first
	follows     arith.Flag
	which, step arith.Number
}

// follow codes seq in that way, if it can.
func (b *block) follow(q *queueOdds, seq clock.Seq) (_ clock.Seq, ok bool) {
	if b.version != queuesVersion {
		return 0, false
	}
	which, step := 0, clock.Seq(longestQueueStep)
	for i := 0; i < len(q.recent) && seq > 0; i++ {
		if from := seq - q.recent[i] - 1; from < step {
			which, step = i, from
		}
	}
	if !b.Flag(&q.follows, step < longestQueueStep) {
		return 0, false
	}
	return q.recent[b.Number(&q.which, uint64(which))%queueWorkers] + 1 + clock.Seq(b.Number(&q.step, uint64(step))), true
}

func (q *queueOdds) note(seq clock.Seq) {
	copy(q.recent[1:], q.recent[:])
	q.recent[0] = seq
}
