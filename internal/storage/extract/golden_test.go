package extract

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

type sample struct {
	name  string
	bytes []byte
}

func samples() []sample {
	id, keys := epoch.ID{Number: 7, Hash: epoch.Hash{1}}, keysOf(must(share.New(in, in)))
	e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: "\x00status", Kind: crdt.Value, Writer: 9, Seq: 42, Time: 1000, Value: `"held"`}
	n := news{spans: []crdt.Span{{Writer: 9, From: 40, To: 43, Rows: string(crdt.AppendRow(nil, "in/1", &e))}}, restates: true, told: view.Told{
		Rulings:   []view.Ruling{{Txn: clock.Dot{Writer: 9, Seq: 30}, Verdict: crdt.Falls, Shortened: true}, {Txn: clock.Dot{Writer: 9, Seq: 32}, Delayed: true}},
		Takeovers: []clock.Dot{{Writer: 9, Seq: 30}}, Indexes: "{}",
	}}
	var piece pieceWriter
	piece.add(&amendment{key: "in/1", follows: true, previous: "in/0", reshaped: true, entries: []crdt.Entry{{Incarnation: e.Incarnation}, e}, kept: []bool{true, false}})
	layout := snapshot.Layout{InlineBytes: 32, ColdBytes: 1, BlockDocs: 1, BlockBytes: 1, RangeBlocks: 1, RangeBytes: 1, SampleBytes: 1}
	outline := &snapshot.Manifest{Format: epoch.Format8, Number: 7, Cut: clock.Vector{9: 20}, Layout: layout, Extract: &snapshot.Extract{Of: id.Hash, Keys: keys.Encode()}}
	begin, _ := appendOutline([]byte{partBegin}, outline, pastCuts{})
	l := must(newLayer(memfs.New(1), 1, outline.Cut, Sizes{}))
	l.extract = id
	must(l.add(&n))
	p := position{epoch: id, extracted: keys, sound: true, cuts: pastCutsOf("cuts"), told: clock.Vector{9: 40}, own: clock.Vector{5: 2}, drafts: []draftEnd{{id, "in/1"}}}
	full := p
	full.isFull, full.isLean, full.courses, full.expected = true, true, heldCourses{9: 2}, clock.Vector{7: 3}
	full.stage = stage{id, true, "in/1", clock.Vector{9: 42}, clock.Vector{9: 43}}
	cuts := new(crdt.Cuts).Then(clock.Vector{9: 15}, nil).Then(outline.Cut, nil)
	met := meeting{outline.Cut, map[clock.WriterID]string{9: "oslo"}, cuts.Courses()}
	rows := append([]byte{partRows, keepsLayer}, piece.finish("in/1")...)
	return []sample{
		{"position", p.encode()}, {"news", must(n.encode())}, {"begin", begin}, {"piece", piece.finish("in/1")}, {"head", l.encodeHead(3)},
		{"live news", must(n.encodeLive(new(stream.Encoder)))}, {"full position", full.encode()}, {"meeting and rows", met.before(rows)},
		{"a head's writers", appendWriters(nil, acquaintance{meeting: met}.writers(2))},
	}
}

func TestGoldenExtracts(t *testing.T) {
	var file golden.File
	for _, s := range samples() {
		file.Add(s.name, s.bytes)
	}
	file.Check(t, "extracts")
}

func FuzzParts(f *testing.F) {
	for _, s := range samples() {
		f.Add(string(s.bytes))
	}
	f.Fuzz(func(t *testing.T, part string) {
		if met, rest, err := splitMeeting(part); err == nil {
			part, _ = rest, acquaintance{meeting: newMeeting()}.add(met) // it must not panic
		}
		if strings.HasPrefix(part, string(rune(partRows))) {
			_ = (&staging{disk: memfs.New(1)}).add(epoch.ID{Number: 1}, part)
		}
		readWriters(wire.NewReader(part))
		if p, err := decodePosition(part); err == nil {
			must(decodePosition(string(p.encode())))
		}
		if n, err := decodeLive(new(stream.Decoder), part); err == nil {
			if told, _ := n.after(&n.told); len(told.Rulings) != len(n.told.Rulings) {
				t.Errorf("%d rulings became %d when they were told again", len(n.told.Rulings), len(told.Rulings))
			}
		}
		_, _ = readOutline(wire.NewReader(part[min(1, len(part)):]), "") // it must not panic
		piece, err := openPiece(part)
		for a := new(amendment); err == nil && a != nil; a, err = piece.next() {
			a.applyTo(a.entries)
		}
	})
}
