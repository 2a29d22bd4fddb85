package spill

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

const testBudget = 64 << 10

// checkedMap is a map, and what it should hold.
type checkedMap struct {
	*Map
	want map[string]string
}

func (m checkedMap) churn(dice *rand.Rand, steps int) {
	for range steps {
		key := fmt.Sprintf("%c%04d", 'a'+dice.IntN(3), dice.IntN(3000))
		switch roll := dice.IntN(1000); {
		case roll < 300:
			m.Delete(key)
			delete(m.want, key)
		default:
			size := dice.IntN(150)
			if roll == 999 {
				size = 3 * pageBytes
			}
			m.want[key] = strings.Repeat(key[4:], size)
			m.Set(key, m.want[key])
		}
	}
}

func (m checkedMap) check(t *testing.T) {
	t.Helper()
	var up, down []string
	for _, prefix := range []string{"a", "b", "c"} {
		for rest, value, ok := m.After(prefix, ""); ok; rest, value, ok = m.After(prefix, rest) {
			if got, _ := m.Get(prefix + rest); got != value || value != m.want[prefix+rest] {
				t.Errorf("%s%s has the wrong value", prefix, rest)
			}
			up = append(up, prefix+rest)
		}
	}
	for _, prefix := range []string{"c", "b", "a"} {
		for rest, _, ok := m.Before(prefix, "z"); ok; rest, _, ok = m.Before(prefix, rest) {
			down = append(down, prefix+rest)
		}
	}
	slices.Reverse(down)
	if want := slices.Sorted(maps.Keys(m.want)); !slices.Equal(up, want) || !slices.Equal(down, want) || m.Err() != nil {
		t.Errorf("found %d keys going up and %d going down, of %d: %v", len(up), len(down), len(want), m.Err())
	}
}

func TestCopiesGoTheirOwnWaysWithinOneBudget(t *testing.T) {
	pool := NewPool(memfs.New(1), "scratch", testBudget)
	first := checkedMap{pool.NewMap(), map[string]string{}}
	for round := range uint64(4) {
		second := checkedMap{first.Copy(), maps.Clone(first.want)}
		var both sync.WaitGroup
		for i, m := range []checkedMap{first, second} {
			both.Go(func() { m.churn(rand.New(rand.NewPCG(round, uint64(i))), 3000) })
		}
		both.Wait()
		first.check(t)
		second.check(t)
		first.Close()
		first = second
	}
	held := 0
	for key, value := range first.want {
		held += len(key) + len(value)
	}
	if memory, disk := pool.Size(); memory > testBudget || disk < held-testBudget || disk > 8*held {
		t.Errorf("%d bytes take %d of memory and %d of disk", held, memory, disk)
	}
	for key := range first.want {
		first.Delete(key)
	}
	if memory, disk := pool.Size(); memory+disk != 0 {
		t.Errorf("an empty map takes %d bytes of memory and %d of disk", memory, disk)
	}
}

// badDisk refuses writes, or garbles reads.
type badDisk struct {
	vfs.FS
	full, garbles bool
}

type badFile struct {
	vfs.File
	disk *badDisk
}

func (d *badDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return badFile{f, d}, err
}

func (f badFile) Write(b []byte) (int, error) {
	if f.disk.full {
		n, _ := f.File.Write(b[:len(b)/2])
		return n, errors.New("no room")
	}
	return f.File.Write(b)
}

func (f badFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(b, at)
	if f.disk.garbles {
		b[len(b)-1]++
	}
	return n, err
}

func TestAFullDiskCostsOnlyMemory(t *testing.T) {
	disk, dice := &badDisk{FS: memfs.New(1)}, rand.New(rand.NewPCG(1, 1))
	pool := NewPool(disk, "scratch", testBudget)
	m := checkedMap{pool.NewMap(), map[string]string{}}
	for _, disk.full = range []bool{false, true, false} {
		m.churn(dice, 3000)
		m.check(t)
	}
	if memory, _ := pool.Size(); memory > testBudget {
		t.Errorf("%d bytes are still in memory, now that the disk has room", memory)
	}
}

func TestAGarbledLeafIsNeverBelieved(t *testing.T) {
	disk := &badDisk{FS: memfs.New(1)}
	m := checkedMap{NewPool(disk, "scratch", testBudget).NewMap(), map[string]string{}}
	m.churn(rand.New(rand.NewPCG(1, 1)), 3000)
	disk.garbles = true
	for key, want := range m.want {
		if got, _ := m.Get(key); got != want && m.Err() == nil {
			t.Fatalf("%s has the wrong value, and there is no error", key)
		}
	}
	m.Set("aa", "b")
	if _, _, found := m.After("a", ""); found || m.Err() == nil {
		t.Errorf("the map has items, or no error: %v", m.Err())
	}
}

func TestAMapInAHurryLeavesTheDiskToOthers(t *testing.T) {
	pool := NewPool(memfs.New(1), "scratch", testBudget)
	m := pool.NewMap()
	m.Hurry()
	fillTo := func(bytes int) (memory, disk int) {
		for i := 0; memory < bytes && disk == 0; i++ {
			m.Set(fmt.Sprint(bytes, i), strings.Repeat("x", 100))
			memory, disk = pool.Size()
		}
		return memory, disk
	}
	if _, disk := fillTo(testBudget * 5 / 4); disk > 0 {
		t.Error("it wrote a file as soon as the pool was over its budget")
	}
	if memory, disk := fillTo(2 * testBudget); disk == 0 {
		t.Errorf("with nobody else to write files, it took %d bytes of memory", memory)
	}
}

// slowDisk lets other goroutines run in the middle of each call, refuses some writes, and counts the open files.
type slowDisk struct {
	vfs.FS
	open, writes atomic.Int64
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) Create(name string) (vfs.File, error) {
	runtime.Gosched()
	d.open.Add(1)
	f, err := d.FS.Create(name)
	return slowFile{f, d}, err
}

func (f slowFile) Write(b []byte) (int, error) {
	if runtime.Gosched(); f.disk.writes.Add(1)%50 == 0 {
		return 0, errors.New("no room")
	}
	return f.File.Write(b)
}

func (f slowFile) ReadAt(b []byte, at int64) (int, error) {
	runtime.Gosched()
	return f.File.ReadAt(b, at)
}

func (f slowFile) Close() error {
	runtime.Gosched()
	f.disk.open.Add(-1)
	return f.File.Close()
}

func TestManyCopiesChangeWhileTheDiskIsCalled(t *testing.T) {
	disk := &slowDisk{FS: memfs.New(1)}
	pool := NewPool(disk, "scratch", testBudget/4)
	first := checkedMap{pool.NewMap(), map[string]string{}}
	first.churn(rand.New(rand.NewPCG(1, 1)), 1000)
	var all sync.WaitGroup
	for i := range uint64(6) {
		m := checkedMap{first.Copy(), maps.Clone(first.want)}
		all.Go(func() {
			for round := range uint64(4) {
				earlier := m.Map
				if m.Map = m.Copy(); i == 0 {
					m.Hurry()
				}
				m.churn(rand.New(rand.NewPCG(round, i)), 150)
				earlier.Close()
			}
			m.check(t)
			m.Close()
		})
	}
	first.Close()
	all.Wait()
	pool.Tidy()
	if memory, size := pool.Size(); memory+size != 0 || disk.open.Load() > 1 { // one may have been started in vain
		t.Errorf("closed maps take %d bytes of memory, and %d of disk in %d files", memory, size, disk.open.Load())
	}
}
