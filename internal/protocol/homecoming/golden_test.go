package homecoming

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var (
	sampleParent  = epoch.ID{Number: 7, Hash: epoch.Hash{1}}
	sampleCall    = callID{2, 0xabc}
	sampleFolders = []direct.Depot{{Name: "oslo", Addr: "oslo:7300"}, {Name: "lima", Addr: "lima:7300"}}
	sampleBundles = []bundle.ID{{Upto: clock.Vector{5: 41}, Sum: 7}, {Upto: clock.Vector{6: 300, 9: 2}, Sum: 8}}
	samples       = []struct {
		name string
		content
	}{
		{"offer", &offer{"kiel", false, 1900, bundle.Offer{Rows: 260_000, Keys: []string{"crane/1", "crane/9"}}}},
		{"call", &call{sampleCall, bundle.Shards{"crane/5"}, sampleFolders, false, clock.Vector{4: 70}}},
		{"handed", &handed{sampleCall, 5, sampleBundles[0], sampleBundles[1:], true, "kiel", 3000}},
		{"draft", &draft{sampleCall, paxos.ValueID{3}, sampleBundles}},
		{"pulse", &pulse{sampleCall, false, epoch.ID{Number: 8, Hash: epoch.Hash{2}}}},
	}
)

func frameOf(c content) []byte {
	n := notice{slot: slot{c.kind(), 0xabc}, serial: 3, body: string(c.append(nil))}
	return n.append(startFrame(sampleParent))
}

func sampleRequests() [][]byte {
	h := Homecoming{facts: Facts{Parent: sampleParent}}
	return [][]byte{
		h.keepRequest("slice", sampleFolders),
		h.lendRequest(bundle.Keys{From: "crane/5"}, sampleBundles),
		h.questionRequest(paxos.ValueID{3}, 1, []byte("question")),
		h.collectRequest(paxos.ValueID{3}, 1),
	}
}

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for _, sample := range samples {
		frames.Add(sample.name, frameOf(sample.content))
		_, notices, err := readFrame(frameOf(sample.content))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := readContent(notices[0].kind, notices[0].body); err != nil || !reflect.DeepEqual(got, sample.content) {
			t.Errorf("%s reads back as %+v: %v", sample.name, got, err)
		}
	}
	for i, name := range []string{"keep", "lend", "question"} {
		frames.Add(name, sampleRequests()[i])
	}
	frames.CheckProtocol(t, "frames", host.Version11)
}

func FuzzFrames(f *testing.F) {
	for _, sample := range samples {
		f.Add(frameOf(sample.content))
	}
	for _, request := range sampleRequests() {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, notices, _ := readFrame(body)
		for _, n := range notices {
			if c, err := readContent(n.kind, n.body); err == nil && c.kind() != n.kind {
				t.Errorf("kind %d reads as %T", n.kind, c)
			}
		}
		var answer []byte
		new(Homecoming).serve(string(body), func(b []byte) { answer = b })
		if len(answer) == 0 || answer[0] != refused {
			t.Errorf("a node with no epoch answers %q", answer)
		}
	})
}
