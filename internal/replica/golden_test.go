package replica

import (
	"bytes"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var sampleGoal = goal{afterMajority: true, epoch: 3, changes: clock.Vector{7: 9}}

func TestGoldenJoinFramesAndListing(t *testing.T) {
	var file golden.File
	file.Add("ask", encodeAskGoal(true))
	file.Add("goal", sampleGoal.encode())
	key, doc := roster.Member{Name: "oslo", Addr: "oslo:7300", Writer: 7, Votes: true, Format: 4}.Introduction()
	file.AddLine("listing %q %s", key, doc)
	file.Check(t, "join")
}

func FuzzJoinFrame(f *testing.F) {
	f.Add(encodeAskGoal(false))
	f.Add(sampleGoal.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		kind, g, err := decodeJoin(body)
		if err != nil || kind != kindGoal {
			return
		}
		if _, again, err := decodeJoin(g.encode()); err != nil || !bytes.Equal(again.encode(), g.encode()) {
			t.Fatalf("%+v came back as %+v, %v", g, again, err)
		}
	})
}
