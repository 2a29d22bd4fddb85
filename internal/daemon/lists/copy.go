package lists

import (
	"cmp"
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Copied is a value that a copy of a data folder keeps aside.
type Copied struct {
	api.QuarantineEntry
	// Lapse is nil unless a deadline took it.
	Lapse   *lapsed.Details
	Settled bool
}

// InCopy returns every node's values that a copy of a data folder keeps aside, or that its view has yet to hand over as lapsed.
// They have no ids or reasons, and some may be there twice.
func InCopy(ctx context.Context, disk vfs.FS, v *view.View) (entries []Copied, _ error) {
	values, err := allLapsing(ctx, v)
	if err != nil {
		return nil, err
	}
	grants, err := home.AllPending(ctx, v)
	if err != nil {
		return nil, err
	}
	values = append(values, grants...)
	folder, err := segment.Open(disk, "")
	if err != nil {
		return nil, err
	}
	settled := map[segment.Serial]bool{}
	ids, _ := folder.List()
	for _, id := range ids {
		s := folder.Get(id)
		some, err := s.All()
		if err != nil {
			return nil, err
		}
		for _, value := range some {
			value.Node = cmp.Or(value.Node, s.Owner)
			values = append(values, value)
		}
		for _, t := range s.Tombstones {
			settled[t.Serial] = true
		}
	}
	for _, value := range values {
		marked, err := isMarked(v, value)
		if err != nil {
			return nil, err
		}
		copied := Copied{Settled: marked || settled[value.Serial()]}
		copied.QuarantineEntry = api.QuarantineEntry{Key: value.Key, Doc: docOf(&value), Node: value.Node, Change: value.Change.String()}
		if lapsed.IsValue(&value) {
			copied.Lapse = new(lapsed.DetailsOf(&value))
		}
		entries = append(entries, copied)
	}
	return entries, folder.Damage()
}

func isMarked(v *view.View, value segment.Value) (bool, error) {
	for _, reason := range []string{api.ReasonSuperseded, api.ReasonLapsed, api.ReasonSpent, api.ReasonReleased} {
		listed := aside.Listed{Value: value, List: aside.List{Reason: reason, Owner: value.Node}, Place: value.Place()}
		if mark, err := v.Entries(listed.Mark()); err != nil || len(mark) > 0 {
			return true, err
		}
	}
	return false, nil
}

func allLapsing(ctx context.Context, v *view.View) (values []segment.Value, _ error) {
	for from := ""; ; {
		found, last, err := v.Lapsing(ctx, view.EveryNode, "", from, api.MaxPageLimit, view.MaxPageBytes)
		for i := 0; i < len(found) && err == nil; i++ {
			value := lapsed.ValueOf(found[i].Key, found[i].Lapsed, false)
			value.Node, err = v.NodeOf(value.Change.Writer)
			values = append(values, value)
		}
		if err != nil || last == "" {
			return values, err
		}
		from = last + "\x00"
	}
}
