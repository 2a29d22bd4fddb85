package view

import (
	"context"
	"encoding/json"
	"iter"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// SegmentMark and a prefix of all its records' keys stand for a key in the description of a segment of history. No key can start with it.
const SegmentMark = "\xfe"

// ErasedPrefix and a key are the document that has an [Erasure] of that key's history in each member.
const ErasedPrefix = crdt.SystemPrefix + "erased/"

// Erasure takes a key's records up to a time in Unix milliseconds, and those of some changes whose clocks were ahead. It takes none that was made in sight of it.
type Erasure struct {
	Time               int64
	Ahead              clock.Vector `json:",omitempty"`
	Node, Token, Actor string       `json:",omitempty"`
}

// Erasures returns a key's.
func (v *View) Erasures(key string) ([]Erasure, error) {
	entries, err := v.Entries(ErasedPrefix + key)
	if len(entries) == 0 {
		return nil, err
	}
	return erasuresIn(crdt.Resolve(entries, v).JSON()), err
}

func erasuresIn(doc []byte) (all []Erasure) {
	for _, text := range gjson.ParseBytes(doc).ForEach {
		var e Erasure
		if json.Unmarshal([]byte(text.Str), &e) == nil {
			all = append(all, e)
		}
	}
	return all
}

// LastErasure is the time of the latest of some, or zero.
func LastErasure(some []Erasure) int64 {
	if len(some) == 0 {
		return 0
	}
	return slices.MaxFunc(some, func(a, b Erasure) int { return int(a.Time - b.Time) }).Time
}

// Erased is one key's erasures.
type Erased struct {
	Key      string
	Erasures []Erasure
}

// AllErased visits every key that has any.
func (v *View) AllErased(ctx context.Context) iter.Seq2[Erased, error] {
	return func(yield func(Erased, error) bool) {
		for d, err := range v.SystemDocs(ctx, ErasedPrefix) {
			if !yield(Erased{d.Name, erasuresIn(d.Doc)}, err) {
				return
			}
		}
	}
}

// Examine shows all of a key's state, which is valid only during the call.
func (v *View) Examine(key string, look func(*crdt.State)) error {
	_, err := withState(v, key, toExamine, func(_ *record, s *crdt.State) (struct{}, error) {
		look(s)
		return struct{}{}, nil
	})
	return err
}
