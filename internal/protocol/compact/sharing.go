package compact

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// Sharing has an epoch folded in shards, by a few nodes each, from changes that no one node holds. See package homecoming.
// It chooses a ballot's cut and supplies its hash. The vote is the same as on any other.
type Sharing interface {
	// Due reports that depots are waiting for such an epoch, and Led that some ballot's owner is at work on one.
	Due() bool
	Led() bool
	// CouldBeCalledBy reports whether the return of so many depots might make one due.
	CouldBeCalledBy(depots int) bool
	// Gather is called at every tick by the owner of a ballot that is free to choose its cut, until it is ready.
	// With a nil cut, the epoch is an ordinary one.
	Gather(paxos.Ballot) (cut clock.Vector, ready bool)
	// Dropping and Drafted follow at once, if there was a cut. The first gives [epoch.Plan.Dropping].
	Dropping() []clock.Dot
	Drafted(paxos.ValueID, epoch.Plan)
	// Joined gives the owner the candidate, and says whether it must wait before it proposes one.
	Joined(paxos.ValueID) (id epoch.ID, working bool)
	// Shares tells any node that a value is being folded in shards.
	Shares(paxos.ValueID) bool
	// Announced gives any node the candidate, which it may fetch before that is proposed, or else zero.
	Announced(paxos.ValueID) epoch.ID
	// ShareOut is called at every tick by the owner of an ordinary value that no fold has ended for. It may have that folded in
	// shards as well, for which Shares is false. Serves tells a node that it must then fetch, since others need its part.
	ShareOut(value paxos.ValueID, voters int)
	Serves(paxos.ValueID) bool
}

type noSharing struct{}

func (noSharing) Due() bool                                { return false }
func (noSharing) Led() bool                                { return false }
func (noSharing) CouldBeCalledBy(int) bool                 { return false }
func (noSharing) ShareOut(paxos.ValueID, int)              {}
func (noSharing) Serves(paxos.ValueID) bool                { return false }
func (noSharing) Gather(paxos.Ballot) (clock.Vector, bool) { return nil, true }
func (noSharing) Dropping() []clock.Dot                    { return nil }
func (noSharing) Drafted(paxos.ValueID, epoch.Plan)        {}
func (noSharing) Joined(paxos.ValueID) (epoch.ID, bool)    { return epoch.ID{}, false }
func (noSharing) Shares(paxos.ValueID) bool                { return false }
func (noSharing) Announced(paxos.ValueID) epoch.ID         { return epoch.ID{} }

// Convene opens a ballot that has been wanted for so long, if this node's turn has come and no other is making progress.
// Turns are shorter than the timer's, since depots are waiting.
func (c *Compact) Convene(wanted time.Duration) {
	if c.instance == nil || c.decided() || c.rescuable() && !c.mayTakeBack() || c.awaitsUplink() {
		return
	}
	if c.leading && c.forSeat && c.node.Owns() && !c.seen.Drafted() && !c.readySince.IsZero() { // an epoch renews the seats too
		c.forSeat, c.convened = false, c.seen.Ballot
	}
	now, round := c.host.Now(), c.seen.Ballot.Round
	if round > 0 {
		wanted = min(wanted, c.silence(now)-c.ballotTimeout())
	}
	if c.mayTakeBack() || wanted >= time.Duration(c.turn)*c.spreadTime() {
		c.openForEpoch(round+roundsPerAttempt-c.rescues(), now)
		c.convened = c.seen.Ballot
	}
}

// awaitsUplink reports that this node's last ballot went quiet for want of writes that are still here.
// Another would fare no better, and would put off every other node's turn.
func (c *Compact) awaitsUplink() bool {
	return c.heldBack != nil && !c.store.HasLeft(c.heldBack.Advance)
}

// mayTakeBack reports that this node has had the swarm fold an ordinary epoch, and has yet to name its hash. Nobody can have
// accepted that, so a higher ballot is free. Only the owner outbids it, since any other node would race with the naming.
func (c *Compact) mayTakeBack() bool {
	return c.leading && c.node.Owns() && c.seen.Drafted() && !c.seen.Named() && c.convened != c.seen.Ballot
}

// FoldsInVain reports that this node is folding a value whose place a homecoming has taken.
func (c *Compact) FoldsInVain() bool {
	return c.instance != nil && c.folding != nil && c.folding.id != c.seen.Draft && !c.decided() && c.cfg.Sharing.Led()
}

