package ask

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// desk serves requests in order, within a bound on their number and their bytes.
// Long ones have a desk of their own, so that they hold up no short one.
type desk struct {
	serving, servingBytes, waitingBytes int
	waiting                             []arrival
}

// arrival is a request that waits for its turn.
type arrival struct {
	link    host.Link
	id      uint64
	request []byte
	at      time.Time
}

func (a *Ask) serve(link host.Link, id uint64, request []byte) {
	if a.cfg.AnswerAtOnce != nil {
		if answer, taken := a.cfg.AnswerAtOnce(request); taken {
			a.sendAnswer(link, id, answer, subjectOf(request))
			return
		}
	}
	d := &a.short
	if len(request) > shortBytes {
		d = &a.long
	}
	if a.cfg.Answer != nil && d.waitingBytes < maxWaitingBytes { // or else it will come again
		d.waiting, d.waitingBytes = append(d.waiting, arrival{link, id, request, a.host.Now()}), d.waitingBytes+len(request)+arrivalBytes
		a.serveWaiting(d)
	}
}

func (a *Ask) serveWaiting(d *desk) {
	for len(d.waiting) > 0 && d.serving < maxServing && d.servingBytes < maxServingBytes {
		next := d.waiting[0]
		d.waiting[0] = arrival{}
		d.waiting, d.waitingBytes = d.waiting[1:], d.waitingBytes-len(next.request)-arrivalBytes
		if a.host.Now().Sub(next.at) > passageLife { // nobody awaits its answer
			continue
		}
		d.serving, d.servingBytes = d.serving+1, d.servingBytes+len(next.request)
		var answer []byte
		a.host.GoUrgently(func(ctx context.Context) { answer = a.cfg.Answer(ctx, next.request) }, func() {
			d.serving, d.servingBytes = d.serving-1, d.servingBytes-len(next.request)
			a.sendAnswer(next.link, next.id, answer, subjectOf(next.request))
			a.serveWaiting(d)
		})
	}
}
