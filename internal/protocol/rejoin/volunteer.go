package rejoin

import (
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A fetch begins with requests that are the same whatever its target: see [fetch.askBlind]. So a node can describe them
// before it has heard of any later epoch, and a neighbour that is on one answers a round trip sooner. Package opening carries that.

// volunteerFor keeps an offer open until the node that it is for has had time to join it.
const volunteerFor = 30 * time.Second

// FirstWishes describes those requests, for a node that is on base. It is empty if the disk may have more than that.
func (r *Rejoin) FirstWishes(id epoch.ID, base *snapshot.Manifest) string {
	if r.fetch != nil || r.lastBase == id || r.recalled.id != (epoch.ID{}) {
		return ""
	}
	b := wire.AppendUvarint(nil, uint64(base.Held()))
	b = wire.AppendUvarint(b, uint64(min(len(base.Ranges), r.transfer.FirstRequests()-1)))
	return string(wire.AppendUvarint(b, uint64(r.transfer.BlockBytes())))
}

// Volunteer answers a neighbour's [Rejoin.FirstWishes] with the first pieces of an epoch that is on the shelf.
func (r *Rejoin) Volunteer(link host.Link, id, base epoch.ID, has *snapshot.Manifest, wishes string) error {
	in := wire.NewReader(wishes)
	held, ranges, blockBytes := in.Uvarint(), in.Uvarint(), in.Uvarint()
	if in.Done() != nil || ranges >= transfer.MaxFirstRequests || blockBytes == 0 || blockBytes > transfer.MaxBlockBytes {
		return fmt.Errorf("read a neighbour's first wishes: %w", wire.ErrMalformed)
	}
	pieces := []transfer.Piece{{Index: manifestIndex, Base: held}}
	for rng := range min(int(ranges), len(has.Ranges)) {
		pieces = append(pieces, pieceOf(rng, base.Number))
	}
	o, now := r.offerOf(id), r.host.Now()
	o.volunteersUntil = now.Add(volunteerFor)
	if o.refresh(now); o.stored {
		o.set.Volunteer(link, pieces, int(blockBytes))
		r.transfer.Advance()
		r.advance()
	}
	return nil
}
