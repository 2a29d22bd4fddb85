package handin

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var samples = []struct {
	name  string
	frame frame
}{
	{"ask", ask{3, epoch.ID{Number: 7, Hash: epoch.Hash{1}}, epoch.ID{Number: 300, Hash: epoch.Hash{2}}, []clock.Dot{{Writer: writer, Seq: 41}}}},
	{"piece", piece{form: formRun, left: 5000, data: "rows"}},
	{"piece that resumes", piece{form: formRun, data: "rows", resumes: true}},
	{"first answer", answer{round: 3, partial: resume.At([]byte("some"))}},
	{"answer", answer{round: 3, received: 4096, held: []clock.Dot{{Writer: writer, Seq: 17}}}},
	{"refusal", answer{round: 3, refused: true}},
}

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for _, sample := range samples {
		frames.Add(sample.name, sample.frame.encode())
	}
	frames.CheckProtocol(t, "frames", host.Version11)
}
