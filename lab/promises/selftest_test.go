package main

import (
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// judgeKept judges a kept record, so the outcome depends on the judge alone. README.md says how to make another.
func judgeKept(t *testing.T, name string) *judge {
	t.Helper()
	file, err := os.Open("testdata/" + name + ".jsonl.zst")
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
		t.Errorf("with no flaw planted: %s: %s", b.rule, b.example())
	}
	return sound
}

func requireCaught(t *testing.T, record string, flaws []flaw) {
	for i, outcome := range tryFlaws(judgeKept(t, record), flaws) {
		if outcome != caught {
			t.Errorf("%s: P%d, %s", outcome, flaws[i].promise, flaws[i].about)
		}
	}
}

func TestTheJudgeCatchesEachFlawInAZone(t *testing.T) { requireCaught(t, "zones", zoneFlaws) }

func TestTheJudgeCatchesEachFlaw(t *testing.T) {
	sound := judgeKept(t, "sample")
	all := slices.Concat(flaws, rarerFlaws)
	for i, outcome := range tryFlaws(sound, all) {
		if outcome == missed || outcome == noPlace && i < len(flaws) {
			t.Errorf("%s: P%d, %s", outcome, all[i].promise, all[i].about)
		}
	}
}

func TestTheJudgeCatchesEachSubtlerFlaw(t *testing.T) { requireCaught(t, "sample", subtlerFlaws) }

func TestTheJudgeCatchesEachFlawOfADisk(t *testing.T) { requireCaught(t, "mishaps", diskFlaws) }
