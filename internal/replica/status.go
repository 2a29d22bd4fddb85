package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/rounds"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/losses"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Status is the node's account of itself.
func (r *Replica) Status(fullClock bool) api.Status {
	verdict := r.updateState()
	on, held := r.epoch, r.store.ShownClock()
	if r.holder != nil { // which swaps off the loop
		on, _ = r.store.Epoch()
	}
	vote := r.compact.Status()
	s := api.Status{
		Node: r.cfg.Store.Name, Writer: r.cfg.Store.Writer.String(),
		View:   api.View{Epoch: view.APIEpoch(on)},
		Voters: r.members.VoterNames(), Clock: fmt.Sprintf("%016x", held.Fingerprint()), LagSeconds: r.catchup.Lag().Seconds(),
		Compaction: api.Compaction{Needed: vote.Needed, Promised: vote.Promised, Accepted: vote.Accepted, Unsure: len(vote.Unsure)},
		Rejoin:     r.progress(), LongestSwapSeconds: r.stats.LongestSwapPause.Seconds(),
	}
	s.Compaction.Uncounted, s.Compaction.Suspended = r.compact.Uncounted(), vote.Suspended
	s.Homecoming = r.homecoming.Step()
	verdict.Show(&s)
	if r.manifest != nil {
		s.Format = int(r.manifest.Format)
		if newest := r.cfg.Store.NewestFormat(); r.manifest.Format < newest {
			s.HeldBackBy = r.members.List().Lacking(newest)
		}
	}
	s.Reachable, s.Unshared = r.mesh.Reachable(), r.onlyHere()
	for _, n := range r.company.Neighbours() {
		s.Neighbours = append(s.Neighbours, api.Neighbour{Name: n.Name, Addr: n.Addr, Epoch: n.Epoch.Number})
	}
	if fullClock {
		s.Applied = make(map[string]uint64, len(held))
		for w, seq := range held {
			s.Applied[w.String()] = uint64(seq)
		}
	}
	var ofFiles []api.Alarm
	s.Files, s.Unshared.Files, ofFiles = r.FileStatus()
	s.Raise(ofFiles...)
	if r.cfg.Leaf.Lane == "" {
		s.Unshared.Records = r.history.Unshared()
	}
	health := r.store.Health()
	s.Raise(slices.Concat(health.Alarms, r.mesh.Alarms(), r.relay.Alarms(), vote.Alarms, r.ownAlarms())...)
	if vote.Stall != "" && r.catchup.MayBeOutgrown() { // the vote's own account would ask for this node to be brought back
		vote.Stall = "compaction is stalled: this node is its epoch's only voter, and has met no other node since it started"
	}
	vote.Stall = cmp.Or(r.members.Stall(), r.copyStall(), vote.Stall)
	if vote.Stall != "" && r.newest() == r.epoch && r.leaf == nil { // a node that is behind knows nothing of the swarm's present vote
		s.Compaction.Stalled = true
		s.Raise(api.Alarm{Code: api.AlarmCompactionStalled, Text: vote.Stall})
	}
	s.Raise(r.transfer.Suspects.Alarms()...)
	if r.store.RoomForPeers() != nil {
		s.Raise(api.Alarm{Code: api.AlarmDiskNearlyFull, Text: "this node's disk is nearly full, so it takes its clients' writes but no changes from peers. Free some space"})
	}
	// Nobody may have a mere proposal any more, and then no range will ever come to show that the disk has recovered.
	if p := r.rejoin.Progress(); p.Failure != nil && (r.epochs.fetching || p.Retrying) {
		s.Raise(api.Alarmf(api.AlarmCannotStore, "this node cannot store the epoch that it is fetching, and keeps trying: %v", p.Failure))
	}
	if health.Failure != nil {
		s.Raise(api.Alarm{Code: api.AlarmDiskFailed, Text: health.Failure.Error()})
	} else if health.Stuck != nil {
		s.Raise(api.Alarmf(api.AlarmCannotStore, "this node cannot move its changes from memory to its disk, and refuses writes once that memory is full: %v", health.Stuck))
	}
	s.Revoked, s.Losses = r.members.List().RevokedSerials(), r.losses.List()
	for _, loss := range s.Losses {
		s.Raise(losses.Alarm(loss))
	}
	if r.damaged() {
		s.Raise(api.Alarm{Code: api.AlarmDamageUnrepaired, Text: "part of this node's data is damaged on disk, and waits to be fetched from peers"})
	}
	if r.leaf != nil {
		r.leaf.show(&s)
	} else {
		s.Leaves = r.upstream.Stats().Leaves
		r.showStage(&s)
	}
	return s
}

