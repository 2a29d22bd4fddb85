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
}

// Shows reports whether a read of some documents would now take account of a change.
// It is not enough that the change has arrived, since what it builds on may not have.
func (f *Front) Shows(ctx context.Context, change clock.Dot, scope Scope) (shown bool, err error) {
	_, err = f.read(func(v *view.View) (err error) {
		waits := !v.Covers(change)
		switch {
		case waits:
		case scope.IsPrefix:
			waits, err = f.waitsUnder(ctx, v, change.Writer, scope.Key)
		case scope.Key != "":
			waits, err = v.Waits(change.Writer, scope.Key)
		}
		shown = !waits
		return err
	})
	return shown, err
}

func (f *Front) waitsUnder(ctx context.Context, v *view.View, w clock.WriterID, prefix string) (bool, error) {
	leave, err := f.surveys.enter(ctx)
	if err != nil {
		return false, err
	}
	defer leave()
	return v.WaitsUnder(ctx, w, prefix)
}
