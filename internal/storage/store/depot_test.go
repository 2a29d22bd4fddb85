package store_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// depot is a store, with the chores that its owner would run.
type depot struct {
	*store.Store
	t    *testing.T
	disk *memfs.FS
	cfg  store.Config
}

var founder = clock.Dot{Writer: 1, Seq: 1}

const peer clock.WriterID = 99

// newDepot starts with the empty documents a and b.
func newDepot(t *testing.T, seed uint64, adjust ...func(*store.Config)) *depot {
	d := &depot{t: t, disk: memfs.New(seed)}
	d.cfg = plainConfig(d.disk, founder.Writer)
	d.cfg.Overlay = overlay.Options{MergeTables: 2}
	for _, f := range adjust {
		f(&d.cfg)
	}
	entries, err := crdt.Import([]byte(`{}`), founder, 1)
	noError(t, err)
	_, err = store.Init(t.Context(), d.cfg, epoch.Hash{1}, func(yield func(crdt.Doc, error) bool) {
		_ = yield(crdt.Doc{Key: "a", Entries: entries}, nil) && yield(crdt.Doc{Key: "b", Entries: entries}, nil)
	}, founder)
	noError(t, err)
	d.open()
	return d
}

func (d *depot) open() {
	d.t.Helper()
	var err error
	d.cfg.Writer++
	d.Store, err = store.Open(d.t.Context(), d.cfg)
	noError(d.t, err)
}

func (d *depot) crash() {
	d.t.Helper()
	d.disk.Crash()
	d.open()
}

// move adds one to both documents, as a batch. Sent again, it has no effect.
func (d *depot) move(id any) (store.Receipt, error) {
	one := []byte(`{"n":1}`)
	return d.Write([]api.Edit{{Op: api.Increment, Key: "a", Doc: one}, {Op: api.Increment, Key: "b", Doc: one}}, fmt.Sprint(id))
}

func (d *depot) mustMove(id any) {
	d.t.Helper()
	_, err := d.move(id)
	noError(d.t, err)
}

// hear applies the peer's nth change, which creates a document of its own.
func (d *depot) hear(n int) error {
	by := crdt.Author{Dot: clock.Dot{Writer: peer, Seq: clock.Seq(n)}, Time: 1}
	edit, _ := crdt.ParseEdit(crdt.Put, []byte(`{"n":1}`))
	made, _ := crdt.NewChange(false).Edit("", crdt.Resolve(nil, crdt.Committed(clock.Vector{})), edit, by)
	var rows []byte
	for i := range made {
		rows = crdt.AppendRow(rows, fmt.Sprint("peer/", n), &made[i])
	}
	return d.Apply([]crdt.Span{{Writer: peer, From: by.Seq - 1, To: by.Seq, Rows: string(rows)}})
}

// compact folds all that is held, and swaps to it.
func (d *depot) compact() error { return d.compactBy(epoch.Plan{}) }

// compactBy fills in the plan's cut and its voters.
func (d *depot) compactBy(plan epoch.Plan) error {
	defer d.Pin()()
	parent, m := d.Epoch()
	plan.Cut, plan.Voters = d.Clock(), m.Voters
	id, err := d.Fold(d.t.Context(), parent, plan)
	if err != nil {
		return err
	}
	snap, err := d.Shelf().Open(id)
	if err != nil {
		return err
	}
	if err := d.Adopt(snap); err != nil {
		snap.Close()
		return err
	}
	d.Swap(snap)
	return d.Shelf().Keep(func(held epoch.ID) bool { return held == id })
}

func count(v *view.View, key string) (int, error) {
	var fields struct{ N int }
	doc, err := v.Get(key)
	if err == nil && doc.Doc != nil {
		err = json.Unmarshal(doc.Doc, &fields)
	}
	return fields.N, err
}

// moves is how many have taken effect. It fails if one shows in part.
func (d *depot) moves() int {
	d.t.Helper()
	v, err := d.RawView()
	if err != nil {
		d.t.Error(err)
		return 0
	}
	defer v.Close()
	a, errA := count(v, "a")
	b, errB := count(v, "b")
	if a != b || errA != nil || errB != nil {
		d.t.Errorf("a is %d (%v), but b is %d (%v)", a, errA, b, errB)
	}
	return a
}

func (d *depot) wantMoves(want int) {
	d.t.Helper()
	if got := d.moves(); got != want {
		d.t.Fatalf("%d moves show; want %d", got, want)
	}
}

// rot flips a bit in the newest file that has the part in its name.
func (d *depot) rot(part string, bit uint64) {
	d.t.Helper()
	noError(d.t, d.disk.FlipBit(d.lastFile(part), bit))
}

func (d *depot) lastFile(part string) (name string) {
	for _, file := range d.disk.Files() {
		if strings.Contains(file, part) {
			name = file
		}
	}
	return name
}
