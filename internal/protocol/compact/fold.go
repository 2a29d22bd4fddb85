package compact

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

const (
	// maxDrafts bounds the values kept in one epoch. The oldest is forgotten,
	// and if it should come up again its snapshot is fetched instead of folded.
	maxDrafts = 16
	// corroboration is how many folds must agree for a hash to be proposed at
	// once. Voters fetch what is proposed, so on one node's word a bad memory
	// chip could corrupt the swarm. Further witnesses are not kept.
	corroboration = 2
	// maxWitnesses bounds a draft's witnesses, should many folds disagree.
	maxWitnesses = 8
)

// draft is a value, and what has come of folding it.
type draft struct {
	id    paxos.ValueID
	value paxos.Value

	heardAt   time.Time    // when it last became current
	tried     paxos.Ballot // in which this node last folded it, or gave up
	foldBegan time.Time
	result    epoch.Hash // of this node's fold
	witnesses []witness
}

// witness says that one node's fold gave a hash. It is not a vote.
type witness struct {
	writer clock.WriterID
	hash   epoch.Hash
}

// fetch is the last candidate asked of the store.
type fetch struct {
	hash    epoch.Hash
	attempt uint64
	retryAt time.Time // set once it has ended
}

func (d *draft) count(hash epoch.Hash) (n int) {
	for _, w := range d.witnesses {
		if w.hash == hash {
			n++
		}
	}
	return n
}

func (d *draft) corroborated() (epoch.Hash, bool) {
	for _, w := range d.witnesses {
		if d.count(w.hash) >= corroboration {
			return w.hash, true
		}
	}
	return epoch.Hash{}, false
}

// attest adds a witness, and reports whether that was news.
func (d *draft) attest(w witness) bool {
	if len(d.witnesses) == maxWitnesses || d.count(w.hash) >= corroboration || slices.Contains(d.witnesses, w) {
		return false
	}
	d.witnesses = append(d.witnesses, w)
	return true
}

func (t *term) find(id paxos.ValueID) *draft {
	for _, d := range t.drafts {
		if d.id == id {
			return d
		}
	}
	return nil
}

func (t *term) learn(v paxos.Value) *draft {
	id := v.ID()
	if d := t.find(id); d != nil {
		return d
	}
	if len(t.drafts) == maxDrafts {
		t.drafts = slices.Delete(t.drafts, 0, 1)
	}
	d := &draft{id: id, value: v}
	t.drafts, t.unsent = append(t.drafts, d), true
	return d
}

// build works toward holding the highest ballot's candidate: by folding if it
// can, and otherwise by fetching.
func (c *Compact) build(now time.Time) {
	if c.unpin == nil || c.committed || !c.seen.Drafted() {
		return
	}
	d := c.find(c.seen.Draft)
	if d != c.current {
		if c.current = d; d != nil {
			d.heardAt = now
		}
	}
	named := c.seen.Named()
	if named && c.holds(c.seen.Proposal.Hash) {
		return
	}
	if d != nil && c.folding != d && d.tried != c.seen.Ballot && !c.holds(d.result) {
		switch {
		case c.folding != nil: // wait for the fold of an earlier draft
		case c.store.Clock().Includes(d.value.Advance):
			c.fold(d, now)
		case c.store.CatchingUp() && now.Sub(d.heardAt) < backlogWait:
			// The candidate would bring the same changes again, from the same few
			// uplinks, and ahead of the backlog that everyone is waiting for.
			c.raisePulse(now)
		case named && now.Sub(d.heardAt) >= c.cutWait():
			d.tried = c.seen.Ballot
		}
		if c.folding == nil {
			return
		}
	}
	if c.folding != nil && now.Sub(c.folding.foldBegan) < maxFold {
		c.raisePulse(now)
	} else if named {
		c.fetchProposal(now)
	}
}

// raisePulse holds off rescuers, if this node's fold is what the ballot waits for.
func (c *Compact) raisePulse(now time.Time) {
	awaited := c.node.Voting() && c.decidedAt.IsZero()
	if !c.seen.Named() && c.current != nil {
		_, done := c.current.corroborated()
		awaited = !done
	}
	if awaited && now.Sub(c.pulsedAt) >= pulseEvery {
		c.pulse, c.pulsedAt = c.pulse+1, now
		c.stir(now)
	}
}

func (c *Compact) fold(d *draft, now time.Time) {
	t := c.term
	c.folding, d.tried, d.foldBegan = d, c.seen.Ballot, now
	c.store.Fold(d.value.Plan(c.cut), func(id epoch.ID, err error) {
		c.folding = nil
		if err != nil {
			c.log.Info("cannot fold this cut; its snapshot will be fetched", "epoch", t.parent, "error", err)
			return
		}
		d.result = id.Hash
		if d.attest(witness{c.cfg.Writer, id.Hash}) && c.term == t {
			c.stir(c.host.Now())
		}
	})
}

// fetchProposal asks once in each attempt, and again after a fetch has ended
// without leaving the snapshot here.
func (c *Compact) fetchProposal(now time.Time) {
	t := c.term
	want := fetch{hash: c.seen.Proposal.Hash, attempt: c.seen.Ballot.Round / roundsPerAttempt}
	if t.fetch == want || now.Before(t.fetch.retryAt) {
		return
	}
	t.fetch = want
	id := c.candidate(want.hash)
	c.store.Fetch(id, func(err error) {
		if err != nil {
			c.log.Warn("cannot fetch the candidate", "epoch", id, "error", err)
		}
		if t.fetch == want {
			t.fetch.retryAt = c.host.Now().Add(errorPause)
		}
	})
}

// compare raises an alarm if this node's fold differs from the proposal. Folds
// are deterministic, so one of the two machines is faulty.
func (c *Compact) compare() {
	p := c.seen.Proposal
	d := c.find(p.Value)
	if d == nil || d.result == (epoch.Hash{}) || c.compared == p {
		return
	}
	c.compared, c.mismatch = p, ""
	if d.result != p.Hash {
		c.mismatch = fmt.Sprintf("this node folded %s where others proposed %s; check its memory, disk and version",
			c.candidate(d.result), c.candidate(p.Hash))
		c.log.Error(c.mismatch, "epoch", c.parent)
	}
}
