package leaf

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// inflow is the update that a leaf is taking.
type inflow struct {
	// receiving says that one has begun on the present link, and has yet to be applied.
	receiving bool
	// partsBytes is the size of parts.
	partsBytes int
	partial    []byte
	remnant    []byte   // the partial part of a link that has failed
	parts      []string // whole, and in order; a job may have the first few
	ended      *end
	// marks are the ends so far of an update that is being kept open. Closing says that the upstream has been asked for its last.
	marks   []mark
	closing bool

	applying bool
	retryAt  time.Time
	// failure is why the last try failed, if it did, and they all have since failingSince.
	failure      error
	failingSince time.Time
	// spoilt says that some of the update's parts have been dropped.
	spoilt bool
	// unfinished says that the last update ended early.
	unfinished bool
	updates    uint64
}

// mark is an end that counts once so many more parts have been applied.
type mark struct {
	end
	after int
}

// Outlast has the start of a part kept through a restart, and takes over that of the last process.
func (c *Client) Outlast(disk *resume.Disk) {
	list := func() []resume.Unfinished { return append(resume.Start("", c.partial), resume.Start("", c.remnant)...) }
	for _, found := range disk.Register(resume.Updates, list) {
		_, c.remnant = found.Start()
	}
}

func (in *inflow) isIdle() bool { return !in.receiving && !in.applying && len(in.parts) == 0 }

func (c *Client) isReady() bool { return c.isIdle() && c.node.MayTakeUpdates() && !c.yields(c.line) }

// yields holds a long position back at the start of a link. The upstream says nothing until it has had a whole want, and
// the leaf's writes would wait behind it. Among 10,000 writers it takes 15 s at 64 kbit/s, and the leaf would hang up first.
func (c *Client) yields(l *line) bool {
	return l != nil && l.yields && (!l.heard || c.host.Now().Sub(l.upAt) < yieldFor && c.node.Owes())
}

// giveReceipt holds one back while much is unapplied, which stops the upstream.
func (c *Client) giveReceipt(l *line) {
	if l.owesReceipt && c.partsBytes <= maxUpdateBytes {
		l.owesReceipt = false
		send(c.host, l.Link, receipt{l.receivedBytes})
	}
}

func (c *Client) beginUpdate() {
	if !c.receiving {
		c.receiving, c.spoilt, c.closing = true, false, false
	}
}

func (c *Client) takePiece(p piece) error {
	c.beginUpdate()
	if c.ended != nil || c.partsBytes+len(c.partial)+len(p.data) > 2*maxUpdateBytes+maxPartBytes {
		return fmt.Errorf("%w: an update is too long", wire.ErrMalformed)
	}
	if p.resumes {
		c.partial = c.remnant
	}
	c.remnant = nil
	if c.partial = append(c.partial, p.data...); p.last {
		if !c.spoilt {
			c.parts, c.partsBytes = append(c.parts, string(c.partial)), c.partsBytes+len(c.partial)
		}
		c.partial = nil
	}
	return nil
}

func (c *Client) takeEnd(e end) error {
	if c.beginUpdate(); c.ended != nil {
		return outOfTurn(e)
	}
	if c.line.timing = (timing{}); !e.goesOn {
		c.ended = &e
	} else if !c.spoilt {
		c.marks = append(slices.DeleteFunc(c.marks, func(m mark) bool { return m.after == len(c.parts) }), mark{e, len(c.parts)})
	}
	c.advance()
	return nil
}

// advance applies what has come, and asks for more once that is done.
func (c *Client) advance() {
	now, l := c.host.Now(), c.line
	for ; len(c.marks) > 0 && c.marks[0].after <= 0; c.marks = c.marks[1:] {
		c.holdsAllOf(l.timeOf(c.marks[0].at, now), c.marks[0].current)
	}
	switch {
	case c.applying:
	case len(c.parts) > 0:
		if !now.Before(c.retryAt) || c.failure == nil && (c.ended != nil || !c.receiving || c.isLane() || c.partsBytes > maxUpdateBytes) {
			c.apply()
		}
	case c.ended != nil:
		c.conclude(l, *c.ended, now)
	}
	if l == nil {
		return
	}
	if c.giveReceipt(l); !l.wanting && c.isReady() || now.Sub(l.wantedAt) >= keepAliveEvery || c.needsAnEnd(l) && !c.closing {
		c.sendWant(l, now)
	}
}

func (c *Client) isLane() bool { return c.opts.Lane != "" }

// needsAnEnd reports that a lane has something to say which must wait until its update is over.
func (c *Client) needsAnEnd(l *line) bool {
	return c.isLane() && c.receiving && (c.spoilt || c.hurried || l.moved || l.unsure)
}

func (c *Client) apply() {
	c.applying = true
	parts, bytes, from := slices.Clone(c.parts), c.partsBytes, c.line
	var err error
	c.host.Go(func(ctx context.Context) { err = c.sink.Apply(ctx, parts) }, func() {
		now, isBad := c.host.Now(), errors.Is(err, wire.ErrMalformed)
		if c.failure == nil {
			c.failingSince = now
		}
		c.applying, c.failure, c.retryAt = false, nil, now.Add(gatherFor)
		switch {
		case err == nil:
			c.parts, c.partsBytes = slices.Delete(c.parts, 0, len(parts)), c.partsBytes-bytes
			for i := range c.marks {
				c.marks[i].after -= len(parts)
			}
		case isBad || errors.Is(err, ErrOutdated):
			c.parts, c.partsBytes, c.marks, c.spoilt = nil, 0, nil, true
			if isBad && from != nil && c.line == from {
				c.refused(api.Alarmf(api.AlarmPeerSendsBadData, "%s has sent this leaf an update that cannot be read (%v). If this repeats, check that depot's memory and disk", from.Name, err))
			}
		default:
			c.failure, c.retryAt = err, now.Add(lookAgain)
		}
		c.advance()
	})
}

func (c *Client) conclude(l *line, e end, now time.Time) {
	c.receiving, c.ended, c.unfinished = false, nil, !e.whole || c.spoilt
	l.HasFed = l.HasFed || !c.unfinished
	l.seen++
	l.moved, l.unsure, l.wanting = l.moved || l.unsure || c.unfinished, false, false
	if !c.unfinished {
		c.updates++
		c.holdsAllOf(l.timeOf(e.at, now), e.current)
	}
	c.paid(now, e.unaffordable)
}
