package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestShardsHaveEqualLoadsAndEndWithRangesThatAreNear(t *testing.T) {
	offer := Offer{Rows: 1000}
	for i := range 100 {
		offer.Keys = append(offer.Keys, fmt.Sprintf("%02d", i))
	}
	parent := &snapshot.Manifest{Ranges: []snapshot.Range{{Last: "27"}, {Last: "62"}, {Last: "99"}}}
	if got, want := Divide([]Offer{offer}, parent, 4), (Shards{"27\x00", "50", "75"}); !slices.Equal(got, want) {
		t.Errorf("the shards start at %q; want %q", got, want)
	}
	if got := Divide([]Offer{{Rows: 9, Keys: []string{"hot", "hot"}}, {}}, parent, 4); len(got) > 1 {
		t.Errorf("one key was divided at %q", got)
	}
}

// The first shard has the same keys in both. But the delete is a common row only in the second, so only that has it there.
func TestASliceOfAnotherSealingDoesNotStandIn(t *testing.T) {
	e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Kind: crdt.End, Writer: 1, Seq: 2}
	runs := []crdt.Span{{Writer: 1, From: 1, To: 2, Rows: string(crdt.AppendRow(nil, "z", &e))}}
	earlier, earlierErr := Seal(t.Context(), runs, Shards{"m"}, 0)
	drafted, draftedErr := Seal(t.Context(), runs, Shards{"m", "t"}, 1)
	in, err := Open(memfs.New(1), "slices", func() uint64 { return 1 })
	if err := errors.Join(earlierErr, draftedErr, err, in.Keep(earlier.Slices[0])); err != nil {
		t.Fatal(err)
	}
	keys, wanted := Keys{To: "m"}, []ID{drafted.ID}
	if in.Has(keys, drafted.ID) || len(in.Lend(keys, wanted)) > 0 {
		t.Error("the earlier slice passes for the drafted one")
	}
	if err := in.Keep(drafted.Slices[0]); err != nil {
		t.Fatal(err)
	}
	if c, err := in.Changes(keys, drafted.After, drafted.Upto, wanted); err != nil || len(c.pieces) != 1 || c.pieces[0].common == "" {
		t.Errorf("the shard would fold %+v (%v)", c, err)
	}
}

// The checksum is made to fit, so that the rest is reached.
func FuzzSlice(f *testing.F) {
	e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Kind: crdt.End, Writer: 1, Seq: 2}
	b, err := Seal(f.Context(), []crdt.Span{{Writer: 1, From: 1, To: 2, Rows: string(crdt.AppendRow(nil, "a", &e))}}, Shards{"m"}, 0)
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(b.Slices[0][:len(b.Slices[0])-checksumBytes]))
	f.Fuzz(func(t *testing.T, body []byte) {
		s, _ := Read(string(binary.BigEndian.AppendUint64(slices.Clip(body), xxh3.Hash(body))))
		c, last := Changes{keys: s.Keys, pieces: s.pieces}, ""
		for doc, err := range c.Docs(func(func(crdt.Doc, error) bool) {}) {
			if err == nil && (doc.Key <= last || doc.Key < s.Keys.From || s.Keys.endBefore(doc.Key)) {
				t.Fatalf("a slice of %q gave %q after %q", s.Keys, doc.Key, last)
			}
			last = doc.Key
		}
	})
}
