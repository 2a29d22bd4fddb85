package snapshot

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Held says how much of a later manifest an earlier one has: a count of past cuts, above 32 bits that count phrases.
// The top bit is the lowest of the number of times that cuts have been sealed.
type Held uint64

// Held is what a holder of this manifest need not be sent.
func (m *Manifest) Held() Held {
	return Held(m.sealings())<<63 | Held(m.Cuts.Len())<<32 | Held(len(m.Phrases))
}

func (m *Manifest) sealings() int { return m.Cuts.Sealed() / max(m.Layout.BlockDocs, 1) }

func (h Held) phrases() int { return int(h & math.MaxInt32) }
func (h Held) cuts() int    { return int(h >> 32 & math.MaxInt32) }

// Abridge is [Manifest.Encode] for a reader that has an earlier epoch's. The phrases are most of a small swarm's
// manifest, and seldom change. The past cuts are much of a large swarm's, and change only when some are sealed.
// If any phrases have gone, a zero and a list of those come first.
func (m *Manifest) Abridge(held Held) (b []byte) {
	known := m.Phrases[:min(held.phrases(), len(m.Phrases))]
	if gone := emptyAmong(known); len(gone) > 0 {
		b = wire.AppendUvarint([]byte{0}, uint64(len(gone)))
		previous := 0
		for _, position := range gone {
			b, previous = wire.AppendUvarint(b, uint64(position-previous)), position
		}
	}
	b = append(b, leaveOut(m.Encode(), encodePhrases(known))...)
	if held.cuts() > 0 {
		shared := m.unsealed(held.cuts())
		if isNear := m.Cuts.Len()-held.cuts() < m.Layout.BlockDocs; m.Cuts.Sealed() > 0 && (!isNear || held>>63 != m.Held()>>63) {
			shared = "" // more have been sealed since
		}
		b = leaveOut(b, column.BytesOf(shared))
	}
	return b
}

// Complete undoes a later manifest's [Manifest.Abridge], for m's [Manifest.Held].
// Whether that one had the same phrases and cuts is for [DecodeManifest] to find.
func (m *Manifest) Complete(abridged []byte) []byte {
	if cuts := m.Cuts.Len(); cuts > 0 {
		shared, r := m.unsealed(cuts), wire.NewReader(column.StringOf(abridged))
		if readSize(r) == r.Len() { // no manifest ends with its cuts, so none were left out
			shared = ""
		}
		abridged = putBack(wire.NewReader(column.StringOf(abridged)), column.BytesOf(shared))
	}
	r, known := wire.NewReader(column.StringOf(abridged)), slices.Clone(m.Phrases)
	if bytes.HasPrefix(abridged, []byte{0}) {
		r.Byte()
		for position, left := 0, r.Count(1); left > 0; left-- {
			if position += readSize(r); position >= len(known) {
				return nil
			}
			known[position] = ""
		}
	}
	return putBack(r, encodePhrases(known))
}

// EncodeWithoutCuts is for a copy that is written often. It does not grow with the swarm's age, but has not the epoch's hash.
func (m *Manifest) EncodeWithoutCuts() []byte {
	short := *m
	short.Cuts = nil
	return short.Encode()
}

// DecodeWithoutCuts is the inverse, for bytes that have passed a checksum. The result still has the epoch's ID.
func DecodeWithoutCuts(b []byte, id epoch.ID) (*Manifest, error) {
	m, err := DecodeManifest(b, epoch.ID{Number: id.Number, Hash: sha256.Sum256(b)})
	if err == nil {
		m.standsFor = id
	}
	return m, err
}

// leaveOut gives the offset of a part, and then the whole without it. An empty part lies at the end.
func leaveOut(whole, part []byte) []byte {
	before, after := whole, []byte(nil)
	if len(part) > 0 {
		before, after, _ = bytes.Cut(whole, part)
	}
	return slices.Concat(wire.AppendUvarint(nil, uint64(len(before))), before, after)
}

// putBack is the inverse of leaveOut. It returns nil if the input is malformed.
func putBack(r *wire.Reader, part []byte) []byte {
	at := readSize(r)
	rest := column.BytesOf(r.Rest())
	if r.Err() != nil || at > len(rest) {
		return nil
	}
	return slices.Concat(rest[:at], part, rest[at:])
}

func encodePhrases(phrases []string) (b []byte) {
	for _, phrase := range phrases {
		b = wire.AppendString(b, phrase)
	}
	return b
}
