package zonesim

import (
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tidewater-freight/tideline/api"
)

const never time.Duration = math.MaxInt64 / 2

// hold is what a key has. Each write gives it a number that no other does, and zero is no document.
type hold struct {
	n int
	// Its deadline lies between these two, since a write may have been made at any moment until it was answered.
	earliest, latest time.Duration
}

type outcome int

const (
	unknown outcome = iota
	granted
	refused
)

// operation is a request, however often it was sent, as far as it concerns one key.
type operation struct {
	key      string
	from, to time.Duration
	outcome  outcome
	// A read has only found. A write needs what was found, unless it is blind.
	reads, blind  bool
	found, leaves int
	ttl           time.Duration
	keepsDeadline bool
	// mayBeRefused says that its condition could have failed for another reason than the key's number.
	mayBeRefused bool
}

// oneCopy is how a key would behave if there were one node.
var oneCopy = porcupine.NondeterministicModel{
	Init: func() []any { return []any{hold{}} },
	Step: func(state, input, _ any) (next []any) {
		h, op := state.(hold), input.(*operation)
		if h.n == 0 || op.from <= h.latest {
			next = op.follow(next, h)
		}
		if h.n != 0 && op.to >= h.earliest && h.earliest != never {
			next = op.follow(next, hold{})
		}
		return next
	},
}

// follow adds what the operation may leave of a hold.
func (op *operation) follow(next []any, h hold) []any {
	holds := op.blind || h.n == op.found
	if op.reads && holds || op.outcome == unknown || op.outcome == refused && (!holds || op.mayBeRefused) {
		next = append(next, h)
	}
	switch {
	case op.reads || op.outcome == refused || !holds:
		return next
	case op.leaves == 0:
		return append(next, hold{})
	case op.ttl != 0:
		return append(next, hold{op.leaves, op.from + op.ttl - time.Millisecond, op.to + op.ttl})
	case op.keepsDeadline && h.n != 0:
		return append(next, hold{op.leaves, h.earliest, h.latest})
	}
	return append(next, hold{op.leaves, never, never})
}

// checkLinearizable is for one key's operations.
func checkLinearizable(ops []*operation) error {
	history := make([]porcupine.Operation, len(ops))
	for i, op := range ops {
		history[i] = porcupine.Operation{Input: op, Call: int64(op.from), Return: int64(op.to)}
	}
	if porcupine.CheckOperations(oneCopy.ToModel(), history) {
		return nil
	}
	text := ""
	for _, op := range ops {
		text += fmt.Sprintf("\n%+v", *op)
	}
	return fmt.Errorf("no one order explains the answers about %s:%s", ops[0].key, text)
}

func numberIn(doc api.Doc) (n int) {
	if _, err := fmt.Sscanf(string(doc.Doc), `{"n":%d}`, &n); err != nil && doc.Doc != nil {
		return -1 // no grant is like that
	}
	return n
}
