package compact

import (
	"context"
	"errors"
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

	heardAt     time.Time    // when it last became current
	tried       paxos.Ballot // in which this node last folded it, or gave up
	foldBegan   time.Time
	result      epoch.Hash // of this node's fold
	witnesses   []witness
	review      review
	reviewBegan time.Time // at this node
	reviewed    bool      // and has ended
	joined      bool      // it was folded in shards, and their hash has been proposed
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

// corroborated returns a hash that enough folds have given.
func (d *draft) corroborated() (epoch.Hash, bool) {
	for _, w := range d.witnesses {
		if d.count(w.hash) >= corroboration {
			return w.hash, true
		}
	}
	return epoch.Hash{}, false
}

// attest adds a witness, and reports whether it was new.
func (d *draft) attest(w witness) bool {
	if len(d.witnesses) == maxWitnesses || d.count(w.hash) >= corroboration || slices.Contains(d.witnesses, w) {
		return false
	}
	d.witnesses = append(d.witnesses, w)
	return true
}

func (in *instance) findDraft(id paxos.ValueID) *draft {
	for _, d := range in.drafts {
		if d.id == id {
			return d
		}
	}
	return nil
}

// learnValue returns the draft for a value, adding one if the value is new.
func (in *instance) learnValue(v paxos.Value) *draft {
	id := v.ID()
	if d := in.findDraft(id); d != nil {
		return d
	}
	if len(in.drafts) == maxDrafts {
		in.drafts = slices.Delete(in.drafts, 0, 1)
	}
	d := &draft{id: id, value: v}
	in.drafts = append(in.drafts, d)
	in.unsent = true
	return d
}

// build works toward holding the highest ballot's candidate: by folding it if this
// node can, and by fetching it if it cannot, or not in time.
func (c *Compact) build(now time.Time) {
	if !c.active() || c.decision.committed || !c.draftsEpoch() {
		return
	}
	d := c.findDraft(c.seen.Draft)
	if d != nil && d != c.current {
		d.heardAt = now
	}
	c.current = d
	shared := d != nil && (d.joined || c.cfg.Sharing.Shares(d.id))
	if shared && c.seen.Named() {
		d.joined = true
	}
	hash, isKnown := c.expected()
	if c.holds(hash) {
		return
	}
	mayFold := d != nil && !shared && c.folding == nil && d.tried != c.seen.Ballot && !c.holds(d.result)
	if mayFold {
		c.foldOnceCutArrives(d, now)
		if c.folding == nil {
			return
		}
	}
	folds := c.folding != nil && now.Sub(c.folding.foldBegan) < maxFold
	if folds {
		c.reportProgress(now)
	}
	if isKnown && (!folds || c.store.FoldIsSlow(c.foldLimit())) {
		c.fetchCandidate(hash, now)
		if c.headwayAt.After(c.progressAt) {
			c.reportProgress(now)
		}
	}
}

// expected is the hash that the highest ballot has proposed, or is about to.
func (c *Compact) expected() (hash epoch.Hash, isKnown bool) {
	switch announced, isAnnounced := c.announced(); {
	case c.seen.Named():
		hash = c.seen.Proposal.Hash
	case isAnnounced:
		hash = announced.Hash
	default:
		hash = c.cfg.Sharing.Announced(c.seen.Draft).Hash
	}
	return hash, hash != epoch.Hash{}
}

// noteHeadway tells a slow fold or fetch from one that has stopped.
func (c *Compact) noteHeadway(now time.Time) {
	if _, isKnown := c.expected(); !isKnown {
		return
	}
	fetched := c.store.Fetched()
	if fetched > 0 && fetched != c.fetched || c.folding != nil && now.Sub(c.folding.foldBegan) < maxFold {
		c.headwayAt = now
	}
	c.fetched = fetched
}

// foldOnceCutArrives starts the fold if this node has all the changes in the cut. If
// they do not come in time, it gives up folding for this ballot.
func (c *Compact) foldOnceCutArrives(d *draft, now time.Time) {
	waited := now.Sub(d.heardAt)
	switch _, isKnown := c.expected(); {
	case c.store.Clock().Includes(d.value.Advance):
		c.fold(d, now)
	case c.store.CatchingUp() && waited < backlogWait:
		// The candidate would bring the same changes again, from the same few
		// uplinks, and ahead of the backlog that everyone is waiting for.
		c.reportProgress(now)
	case isKnown && waited >= c.cutTimeout():
		d.tried = c.seen.Ballot
	}
}

// reportProgress holds off rescuers, if the ballot is waiting for this node's fold or fetch.
// Until the hash is known, any node's fold may be the one that corroborates it.
// After that, only a voter's matters.
func (c *Compact) reportProgress(now time.Time) {
	awaited := c.node.Voting() && c.decision.at.IsZero()
	if _, isKnown := c.expected(); !isKnown && c.current != nil {
		_, corroborated := c.current.corroborated()
		awaited = !corroborated
	}
	if awaited {
		c.signalProgress(now)
	}
}

func (c *Compact) signalProgress(now time.Time) {
	if now.Sub(c.progressAt) >= progressEvery {
		c.progress++
		c.progressAt = now
		c.markActive(now)
	}
}

func (c *Compact) fold(d *draft, now time.Time) {
	startedIn := c.instance
	c.folding = d
	d.tried = c.seen.Ballot
	d.foldBegan = now
	c.store.Fold(d.value.Plan(c.cut), func(id epoch.ID, err error) {
		c.folding = nil
		if c.instance != startedIn || errors.Is(err, context.Canceled) {
			return
		}
		if err != nil {
			c.log.Info("cannot fold this cut; its snapshot will be fetched", "epoch", c.parent, "error", err)
			return
		}
		d.result = id.Hash
		if d.attest(witness{writer: c.cfg.Writer, hash: id.Hash}) {
			c.markActive(c.host.Now())
		}
	})
}

// fetchCandidate asks once in each attempt, and again after a fetch has ended
// without leaving the snapshot here.
func (c *Compact) fetchCandidate(hash epoch.Hash, now time.Time) {
	in := c.instance
	want := fetch{hash: hash, attempt: c.seen.Ballot.Round / roundsPerAttempt}
	if in.fetch == want || now.Before(in.fetch.retryAt) {
		return
	}
	in.fetch = want
	id := c.candidate(want.hash)
	c.store.Fetch(id, func(err error) {
		if err != nil {
			c.log.Warn("cannot fetch the candidate", "epoch", id, "error", err)
		}
		if in.fetch == want {
			in.fetch.retryAt = c.host.Now().Add(errorPause)
		}
	})
}

// compareFold raises an alarm if this node's fold differs from the proposal. Folds
// are deterministic, so one of the two machines is faulty.
func (c *Compact) compareFold() {
	p := c.seen.Proposal
	d := c.findDraft(p.Value)
	if d == nil || d.result == (epoch.Hash{}) || c.compared == p {
		return
	}
	if d.result != p.Hash && c.cfg.MayDiffer != nil && c.cfg.MayDiffer() {
		return // it may know better at a later tick
	}
	c.compared = p
	c.mismatchAlarm = ""
	if d.result != p.Hash {
		c.mismatchAlarm = fmt.Sprintf("this node folded %s where others proposed %s; check its memory, disk and version",
			c.candidate(d.result), c.candidate(p.Hash))
		c.log.Error(c.mismatchAlarm, "epoch", c.parent)
	}
}
