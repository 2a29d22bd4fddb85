package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	listName    = "tables"
	listVersion = 1
	tableSuffix = ".table"
)

// list is the durable record of which tables make up the overlay. Replacing it
// is the one step that commits a flush, a merge or a truncation.
type list struct {
	logPos uint64
	clock  clock.Vector // the cut and all the tables
	tables []uint64     // oldest first
	// checksums are those of the tables' indexes. They tell a table from another node's of the same number.
	checksums []uint32
}

// listOf describes the layers that have tables.
func listOf(logPos uint64, cut clock.Vector, layers []layer) list {
	tables := numbers(layers)
	l := list{logPos: logPos, clock: reach(layers[:len(tables)]), tables: tables}
	l.clock.Merge(cut)
	for i := range tables {
		l.checksums = append(l.checksums, layers[i].table.checksum)
	}
	return l
}

func (l list) encode() []byte {
	b := l.clock.Append(wire.AppendUvarint(nil, l.logPos))
	b = wire.AppendUvarint(b, uint64(len(l.tables)))
	for i, n := range l.tables {
		b = wire.AppendUvarint(wire.AppendUvarint(b, n), uint64(l.checksums[i]))
	}
	return b
}

func decodeList(b []byte) (list, error) {
	r := wire.NewReader(string(b))
	l := list{logPos: r.Uvarint(), clock: clock.ReadVector(r)}
	for range r.Count(2) {
		l.tables = append(l.tables, r.Uvarint())
		l.checksums = append(l.checksums, uint32(r.Uvarint()))
	}
	if r.Done() != nil {
		return list{}, fmt.Errorf("list of tables: %w", vfs.ErrDamaged)
	}
	return l, nil
}

// catalog owns the overlay's folder.
type catalog struct {
	fs  vfs.FS
	dir string
	// See kept.go.
	epochs Epochs
	epoch  atomic.Pointer[epoch.ID]

	// mu is held from working out a new list until the version that matches it
	// is installed, so that lists and versions change in the same order.
	mu      sync.Mutex
	saved   list
	exists  bool     // some list is on disk, even a damaged one
	last    uint64   // the highest table number that was ever in use
	garbage []uint64 // tables to delete, once no durable list can name them
	// toSetAhead and ahead are the tables that damage has cut off: see [aheadSuffix].
	toSetAhead []uint64
	ahead      atomic.Pointer[[]aheadTable]
}

func (c *catalog) tableName(number uint64) string { return c.fileName(number, tableSuffix) }

func (c *catalog) fileName(number uint64, suffix string) string {
	return path.Join(c.dir, fmt.Sprintf("%08d%s", number, suffix))
}

func (c *catalog) readList() (list, error) {
	b, err := vfs.Load(c.fs, path.Join(c.dir, listName), listVersion)
	if err != nil {
		return list{}, err
	}
	return decodeList(b)
}

// load opens the listed tables, as far as they are intact and follow the cut.
func (c *catalog) load(cut clock.Vector) ([]layer, sifts, Recovered, error) {
	found, err := c.survey()
	if err != nil {
		return nil, sifts{}, Recovered{}, fmt.Errorf("open overlay %s: %w", c.dir, err)
	}
	c.saved, err = c.readList()
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing && !errors.Is(err, vfs.ErrDamaged) {
		return nil, sifts{}, Recovered{}, fmt.Errorf("open overlay %s: %w", c.dir, err)
	}
	c.exists = !missing || len(found) > 0 // if it is lost, let it stay lost
	c.last = slices.Max(slices.Concat(found, c.saved.tables, []uint64{c.last}))
	recovered := Recovered{LogPos: c.saved.logPos, Damaged: err != nil && c.exists}

	var layers []layer
	var sifted sifts
	reached := cut.Clone()
	for i, number := range c.saved.tables {
		t, err := c.openTable(c.tableName(number), number)
		var withIts sifts
		if err == nil {
			if withIts, err = sifted.withTable(t); err != nil {
				t.release()
			}
		}
		if errors.Is(err, vfs.ErrDamaged) {
			break
		} else if err != nil {
			for _, l := range layers {
				l.table.release()
			}
			return nil, sifts{}, Recovered{}, fmt.Errorf("open overlay %s: %w", c.dir, err)
		}
		if t.checksum != c.saved.checksums[i] || !t.extent.follows(reached) {
			t.release()
			break
		}
		t.extent.raise(reached)
		sifted = withIts
		layers = append(layers, layer{table: t, extent: t.extent})
	}
	if !reached.Includes(c.saved.clock) {
		recovered.Damaged, recovered.Floor = true, c.saved.clock.Clone()
	}

	// After damage the folder is left as it is, so that the next Open finds the
	// same if the caller crashes before it has acted on this one.
	c.garbage = slices.DeleteFunc(found, func(n uint64) bool { return slices.Contains(numbers(layers), n) })
	if recovered.Damaged {
		c.toSetAhead = slices.DeleteFunc(slices.Clone(c.garbage), c.isForeign)
	} else {
		c.sweep()
	}
	return layers, sifted, recovered, nil
}

