package opening

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// The kinds of frame. They share a topic with packages relay, transfer and handin.
const (
	framePosition = 15 + iota
	frameChanges
)

// Owns reports whether a frame of the shared topic is for [Opening.Receive].
func Owns(body []byte) bool {
	return len(body) > 0 && (body[0] == framePosition || body[0] == frameChanges)
}

// position is where a node stands.
type position struct {
	isAnswer bool
	epoch    epoch.ID
	// isWhole says that the clock has every writer that has passed the epoch's cut.
	isWhole bool
	clock   clock.Vector
	wishes  string // see [Node.FirstWishes]
}

func (p position) encode() []byte {
	b := p.epoch.Append(wire.AppendBool([]byte{framePosition}, p.isAnswer))
	return wire.AppendString(p.clock.Append(wire.AppendBool(b, p.isWhole)), p.wishes)
}

func readPosition(in *wire.Reader) (position, error) {
	p := position{in.Bool(), epoch.ReadID(in), in.Bool(), clock.ReadVector(in), in.Text()}
	if err := in.Done(); err != nil {
		return p, fmt.Errorf("read an opening's position: %w", err)
	}
	return p, nil
}
