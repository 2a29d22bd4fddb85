package overlay

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// threeTables returns the clock at the end of each.
func threeTables(t *testing.T) (*rig, []clock.Vector) {
	r := newRig(t, 2)
	r.writers = 3
	var ends []clock.Vector
	for range 3 {
		r.fill(1)
		ends = append(ends, r.now.Clone())
	}
	return r, ends
}

const middleTable = "overlay/00000002.table"

func TestEveryFlippedByteIsCaughtAndTruncated(t *testing.T) {
	r, _ := threeTables(t)
	file, err := vfs.ReadAll(r.fs, middleTable)
	must(t, err)
	for at := range uint64(len(file)) {
		r, ends := threeTables(t)
		r.apply()
		must(t, r.fs.FlipBit(middleTable, 8*at+at%8))
		if err := r.o.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) || !r.o.Damaged() {
			t.Fatalf("byte %d: Verify says %v", at, err)
		}
		if must(t, r.o.Truncate()); r.o.Damaged() {
			t.Fatal("still damaged")
		}
		if at%50 == 0 {
			r.now = ends[0]
			r.check()
			r.fs.Crash()
			if got := r.open(); got.Damaged || got.LogPos != r.flushed {
				t.Fatalf("recovered %+v, want log position %d", got, r.flushed)
			}
			r.fill(2)
			r.check()
			r.expectClean()
		}
	}
}

func TestNoReadGetsPastADamagedBlock(t *testing.T) {
	for name, read := range map[string]func(*rig, *View) error{
		"Get": func(_ *rig, v *View) error { _, err := v.Get("a"); return err },
		"Docs": func(_ *rig, v *View) (err error) {
			for _, err = range v.Docs(t.Context(), "") {
			}
			return err
		},
		"Runs": func(_ *rig, v *View) error {
			_, err := v.Runs(t.Context(), inWriterOrder(clock.Vector{1: 0, 2: 0}))
			return err
		},
		"Merge": func(r *rig, _ *View) error {
			r.fill(3)
			return r.o.Merge(t.Context())
		},
	} {
		r, _ := threeTables(t)
		must(t, r.fs.FlipBit(middleTable, 80))
		if err := read(r, r.o.View()); !errors.Is(err, vfs.ErrDamaged) || !r.o.Damaged() {
			t.Errorf("%s: error %v, Damaged %t", name, err, r.o.Damaged())
		}
	}
}

func TestOpenKeepsTheGoodPrefix(t *testing.T) {
	for name, c := range map[string]struct {
		harm      func(*memfs.FS) error
		listIsBad bool
	}{
		"missing table": {harm: func(fs *memfs.FS) error { return fs.Remove(middleTable) }},
		"empty table":   {harm: func(fs *memfs.FS) error { _, err := fs.Create(middleTable); return err }},
		"wrong table":   {harm: func(fs *memfs.FS) error { return fs.Rename("overlay/00000003.table", middleTable) }},
		"missing list":  {func(fs *memfs.FS) error { return fs.Remove("overlay/tables") }, true},
		"damaged list":  {func(fs *memfs.FS) error { return fs.FlipBit("overlay/tables", 20) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, ends := threeTables(t)
			must(t, c.harm(r.fs))
			want := Recovered{LogPos: r.flushed, Floor: ends[2]}
			if r.now = ends[0]; c.listIsBad {
				want, r.now, r.flushed = Recovered{}, clock.Vector{}, 0
			}
			for range 2 { // the news must survive a crash
				if got := r.open(); !got.Damaged || got.LogPos != want.LogPos || !slices.Equal(got.Floor.Dots(), want.Floor.Dots()) {
					t.Fatalf("recovered %+v, want damage and %+v", got, want)
				}
				r.check()
				r.fs.Crash()
			}
			r.open()
			r.fill(1)
			r.expectClean()
			r.recover()
			r.check()
		})
	}
}

