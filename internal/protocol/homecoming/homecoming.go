// Package homecoming folds a large return once, in shards, so that no node has to take in every backlog.
//
// A *returner* is a depot that was away, and the *parent* is the newest epoch. The keys are cut into *shards*,
// and each has three *folders*. The *leader* is whichever node owns the ballot for the parent's successor.
//
//  1. Each returner *offers* its backlog, and holds back its runs.
//  2. If the offers are large, the leader *calls*: it names the shards and their folders.
//  3. Each returner seals a *bundle*, and sends its *slice* for each shard to one of that shard's folders, which passes it to the others.
//  4. The leader *drafts* a cut: what it holds itself, and the bundles that have been handed in. If nobody stayed, see cut.go.
//  5. The folders fold. The leader joins each shard's first answer into a manifest, and announces that candidate.
//  6. Every node fetches it, and at first only the folders have any of it.
//  7. Meanwhile the leader *confirms* each shard, and package compact then proposes the hash.
//
// Nothing here bears on safety. The hash is that of an ordinary fold of the same cut, a voter still accepts only a whole
// snapshot on its own disk, and a bundle is only a copy. When anything fails or takes too long, the returners send runs.
//
//	notice.go    what every node is told, and in board.go how that spreads
//	request.go   what a folder is asked, through package direct
//	returner.go  step 1, with weigh.go, and in worth.go what is large
//	handin.go    step 3, with vouch.go
//	leader.go    steps 2 and 4, with ability.go, folders.go and cut.go
//	folder.go    step 5 at a folder, with fellows.go, and in join.go at the leader
//	confirm.go   step 7
//	collect.go   a returner's lost claims, from step 5
//	delay.go     the wait for an epoch that was under way already
//	plain.go     steps 5 to 7 alone, for an ordinary epoch whose folds are slow
//	tuning.go    every timer and size
//
// A [Homecoming] is a state machine on the loop of package host. The frames are specified in docs/formats/homecoming.md.
package homecoming

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Options are what an operator or a test may set. A zero size takes its default.
type Options struct {
	// Off keeps the node from offering its backlog when it returns. It still plays its other parts, for those that do.
	Off bool
	// LeastRows, if not zero, is what the offers must come to. It takes the place of the rule in worth.go.
	LeastRows int
	// ShardRows is about the most that one shard should get of them.
	ShardRows int
}

// Config describes the node.
type Config struct {
	Options
	Name  string
	Cores int
	Log   *slog.Logger
}

// Facts is what the node is at one tick.
type Facts struct {
	// Parent is the newest epoch that it knows of, and OnParent says that it is there.
	Parent   epoch.ID
	OnParent bool
	// Away says that it has been cut off or behind, and not current since. Back adds that it now hears a majority, a node that is current, or of a newer epoch.
	Away, Back          bool
	InMajority, Current bool
	// Storm says that many of its neighbours are on earlier epochs.
	Storm bool
	// Imminent says that a successor has been proposed, and the vote on it is alive. Advancing adds that voters are getting nearer to having it.
	Imminent, Advancing bool
	// Spreading says that other nodes have lately got nearer to having a candidate.
	Spreading bool
	// Upgraded says that its epoch is in a format which no depot on release 0.4.0 can read.
	Upgraded bool
	// Folding is an ordinary value whose hash is not known yet, and FoldLeft how much longer this node's fold of it will take, or zero.
	Folding  paxos.ValueID
	FoldLeft time.Duration
	// BusyPercent is the part of its time that the loop has lately taken.
	BusyPercent int
}

// Backlog is a node's own changes that the parent lacks.
type Backlog struct {
	Parent *snapshot.Manifest
	Writer clock.WriterID // its present one
	// Cut has its writers where the parent leaves them, and Shared where the swarm had them when it went away.
	Cut, Shared []clock.Dot
	Changes     int // beyond Shared
	// Whole says that its disk is not known to have forgotten anything. Otherwise it cannot vouch.
	Whole bool
	// RoundTrip is that to a typical neighbour, without queues.
	RoundTrip time.Duration
}

// Folder is a depot that could fold a shard.
type Folder struct {
	direct.Depot
	Current bool
}

