package snapshot

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// A range has about one new document here, so no compressor could find in it the
// sentences that they all share.
func TestPhrasesShrinkNewDocuments(t *testing.T) {
	deltaBytes := func(sampleBytes int) int {
		opts := Options{Layout: Layout{BlockDocs: 1, RangeBlocks: 1, RangeBytes: 100, SampleBytes: sampleBytes}}
		w, shelf := newWorld(1, 0), must(OpenShelf(memfs.New(1), "snapshots", opts))
		var sentences [8]string
		for i := range sentences {
			sentences[i] = fmt.Sprintf("%x %x %x. ", w.Uint64(), w.Uint64(), w.Uint64())
		}
		w.edit(1, false, "first", crdt.Put, `{"a":1}`, false)
		first := must(w.endEpoch().fold(t, shelf, nil))
		for i := range 300 {
			var text string
			for _, n := range w.Perm(len(sentences)) {
				text += sentences[n]
			}
			w.edit(1, false, fmt.Sprint("key", i), crdt.Put, `{"text":"`+text+`"}`, false)
		}
		s := w.endEpoch()
		second := must(s.fold(t, shelf, first))

		_, base := diskWith(t, 2, first)
		b := must(base.shelf.Build(t.Context(), second.Manifest(), base))
		defer b.Close()
		bytes := must(fill(t, b, second, b.Missing()))
		s.expect(t, must(b.Finish(t.Context())))
		return bytes + len(second.Manifest().Encode())
	}
	if with, without := deltaBytes(100_000), deltaBytes(maxSize); with > without*3/4 {
		t.Errorf("the deltas and manifest take %d bytes with phrases, and %d without", with, without)
	}
}

// One node may be given a document that was created and deleted within the epoch,
// and another only the deletion. They must agree, and list nothing of it.
func TestPhrasesIgnoreWhatTheFoldDrops(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	first := must(w.endEpoch().fold(t, shelf, nil))
	for _, key := range []string{"gone", "kept"} {
		w.edit(1, false, key, crdt.Put, `{"text":"`+strings.Repeat(key, tiny.Layout.SampleBytes)+`"}`, false)
	}
	w.edit(1, false, "gone", crdt.Delete, "", false)
	phrases := strings.Join(must(w.endEpoch().fold(t, shelf, first)).Manifest().Phrases, " ")
	if strings.Contains(phrases, "gone") || !strings.Contains(phrases, "kept") {
		t.Errorf("the phrases are %q", phrases)
	}
}

func FuzzPhrases(f *testing.F) {
	sample := strings.Repeat("the tide comes in, the tide goes out. ", 50)
	stored, _ := newPhrasebook(must(learnPhrases(sample, nil))).compress(nil, sample)
	f.Add(sample, "the tide is \x00\xff out", uint16(0))
	f.Add(sample, string(stored[1:]), uint16(len(sample)))
	f.Fuzz(func(t *testing.T, sample, text string, size uint16) {
		phrases := must(learnPhrases(sample, nil))
		table := newPhraseTable(phrases)
		var room []byte
		if raw, err := table.expand(&room, text, int(size)); err == nil && len(raw) != int(size) {
			t.Fatalf("got %d bytes, want %d", len(raw), size)
		}
		stored, ok := newPhrasebook(phrases).compress(nil, text)
		if raw, err := table.expand(&room, string(stored[1:]), len(text)); !ok || err != nil || raw != text {
			t.Fatalf("%q came back as %q, %v", text, raw, err)
		}
	})
}

// One node may have had every change, and another a run without the deleted values.
func TestPhrasesOweNothingToDeletedValues(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	w.edit(1, false, "first", crdt.Put, `{"a":1}`, false)
	first := must(w.endEpoch().fold(t, shelf, nil))
	for i := range 100 {
		key := fmt.Sprint("key", i)
		if w.edit(1, false, key, crdt.Put, fmt.Sprintf(`{"text":"number %d of a hundred"}`, i), false); i%2 == 0 {
			w.edit(1, false, key, crdt.Delete, "", false)
		}
	}
	s := w.endEpoch()
	whole := must(s.fold(t, shelf, first)).Manifest()
	for key, entries := range s.changes {
		s.changes[key] = crdt.Prune(entries, s.cut)
	}
	if pruned := must(s.fold(t, shelf, first)).Manifest(); pruned.ID() != whole.ID() || len(whole.Phrases) == 0 {
		t.Errorf("the folds are %s with %d phrases, and %s with %d", whole.ID(), len(whole.Phrases), pruned.ID(), len(pruned.Phrases))
	}
}
