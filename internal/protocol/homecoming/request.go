package homecoming

import (
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// A request's first byte. The parent follows it.
const (
	askKeep     = iota + 1 // a returner's slice
	askLend                // slices that another folder lacks
	askQuestion            // the leader's, about a shard
	askConsult             // one folder's, of another
	askReleased            // a returner's, for its lost claims
	askEarly               // a question whose answer need not wait for [Shard.Safe]
	askDisks               // whose answer is empty, and waits for a fold and for that
	askPost                // a frame of notices, from a returner whose neighbours are silent
)

// An answer's first byte. A refusal goes on to say why.
const (
	answered = iota + 1
	refused
)

var (
	errOtherEpoch = errors.New("it is not on that epoch")
	errOver       = errors.New("that homecoming is over")
)

// reply ends one request.
type reply func(answer []byte, err error)

func (h *Homecoming) keepRequest(slice string, passTo []direct.Depot) []byte {
	return append(appendDepots(h.facts.Parent.Append([]byte{askKeep}), passTo), slice...)
}

func (h *Homecoming) lendRequest(keys bundle.Keys, bundles []bundle.ID) []byte {
	b := wire.AppendString(wire.AppendString(h.facts.Parent.Append([]byte{askLend}), keys.From), keys.To)
	return appendBundles(b, bundles)
}

func (h *Homecoming) questionRequest(what byte, value paxos.ValueID, shard int, question []byte) []byte {
	return append(wire.AppendUvarint(append(h.facts.Parent.Append([]byte{what}), value[:]...), uint64(shard)), question...)
}

func (h *Homecoming) postRequest(n *notice) []byte {
	return append(h.facts.Parent.Append([]byte{askPost}), n.append(startFrame(h.facts.Parent))...)
}

func (h *Homecoming) consultRequest(request []byte) []byte {
	return append(h.facts.Parent.Append([]byte{askConsult}), request...)
}

func (h *Homecoming) ask(to direct.Depot, request []byte, done func(answer string, err error)) {
	h.Links.Ask(to, request, func(answer string, err error) {
		switch {
		case err != nil:
			done("", err)
		case answer == "" || answer[0] != answered:
			done("", fmt.Errorf("refused: %q", answer[min(1, len(answer)):]))
		default:
			done(answer[1:], nil)
		}
	})
}

// serve is the node's [direct.Server].
func (h *Homecoming) serve(request string, send func([]byte)) {
	done := func(answer []byte, err error) {
		if err != nil {
			send(append([]byte{refused}, err.Error()...))
		} else {
			send(append([]byte{answered}, answer...))
		}
	}
	r := wire.NewReader(request)
	what, parent := r.Byte(), epoch.ReadID(r)
	var act func()
	switch what {
	case askKeep:
		passTo, slice := readDepots(r, teamSize-1), r.Fixed(r.Len())
		act = func() { h.keepAndPassOn(slice, passTo, done) }
	case askLend:
		keys := bundle.Keys{From: r.Text(), To: r.Text()}
		bundles := readBundles(r)
		act = func() { h.lend(keys, bundles, done) }
	case askQuestion, askEarly, askDisks:
		value, shard, body := paxos.ReadValueID(r), int(min(r.Uvarint(), maxShards)), r.Fixed(r.Len())
		act = func() { h.question(value, shard, question{what, body, done}) }
	case askConsult:
		body := r.Fixed(r.Len())
		act = func() { h.consulted(body, done) }
	case askReleased:
		value, shard, depot := paxos.ReadValueID(r), int(min(r.Uvarint(), maxShards)), r.Text()
		act = func() { h.handOut(value, shard, depot, done) }
	case askPost:
		frame := r.Fixed(r.Len())
		act = func() { done(nil, h.takeFrame(new(neighbour), []byte(frame))) }
	default:
		r.Fail()
	}
	switch {
	case r.Done() != nil:
		done(nil, r.Done())
	case parent != h.facts.Parent || !h.facts.OnParent:
		done(nil, errOtherEpoch)
	default:
		act()
	}
}
