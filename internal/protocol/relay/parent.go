package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// This is the end that gives a straggler its remainder: see remainder.go.

// Parent is the changes between two epochs, which the store lets go of at the swap.
type Parent interface {
	// Runs is [Store.Runs], as far as the later epoch's cut.
	Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error)
	// DifferenceBytes runs off the loop too. It is the size of the later epoch's difference from the earlier.
	DifferenceBytes(ctx context.Context) (int, error)
	Close()
}

// parentOutlasts a straggler's link by this long. It holds on to memtables, so it is not kept until the next epoch.
const parentOutlasts = 10 * time.Minute

// chokingBytes is a second of a link of 256 kbit/s.
const chokingBytes = 32 << 10

// parent is what a node keeps for stragglers.
type parent struct {
	Parent
	number uint64 // of the epoch that they are on
	// awaitedUntil is when those whose links have failed are given up.
	awaitedUntil time.Time
	// differenceBytes is zero until a job has found it.
	differenceBytes int
}

// straggler is a neighbour's part in that.
type straggler struct {
	// stragglesOn is the epoch on which it has said so, or zero. Lacks is where its last request began.
	stragglesOn uint64
	lacks       clock.Vector
	// At the other end, toldStraggling is what it has been told, and refusedOn the epoch on which it last could not help.
	toldStraggling, refusedOn uint64
}

func (p *peer) isStragglingOn(number uint64) bool {
	return p.stragglesOn == number && p.epoch.Number == number
}

// wouldChoke reports that a straggler's gap is too heavy to be streamed, though its changes are few. They would all go at once,
// as live changes do, and it would take the delay for a stall and ask others for them too. A run comes at the pace that it asks for.
func (o *server) wouldChoke(s *subscription) bool {
	w := s.writer
	return s.peer.stragglesOn != 0 && w.have <= s.cursor+o.cfg.SmallGap && w.keepsOver(chokingBytes, s.cursor)
}

// HasStragglers reports whether [Relay.KeepParent] should be called before a swap to the next epoch.
func (r *Relay) HasStragglers() bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return p.isStragglingOn(r.epoch.Number) })
}

// KeepParent takes over the changes up to the next epoch's cut. The runs that hold some of them stay too, since a straggler may be half way through one.
func (r *Relay) KeepParent(changes Parent, cut clock.Vector) {
	r.dropParent()
	r.parent = &parent{Parent: changes, number: r.epoch.Number}
	for _, u := range r.runs.all {
		u.ofParent = u.state == held && u.to <= cut[u.writer.id]
	}
}

// Release lets go of the store. The loop and its jobs must have ended.
func (r *Relay) Release() {
	if r.dropParent(); r.parentInUse != nil {
		r.parentInUse.Close()
	}
}

func (c *shared) dropParent() {
	if c.parent == nil {
		return
	}
	if c.parent != c.parentInUse {
		c.parent.Close()
	}
	c.parent = nil
	c.dropHeldRuns(func(u *run) bool { return u.ofParent })
}

// tendParent drops it once no straggler needs it.
func (c *shared) tendParent(now time.Time) {
	if c.parent == nil {
		return
	}
	isNeeded := now.Before(c.parent.awaitedUntil) || slices.ContainsFunc(c.peers, c.isServedFromParent)
	if !isNeeded || c.epoch.Number > c.parent.number+1 {
		c.dropParent()
	}
}

func (c *shared) isServedFromParent(p *peer) bool {
	return c.parent != nil && p.isStragglingOn(c.parent.number)
}

// isRemainderFor reports that a straggler has asked for what the run holds.
func (u *run) isRemainderFor(p *peer) bool {
	at, isLacking := p.lacks[u.writer.id]
	return isLacking && u.suits(at) && u.c.isServedFromParent(p)
}

func (o *server) receiveStraggling(p *peer, epochNumber uint64, in *wire.Reader) error {
	straggles, seeks, lacks := in.Bool(), in.Bool(), clock.ReadDots(in)
	if err := in.Done(); err != nil {
		return fmt.Errorf("read a straggler's request: %w", err)
	}
	if p.stragglesOn, p.lacks = 0, nil; straggles {
		p.stragglesOn = epochNumber
	}
	switch {
	case !seeks:
	case !o.isServedFromParent(p):
		o.sendDifference(p, 0)
	case o.parent.differenceBytes == 0:
		o.weighDifference()
	default:
		o.sendDifference(p, o.parent.differenceBytes)
		o.supplyRemainder(p, lacks)
	}
	return nil
}

// sendDifference answers a request. Zero refuses it.
func (o *server) sendDifference(p *peer, bytes int) {
	o.send(p, wire.AppendUvarint(o.newFrame(frameDifference), uint64(bytes)))
}

// weighDifference lets a straggler choose. A cut may fold to far less than its changes, as when they delete one another.
func (o *server) weighDifference() {
	var bytes int
	o.readParent(func(ctx context.Context, from Parent) (err error) {
		bytes, err = from.DifferenceBytes(ctx)
		return err
	}, func() { o.parent.differenceBytes = max(bytes, 1) })
}

// readParent starts a job, unless one is reading already. Done follows only if it succeeds, and the parent is still kept.
func (o *server) readParent(work func(context.Context, Parent) error, done func()) {
	if o.parentInUse != nil {
		return
	}
	from := o.parent
	o.parentInUse = from
	var err error
	o.host.Go(func(ctx context.Context) { err = work(ctx, from.Parent) }, func() {
		o.parentInUse = nil
		switch {
		case from != o.parent:
			from.Close()
		case err != nil:
			o.cfg.Log.Info("cannot read the last epoch's changes for a neighbour, which will fetch its difference", "error", err)
			o.dropParent()
		default:
			done()
		}
	})
}

// supplyRemainder offers the runs that are held, and has the others packed. If it cannot now, the straggler will ask again.
func (o *server) supplyRemainder(p *peer, lacks []clock.Dot) {
	p.lacks = clock.Vector{}
	var after []clock.Dot
	for _, d := range lacks {
		if d.Seq >= o.cut[d.Writer] {
			continue
		}
		p.lacks[d.Writer] = d.Seq
		runs := o.writer(d.Writer).runs
		if i := slices.IndexFunc(runs, func(u *run) bool { return u.ofParent && u.isRemainderFor(p) }); i >= 0 {
			runs[i].pin()
			runs[i].set.Tell(p.link)
		} else {
			after = append(after, d)
		}
	}
	if len(after) > 0 && o.unreadBytes(o.host.Now()) <= o.workingBytes()/2 {
		o.packRemainder(after)
	}
}

// packRemainder spells out every key, since the straggler's snapshot is no longer this node's.
func (o *server) packRemainder(after []clock.Dot) {
	cut, pieceBytes := o.cut, o.transfer.BlockBytes()
	var made []packed
	o.readParent(func(ctx context.Context, from Parent) error {
		spans, err := from.Runs(ctx, after)
		if err == nil && len(spans) == 0 {
			return errors.New("it has none of them")
		}
		for i := 0; i < len(spans) && err == nil; i++ {
			var body []byte
			if body, err = codec.Pack(spans[i]); err == nil {
				run := scanned{Span: spans[i], partial: spans[i].To < cut[spans[i].Writer]}
				made = append(made, cutUp(run, string(body), 0, pieceBytes))
			}
		}
		return err
	}, func() {
		for _, run := range made {
			u := o.keep(run)
			u.ofParent = true
			u.offerToAll()
		}
	})
}
