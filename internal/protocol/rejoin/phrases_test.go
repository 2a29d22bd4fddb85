package rejoin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// wordyHistory has text from which its first epoch learns phrases.
func wordyHistory(language string) *history {
	s := shape{ranges: 10, docsPerRange: 100, valueBytes: 400, changeEvery: 1000}
	for i := range 500 {
		s.words = append(s.words, fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, language, i))))
	}
	return newHistory(s, 3)
}

func TestAFetchLeavesOutThePhrasesThatItHas(t *testing.T) {
	w := newWorld(t, wordyHistory("norse"), simnet.Config{Path: slow})
	whole := len(w.holder(3).base.Manifest().Encode())
	d := w.add(1)
	d.get(3)
	w.await(3, d)
	if got := d.node.Received.Total(); got > int64(whole/2) || d.Stats().BadPieces > 0 {
		t.Errorf("received %d bytes and %d bad pieces; the whole manifest has %d", got, d.Stats().BadPieces, whole)
	}

	// What it passes on is whole again.
	w.listed = []string{d.node.Addr}
	empty := w.add(0)
	empty.get(3)
	w.await(3, empty)
}

func TestASourceIsNotBlamedForTheFetchersOwnPhrases(t *testing.T) {
	w := newWorld(t, wordyHistory("norse"), simnet.Config{Path: slow})
	holder, target := w.holder(3), w.ids[3]
	w.history = wordyHistory("dutch")
	d, foreign := w.add(1), errors.New("another swarm's")
	d.Fetch(target, d.base, func(*snapshot.Manifest) error { return foreign }, d.done)
	w.until("the manifest", func() bool { return d.finished != 0 })
	if blamed := d.transfer.Suspects.BackedOff(holder.node.Name); !errors.Is(d.err, foreign) || blamed {
		t.Errorf("got %v; the source was blamed: %t", d.err, blamed)
	}
}