// The other node's table repeats changes that the first table has. Merging the two would drop some.
func TestOpenRefusesAnotherNodesTableOfTheSameNumber(t *testing.T) {
	fill := func(ends ...clock.Seq) *memfs.FS {
		r, h := newRig(t, 1), newHistory(1)
		for _, end := range ends {
			must(t, r.o.Apply([]crdt.Span{h.span(1, r.o.clock.seq(1), end)}))
			r.o.Freeze(1)
			_, err := r.o.Flush(t.Context())
			must(t, err)
		}
		return r.fs
	}
	ours, theirs := fill(7, 9), fill(3, 5)
	table, err := vfs.ReadAll(theirs, middleTable)
	must(t, err)
	ours.Replace(middleTable, table)
	o, got, err := Open(ours, "overlay", clock.Vector{}, tiny)
	must(t, err)
	defer o.Close()
	if tables := o.Stats().Tables; !got.Damaged || tables != 1 {
		t.Fatalf("recovered %+v, with %d tables", got, tables)
	}
}

func TestOpenWithAnOlderCutIsDamage(t *testing.T) {
	r, ends := threeTables(t)
	r.advance(ends[0])
	must(t, r.o.Merge(t.Context()))
	r.cut, r.now = clock.Vector{}, clock.Vector{}
	if got := r.open(); !got.Damaged || !got.Floor.Includes(ends[2]) {
		t.Fatalf("recovered %+v", got)
	}
	r.check()
}

func TestVerifyRewritesADamagedList(t *testing.T) {
	r, _ := threeTables(t)
	must(t, r.fs.FlipBit("overlay/tables", 20))
	must(t, r.o.Verify(t.Context()))
	r.recover()
	r.check()
}

func FuzzApply(f *testing.F) {
	f.Add(newHistory(1).span(1, 0, 9).Rows)
	f.Fuzz(func(t *testing.T, rows string) {
		o := openEmpty(t, tiny)
		if o.Apply([]crdt.Span{{Writer: 1, To: 9, Rows: rows}}) != nil {
			return
		}
		o.Freeze(1)
		_, err := o.Flush(t.Context())
		must(t, errors.Join(err, o.Verify(t.Context())))
	})
}

func FuzzList(f *testing.F) {
	f.Add(list{logPos: 3, clock: clock.Vector{1: 2}, tables: []uint64{4, 5}, checksums: []uint32{6, 7}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, err := decodeList(b); err == nil {
			again, err := decodeList(l.encode())
			if err != nil || !slices.Equal(again.encode(), l.encode()) {
				t.Errorf("%+v became %+v, %v", l, again, err)
			}
		}
	})
}

// The table is given right checksums, or the fuzzer would never get past them.
func FuzzTable(f *testing.F) {
	e := crdt.Entry{Writer: 1, Seq: 1}
	entry := crdt.AppendEntry(nil, &e)
	f.Add(append([]byte{1, 'k', byte(len(entry))}, entry...), "\x02\x01\x00\x00\x00\x00\x00")
	f.Fuzz(func(t *testing.T, block []byte, index string) {
		_, _ = decodeIndex(index, 1, 0)

		fs := memfs.New(1)
		file, err := fs.Create("t")
		must(t, err)
		w := tableWriter{file: file, block: block, refs: []byte{0}}
		w.prints = binary.LittleEndian.AppendUint16(nil, uint16(xxh3.HashString("k")))
		if len(block) == 0 {
			w.refs = nil
		}
		must(t, w.finish(1, nil))
		table, err := (&catalog{fs: fs}).openTable("t", 1)
		must(t, err)
		err = table.get(new(getter), "k", &window{})
		for _, scanErr := range scan(t.Context(), []excerpt{{table: table}}, nil, "") {
			err = errors.Join(err, scanErr)
		}
		if (err != nil) != table.damaged.Load() {
			t.Errorf("error %v, but damaged is %t", err, table.damaged.Load())
		}
	})
}

func TestAnotherKindOfFileInATablesPlaceIsDamageAndNoOtherVersion(t *testing.T) {
	for number, want := range map[byte]error{2: vfs.ErrVersion, 9: vfs.ErrDamaged} {
		fs, index := memfs.New(1), []byte{keepingVersion + 1, number}
		file, err := fs.Create("t")
		must(t, err)
		_, err = file.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(index, uint32(len(index))), vfs.Checksum(index)))
		must(t, errors.Join(err, file.Close()))
		if _, err := (&catalog{fs: fs}).openTable("t", 2); !errors.Is(err, want) {
			t.Errorf("table 2, whose index begins %v: %v", index, err)
		}
	}
}