func (r *Replica) progress() *api.Rejoin {
	if r.state != api.StateJoining && r.state != api.StateRejoining && !r.epochs.fetching {
		return nil
	}
	out := &api.Rejoin{Phase: "catching up", Target: view.APIEpoch(r.newest())}
	if p := r.rejoin.Progress(); p.Phase != rejoin.Idle {
		out.Phase = string(p.Phase)
		out.Bytes = p.BytesFetched
		out.BytesPerSecond = float64(p.BytesPerSec)
		out.RangesDone = p.RangesDone
		out.RangesTotal = p.RangesTotal
		out.SecondsLeft = p.Left.Seconds()
	} else if p, isCrossing := r.updateProgress(); isCrossing {
		out.Phase, out.Bytes, out.BytesPerSecond, out.SecondsLeft = string(rejoin.Fetching), int64(p.Bytes), p.BytesPerSec, p.Left.Seconds()
	} else if r.manifest == nil {
		out.Phase = string(rejoin.Searching)
	} else if r.newest() != r.epoch && r.holder == nil { // a holder swaps as it applies an update
		out.Phase = "swapping"
	}
	return out
}

func (r *Replica) updateProgress() (leaf.Progress, bool) {
	if r.leaf == nil {
		return leaf.Progress{}, false
	}
	return r.leaf.Progress()
}

// Stats counts what the replica has done since it started.
type Stats struct {
	// SpentClaims counts the transactions that were taken back unsent.
	SpentClaims                          uint64
	Swaps, Folds, FailedFolds, BadFrames uint64
	// LateFolds followed a remainder.
	LateFolds                                 uint64
	LongestSwapPause, LastSwapPause, LastFold time.Duration

	// Applied counts the changes that have become visible, whoever made them.
	Applied uint64
	// Parcels counts those that neighbours who were behind have handed in here.
	Parcels uint64
	// Own is this writer's last change.
	Own clock.Seq
	// Unshared and Unsent are [api.Unshared.Changes] and [api.Unshared.Unsent].
	Unshared, Unsent uint64
	// Joined says that the node serves, and that a neighbour has its listing as a full member.
	Joined bool
	// ClockOffset is how far this node's clock is ahead of most of its neighbours'.
	ClockOffset    time.Duration
	RejectedEpochs int
	Undecided      int  // transactions that no epoch has made final
	Damaged        bool // part of the disk waits for repair

	Store  store.Health
	Relay  relay.Stats
	Rejoin rejoin.Stats
	Lapsed lapsed.Stats
	Homes  home.Stats

	Homecoming homecoming.Stats
	// These are of the leaves that it serves.
	Leaves leaf.ServerStats
	Rounds rounds.Stats
}

// Stats returns the present figures.
func (r *Replica) Stats() Stats {
	s := r.stats
	s.Own = r.store.Seq(r.store.Writer())
	unshared := r.Unshared()
	s.Unshared, s.Unsent = unshared.Changes, unshared.Unsent
	s.Joined = r.catchup.Stage() == catchup.Joined
	s.ClockOffset = walltime.Offset(r.company.Neighbours())
	s.Applied, s.Parcels = r.changes.Load(), r.taker.Parcels()
	s.RejectedEpochs, s.Undecided, s.Damaged = len(r.epochs.rejected), r.store.Undecided(), r.damaged()
	s.Store, s.Relay, s.Rejoin = r.store.Health(), r.relay.Stats(), r.rejoin.Stats()
	s.Lapsed, s.Homes = r.lapsed.Stats(), r.homes.Stats()
	s.Homecoming = r.homecoming.Stats()
	if r.leaf != nil {
		s.Joined = r.state != api.StateJoining
	} else {
		s.Leaves, s.Rounds = r.upstream.Stats(), r.upstream.rounds.Stats()
	}
	return s
}
