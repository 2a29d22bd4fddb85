package sim

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A transaction waits, so the fold ends nothing. It drops the lost creation whose deadline has got d's value listed.
// Each step says when it was taken, and how many writes of b, c and d its depot held.
func TestAFoldKeepsAClearedCreationListed(t *testing.T) {
	const b, c, d = 0xb, 0xc, 0xd
	var steps tale
	add := func(s step, by clock.WriterID, ms int64, ofB, ofC, ofD clock.Seq) {
		holds := clock.Vector{b: ofB, c: ofC, d: ofD}
		s.recorded = &recorded{depot: by.String(), id: clock.Dot{Writer: by, Seq: holds[by] + 1}, holds: holds, epoch: 1, now: 1e9 + ms}
		steps = append(steps, s)
	}
	edit := func(op api.Op, claim bool, key string, ttl api.TTL, doc string) api.Edit {
		return api.Edit{Op: op, IfAbsent: claim, Key: key, TTL: ttl, Doc: []byte(doc)}
	}
	write := func(edits ...api.Edit) step { return step{verb: verbWrite, edits: edits} }
	add(write(edit(api.Put, true, "lease/01", "15s", `{"a":"v227"}`)), c, 23291, 0, 0, 0)
	add(write(api.Edit{Op: api.Delete, IfAbsent: true, Key: "lease/01"}), b, 26182, 0, 1, 0)
	add(write(edit(api.Put, true, "lease/01", "1s", `{"a":"v328"}`), edit(api.Put, false, "lease/00", "1s", `{}`)), c, 30609, 0, 1, 0)
	add(write(edit(api.Patch, true, "lease/00", "4s", `{"a":"v331"}`)), b, 30945, 1, 1, 0)
	add(write(edit(api.Put, false, "lease/00", "15s", `{}`)), c, 31075, 0, 2, 0)
	add(write(edit(api.Put, false, "lease/00", "4s", `{"a":"v346"}`)), d, 32943, 1, 1, 0)
	add(write(edit(api.Put, false, "lease/00", "4s", `{}`)), c, 36153, 0, 3, 0)
	add(write(edit(api.Put, false, "lease/00", "15s", `{}`)), d, 37594, 1, 4, 1)
	add(step{verb: verbSettle, edits: []api.Edit{{Op: opRetry, Key: "lease/00"}}, entry: "{}"}, d, 42449, 1, 4, 2)
	add(write(edit(api.Patch, true, "lease/00", "15s", `{"a":"v471"}`)), d, 44478, 1, 4, 3)
	add(write(edit(api.Put, true, "lease/00", "1s", `{"a":"v494"}`)), d, 46074, 2, 4, 4)
	add(step{verb: verbCompact}, 0, 34251, 1, 4, 5)
	var story strings.Builder
	if err := steps.tell(&story); err != nil {
		t.Errorf("\n%s%v", &story, err)
	}
}
