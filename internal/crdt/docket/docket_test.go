package docket

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

const testBudget = 32 << 10

func smallPool() *spill.Pool { return spill.NewPool(memfs.New(1), "scratch", testBudget) }

func (d *Docket) take(seq, rank int) *Txn {
	t := d.EditTxn(d.Enter(clock.Dot{Writer: clock.WriterID(1 + seq%3), Seq: clock.Seq(seq)}).Ref)
	t.IsTaken, t.Rank = true, int64(rank)
	return new(*t)
}

func TestANodeFillsItsRoom(t *testing.T) {
	if size := unsafe.Sizeof(node{}); size != nodeBytes {
		t.Errorf("it takes %d bytes", size)
	}
}

// checkedTree is a tree, and the lanes that each of its records should be in. Four records share each order.
type checkedTree struct {
	*Docket
	tree Ref
	want map[Ref]lanes
}

func placeOf(record Ref) place {
	return place{int64(record / 4), func(other Ref) int { return int(other) - int(record) }}
}

func (c checkedTree) churn(t *testing.T, dice *rand.Rand, upto int) {
	for step := range 2000 {
		record, in := Ref(1+dice.IntN(upto)), lanes(1)<<min(dice.IntN(40), 2)&lanes(dice.IntN(8)|3)
		if step%2 == 0 { // most come near the end
			record = Ref(upto + step/2 + dice.IntN(9))
		}
		c.Pause()
		c.put(c.tree, placeOf(record), record, in)
		c.want[record] = in

		from, among := Ref(1+dice.IntN(upto+1100)), lanes(1)<<dice.IntN(3)
		var got, want [3]Ref
		for i, it := range []*item{c.before(c.tree, placeOf(from), among), c.after(c.tree, placeOf(from), among)} {
			if it != nil {
				got[i] = it.record
			}
		}
		for other := from - 1; other > 0 && want[0] == 0; other-- {
			if c.want[other]&among != 0 {
				want[0] = other
			}
		}
		for other := from + 1; int(other) < upto+1100 && want[1] == 0; other++ {
			if c.want[other]&among != 0 {
				want[1] = other
			}
		}
		if _, has := c.want[from]; has {
			want[2] = from
		}
		if got[2] = c.find(c.tree, placeOf(from)); got != want {
			t.Errorf("before, after and at %d in lane %d are %v; want %v", from, among, got, want)
			return
		}
	}
}

func TestTreesAndTheirForksGoTheirOwnWaysWithinOneBudget(t *testing.T) {
	pool := smallPool()
	first := checkedTree{Docket: New(pool), want: map[Ref]lanes{}}
	first.tree = add(first.Docket, &first.present, tree{})
	for round := range 6 {
		second := checkedTree{first.Fork(), first.tree, maps.Clone(first.want)}
		var both sync.WaitGroup
		for i, c := range []checkedTree{first, second} {
			both.Go(func() { c.churn(t, rand.New(rand.NewPCG(uint64(round), uint64(i))), 1+1000*round) })
		}
		both.Wait()
		first.Close()
		first = second
	}
	if memory, disk := pool.Size(); memory > testBudget || disk == 0 || first.Err() != nil {
		t.Errorf("%d bytes take %d of memory and %d of disk (%v)", first.Bytes(), memory, disk, first.Err())
	}
	first.Close()
	if memory, disk := pool.Size(); memory+disk != 0 {
		t.Errorf("once closed, they take %d bytes of memory and %d of disk", memory, disk)
	}
}

func TestARecordOfAnySizeReadsBackAndAForkKeepsItsOwn(t *testing.T) {
	d := New(smallPool())
	defer d.Close()
	const count = 1200
	for n := range count {
		d.Pause()
		d.SetRecord(d.take(n, 0).Ref, strings.Repeat("a", n))
	}
	fork := d.Fork()
	defer fork.Close()
	for txn := range fork.All() {
		fork.SetRecord(txn.Ref, strings.Repeat("b", count-int(txn.ID.Seq)))
	}
	for n := range count {
		txn := d.take(n, 0)
		if d.Text(txn.Record) != strings.Repeat("a", n) || fork.Text(fork.Txn(txn.Ref).Record) != strings.Repeat("b", count-n) {
			t.Fatalf("the record of %d bytes has changed", n)
		}
	}
}