// draft gives this node's ballot a value, if it can have one yet.
func (c *Compact) draft(now time.Time) {
	g := c.node.Gossip()
	free := !g.Drafted() && g.Prior == paxos.Proposal{} && c.node.Rule().Met(g.Promises)
	if !free || c.canReuseDraft() && c.convened != g.Ballot {
		c.node.Draft(func() paxos.ValueID { return c.current.id })
		return
	}
	switch cut, ready := c.cfg.Sharing.Gather(g.Ballot); {
	case !ready:
		c.signalProgress(now)
	case cut == nil && c.convened == g.Ballot && c.readySince.IsZero():
		c.leading = false // it would not have proposed an ordinary epoch, and its clock may be far behind
	case cut == nil:
		c.draftOnceItHasLeft(now)
	default:
		d := c.learnValue(c.newValue(cut, c.cfg.Sharing.Dropping()))
		c.node.Draft(func() paxos.ValueID { return d.id })
		c.cfg.Sharing.Drafted(d.id, d.value.Plan(c.cut))
	}
}

// draftOnceItHasLeft chooses an ordinary value, and keeps it back while its changes wait for this depot's uplink, as every voter
// would then have to. For as long as a healthy link may need, that counts as work. The ballot then goes quiet, so that any other node may take its place.
func (c *Compact) draftOnceItHasLeft(now time.Time) {
	isNew := c.heldBack == nil
	if isNew {
		c.heldBack, c.heldAt = new(c.newValue(c.store.Clock(), nil)), now
	}
	switch {
	case len(c.voters) == 1 || !c.awaitsUplink():
		c.node.Draft(func() paxos.ValueID { return c.learnValue(*c.heldBack).id })
		c.heldBack = nil
	case isNew: // or what arrives meanwhile could leave no node able to fold it
		c.store.Reserve(c.heldBack.Plan(c.cut))
	case now.Sub(c.heldAt) < c.leavingTime():
		c.signalProgress(now)
	}
}

// joined is the hash that a draft's shards have come to, once it may be proposed, or else zero.
func (c *Compact) joined(d *draft, now time.Time) epoch.Hash {
	if _, isKnown := c.expected(); !isKnown && len(d.witnesses) == 0 {
		c.cfg.Sharing.ShareOut(d.id, c.seen.Promises.Count())
	}
	id, working := c.cfg.Sharing.Joined(d.id)
	if !working {
		return id.Hash
	}
	if id == (epoch.ID{}) || c.silence(now) >= 2*progressEvery { // so that those who fetch it are heard
		c.signalProgress(now)
	}
	return epoch.Hash{}
}

// Unhashed is the value that this node is folding, if no hash is known for it yet, or else zero.
func (c *Compact) Unhashed() paxos.ValueID {
	if c.instance == nil || c.folding == nil || c.folding.id != c.seen.Draft {
		return paxos.ValueID{}
	}
	if _, isKnown := c.expected(); isKnown {
		return paxos.ValueID{}
	}
	return c.folding.id
}

// Advancing reports that a successor is [Compact.Imminent], and that its ballot has not stalled.
func (c *Compact) Advancing() bool {
	return c.Imminent() && c.silence(c.host.Now()) < c.ballotTimeout()
}

// IdleFor reports that no node has worked toward the highest ballot's value for so long, and that it is undecided. Its rescues may go on.
func (c *Compact) IdleFor(d time.Duration) bool {
	if c.instance == nil || c.current == nil || c.folding != nil || c.decided() {
		return false
	}
	return c.host.Now().Sub(later(later(c.progressAt, c.headwayAt), later(c.current.heardAt, c.current.foldBegan))) >= d
}

// OthersAtWork reports that another node has lately said that the ballot waits for its fold or its fetch.
func (c *Compact) OthersAtWork() bool {
	return c.instance != nil && c.host.Now().Sub(c.othersProgressAt) < c.ballotTimeout()
}

// Plan spells out a value that this node has heard of.
func (c *Compact) Plan(id paxos.ValueID) (plan epoch.Plan, known bool) {
	if c.instance == nil || c.findDraft(id) == nil {
		return epoch.Plan{}, false
	}
	return c.findDraft(id).value.Plan(c.cut), true
}