// Team names the depots that fold a shard, and those that fold it later, or are sent what it drops.
type Team struct{ Folders, Keepers []string }

// Node is the rest of the replica. A method with a context, and every method of [Slices], is called off the loop.
type Node interface {
	// Backlog is not known until the node has joined the swarm, and has the parent's manifest and a sound disk.
	Backlog() (b Backlog, known bool)
	// Seen bounds what the node holds of the other depots' changes, by the parent's past cuts.
	Seen() crdt.Progress
	// Weigh also returns the runs that it has read, which Seal need not read again.
	Weigh(ctx context.Context, after []clock.Dot) (bundle.Offer, []crdt.Span, error)
	Seal(ctx context.Context, after []clock.Dot, shards bundle.Shards, read ...crdt.Span) (bundle.Bundle, error)

	// Folders lists, by name, the depots that can be dialled and seem to be on the parent. It is empty if the next fold cannot be shared out.
	Folders() []Folder
	// Hubs counts the depots that could be dialled when they were last heard of.
	Hubs() int
	// Listing has the present writers of the depots in touch, if they keep lists of superseded values.
	Listing() map[clock.WriterID]bool
	// Manifest is that of the node's epoch, and Clock a copy of what it holds.
	Manifest() *snapshot.Manifest
	Clock() clock.Vector
	// Plan spells out a value of the vote, if the node has heard of it.
	Plan(paxos.ValueID) (epoch.Plan, bool)
	StartJoin(parent epoch.ID, plan epoch.Plan, shards bundle.Shards) (Join, error)

	Slices() Slices
	OpenShard(parent epoch.ID, plan epoch.Plan, keys bundle.Keys, team Team, bundles []bundle.ID) (Shard, error)
	// ShardFolded says that a shard has begun to serve its ranges, which a fetch that is under way may not know.
	ShardFolded()
	// Consulted answers [Homecoming.Consult], off the loop.
	Consulted(request []byte) []byte
	// Collected takes an answer of [Shard.Released].
	Collected(answer string)
}

// Slices is where a folder keeps what it is handed.
type Slices interface {
	Keep(slices ...string) error
	Has(keys bundle.Keys, id bundle.ID) bool
	Lend(keys bundle.Keys, bundles []bundle.ID) []string
}

// Shard is one shard's fold. The empty question has it folded, unless it must be surveyed first. It serves its part of the candidate until it is closed.
type Shard interface {
	Answer(ctx context.Context, question []byte) ([]byte, error)
	// Folded reports that some answer has needed the fold.
	Folded() bool
	// Safe reports that what the fold dropped is on enough disks. It is called on the loop, beside any other call, and takes the next steps toward that.
	Safe() bool
	// Released is for collect.go. It gives nothing until the shard has been folded, and is called off the loop, beside any other call.
	Released(depot string) ([]byte, error)
	Close()
}

// Join makes a manifest out of the shards' answers.
type Join interface {
	// Step returns the next questions, or else the manifest.
	Step(ctx context.Context) ([]snapshot.Question, *snapshot.Manifest, error)
	Take(q snapshot.Question, answer []byte)
	// IsSurvey reports that an answer would be passed on to other shards. It is called on the loop.
	IsSurvey(q snapshot.Question, answer string) bool
	Close()
}

// Stats counts what this node has done since it started.
type Stats struct {
	Calls, Bundles, Shards int // that it made, handed in and folded
	// FellBack counts the times that it held its runs for a homecoming that was due, and then sent them after all.
	FellBack int
	// Disagreements counts the folders whose answer, to this node, differed from that of two others.
	Disagreements int
}

// Homecoming is one node's part.
type Homecoming struct {
	host   host.Host
	cfg    Config
	node   Node
	facts  Facts
	stats  Stats
	uplink *uplink.Uplink
	// Links is where the caller sends the events of this topic's bulk links.
	Links *direct.Direct

	author     uint64 // of this start's notices
	neighbours []*neighbour
	board      *board

	// These are when it last heard a majority, and last heard no neighbour.
	inMajorityAt, aloneAt time.Time

	returner   returner
	scales     scales
	handing    *handing // for the last call that it answered
	collecting collecting
	folder     folder
	leader     leader
	odd        map[string]time.Time // when each folder was last contradicted
	// open is the shards and joins that have yet to be closed.
	open []*resource
}

