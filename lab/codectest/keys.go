package codectest

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Keys stands for a snapshot's keys, and must be in order. Its epoch is in format 8.
type Keys []string

// Find returns a key's place.
func (k Keys) Find(key string) (place int, found bool) { return slices.BinarySearch(k, key) }

// At returns the key at a place.
func (k Keys) At(place int) (key []byte, found bool) {
	if place < 0 || place >= len(k) {
		return nil, false
	}
	return []byte(k[place]), true
}

// Phrase is the only one that the epoch has learnt.
const Phrase = "said to contain general cargo, shipped on board in apparent good order"

// Compress knows only [Phrase].
func (Keys) Compress(text []byte) []byte {
	return []byte(strings.NewReplacer(Phrase, "~p", "~", "~~").Replace(string(text)))
}

// Decompress is the inverse of [Keys.Compress].
func (Keys) Decompress(packed []byte, _ int) ([]byte, error) {
	return []byte(strings.NewReplacer("~p", Phrase, "~~", "~").Replace(string(packed))), nil
}

// ID names no real epoch.
func (Keys) ID() epoch.ID { return epoch.ID{Number: 1} }

// Format is that of a swarm which cannot yet read runs in place.
func (Keys) Format() epoch.Format { return epoch.Format8 }

// Writers returns the first 600 of [Writer].
func (Keys) Writers() []clock.WriterID {
	writers := make([]clock.WriterID, 600)
	for i := range writers {
		writers[i] = Writer(i)
	}
	return writers
}

// NewKeys is [Keys] in the newest format.
type NewKeys struct{ Keys }

// Format is that of a swarm which reads runs in place.
func (NewKeys) Format() epoch.Format { return epoch.Format9 }
