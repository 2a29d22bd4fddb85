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

// One node may have had every change, and another a run without the deleted values.
func TestPhrasesOweNothingToDeletedValues(t *testing.T) {
	w, shelf := newWorld(1, 0), must(OpenShelf(memfs.New(1), "snapshots", proseOptions))
	w.edit(1, false, "first", crdt.Put, `{"a":1}`, false)
	first := must(w.endEpoch().fold(t, shelf, nil))
	for i := range 500 {
		key := fmt.Sprint("key", i)
		if w.edit(1, false, key, crdt.Put, fmt.Sprintf(`{"text":"number %d of the five hundred"}`, i), false); i%2 == 0 {
			w.edit(1, false, key, crdt.Delete, "", false)
		}
	}
	s := w.endEpoch()
	whole := must(s.fold(t, shelf, first)).Manifest()
	for key, entries := range s.changes {
		s.changes[key] = crdt.Prune(entries)
	}
	if pruned := must(s.fold(t, shelf, first)).Manifest(); pruned.ID() != whole.ID() || len(whole.Phrases) == 0 {
		t.Errorf("the folds are %s with %d phrases, and %s with %d", whole.ID(), len(whole.Phrases), pruned.ID(), len(pruned.Phrases))
	}
}

// prose writes documents whose long values are made of a few words.
func (w *world) prose(prefix string, docs int, words ...string) {
	for i := range docs {
		var text strings.Builder
		for range 60 {
			text.WriteString(words[w.IntN(len(words))])
		}
		w.edit(1, false, fmt.Sprint(prefix, i), crdt.Put, `{"text":"`+text.String()+`"}`, false)
	}
}

var proseOptions = Options{Layout: Layout{ColdBytes: 2000, BlockDocs: 8, RangeBlocks: 2, RangeBytes: 8000, SampleBytes: 4000}}

func TestValuesStoredAsPhrasesOutliveChangesToTheirNeighbours(t *testing.T) {
	w, shelf := newWorld(1, 0), must(OpenShelf(memfs.New(1), "snapshots", proseOptions))
	w.prose("a", 100, "harbour ", "container ", "manifest ")
	snap := must(w.endEpoch().fold(t, shelf, nil))
	_, base := diskWith(t, 2, snap)
	for _, words := range [][]string{{"harbour ", "manifest "}, {"QUAY/", "BOLLARD/", "DERRICK/"}} {
		before := len(snap.manifest.Phrases)
		w.prose(fmt.Sprint("a", 1+w.IntN(9), "/"), 30, words...)
		for range 20 {
			w.edit(1, false, fmt.Sprint("a", w.IntN(100)), crdt.Delete, "", false)
		}
		snap = must(w.endEpoch().fold(t, shelf, snap))
		w.last.expect(t, snap)
		if grew := len(snap.manifest.Phrases) > before; before == 0 || grew != (len(words) == 3) {
			t.Fatalf("%q took the list from %d phrases to %d", words, before, len(snap.manifest.Phrases))
		}
	}
	built := must(fetch(t, base.shelf, snap, base))
	_, copied := diskWith(t, 3, built)
	w.last.expect(t, built)
	w.last.expect(t, copied)
}

// Two candidates for one epoch have most ranges in common, and different phrases.
func TestALosingCandidatesPhrasesAreNotMixedUp(t *testing.T) {
	var candidates []*Snapshot
	var last step
	for _, words := range [][]string{{"harbour ", "crane "}, {"crane ", "container ", "harbour "}} {
		w := newWorld(1, 0)
		w.prose("z", 100, "harbour ", "crane ")
		w.prose("a", 20, words...)
		last = w.endEpoch()
		candidates = append(candidates, must(last.fold(t, must(OpenShelf(memfs.New(1), "snapshots", proseOptions)), nil)))
	}
	_, loser := diskWith(t, 1, candidates[0])
	last.expect(t, must(fetch(t, loser.shelf, candidates[1], loser)))

	shelf := memShelf(memfs.New(1))
	b := must(shelf.Build(t.Context(), candidates[0].Manifest(), nil))
	must(fill(t, b, candidates[0], b.Missing()))
	b.Close()
	last.expect(t, must(fetch(t, shelf, candidates[1], nil)))
}
