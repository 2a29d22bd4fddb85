package keep

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

const (
	// An offer waits offerLasts for its blob to be named here. At most maxOffers do.
	offerLasts, maxOffers = 20 * time.Second, 1 << 14
)

type offer struct {
	from string
	at   time.Time
}

// Receive takes a frame from one of [Keep.Links]. After an error the caller closes the link.
func (k *Keep) Receive(link host.Link, frame host.Frame) error {
	if frame.Topic != host.TopicKeep { // the other end took the link for another protocol's at first
		return nil
	}
	k.asking = link
	defer func() { k.asking = 0 }()
	return k.Links.Receive(link, frame.Body)
}

func (k *Keep) serveDirectly(encoded string, reply func([]byte)) {
	if answer, taken := k.AnswerAtOnce([]byte(encoded)); taken {
		reply(answer)
		return
	}
	var answer []byte
	k.host.GoUrgently(func(context.Context) { answer = k.Answer([]byte(encoded)) }, func() { reply(answer) })
}

// AnswerAtOnce takes any request but one for a piece that it has. That must then go to [Keep.Answer].
func (k *Keep) AnswerAtOnce(encoded []byte) (answer []byte, taken bool) {
	q, err := decode(string(encoded))
	if err != nil {
		return nil, true
	}
	if k.use(); q.kind == askHas {
		return k.answerQuestion(q), true
	}
	e := k.entries[blob.IDOf(q.names[0])]
	switch {
	case e == nil && !k.hasLooked:
		return []byte{pieceLater}, true
	case e == nil || e.Size != q.size:
		return []byte{pieceLacking}, true
	case !k.affordToSend(e, int(q.length)):
		return []byte{pieceLater}, true
	case q.offset+q.length == q.size:
		k.hurry(k.groupFor(e.Origin, toShare))
	}
	k.stats.SentBytes += q.length
	return nil, false
}

// Answer reads a piece, off the loop.
func (k *Keep) Answer(encoded []byte) []byte {
	q, _ := decode(string(encoded)) // it has been through AnswerAtOnce
	answer := make([]byte, 1+q.length)
	r, err := k.cfg.Folder.Open(q.names[0], q.size)
	if err == nil {
		defer r.Close()
		_, err = r.ReadAt(answer[1:], q.offset)
	}
	switch {
	case errors.Is(err, vfs.ErrDamaged), errors.Is(err, fs.ErrNotExist):
		return []byte{pieceLacking}
	case err != nil:
		return []byte{pieceLater}
	}
	answer[0] = pieceHere
	return answer
}

func (k *Keep) answerQuestion(q request) []byte {
	q.from = strings.Clone(q.from)
	p := k.peer(q.from)
	if p.downUntil = (time.Time{}); k.asking != 0 {
		p.back = k.asking
	}
	states := make([]state, len(q.names))
	for i, name := range q.names {
		states[i] = k.stateOf(name, q.offered[i] && k.takesOffers(), q.from)
	}
	k.look()
	return states
}

func (k *Keep) takesOffers() bool {
	return k.swarm.isKeeper && !k.cfg.IsBusy() && k.cfg.CanStore()
}

func (k *Keep) stateOf(name string, isOffered bool, from string) state {
	id := blob.IDOf(name)
	e, c := k.entries[id], k.cfg.Folder.Get(id)
	if e != nil && isOffered {
		k.take(e, from)
	}
	switch {
	case e == nil && isOffered && len(k.offers) < maxOffers:
		name = strings.Clone(name)
		k.offers[name] = offer{from, k.host.Now()}
		k.Touch(name)
		return taking
	case e == nil && (!k.hasLooked || c.Forms != 0):
		return unsure
	case e == nil:
		return lacks
	case k.holds(e) && k.swarm.isKeeper:
		return keeps
	case k.holds(e):
		return holds
	case e.fetch != nil && e.fetch.isWorking && k.host.Now().Sub(e.fetch.workedAt) > hungAfter:
		return unsure
	case e.keeps && e.fetch != nil && k.swarm.isKeeper:
		return taking
	case c.Has(blob.Whole):
		return cached
	}
	return lacks
}

// take accepts an offer, if it can.
func (k *Keep) take(e *entry, from string) {
	if k.holds(e) {
		return
	} else if k.isSound(e) {
		from = k.cfg.Name // which checks the copy
	}
	if e.fetch != nil || k.startFetch(e, from) == nil {
		k.setKeeps(e, true)
	}
}
