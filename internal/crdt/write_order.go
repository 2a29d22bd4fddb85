package crdt

import "slices"

// Precedents keeps a line of unconditional writes in order, although writers' changes travel apart.
//
// It holds the changes that the next write must wait for. Each write waits for all that the one before it did, and
// one writer's changes arrive in order. So wherever a write shows, all the earlier ones do. Once an epoch
// has decided those changes, no replica can lack them, and the writes are plain again.
type Precedents struct {
	// after has, for each writer, at most its last plain change and its last transaction.
	after []dependency
}

// Note adds the change that made an entry of an earlier write.
func (p *Precedents) Note(e *Entry) {
	d := dependency{Dot: e.Dot()}
	if e.Guarded {
		d.first = e.txn().Seq
	}
	if d.Writer != 0 {
		p.add(d)
	}
}

func (p *Precedents) add(d dependency) {
	i := slices.IndexFunc(p.after, func(known dependency) bool { return known.Writer == d.Writer && (known.first == 0) == (d.first == 0) })
	if i < 0 {
		p.after = append(p.after, d)
	} else if d.Seq > p.after[i].Seq {
		p.after[i] = d
	}
}

func (p *Precedents) forgetDecided(outlook Outlook) {
	p.after = slices.DeleteFunc(p.after, func(d dependency) bool {
		return outlook.Committed(d.Dot) && (d.first == 0 || outlook.Verdict(d.txn()) != Landed) // or else the epoch left it waiting
	})
}

// AreAwaitedBy reports whether a write that was started earlier could still be the next.
func (p *Precedents) AreAwaitedBy(c *Change, outlook Outlook) bool {
	p.forgetDecided(outlook)
	return !slices.ContainsFunc(p.after, func(d dependency) bool {
		i, awaited := c.afterAt[d.txn()]
		return !awaited || c.rec.after[i].Seq < d.Seq
	})
}

// NewChange starts the next write.
func (p *Precedents) NewChange(outlook Outlook) *Change {
	p.forgetDecided(outlook)
	c := NewChange(false)
	c.txn = len(p.after) > 0
	for _, d := range p.after {
		c.addDependency(d)
	}
	return c
}

// Follow adds whatever else such a write has turned out to wait for. It comes before [Change.Finish].
func (p *Precedents) Follow(c *Change) {
	c.txn = c.txn && len(c.parts) > 0 // one that only looked has nothing to hold back
	for _, d := range c.rec.after {
		if d.Writer != c.rec.id.Writer {
			p.add(d)
		}
	}
}

// IsProvisional reports whether an entry belongs to a write with a condition, which the next epoch will decide.
func (e *Entry) IsProvisional(outlook Outlook) bool {
	if !e.Guarded || outlook.Committed(e.Dot()) {
		return false
	}
	verdict := outlook.Verdict(e.txn())
	return verdict == Stands || verdict == Falls
}
