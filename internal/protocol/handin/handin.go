// Package handin takes a node's own changes to the swarm while the node is behind.
//
// Nodes on different epochs do not sync, and on a thin link a fetch can take an hour. But a change means the
// same on every later epoch. So a [Giver] asks one neighbour that is ahead how much of its writers that one
// holds (or several, until one answers), and sends the rest. The neighbour's [Taker] applies them, and from there they spread like any others.
// The giver takes nothing in return, and passes on no other depot's changes.
//
// The giver pushes, where package transfer would wait to be asked: the fetch has filled its downlink, so each round trip
// takes seconds. It sends *parcels* in small pieces, and the answers only keep its queue short and say what is held.
//
// A few changes go at once. A large backlog is cheaper after the swap, when the node can leave out its beaten
// values and its neighbours share the work. So it goes early only when the [Source] says that it is due.
//
// A leaf has no relay, so it hands in all its changes, whether or not it is behind.
//
// Nothing rests on a hand-in. Whatever a taker loses, the giver still has, and offers again after its swap.
//
// Both are state machines on the loop of package host. The caller tells them of neighbours, ticks them, and gives each the frames
// that it owns. It closes a link after an error. The frames are specified in docs/formats/handin.md.
package handin

import "time"

// Journal 160 explains these.
const (
	// patience is how long a node may be behind before it hands anything in. An ordinary rollout is over by then.
	patience = 2 * time.Second
	// gatherFor is the least time between parcels. A leaf pays for each packet, month after month, so it waits longer.
	gatherFor, leafGathersFor = 200 * time.Millisecond, 500 * time.Millisecond
	// A backlog is small up to these.
	smallChanges, smallRowBytes = 4096, 256 << 10

	// The last rushBytes of a parcel do not wait for spare bandwidth.
	rushBytes = 4 << 10
	// A depot's unanswered pieces may always come to leastWindowBytes, or to windowTime of an uplink that is known, up to mostWindowBytes.
	leastWindowBytes, windowTime, mostWindowBytes = 32 << 10, 2 * time.Second, 1 << 20
	// answerWithin is how long a taker may say nothing while it owes an answer.
	answerWithin = 30 * time.Second
	// A neighbour that has refused is left alone for a time that doubles. A leaf has no other, so it doubles that only leafRefusals times.
	firstRest, longestRest, leafRefusals = time.Second, 2 * time.Minute, 2

	// maxHeldBytes bounds a parcel, and all that a taker holds and has yet to apply.
	maxHeldBytes = 64 << 20
	// A leaf may take an hour over one parcel, so a taker for leaves sets its room aside at the first piece, up to maxPromisedBytes.
	// Small parcels do not wait for that room.
	maxPromisedBytes = 192 << 20
	// The start of a parcel is kept for remnantLife after its link has failed.
	remnantLife = 7 * 24 * time.Hour
	// maxJobs bounds the runs that a taker applies at once.
	maxJobs = 2
)
