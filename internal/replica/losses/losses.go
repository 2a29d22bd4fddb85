// Package losses is a node's part in writes that a damaged disk has lost.
//
// When damage has taken every copy of some of a node's own writes, the store records a
// loss. This package carries it to the swarm, through the roster:
//
//  1. The damaged node writes a report. Every node then shows an alarm, until an
//     operator clears it.
//  2. If sound writes are stranded behind the lost ones, each other member answers
//     how much of that writer it holds.
//  3. The damaged node releases the stranded writes once the lost ones have come back
//     from a peer, or once no member that is in touch has them.
//
// A depot that is away with the only copy lists it in the quarantine when it returns: see givenup.go.
package losses

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Node is what the package needs of the replica. Its functions are called on the loop.
type Node struct {
	Name   string
	IsLeaf bool
	// Links has those that are up. It is only read.
	Links map[host.Link]host.Peer
	State func() string
	Epoch func() epoch.ID
	Cut   func() clock.Vector
	// AwaitsMoreOf reports that a neighbour has more of a writer's changes, or that some have
	// arrived and are not in the store yet.
	AwaitsMoreOf func(clock.WriterID) bool
	// Resync tells the neighbours of changes that the store has gained by itself.
	Resync func()
	// Compact asks for a new epoch.
	Compact func(done func(epoch.ID, error))
}

// Losses belongs to the loop.
type Losses struct {
	// Verdict looks for filled holes, and then asks for an epoch.
	Verdict host.Chore

	host    host.Host
	node    Node
	store   *store.Store
	members *membership.Members

	loss host.Chore // all that changes the store's losses, or the roster's
	// askedAt has, for each round of this node's losses, when the members could begin to answer.
	askedAt map[uint64]time.Time
	// oldLinks has, for each round of another depot's loss, the links to it that may be from before the damage.
	oldLinks map[roster.Round][]host.Link
	// rereads counts the tries at files that the disk would not read, of which the last ended at rereadAt.
	rereads  int
	rereadAt time.Time

	// See givenup.go.
	disputing, givenUp host.Chore
	askingVerdict      bool
	verdictDueOn       epoch.ID
	verdictAsked       time.Time
	dispute            dispute
	givenUpSince       time.Time
}

// New does no I/O.
func New(h host.Host, node Node, st *store.Store, members *membership.Members, newChore func() host.Chore) *Losses {
	return &Losses{
		host: h, node: node, store: st, members: members,
		loss: newChore(), Verdict: newChore(), disputing: newChore(), givenUp: newChore(),
		askedAt: map[uint64]time.Time{}, oldLinks: map[roster.Round][]host.Link{},
	}
}

// Tick starts whatever is due. The node must have an epoch.
func (ls *Losses) Tick() {
	ls.tendReports()
	ls.lookForDispute()
	ls.askVerdict()
	ls.listGivenUp()
}
