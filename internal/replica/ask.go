package replica

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// A request's first byte says whom it is for.
const (
	_          = iota + 1 // was for the lists of format 8, and gets no answer
	askRoll               // see package membership
	askLeavers            // likewise
	askTokens             // see package revoked
	askAside              // see lists.go
	askLapsed             // see lapsed.go
	askHome               // see homes.go
	askProxy              // see partial.go
	askEpoch              // see [leafing.askForEpoch]
	askRules              // see rules.go
)

const askKeep, askHistory = 16, 17 // see files.go and history.go

func (r *Replica) newAsk() *ask.Ask {
	cfg := ask.Config{Name: r.cfg.Store.Name, Pressing: askHome, Apart: askKeep, AnswerAtOnce: func(request []byte) ([]byte, bool) {
		switch request[0] {
		case askEpoch:
			r.Compact(func(epoch.ID, error) {}) // if it fails, the leaf asks again
			return nil, true
		case askRoll:
			return r.members.AnswerRoll(), true
		case askLeavers:
			return r.members.AnswerLeavers(request[1:]), true
		case askAside:
			return r.aside.AnswerAtOnce(request[1:])
		case askKeep:
			return r.files.keep.AnswerAtOnce(request[1:])
		case askHistory:
			return r.history.AnswerAtOnce(request[1:])
		case askHome:
			return r.homes.AnswerAtOnce(request[1:])
		}
		return nil, false
	}}
	cfg.Uplink, cfg.Bulk = r.transfer.Uplink, map[byte]uplink.Class{askAside: uplink.Lists, askLapsed: uplink.Spools, askKeep: uplink.Files}
	cfg.Answer = func(ctx context.Context, request []byte) []byte {
		switch request[0] {
		case askTokens:
			return r.revoked.Answer(request[1:])
		case askAside:
			return r.aside.Answer(request[1:])
		case askHome:
			return r.answerAsHome(ctx, request[1:])
		case askProxy:
			return r.answerForLeaf(ctx, request[1:])
		case askLapsed:
			return r.lapsed.Answer(request[1:])
		case askKeep:
			return r.files.keep.Answer(request[1:])
		case askHistory:
			return r.history.Answer(ctx, request[1:])
		case askRules:
			return r.Rules().Answer(request[1:])
		}
		return nil
	}
	cfg.Toward = func(depot string) host.Link {
		if r.leaf != nil && r.leaf.Upstream() != nil {
			return r.leaf.Upstream().Link
		}
		return r.relay.SourceOf(clock.WriterID(r.members.List().Find(depot).Writer))
	}
	return ask.New(r.host, cfg)
}

// receiveQuestion sorts the frames of [host.TopicCopies].
func (r *Replica) receiveQuestion(link host.Link, body []byte) error {
	if ask.Owns(body) {
		return r.ask.Receive(link, body)
	}
	return r.copies.Receive(link, body)
}
