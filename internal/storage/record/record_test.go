package record

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func sample(key string, seq clock.Seq, before, after string) Record {
	return Record{
		Key: key, Place: Place{1_800_000_000_000, clock.Dot{Writer: 9, Seq: seq}}, Last: seq + 2, KeepMillis: 3_600_000, Follows: 5,
		Node: "ada", Via: "oslo", Token: "clerk", Actor: "mate", Op: "patch", Before: []byte(before), After: []byte(after),
	}
}

func segmentOf(t testing.TB, records ...Record) *bytes.Buffer {
	var list []byte
	for _, r := range records {
		list = r.Append(list)
	}
	entries, _ := ReadEntries(string(list), nil)
	slices.SortFunc(entries, Entry.Compare)
	var out bytes.Buffer
	if err := WriteSegment(&out, func(yield func(Entry, error) bool) {
		for i := 0; i < len(entries) && yield(entries[i], nil); {
			i++
		}
	}); err != nil {
		t.Fatal(err)
	}
	return &out
}

func TestGoldenRecords(t *testing.T) {
	r := sample("m/7", 41, `{"kg":20,"seal":"A"}`, `{"kg":25,"seal":"A"}`)
	spool, _ := OpenSpool(memfs.New(1))
	spool.Add(Batch{Writes{9, 43, 43}, 1, string(r.Append(nil))})
	spool.Vouch(1_700_000_000_000, map[string]int64{"00000000000000ab": 0}, clock.Vector{8: 3})
	var file golden.File
	file.Add("record", r.Append(nil))
	file.Add("author", (&Author{Site: "ada", Token: "clerk", Actor: "mate"}).Append(nil))
	file.Add("spool", spool.encode())
	file.Add("segment", segmentOf(t, r).Bytes())
	file.Check(t, "records")
}

func FuzzARecordComesBack(f *testing.F) {
	for _, docs := range [][2]string{{"", "{}"}, {"{}", ""}, {`{"a":1}`, `{"a":11}`}, {"aaa", "aa"}, {"abab", "ab"}, {"x", "x"}} {
		f.Add("m/\x00", docs[0], docs[1])
	}
	f.Fuzz(func(t *testing.T, key, before, after string) {
		r := sample(key, 41, before, after)
		entries, err := ReadEntries(string(r.Append(nil)), nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := entries[0].Decode(); err != nil || !reflect.DeepEqual(got, r) {
			t.Errorf("%+v came back as %+v: %v", r, got, err)
		}
		_, _ = Entry{before, after}.Decode() // which must not panic
		_ = new(Spool).decode([]byte(after))
	})
}

func FuzzSegment(f *testing.F) {
	f.Add(segmentOf(f, sample("a", 1, "", "{}"), sample("b", 2, "{}", "")).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := NewCursor(bytes.NewReader(b)); err == nil {
			for e, err := range c.From("") {
				if err == nil && len(e.Position) > len(b)*64 {
					t.Errorf("%d bytes have a position of %d", len(b), len(e.Position))
				}
			}
		}
	})
}

type countedReads struct {
	*bytes.Reader
	bytes int
}

func (c *countedReads) ReadAt(p []byte, at int64) (int, error) {
	c.bytes += len(p)
	return c.Reader.ReadAt(p, at)
}

func TestASearchReadsLittleOfASegment(t *testing.T) {
	var records []Record
	for i := range 100_000 {
		records = append(records, sample(fmt.Sprint("m/", i%20_000), clock.Seq(i), "", fmt.Sprintf(`{"n":%d}`, i)))
	}
	in := &countedReads{Reader: bytes.NewReader(segmentOf(t, append(records, records[:10]...)...).Bytes())}
	c, err := NewCursor(in)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"m/7", "m/8", "m/12345"} {
		found := 0
		for e, err := range c.From(StartOf(key)) {
			if err != nil || e.Key() != key {
				break
			}
			found++
		}
		if found != 5 {
			t.Errorf("%s has %d records", key, found)
		}
	}
	if in.bytes > int(in.Size())/20 {
		t.Errorf("it read %d bytes of %d", in.bytes, in.Size())
	}
}

func TestAReplayLeavesOutWhatWasSealed(t *testing.T) {
	disk := memfs.New(1)
	logged := []Batch{{Writes{9, 1, 1}, 1, "sealed"}, {Writes{9, 2, 2}, 1, "saved"}, {Writes{9, 3, 3}, 1, "logged"}}
	spool, _ := OpenSpool(disk)
	spool.Add(logged[:2]...)
	spool.Sealed(1, nil)
	for range 2 { // a start saves before it deletes the log, and may stop in between
		if err := spool.Save(nil); err != nil {
			t.Fatal(err)
		}
		spool, _ = OpenSpool(disk)
		if spool.Replay(logged); !slices.Equal(spool.Batches(), logged[1:]) {
			t.Fatalf("the spool has %v", spool.Batches())
		}
	}
}