// isForeign reports that a table is known not to be the one that the list names.
func (c *catalog) isForeign(number uint64) bool {
	t, err := c.openTable(c.tableName(number), number)
	if err != nil {
		return false
	}
	defer t.release()
	i := slices.Index(c.saved.tables, number)
	return i >= 0 && t.checksum != c.saved.checksums[i]
}

// survey returns the numbers of the table files in the folder.
func (c *catalog) survey() ([]uint64, error) {
	if err := c.fs.MkdirAll(c.dir); err != nil {
		return nil, err
	}
	// A killed process may have left a new list that is not durable yet, and we
	// are about to delete tables, and our caller logs, on the strength of it.
	if err := c.fs.SyncDir(c.dir); err != nil {
		return nil, err
	}
	names, err := c.fs.List(c.dir)
	var found []uint64
	for _, name := range names {
		digits, _, _ := strings.Cut(name, ".")
		switch n, err := strconv.ParseUint(digits, 10, 63); {
		case err != nil:
		case name == digits+tableSuffix:
			found = append(found, n)
		case name == digits+aheadSuffix:
			c.editAhead(func(all []aheadTable) []aheadTable { return append(all, aheadTable{number: n}) })
			c.last = max(c.last, n)
		}
	}
	return found, err
}

// reserve returns the number for a new table.
func (c *catalog) reserve() (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A list always comes first, so that tables without one are a sign of damage.
	if !c.exists {
		if err := c.save(c.saved); err != nil {
			return 0, err
		}
	}
	c.last++
	return c.last, nil
}

// save replaces the list, and deletes the tables that it drops. It needs mu.
func (c *catalog) save(l list) error {
	if err := c.setAhead(); err != nil {
		return err
	}
	if err := vfs.Save(c.fs, path.Join(c.dir, listName), listVersion, l.encode()); err != nil {
		return err
	}
	c.garbage = append(c.garbage, c.saved.tables...)
	c.garbage = slices.DeleteFunc(c.garbage, func(n uint64) bool { return slices.Contains(l.tables, n) })
	c.saved, c.exists = l, true
	c.sweep()
	return nil
}

// sweep deletes the garbage; views go on reading through their open handles.
// What cannot be deleted now is tried again next time. It needs mu.
func (c *catalog) sweep() { c.garbage = slices.DeleteFunc(c.garbage, c.remove) }

func (c *catalog) remove(number uint64) bool {
	return vfs.Discard(c.fs, c.tableName(number)) == nil
}

// abandon gives up a new table. A failed save may have got as far as naming it,
// and then it must wait for a later one. Otherwise it goes at once, since the
// likeliest cause of the failure is a full disk.
func (c *catalog) abandon(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l, err := c.readList(); err != nil || slices.Contains(l.tables, number) || !c.remove(number) {
		c.garbage = append(c.garbage, number)
	}
}

func numbers(layers []layer) (tables []uint64) {
	for _, l := range layers {
		if !l.frozen() {
			tables = append(tables, l.table.number)
		}
	}
	return tables
}
