package snapshot

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// pairsToJoin is how often two phrases must meet in order to become one.
	pairsToJoin = 5
	// matchCostBytes is what finding one phrase costs, in the pacer's terms.
	matchCostBytes = 32
	// Larger values would crowd the rest out of the sample.
	maxSampledBytes = 4 << 10
)

// noteBirths adds to the sample the values that a document was created with in
// this epoch, in the form that they take in a delta. It looks at what the fold
// keeps: what it was given may differ from node to node in values since replaced.
func (f *folder) noteBirths(d *document) {
	for i := 0; i < len(d.entries) && len(f.sample) < f.layout.SampleBytes; i++ {
		if e := &d.entries[i]; d.ages[i].value == f.child.Number && e.Kind == crdt.Value && e.Dot() == e.Life && e.Far == 0 {
			f.sample = wire.AppendString(f.sample, e.Value[:min(len(e.Value), maxSampledBytes)])
		}
	}
}

// learnPhrases makes a list for the manifest, with every single byte in it. It
// must give the same on every node.
//
// It reads the sample as the longest phrases known so far, and makes one phrase
// of any two that keep meeting. Many are soon outgrown, and are then dropped.
func learnPhrases(sample string, pace *pacer) ([]string, error) {
	phrases := make([]string, 256)
	for c := range phrases {
		phrases[c] = string([]byte{byte(c)})
	}
	book := newPhrasebook(phrases)
	meetings := make(map[uint64]uint8, len(sample)/8)
	for rest, previous := sample, int32(noPhrase); rest != ""; {
		phrase, size := book.match(rest)
		if previous != noPhrase && len(book.phrases[previous])+size <= maxPhraseBytes && len(book.phrases) < maxPhrases {
			pair := uint64(previous)<<32 | uint64(phrase)
			if meetings[pair]++; meetings[pair] == pairsToJoin {
				phrase = book.add(book.phrases[previous] + rest[:size])
			}
		}
		rest, previous = rest[size:], phrase
		if err := pace.spend(matchCostBytes); err != nil {
			return nil, err
		}
	}
	return book.rank(sample, pace)
}

// rank lists the phrases that the sample needs, those used most first.
func (b *phrasebook) rank(sample string, pace *pacer) ([]string, error) {
	uses := make([]int, len(b.phrases))
	for sample != "" {
		phrase, size := b.match(sample)
		uses[phrase]++
		sample = sample[size:]
		if err := pace.spend(matchCostBytes); err != nil {
			return nil, err
		}
	}
	var kept []int
	for i, phrase := range b.phrases {
		if uses[i] > 1 || len(phrase) == 1 {
			kept = append(kept, i)
		}
	}
	slices.SortFunc(kept, func(i, j int) int { return cmp.Or(cmp.Compare(uses[j], uses[i]), cmp.Compare(i, j)) })
	phrases := make([]string, len(kept))
	for n, i := range kept {
		phrases[n] = b.phrases[i]
	}
	return phrases, nil
}
