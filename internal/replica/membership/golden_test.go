package membership

import (
	"bytes"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var (
	sampleRollAnswer = rollAnswer{newest: epoch.ID{Number: 3, Hash: epoch.Hash{9}}, depots: []string{"bergen", "oslo"}}
)

func TestGoldenRollFramesAndListing(t *testing.T) {
	golden.Protocols(t, "join", func(_ *testing.T, file *golden.File, _ host.Version) {
		file.Add("roll answer", sampleRollAnswer.encode())
		file.Add("leavers", leavers{[]string{"oslo"}, [][]epoch.Voter{{{Name: "bergen", Writer: 7}}}}.encode())
		key, doc := roster.Member{Name: "oslo", Addr: "oslo:7300", Writer: 7, Votes: true, Format: 4}.Introduction()
		file.AddLine("listing %q %s", key, doc)
	})
}

func FuzzRollAnswer(f *testing.F) {
	f.Add(sampleRollAnswer.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		a, err := decodeRollAnswer(body)
		if err != nil {
			return
		}
		if again, err := decodeRollAnswer(a.encode()); err != nil || !bytes.Equal(again.encode(), a.encode()) {
			t.Fatalf("%+v came back as %+v, %v", a, again, err)
		}
	})
}
