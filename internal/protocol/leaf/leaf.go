// Package leaf is the link between a leaf and its upstream.
//
// A leaf is a node outside the mesh. Its [Client] dials one full node at a time, whose [Server] sends it *updates*:
// all that the leaf lacks, as often as it can afford. The longer it waits, the more changes have overwritten each other, so the less each costs.
//
//	leaf                                 upstream
//	  hello                       ──▶
//	                              ◀──    welcome, or goodbye
//	  want: an update, on terms   ──▶
//	                              ◀──    pulses, while none is due or there is nothing new
//	                              ◀──    the update's parts, and its end
//	  applies them, and wants     ──▶
//
// The next update is wanted only once the last has been applied. So a link that is too thin for the pace gets fewer and cheaper ones, and no queue grows.
// A *lane*, which has a leaf's urgent prefixes, cannot spare that round trip. Its update stays open for as long as changes keep coming.
//
// This package knows when, and from whom. What a part holds is between the upstream's [Feed] and the leaf's [Sink].
// The same link carries the leaf's own changes (package handin), its fetches of epochs (rejoin), and its questions (ask and copies).
//
// Both ends are state machines on the loop of package host. The caller ticks them, passes on the events of [host.Leaf] links and the
// frames that this package [Owns], and closes a link after an error. The frames are specified in docs/formats/leaf.md.
package leaf

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Feed makes one leaf's updates. Its methods are called on the upstream's loop.
type Feed interface {
	// Seek takes a [Sink.Position]. Until the next, the leaf is taken to have applied every part that it has been given.
	Seek(position string) error
	Lag() Lag
	// Begin starts an update, in place of any other, that has all that the node held at due. It follows a lag of [Behind].
	Begin(due time.Time)
	// Next returns the update's next part, or its end, or neither if it is not ready.
	Next() (part string, end *End)
	// MayEndEarly reports that the leaf keeps the parts of an update that is cut short.
	MayEndEarly() bool
	// Lacks lists this node's last change of each writer of which the leaf holds more.
	Lacks() []clock.Dot
	Close()
}

// Lag is how a leaf compares with its upstream.
type Lag uint8

const (
	// NotNow means that no update can begin, as when the leaf must first fetch an epoch.
	NotNow Lag = iota
	// Behind means that one can.
	Behind
	// Level means that the leaf holds all that the upstream has for it.
	Level
)

// End is how an update has ended.
type End struct {
	// Whole says that it brings the leaf all that the upstream held at At. Otherwise the leaf gives its position, and asks again.
	Whole bool
	At    time.Time
	// Empty says that it had no parts, so that the leaf need not always be told of it.
	Empty bool
}

// Sink takes a leaf's updates.
type Sink interface {
	// Position says what the leaf holds, to an upstream. It is called on the loop, and never beside Apply.
	Position(to host.Peer) []byte
	// Apply is called in a job. After an error it is given the same parts again, unless that is [ErrOutdated] or a malformed part.
	Apply(ctx context.Context, parts []string) error
}

// ErrOutdated means that the leaf has left the position for which an update was made.
var ErrOutdated = errors.New("the update no longer fits this leaf")
