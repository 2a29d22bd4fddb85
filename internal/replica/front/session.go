package front

import (
	"fmt"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ParseChange reads the name that a write's receipt gives it.
func ParseChange(text string) (clock.Dot, error) {
	var writer, seq uint64
	_, err := fmt.Sscanf(text, "%x-%d", &writer, &seq)
	dot := clock.Dot{Writer: clock.WriterID(writer), Seq: clock.Seq(seq)}
	if err != nil || dot.String() != text {
		return dot, api.Errorf(api.CodeBadRequest, `%.64q is not the "change" of a write's answer`, text)
	}
	return dot, nil
}

// Shows reports whether reads now take account of a change.
func (f *Front) Shows(change clock.Dot) (shown bool, err error) {
	_, err = f.read(func(v *view.View) error {
		shown = v.Overlay.Covers(change)
		return nil
	})
	return shown, err
}
