package extract

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// position is what a leaf holds.
type position struct {
	epoch epoch.ID // zero on an empty disk
	// extracted is the keys of its extract. It has none if that is damaged, or a difference from it has failed its hash.
	extracted keys
	// sound says that it has a told layer to add to.
	sound bool
	cuts  pastCuts
	// told and own are the clocks of its two overlays, beyond the cut.
	told, own clock.Vector
	drafts    []draftEnd // oldest first

	// The rest is known only if isFull is set.
	isFull bool
	// courses are those that show, and drafted those that came with a refill that was cut short. See [introducer.allCourses] too.
	courses, drafted heldCourses
	allCourses       int
	expected         clock.Vector // see [expectations]
	stage            stage
	// spellsOut asks for no spare pieces. IsLean says that its extract is, so that it has the names of that one's writers.
	spellsOut, isLean bool
}

// draftEnd says that a refill was cut short once it had brought the keys up to one to an epoch.
type draftEnd struct {
	epoch epoch.ID
	last  string
}

// maxDrafts bounds those that a leaf keeps.
const maxDrafts = 16

// since is the number of the epoch as of which the leaf holds a key, or zero if that is of no use for getting to another.
func (p *position) since(key string, to epoch.ID) uint64 {
	var held epoch.ID
	if p.extracted.has(key) {
		held = p.epoch
	}
	for _, d := range slices.Backward(p.drafts) {
		if key <= d.last {
			held = d.epoch
			break
		}
	}
	if held.Number >= to.Number && held != to {
		return 0
	}
	return held.Number
}

// resumesAfter is the last key of the draft that a refill of an epoch goes on with, if there is one.
func (p *position) resumesAfter(to epoch.ID) string {
	if n := len(p.drafts); n > 0 && p.drafts[n-1].epoch == to {
		return p.drafts[n-1].last
	}
	return ""
}

func (p *position) encode() []byte {
	b := []byte{version}
	if p.isFull {
		b = wire.AppendUvarint(p.drafted.append(p.courses.append([]byte{fullVersion})), uint64(p.allCourses))
		b = wire.AppendBool(wire.AppendBool(p.stage.append(p.expected.Append(b)), p.spellsOut), p.isLean)
	}
	b = wire.AppendBool(wire.AppendString(p.epoch.Append(b), p.extracted.Encode()), p.sound)
	b = wire.AppendUint64(wire.AppendUvarint(b, p.cuts.bytes), p.cuts.hash)
	b = p.own.Append(p.told.Append(b))
	for _, d := range p.drafts {
		b = wire.AppendString(d.epoch.Append(b), d.last)
	}
	return b
}

func decodePosition(encoded string) (p position, err error) {
	r := wire.NewReader(encoded)
	switch r.Byte() {
	case fullVersion:
		p.isFull, p.courses, p.drafted, p.allCourses = true, readHeldCourses(r), readHeldCourses(r), int(min(r.Uvarint(), maxPartBytes))
		p.expected, p.stage, p.spellsOut, p.isLean = clock.ReadVector(r), readStage(r), r.Bool(), r.Bool()
	case version:
	default:
		r.Fail()
	}
	p.epoch = epoch.ReadID(r)
	extracted, err := share.Parse(r.Text())
	p.extracted, p.sound, p.cuts = keysOf(extracted), r.Bool(), pastCuts{r.Uvarint(), r.Uint64()}
	p.told, p.own = clock.ReadVector(r), clock.ReadVector(r)
	for r.Len() > 0 && len(p.drafts) < maxDrafts {
		p.drafts = append(p.drafts, draftEnd{epoch.ReadID(r), r.Text()})
	}
	if err != nil || r.Done() != nil {
		return position{}, fmt.Errorf("a partial leaf's position: %w", wire.ErrMalformed)
	}
	return p, nil
}

// CheckPosition fails if [Source.Seek] would.
func CheckPosition(encoded string) error {
	_, err := decodePosition(encoded)
	return err
}
