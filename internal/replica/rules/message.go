package rules

import (
	"cmp"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A leaf sends its statement to its upstream, which writes the report. A leaf that wrote its own would add a writer to every
// node's clock, even if it only reads. And an upstream on release 0.4.0 would refuse that from a partial leaf, with all its later writes.

// recorded is the answer once the report has all of a statement. Any other means that the leaf must try again.
const recorded = "\x01"

func (s statement) encode() []byte {
	return wire.AppendStrings(wire.AppendString(wire.AppendString(nil, s.site), string(s.earlier)), s.ids)
}

func decode(encoded []byte) (statement, error) {
	r := wire.NewReader(string(encoded))
	s := statement{site: r.Text(), earlier: Mark(r.Text()), ids: r.Texts()}
	_, _, err := s.earlier.parse()
	if !api.IsDepotName(s.site) {
		r.Fail()
	}
	return s, cmp.Or(r.Done(), err)
}

// Answer serves a leaf's request.
func (b Book) Answer(request []byte) []byte {
	s, err := decode(request)
	isWhole := false
	if err == nil && !b.Front.IsRetired() {
		isWhole, err = b.record(s)
	}
	if err != nil || !isWhole {
		return nil
	}
	return []byte(recorded)
}

// Screen returns a partial leaf's request if that speaks only for the leaf itself, and otherwise nil.
func Screen(leaf string, request []byte) []byte {
	if s, err := decode(request); err != nil || s.site != leaf {
		return nil
	}
	return request
}
