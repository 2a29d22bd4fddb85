package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var (
	sampleQuestion = question{asked: 1500 * time.Millisecond, joining: true, afterMajority: true}
	sampleGoal     = goal{
		question: sampleQuestion, standing: proved, epoch: 3, changes: clock.Vector{7: 9}, offers: clock.Vector{8: 2},
		witnesses: []witness{{whole, time.Second}, {}, {partial, 0}},
	}
	sampleOwnWrites  = ownWrites{5: 4}
	sampleRollAnswer = rollAnswer{newest: epoch.ID{Number: 3, Hash: epoch.Hash{9}}, depots: []string{"bergen", "oslo"}}
)

func TestGoldenJoinFramesAndListing(t *testing.T) {
	golden.Protocols(t, "join", func(_ *testing.T, file *golden.File, _ host.Version) {
		file.Add("question", sampleQuestion.encode())
		file.Add("goal", sampleGoal.encode())
		file.Add("own writes", sampleOwnWrites.encode())
		file.Add("roll answer", sampleRollAnswer.encode())
		file.Add("leavers", leavers{[]string{"oslo"}, [][]epoch.Voter{{{Name: "bergen", Writer: 7}}}}.encode())
		key, doc := roster.Member{Name: "oslo", Addr: "oslo:7300", Writer: 7, Votes: true, Format: 4}.Introduction()
		file.AddLine("listing %q %s", key, doc)
	})
}

func FuzzJoinFrame(f *testing.F) {
	for _, m := range []joinFrame{sampleQuestion, sampleGoal, sampleOwnWrites} {
		f.Add(m.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decodeJoin(body)
		if err != nil {
			return
		}
		if again, err := decodeJoin(m.encode()); err != nil || !bytes.Equal(again.encode(), m.encode()) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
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
