package lapsed

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Dir is the spools' folder, inside the data folder.
const Dir = "lapsed"

// ID is that of the epoch, or candidate, whose fold a spool comes from.
type ID = epoch.ID

// holding is what a depot has of one fold's lapsed values, as a set of bits. Each of the first four is a file.
type holding uint8

const (
	hasOwn   holding = 1 << iota // a spool of its own values
	hasWhole                     // a spool of everybody's
	ownKept                      // an empty file, which says that its own are in its list, and on enough disks
	allKept                      // likewise, of everybody's
	folding                      // it is folding something, and so may be about to have a spool
	acts                         // it has the epoch and a majority, and so will see to other depots' values if it is first in line
	refuses                      // it could not store what it was sent

	spooled = hasOwn | hasWhole
)

var suffixes = map[holding]string{hasOwn: "own", hasWhole: "whole", ownKept: "own-kept", allKept: "all-kept"}

var fileKinds = [...]holding{hasOwn, hasWhole, ownKept, allKept}

func fileOf(id ID, kind holding) string {
	return fmt.Sprintf("%s/%d-%x.%s", Dir, id.Number, id.Hash[:], suffixes[kind])
}

func parseFile(name string) (id ID, kind holding) {
	number, rest, _ := strings.Cut(name, "-")
	hash, _, _ := strings.Cut(rest, ".")
	id.Number, _ = strconv.ParseUint(number, 10, 64) // a name that does not parse is not spelt as fileOf would
	decoded, _ := hex.DecodeString(hash)
	copy(id.Hash[:], decoded)
	for _, kind := range fileKinds {
		if fileOf(id, kind) == Dir+"/"+name {
			return id, kind
		}
	}
	return ID{}, 0
}

func compareIDs(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), slices.Compare(a.Hash[:], b.Hash[:]))
}

// folder is the files on one disk. It is safe for concurrent use.
type folder struct {
	disk vfs.FS

	// naming is held to give a spool its name, or to delete a stray that may have that name. It is taken before mu.
	naming sync.Mutex
	mu     sync.Mutex
	held   map[ID]holding
	temps  int
	// arrivals has the candidates' spools in the order in which this start stored them.
	arrivals []ID
	// strays are the files that could not be finished, or that were being written when the node stopped.
	strays []string
}

const tempSuffix = ".tmp"

func openFolder(disk vfs.FS) (*folder, error) {
	f := &folder{disk: disk, held: map[ID]holding{}}
	names, err := disk.List(Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the lapsed values that wait to be listed: %w", err)
	}
	for _, name := range names {
		if id, kind := parseFile(name); kind != 0 {
			f.held[id] |= kind
		} else if strings.HasSuffix(name, tempSuffix) {
			f.strays = append(f.strays, Dir+"/"+name)
		}
	}
	return f, nil
}

func (f *folder) of(id ID) holding {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.held[id]
}

// list returns, in order, the folds of which it has any of some kinds of file.
func (f *folder) list(kinds holding) []ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(f.held)), func(id ID) bool { return f.held[id]&kinds == 0 })
	slices.SortFunc(ids, compareIDs)
	return ids
}

// createTemp starts a file that leaves the disk's reserve to clients' writes.
func (f *folder) createTemp() (file vfs.File, name string, err error) {
	f.mu.Lock()
	for name == "" || slices.Contains(f.strays, name) {
		f.temps++
		name = fmt.Sprint(Dir, "/", f.temps, tempSuffix)
	}
	f.mu.Unlock()
	if err := f.disk.MkdirAll(Dir); err != nil {
		return nil, "", err
	}
	file, err = vfs.SparingReserve(f.disk).Create(name)
	return file, name, err
}

// abandon does no I/O that could hold up the loop.
func (f *folder) abandon(file vfs.File, name string) {
	_ = file.Close() // nothing that it holds is wanted
	f.mu.Lock()
	defer f.mu.Unlock()
	f.strays = append(f.strays, name)
}

func (f *folder) hasStrays() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.strays) > 0
}

// removeStray deletes the first, unless it has been made whole since.
func (f *folder) removeStray() error {
	f.naming.Lock()
	defer f.naming.Unlock()
	f.mu.Lock()
	name := f.strays[0]
	f.mu.Unlock()
	if id, kind := parseFile(path.Base(name)); f.of(id)&kind == 0 {
		if err := vfs.Discard(f.disk, name); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.strays = f.strays[1:]
	return nil
}

// commit closes a file from createTemp, and makes it durable under its real name.
// It never replaces a spool, whose index may have been read: another release may spell the same values differently.
func (f *folder) commit(file vfs.File, name string, id ID, kind holding) error {
	err := errors.Join(file.Sync(), file.Close())
	f.naming.Lock()
	defer f.naming.Unlock()
	if f.of(id)&kind != 0 {
		f.abandon(file, name)
		return nil
	}
	if err == nil {
		err = f.disk.Rename(name, fileOf(id, kind))
	}
	if err == nil {
		err = f.disk.SyncDir(Dir)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.strays = append(f.strays, name, fileOf(id, kind))
		return err
	}
	f.held[id] |= kind
	f.arrivals = append(slices.DeleteFunc(f.arrivals, func(other ID) bool { return other == id }), id)
	return nil
}

// mark records that some values are kept, and deletes the spools that this makes needless.
func (f *folder) mark(id ID, kept holding) error {
	if err := vfs.Replace(f.disk, fileOf(id, kept), nil); err != nil {
		return err
	}
	f.mu.Lock()
	f.held[id] |= kept
	f.mu.Unlock()
	if kept == allKept {
		return f.remove(id, spooled|ownKept)
	}
	return f.remove(id, hasOwn)
}

// remove need not be durable: a file that comes back is dealt with again.
func (f *folder) remove(id ID, kinds holding) error {
	for _, kind := range fileKinds {
		if f.of(id)&kinds&kind == 0 {
			continue
		}
		if err := vfs.Discard(f.disk, fileOf(id, kind)); err != nil {
			return err
		}
		f.mu.Lock()
		if f.held[id] &^= kind; f.held[id]&spooled == 0 {
			f.arrivals = slices.DeleteFunc(f.arrivals, func(other ID) bool { return other == id })
		}
		if f.held[id] == 0 {
			delete(f.held, id)
		}
		f.mu.Unlock()
	}
	return nil
}

// cameAfter counts the spools that were stored after a candidate's, for the same epoch and keys.
func (f *folder) cameAfter(id ID) (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, other := range f.arrivals[slices.Index(f.arrivals, id)+1:] {
		if other.Number == id.Number && keysOf(other) == keysOf(id) {
			n++
		}
	}
	return n
}
