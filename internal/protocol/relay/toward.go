package relay

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// SourceOf returns the link on which a writer's changes are expected, or zero. Followed from node to node, such links lead to the writer's depot.
func (r *Relay) SourceOf(writer clock.WriterID) host.Link {
	if w := r.byWriter[writer]; w != nil && w.source != nil {
		return w.source.peer.link
	}
	return 0
}