// New returns a Homecoming that knows of no epoch.
func New(h host.Host, cfg Config, node Node, u *uplink.Uplink) *Homecoming {
	cfg.ShardRows = cmp.Or(cfg.ShardRows, shardRows)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	hc := &Homecoming{host: h, cfg: cfg, node: node, uplink: u, board: newBoard(), odd: map[string]time.Time{}}
	hc.Links = direct.New(h, host.TopicHomecoming, cfg.Name, u, hc.serve)
	return hc
}

// Observe takes the present facts. A new parent ends all that was under way for the old.
func (h *Homecoming) Observe(f Facts) {
	moved := f.Parent != h.facts.Parent
	h.facts = f
	if !moved {
		return
	}
	h.restart(f.Parent)
	h.board, h.handing = newBoard(), nil
	for _, n := range h.neighbours {
		n.unsent = nil
	}
	h.leader.gathering, h.leader.join = nil, nil
	h.folder.dropAll()
	h.Links.HangUp()
}

// Tick does whatever is due. It must come before the tick of package compact, so that a draft's notice travels ahead of its value.
func (h *Homecoming) Tick() {
	now := h.host.Now()
	if !slices.ContainsFunc(h.neighbours, func(n *neighbour) bool { return h.host.Quiet(n.link) < silentLink }) {
		h.aloneAt = now
	}
	h.tendReturn(now)
	h.tendHandIn(now)
	h.tendCollecting(now)
	h.tellOfAbility(now)
	h.tellOfSlowFold()
	h.tendLead(now)
	h.tellOfDelay(now)
	h.tendFolds(now)
	h.closeUnused()
	h.Links.Tick()
	h.spread(now)
}

// Expected reports that a peer's new bulk link may be for a homecoming.
func (h *Homecoming) Expected() bool {
	return len(h.board.notices) > 0 && h.host.Now().Sub(h.board.heardAt) < offerLife
}

// Shares reports whether a value is being folded in shards, so that no node need fold all of it.
func (h *Homecoming) Shares(value paxos.ValueID) bool {
	return h.Led() && h.isInShards(value)
}

// Announced is the candidate that a value's shards have been joined into, or else zero. It may yet be withdrawn.
func (h *Homecoming) Announced(value paxos.ValueID) epoch.ID {
	if !h.isInShards(value) {
		return epoch.ID{}
	}
	return h.Joining()
}

// Step is [api.Status.Homecoming].
func (h *Homecoming) Step() string {
	switch c := h.board.living(h.host.Now()); {
	case c == nil && h.returner.stage == holding:
		return api.HomecomingOffered
	case c == nil:
		return ""
	case c.draft == nil:
		return api.HomecomingHandingIn
	case c.joined == epoch.ID{}:
		return api.HomecomingFolding
	}
	return api.HomecomingFetching
}

func (h *Homecoming) since(t time.Time) time.Duration {
	return h.host.Now().Sub(t).Round(time.Millisecond)
}

// Stats returns the counts so far.
func (h *Homecoming) Stats() Stats { return h.stats }

// resource is a shard or a join. It outlasts its homecoming, since the node's own fetch may have yet to take its ranges.
type resource struct {
	close  func()
	parent epoch.ID
	value  paxos.ValueID
	busy   bool // a job is using it
}

func (h *Homecoming) track(value paxos.ValueID, closeIt func()) *resource {
	r := &resource{close: closeIt, parent: h.facts.Parent, value: value}
	h.open = append(h.open, r)
	return r
}

func (h *Homecoming) closeUnused() {
	kept := h.open[:0]
	for _, r := range h.open {
		needed := h.isInShards(r.value) || h.facts.Imminent
		if r.parent != h.facts.Parent {
			needed = !h.facts.OnParent
		}
		if r.busy || needed {
			kept = append(kept, r)
		} else {
			r.close()
		}
	}
	h.open = kept
}

// Close lets go of the disk. The loop and its jobs must have ended.
func (h *Homecoming) Close() {
	for _, r := range h.open {
		r.close()
	}
	h.open = nil
}
