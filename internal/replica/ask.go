package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/ask"
)

// A request's first byte says whom it is for.
const (
	askDaemon  = iota + 1 // [Config.Answer]
	askRoll               // see package membership
	askLeavers            // likewise
	askTokens             // see tokens.go
)

func (r *Replica) newAsk() *ask.Ask {
	cfg := ask.Config{Name: r.cfg.Store.Name, AnswerAtOnce: func(request []byte) ([]byte, bool) {
		switch request[0] {
		case askRoll:
			return r.members.AnswerRoll(), true
		case askLeavers:
			return r.members.AnswerLeavers(request[1:]), true
		}
		return nil, false
	}}
	cfg.Answer = func(ctx context.Context, request []byte) []byte {
		switch {
		case request[0] == askTokens:
			return r.answerTokens(request[1:])
		case r.cfg.Answer == nil:
			return nil
		}
		return r.cfg.Answer(ctx, request[1:])
	}
	return ask.New(r.host, cfg)
}

// Ask is [ask.Ask.Ask], for a request to the other depot's [Config.Answer].
func (r *Replica) Ask(depot string, request []byte, wait time.Duration, done func(answer []byte, err error)) {
	r.ask.Ask(depot, append([]byte{askDaemon}, request...), wait, done)
}
