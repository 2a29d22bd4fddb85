package catchup

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var (
	sampleQuestion = question{asked: 1500 * time.Millisecond, joining: true, afterMajority: true}
	sampleGoal     = goal{
		question: sampleQuestion, grade: proved, epoch: 3, changes: clock.Vector{7: 9}, offers: clock.Vector{8: 2},
		witnesses: []witness{{whole, time.Second}, {}, {partial, 0}},
	}
	sampleOwnWrites = ownWrites{5: 4}
	sampleWhose     = whose{8, 6}
	sampleAuthors   = authors{{8, "oslo"}}
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "join", func(_ *testing.T, file *golden.File, _ host.Version) {
		file.Add("question", sampleQuestion.encode())
		file.Add("goal", sampleGoal.encode())
		file.Add("own writes", sampleOwnWrites.encode())
		file.Add("whose", sampleWhose.encode())
		file.Add("authors", sampleAuthors.encode())
	})
}

func FuzzJoinFrame(f *testing.F) {
	for _, m := range []frame{sampleQuestion, sampleGoal, sampleOwnWrites, sampleWhose, sampleAuthors} {
		f.Add(m.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decode(body)
		if err != nil {
			return
		}
		if again, err := decode(m.encode()); err != nil || !bytes.Equal(again.encode(), m.encode()) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
