package homecoming

import (
	"reflect"
	"slices"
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
	samples       = []sample{
		{"offer", &offer{"kiel", false, 1900, bundle.Offer{Rows: 260_000, Keys: []string{"crane/1", "crane/9"}}}},
		{"call", &call{sampleCall, bundle.Shards{"crane/5"}, sampleFolders, false, clock.Vector{4: 70}, nil, false}},
		{"handed", &handed{sampleCall, 5, sampleBundles[0], sampleBundles[1:], true, "kiel", 3000}},
		{"draft", &draft{sampleCall, paxos.ValueID{3}, sampleBundles}},
		{"pulse", &pulse{sampleCall, false, epoch.ID{Number: 8, Hash: epoch.Hash{2}}}},
	}
	// These are said only about a parent in format 11.
	newSamples = []sample{
		{"early call", &call{sampleCall, bundle.Shards{"crane/5"}, sampleFolders, false, clock.Vector{4: 70}, [][]int{{0, 1}, {1, 0}}, true}},
		{"ability", &ability{"oslo", 8, 1_875_000, 20, paxos.ValueID{3}}},
	}
)

type sample struct {
	name string
	content
}

func frameOf(c content) []byte {
	n := notice{slot: slot{c.kind(), 0xabc}, serial: 3, body: string(c.append(nil))}
	return n.append(startFrame(sampleParent))
}

func sampleRequests() [][]byte {
	h := Homecoming{facts: Facts{Parent: sampleParent}}
	return [][]byte{
		h.keepRequest("slice", sampleFolders),
		h.lendRequest(bundle.Keys{From: "crane/5"}, sampleBundles),
		h.questionRequest(askQuestion, paxos.ValueID{3}, 1, []byte("question")),
		h.questionRequest(askEarly, paxos.ValueID{3}, 1, []byte("question")),
		h.questionRequest(askDisks, paxos.ValueID{3}, 1, nil),
		h.postRequest(&notice{slot: slot{kindHanded, 0xabc}, serial: 3, body: string(samples[2].append(nil))}),
		h.collectRequest(paxos.ValueID{3}, 1),
	}
}

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(t *testing.T, frames *golden.File, version host.Version) {
		if requests := []string{"keep", "lend", "question", "early", "disks", "post"}; version == host.Version11 {
			addFrames(t, frames, samples, requests[:3])
		} else {
			addFrames(t, frames, slices.Concat(samples, newSamples), requests)
		}
	})
}

func addFrames(t *testing.T, frames *golden.File, samples []sample, requests []string) {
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
	for i, name := range requests {
		frames.Add(name, sampleRequests()[i])
	}
}

func FuzzFrames(f *testing.F) {
	for _, sample := range slices.Concat(samples, newSamples) {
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
