package rejoin

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const (
	// maxQueuedBytes is enough for a gigabit link from one tick to the next. On
	// a slow link the fetcher's window keeps the queue far shorter.
	maxQueuedBytes = 2 << 20
	// A job for one fetcher ends after this many ranges or bytes.
	differencesPerJob, differenceBytesPerJob = 16, 1 << 20
)

// outgoing is what remains to be sent of a piece.
type outgoing struct {
	piece
	rest []byte
	sent int
}

func (r *Rejoin) serve(c *fetcher, m message) error {
	switch m := m.(type) {
	case hello:
		if c.offer == nil {
			r.admit(c, m)
			return nil
		}
	case want:
		if c.offer != nil && len(c.wants)+len(c.sending)+len(m) <= maxWindow {
			c.wants, c.active = append(c.wants, m...), r.host.Now()
			return nil
		}
	}
	return errOutOfTurn
}

// pump sends what is at hand, as far as the link's queue allows.
func (r *Rejoin) pump(c *fetcher) {
	for len(c.wants)+len(c.sending) > 0 && r.host.Queued(c.link) < maxQueuedBytes {
		if len(c.sending) == 0 && !r.takeAtHand(c) {
			return
		}
		out := &c.sending[0]
		n := min(len(out.rest), chunkBytes)
		if out.sent+len(out.rest) > chunkBytes {
			n = min(n, firstChunkBytes+out.sent/8)
		}
		out.sent += n
		m := chunk{out.piece, n == len(out.rest), out.rest[:n]}
		if out.rest = out.rest[n:]; m.last {
			c.sending = slices.Delete(c.sending, 0, 1)
		}
		r.send(c.link, m)
		if r.stats.ServedBytes += int64(n); r.cfg.Served != nil {
			r.cfg.Served(n)
		}
		c.active = r.host.Now()
	}
}

// takeAtHand finds a wanted piece that needs no job.
func (r *Rejoin) takeAtHand(c *fetcher) bool {
	o := c.offer
	for _, p := range c.wants {
		body, ok := r.cache.bodies[cacheKey{o.id, p}]
		if p == manifestPiece {
			if body = o.manifest; body == nil && r.fetchOf(o.id) != nil {
				body = r.fetch.encoded
			}
			ok = body != nil
		}
		if ok {
			return c.supply(p, body)
		}
	}
	return false
}

// supply moves p from wanted to at hand, if it is still wanted.
func (c *fetcher) supply(p piece, body []byte) bool {
	ok := c.unwant(p)
	if ok {
		c.sending = append(c.sending, outgoing{piece: p, rest: body})
	}
	return ok
}

func (c *fetcher) unwant(p piece) bool {
	i := slices.Index(c.wants, p)
	if i >= 0 {
		c.wants = slices.Delete(c.wants, i, i+1)
	}
	return i >= 0
}

// read starts a job for the first fetcher in line that is ready for more, and
// sends it to the back. A fetcher that does not take its bytes costs no work.
func (r *Rejoin) read() {
	if r.reading {
		return
	}
	for i, c := range r.fetchers {
		if c.offer != nil && (c.offer.unopened || r.replaced(c.offer)) {
			r.open(c.offer)
			return
		}
		if len(c.wants) > 0 && len(c.sending) == 0 && r.host.Queued(c.link) < maxQueuedBytes && r.makeDifferences(c) {
			r.fetchers = append(slices.Delete(r.fetchers, i, i+1), c)
			return
		}
	}
}

// replaced reports that an offer's copy is damaged, and that a fold has made a sound
// one since. If no other node has it, the fetchers would keep the old one open for ever.
func (r *Rejoin) replaced(o *offer) bool {
	return o.snap != nil && o.snap.Damaged() && r.shelf.Sound(o.id)
}

func (r *Rejoin) open(o *offer) {
	o.unopened = false
	var snap *snapshot.Snapshot
	var manifest []byte
	var err error
	r.job(&r.reading, func(context.Context) {
		if snap, err = r.shelf.Open(o.id); err == nil {
			manifest = snap.Manifest().Encode()
		}
	}, func() {
		if err != nil {
			r.cfg.Log.Warn("cannot open a snapshot for a peer", "epoch", o.id, "error", err)
			r.withdraw(o.id)
			return
		}
		r.complete(snap, manifest)
		snap.Close()
	})
}

// makeDifferences starts making the next differences that c wants, unless our own fetch
// is between builders. Difference checks what it reads, so damage becomes a lack.
func (r *Rejoin) makeDifferences(c *fetcher) bool {
	o := c.offer
	var from snapshot.Source
	snap := o.snap
	if snap != nil {
		from = snap.Retain()
	} else if f := r.fetchOf(o.id); f != nil && f.builder != nil {
		from = f.builder
	} else {
		return false
	}

	pieces := slices.Clone(c.wants[:min(len(c.wants), differencesPerJob)])
	var bodies [][]byte
	var errs []error
	r.job(&r.reading, func(ctx context.Context) {
		if snap != nil {
			defer snap.Close()
		}
		for i, total := 0, 0; i < len(pieces) && total < differenceBytesPerJob; i++ {
			body, err := from.Difference(ctx, pieces[i].rng, pieces[i].since)
			bodies, errs, total = append(bodies, body), append(errs, err), total+len(body)
		}
	}, func() {
		for i, p := range pieces[:len(bodies)] {
			if errs[i] == nil {
				r.stats.DifferencesMade++
				r.cache.put(cacheKey{o.id, p}, bodies[i], r.host.Now())
				c.supply(p, bodies[i])
			} else if o.snap == snap && c.unwant(p) { // a snapshot that came meanwhile gets its own try
				r.cfg.Log.Debug("cannot serve a range", "epoch", o.id, "range", p.rng, "peer", c.peer.Name, "error", errs[i])
				r.send(c.link, lack(p))
			}
		}
	})
	return true
}
