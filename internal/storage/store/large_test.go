package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Its record is one row, which spells out every path that is claimed.
func TestALargeConditionalWriteTravelsOrIsRefused(t *testing.T) {
	d, other := newDepot(t, 1), newDepot(t, 1, func(c *store.Config) { c.Writer = 1000 })
	removeLongNames := func(count int) error {
		edits := make([]api.Edit, count)
		for i := range edits {
			edits[i] = api.Edit{Op: api.Patch, Key: "a", IfMatch: "*", Doc: fmt.Appendf(nil, `{"n":%d,"%d%s":null}`, count, i, strings.Repeat("n", 1_000_000))}
		}
		_, err := d.Write(edits, "")
		return err
	}
	noError(t, removeLongNames(18))
	store.LowerLimits(t, 1<<20)
	if err := removeLongNames(2); api.CodeOf(err) != api.CodeTooLarge {
		t.Errorf("a write whose record is past the limit gave %v", err)
	}
	runs, err := d.Runs(t.Context(), []clock.Dot{{Writer: d.Writer()}})
	noError(t, err)
	packed, err := codec.Pack(runs[0])
	noError(t, err)
	run, err := codec.Unpack(string(packed), codec.MaxRunBytes)
	noError(t, err)
	noError(t, other.Apply([]crdt.Span{run}))
	other.crash()
	noError(t, other.Apply([]crdt.Span{run}))
	noError(t, other.compact())
	v, err := other.View()
	noError(t, err)
	defer v.Close()
	if n, err := count(v, "a"); n != 18 || err != nil {
		t.Errorf("the other depot shows %d: %v", n, err)
	}
}
