package front

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ParseChange reads the name that a write's receipt gives it: its own change, and then any that it rests on.
func ParseChange(text string) (dots []clock.Dot, err error) {
	for name := range strings.SplitSeq(text, ",") {
		var writer, seq uint64
		_, err := fmt.Sscanf(name, "%x-%d", &writer, &seq)
		dot := clock.Dot{Writer: clock.WriterID(writer), Seq: clock.Seq(seq)}
		if err != nil || dot.String() != name {
			return nil, api.Errorf(api.CodeBadRequest, `%.64q is not the "change" of a write's answer`, name)
		}
		dots = append(dots, dot)
	}
	return dots, nil
}

// Scope is the documents that a request reads: one key, or all those under a prefix. The zero Scope has none.
type Scope struct {
	Key      string
	IsPrefix bool
	// Keys has a batch's keys, in place of Key.
	Keys []string
}

// Parts returns a scope for each of [Scope.Keys], or else the scope itself.
func (s Scope) Parts() (parts []Scope) {
	if len(s.Keys) == 0 {
		return []Scope{s}
	}
	for _, key := range s.Keys {
		parts = append(parts, Scope{Key: key})
	}
	return parts
}

// Shows reports whether a read of one of [Scope.Parts] would now take account of some changes, given the last of each writer.
// It is not enough that they have arrived, since what they build on may not have.
func (f *Front) Shows(ctx context.Context, changes clock.Vector, scope Scope) (shown bool, err error) {
	_, err = f.Read(func(v *view.View) (err error) {
		waits := false
		for w, seq := range changes {
			waits = waits || !v.Covers(clock.Dot{Writer: w, Seq: seq})
		}
		switch {
		case waits:
			f.store.ShowsAll(changes) // so that a partial leaf expects them
		case scope.IsPrefix:
			waits, err = f.waitsUnder(ctx, v, changes, scope.Key)
		case scope.Key != "":
			waits, err = v.Waits(changes, scope.Key)
		}
		shown = !waits
		return err
	})
	return shown, err
}

func (f *Front) waitsUnder(ctx context.Context, v *view.View, writers clock.Vector, prefix string) (bool, error) {
	leave, err := f.surveys.enter(ctx)
	if err != nil {
		return false, err
	}
	defer leave()
	return v.WaitsUnder(ctx, writers, prefix)
}