func TestAQueueThatOutgrowsItsMemoryKeepsItsOrder(t *testing.T) {
	d, dice := New(smallPool()), rand.New(rand.NewPCG(1, 0))
	defer d.Close()
	var all []*Txn
	for seq := range 3000 {
		all = append(all, d.take(seq, dice.IntN(1000)-500))
	}
	want := map[Ref]Turn{}
	add := func(count int) {
		for range count {
			txn := all[dice.IntN(len(all))]
			d.Due.Add(txn)
			want[txn.Ref] = txn.Turn()
		}
	}
	add(3000)
	if d.Due.bundles == 0 {
		t.Fatal("none was put away")
	}
	steps := 0
	for next := range d.Due.Drain() {
		first := slices.MinFunc(slices.Collect(maps.Values(want)), Turn.Compare)
		if at, isDue := want[next]; !isDue || at != first {
			t.Fatalf("%v came out before %v", d.Txn(next).Turn(), first)
		}
		delete(want, next)
		if steps++; steps%100 == 0 && steps < 2000 {
			add(dice.IntN(2) * dice.IntN(400))
			var soonest []Turn
			for txn := range d.Due.Soonest(100) {
				soonest = append(soonest, d.Txn(txn).Turn())
			}
			soonest = slices.Compact(soonest)
			if !slices.Equal(soonest, slices.SortedFunc(maps.Values(want), Turn.Compare)[:len(soonest)]) {
				t.Fatal("the soonest are others")
			}
		}
	}
	if len(want) > 0 {
		t.Errorf("%d never came out", len(want))
	}
}

// A verdict can queue an earlier turn, so a replay may go back while a change is being passed on.
func TestAChangeIsPassedOnThoughEarlierTurnsArePlayedAgain(t *testing.T) {
	d := New(new(spill.Pool))
	defer d.Close()
	key := d.AddKey("k")
	var txns []*Txn
	play := func(i int, holds, contended, stood bool) {
		part, _ := d.SetPart(txns[i].Ref, 0, key, "")
		d.Reseat(part, Place{Line: key, Holds: holds}, &Move{Txn: txns[i].Ref, At: txns[i].Turn(), Contended: contended, Contends: true, Stood: stood, Stands: true})
	}
	for i := range 5 {
		txns = append(txns, d.take(i, i))
		play(i, false, false, false)
	}
	play(2, true, true, false)
	play(0, true, true, true)
	play(1, true, true, true)
	play(2, true, true, true)
	play(3, false, true, true) // it holds nothing, so the last can still see the change
	if !slices.Contains(slices.Collect(d.Due.Drain()), txns[4].Ref) {
		t.Error("the last contender keeps a verdict that took no account of the change")
	}
}

// garblingDisk spoils all that is read back.
type garblingDisk struct{ vfs.FS }

type garbledFile struct{ vfs.File }

func (d garblingDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return garbledFile{f}, err
}

func (f garbledFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(b, at)
	b[0]++
	return n, err
}

func TestADocketThatHasLostAFileSaysSoAndIsEmpty(t *testing.T) {
	d := New(spill.NewPool(garblingDisk{memfs.New(1)}, "scratch", testBudget))
	defer d.Close()
	for seq := range 3000 {
		d.Pause()
		txn, key := d.take(seq, seq), d.AddKey(strings.Repeat("k", seq%700))
		part, _ := d.SetPart(txn.Ref, 0, key, "holding")
		d.AddNotice(d.LifeOf(key, txn.ID), "notice", false, false)
		d.Reseat(part, Place{Line: d.Field(key, "f"), Holds: true}, &Move{Txn: txn.Ref, At: txn.Turn(), Contends: true, Stands: true})
	}
	if left := slices.Collect(d.All()); !errors.Is(d.Err(), spill.ErrLost) || len(left) > 0 {
		t.Errorf("it has %d transactions, and the error %v", len(left), d.Err())
	}
}

// A saved docket is read back as it lay in memory, by whichever program starts next.
func TestTheLayoutChangesWithTheRecords(t *testing.T) {
	var shapes strings.Builder
	var describe func(reflect.Type)
	describe = func(of reflect.Type) {
		if fmt.Fprint(&shapes, of.Kind(), of.Size()); of.Kind() == reflect.Array {
			describe(of.Elem())
		}
		for i := 0; of.Kind() == reflect.Struct && i < of.NumField(); i++ {
			shapes.WriteString(of.Field(i).Name)
			describe(of.Field(i).Type)
		}
	}
	for _, record := range []any{roots{}, Txn{}, Part{}, writer{}, line{}, Life{}, Batch{}, link{}, node{}, bucket{}, listNode{}} {
		describe(reflect.TypeOf(record))
	}
	if got := crc32.ChecksumIEEE([]byte(shapes.String())); got != map[int]uint32{1: 0xcae13242}[layout] {
		t.Errorf("the records have changed, so raise the layout from %d, and give it the checksum %#x here", layout, got)
	}
}
