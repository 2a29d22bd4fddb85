package segment

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample has many blocks, and one key whose values fill several.
func sample() (c Content) {
	c.Owner = "oslo"
	for i := range 6000 {
		key := fmt.Sprintf("crane/%04d", min(i, max(2000, i-2000)))
		change := clock.Dot{Writer: clock.WriterID(7 + i%2), Seq: clock.Seq(i * 7919 % 6007)}
		c.Values = append(c.Values, Value{Key: key, Field: "/n", Value: fmt.Sprint(i * i), Change: change, Time: int64(i * i % 9973), By: "bergen", Keep: time.Hour})
	}
	return c
}

func TestEveryValueIsFoundByItsKeyAndInOrder(t *testing.T) {
	c := sample()
	f, err := Open(memfs.New(1), "oslo")
	must(t, err)
	s, err := f.Put(c.Encode(), false)
	must(t, err)
	if all, err := s.All(); err != nil || !slices.Equal(all, c.Values) {
		t.Fatalf("it has %d of %d values, or others: %v", len(all), len(c.Values), err)
	}
	for _, key := range []string{"", "crane/0000", "crane/1999", "crane/2000", "crane/2000x", "crane/3999", "z"} {
		want := slices.DeleteFunc(slices.Clone(c.Values), func(v Value) bool { return v.Key != key })
		if got, err := s.Of(key); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q has %d values, want %d: %v", key, len(got), len(want), err)
		}
		first := slices.IndexFunc(c.Values, func(v Value) bool { return v.Key >= key })
		if got, err := s.From(key).Peek(); err != nil || (got == nil) != (first < 0) || got != nil && *got != c.Values[first] {
			t.Errorf("from %q comes %v: %v", key, got, err)
		}
	}
}

func TestTwoFilesThatAreDamagedInDifferentPagesMendEachOther(t *testing.T) {
	disk, blob := memfs.New(1), sample().Encode()
	f, _ := Open(disk, "oslo")
	s, err := f.Put(blob, false)
	must(t, err)
	must(t, errors.Join(disk.Zero(fileOf(s.ID), 100, 200), disk.SpoilSector(fileOf(s.ID)+mirrorSuffix, 9000)))
	if err := Inspect(disk); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("inspecting gives %v", err)
	}
	f, err = Open(disk, "oslo")
	must(t, err)
	if got, err := f.Get(s.ID).Of("crane/0001"); len(got) != 1 {
		t.Errorf("before they are mended, a key has %v: %v", got, err)
	}
	must(t, f.Check(s.ID))
	must(t, Inspect(disk))
}

func TestAFailureAtAnyStepLeavesNothingThatLooksLikeDamage(t *testing.T) {
	blob := sample().Encode()
	for step, done := 1, false; !done; step++ {
		for seed := range uint64(8) {
			disk := memfs.New(seed)
			f, _ := Open(disk, "oslo")
			disk.FailAt(step)
			s, err := f.Put(blob, false)
			stored := err == nil
			if stored && seed%2 == 0 {
				stored, done = false, f.Remove(s.ID) == nil
			}
			disk.Heal()
			disk.Crash()
			if f, err = Open(disk, "oslo"); err != nil || f.Damage() != nil || stored && f.Get(s.ID) == nil {
				t.Fatalf("after step %d: %v, %v", step, err, f.Damage())
			}
		}
	}
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	disk, blob := memfs.New(1), sample().Encode()
	blob[0]++
	must(t, errors.Join(disk.MkdirAll(Dir), vfs.Replace(disk, fileOf(IDOf(blob)), blob)))
	if _, err := Open(disk, "oslo"); !errors.Is(err, vfs.ErrVersion) {
		t.Errorf("opening gives %v", err)
	}
}

func TestPlacesSortAsTheirKeys(t *testing.T) {
	var places []Place
	for _, key := range []string{"a", "a\x00", "a\x00\x01", "a\x01", "b"} {
		places = append(places, (&Value{Key: key}).Place(), After(key))
		if got := After(key).Key(); got != key {
			t.Errorf("%q comes back as %q", key, got)
		}
	}
	if !slices.IsSorted(places) {
		t.Errorf("they are %q", places)
	}
}

func TestGoldenSegment(t *testing.T) {
	v := Value{Key: "crane\x00/1", Field: "/ship", Value: `{"name": "Ada"}`, Change: clock.Dot{Writer: 7, Seq: 3}, Time: 1_800_000_000_000, By: "oslo", Node: "narvik", Details: "d", Keep: time.Hour}
	// An operator may have noted an id, which spells out the place, under the release before.
	if !strings.HasSuffix(string(v.Place()), "\x00\x01\xebp\x80\x94\x82\x93ak\xe8Q9\x8aY\x9fz\x1f") {
		t.Errorf("its place is %q", v.Place())
	}
	var file golden.File
	file.AddLine("serial %x", v.Serial())
	file.Add("block", encodeBlock([]Value{v, v}))
	file.Add("head", Content{Owner: "bergen", Salt: 9, Tombstones: []Tombstone{{v.Serial(), time.Hour}}}.Encode())
	file.Check(t, "segment")
}

func FuzzParse(f *testing.F) {
	f.Add(Content{Values: sample().Values[:3], Tombstones: []Tombstone{{1, time.Hour}}}.Encode())
	f.Fuzz(func(t *testing.T, blob []byte) {
		s, err := Parse(blob)
		if err == nil {
			_, err = s.All()
		}
		if err != nil && !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, vfs.ErrVersion) {
			t.Errorf("bad bytes give %v", err)
		}
	})
}

func TestACheckThatComesAfterARemovalLeavesNothingInDoubt(t *testing.T) {
	f, _ := Open(memfs.New(1), "oslo")
	s, err := f.Put(sample().Encode(), false)
	must(t, err)
	f.Doubt(s.ID)
	must(t, errors.Join(f.Remove(s.ID), f.Check(s.ID)))
	if all, _ := f.List(); len(all) > 0 {
		t.Errorf("the folder still lists %v", all)
	}
}
