package overlay

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

type countedDisk struct {
	vfs.FS
	reads int
}

type countedFile struct {
	vfs.File
	disk *countedDisk
}

func (d *countedDisk) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return countedFile{file, d}, err
}

func (f countedFile) ReadAt(b []byte, at int64) (int, error) {
	f.disk.reads++
	return f.File.ReadAt(b, at)
}

func TestAKeyThatKeptRunsShareIsReadWithoutOpeningThem(t *testing.T) {
	const writers, hot = 24, 700
	keys := make(keyList, 2000)
	for i := range keys {
		keys[i] = fmt.Sprintf("lot-%04d", i)
	}
	disk := &countedDisk{FS: memfs.New(1)}
	o, _, err := Open(disk, "overlay", nil, Options{Epochs: oneEpoch{keys}})
	must(t, err)
	defer o.Close()
	o.SetEpoch(epoch.ID{})
	plain, _, err := Open(memfs.New(1), "overlay", nil, Options{})
	must(t, err)
	defer plain.Close()

	var runs []Run
	cut := clock.Vector{}
	for depot := range writers {
		span := editsOf(benchWriter(depot), keys, hot, 400)
		must(t, plain.Apply([]crdt.Span{span}))
		part, rest := inplace.Pack(span, keys)
		runs = append(runs, Run{Span: rest, InPlace: part, Next: func() (string, error) { return "", nil }})
		cut[span.Writer] = span.To * clock.Seq(depot%3) / 2
	}
	in, err := o.Ingest(t.Context(), runs, func(crdt.Doc) {})
	must(t, err)
	must(t, (Ingestions{in}).Commit(func() error { return Ingestions{in}.Apply(nil) }))
	in.Close()

	for _, covered := range []clock.Vector{nil, cut} { // the cut has none, half or all of a run
		o.Advance(covered)
		plain.Advance(covered)
		v, model := o.View(), plain.View()
		var reads []int
		for _, key := range keys {
			before := disk.reads
			got, err := v.Get(key)
			must(t, err)
			reads = append(reads, disk.reads-before)
			if want, err := model.Get(key); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s is\n%+v\nand not\n%+v (%v)", key, got, want, err)
			}
		}
		if most := slices.Max(reads); reads[hot] > 0 || most == 0 || most >= writers/sharedOneIn {
			t.Errorf("the key that is in every run took %d reads of the disk, and another took %d", reads[hot], most)
		}
		v.Close()
		model.Close()
	}
}
