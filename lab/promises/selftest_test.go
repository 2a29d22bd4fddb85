package main

import (
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// The record is a kept one, so the outcome depends on the judge alone. README.md says how to make another.
func TestTheJudgeCatchesEachFlaw(t *testing.T) {
	file, err := os.Open("testdata/sample.jsonl.zst")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	record, err := zstd.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	defer record.Close()
	sound := newJudge(readEvents(record)).judge()
	for _, b := range sound.breaches {
		t.Errorf("with no flaw planted: %s: %s", b.rule, b.example)
	}
	all := slices.Concat(flaws, rarerFlaws)
	for i, outcome := range tryFlaws(sound, all) {
		if outcome == missed || outcome == noPlace && i < len(flaws) {
			t.Errorf("%s: P%d, %s", outcome, all[i].promise, all[i].about)
		}
	}
}
