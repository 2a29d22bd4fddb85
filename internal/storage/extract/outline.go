package extract

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// pastCuts stands for the encoding of an extract's past cuts, with which a later epoch's usually begins.
type pastCuts struct{ bytes, hash uint64 }

func pastCutsOf(encoded string) pastCuts {
	return pastCuts{uint64(len(encoded)), xxh3.HashString(encoded)}
}

// appendOutline leaves out the past cuts that the leaf holds, which are most of an old swarm's manifest. It returns what the leaf will then hold.
func appendOutline(b []byte, outline *snapshot.Manifest, held pastCuts) ([]byte, pastCuts) {
	if isLean(outline) { // which has only their number
		return append(codec.AppendTextColumn(outline.ID().Append(b), outline.Encode()), 0, 0), pastCuts{}
	}
	cuts := outline.Cuts.Encoded(outline.Cuts.Len())
	if held.bytes > uint64(len(cuts)) || pastCutsOf(cuts[:held.bytes]) != held {
		held.bytes = 0
	}
	outline.Cuts = nil
	b = codec.AppendTextColumn(outline.ID().Append(b), outline.Encode())
	return wire.AppendString(wire.AppendUvarint(b, held.bytes), cuts[held.bytes:]), pastCutsOf(cuts)
}

// readOutline is the inverse of appendOutline, given the past cuts that the leaf holds.
func readOutline(r *wire.Reader, held string) (*snapshot.Manifest, error) {
	id, encoded, kept, more := epoch.ReadID(r), codec.ReadColumn(r, maxPartBytes), r.Uvarint(), r.Text()
	outline, err := snapshot.DecodeManifest([]byte(encoded), id)
	if err != nil {
		return nil, err
	}
	if r.Done() != nil || kept > uint64(len(held)) || outline.Extract == nil {
		return nil, wire.ErrMalformed
	}
	if cuts := held[:kept] + more; cuts != "" && !isLean(outline) {
		outline.Cuts, err = crdt.DecodeCuts(cuts)
	}
	return outline, err
}
