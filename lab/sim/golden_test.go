package sim

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/golden"
)

// TestGoldenFolds pins the rules of the merge, by what they fold. Two builds that differ here
// would give one epoch two hashes, so they must not claim one format.
func TestGoldenFolds(t *testing.T) {
	var file golden.File
	saved, _ := filepath.Glob("testdata/tales/*.txt") // the pattern is valid
	for _, path := range saved {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		steps, err := parseTale(string(text))
		if err != nil {
			t.Fatal(err)
		}
		file.AddLine("%s, %s", filepath.Base(path), hashFolds([]tale{steps}, snapshot.NewestFormat))
	}

	// Some changes to the rules show in only one tale of a thousand.
	const groups, each = 20, 50
	var samples [groups]string
	var workers sync.WaitGroup
	for group := range uint64(groups) {
		workers.Go(func() {
			var drawn []tale
			for i := range uint64(each) {
				steps, _ := drawTale(group*each+i, i%2 == 0, false) // TestTales judges them
				drawn = append(drawn, steps)
			}
			samples[group] = hashFolds(drawn, snapshot.NewestFormat)
		})
	}
	workers.Wait()
	for group, sample := range samples {
		file.AddLine("drawn from seed %d, %s", group*each, sample)
	}
	file.CheckFormat(t, "folds", snapshot.NewestFormat)
}

// keptSample is some tales as they were when a format was released.
type keptSample struct {
	Name  string
	Tales [][]keptStep
}

type keptStep struct {
	Verb           verb
	At, Other, Nth int
	Edits          []api.Edit
	Entry          string
	Skew           time.Duration
}

func TestGoldenFoldsOfFormat8(t *testing.T) { checkReleasedFolds(t, epoch.Format8) }

func TestGoldenFoldsOfFormat9(t *testing.T) { checkReleasedFolds(t, epoch.Format9) }

// checkReleasedFolds plays a format's own copy of the tales, which outlasts changes to how they are drawn.
func checkReleasedFolds(t *testing.T, format epoch.Format) {
	packed, err := os.ReadFile(fmt.Sprintf("testdata/tales-of-format-%d.json.zst", format))
	if err != nil {
		t.Fatal(err)
	}
	var samples []keptSample
	text, err := zstd.DecodeTo(nil, packed)
	if err := errors.Join(err, json.Unmarshal(text, &samples)); err != nil {
		t.Fatal(err)
	}
	hashes := make([]string, len(samples))
	var workers sync.WaitGroup
	for i, sample := range samples {
		workers.Go(func() {
			tales := make([]tale, len(sample.Tales))
			for n, steps := range sample.Tales {
				for _, s := range steps {
					tales[n] = append(tales[n], step{verb: s.Verb, at: s.At, other: s.Other, nth: s.Nth, edits: s.Edits, entry: s.Entry, skew: s.Skew})
				}
			}
			_, hashes[i], _ = strings.Cut(hashFolds(tales, format), ": ")
		})
	}
	workers.Wait()
	var file golden.File
	for i, sample := range samples {
		file.AddLine("%s: %s", sample.Name, hashes[i])
	}
	file.CheckFormat(t, "folds", format)
}

// hashFolds ends a sample's name with a hash of the steps, so that a change to a tale, or to how
// tales are drawn, can be told from a change of the rules.
func hashFolds(tales []tale, format epoch.Format) string {
	told, folded := sha256.New(), sha256.New()
	for _, steps := range tales {
		fmt.Fprintln(told, steps)
		steps.writeFolds(folded, format)
	}
	return fmt.Sprintf("steps %x: %x", told.Sum(nil)[:4], folded.Sum(nil)[:12])
}

// writeFolds plays the tale to its conclusion, and writes the entries of every epoch.
func (steps tale) writeFolds(w io.Writer, format epoch.Format) {
	t := newTeller(0)
	t.model.epochs[0].Format = format
	// Other tests say whether it breaks a rule.
	for _, s := range steps {
		_ = t.play(s)
	}
	_ = t.conclude()
	for _, e := range t.model.epochs {
		for _, key := range slices.Sorted(maps.Keys(e.docs)) {
			for i := range e.docs[key] {
				fmt.Fprintf(w, "%d %q\n", e.Number, crdt.AppendRow(nil, key, &e.docs[key][i]))
			}
		}
	}
}
