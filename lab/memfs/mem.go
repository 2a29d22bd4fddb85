// Package memfs is a file system in memory for tests and the simulator. It can
// forget what was not synced, fill up, and fail any call.
package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// FS is an [vfs.FS] in memory that keeps no more than the interface promises, and
// fails on demand. The same seed and the same calls give the same results.
type FS struct {
	mu      sync.Mutex
	rng     *rand.Rand
	dirs    map[string]bool
	files   map[string]*inode // what the running system sees
	durable map[string]*inode // what a crash is sure to keep
	pending []relink          // the steps from durable to files, in order
	boot    int               // counts crashes; handles from an earlier boot are dead

	// generation counts the clones that lead to this disk.
	generation uint64

	capacity  int64 // 0 for no limit
	ops       int   // calls so far that tried to change the disk
	failFrom  int   // the first and last values of ops that fail; 0 for none
	failTo    int
	failSyncs bool
}

type inode struct {
	data   []byte
	synced int      // data[:synced] survives a crash...
	lost   [][2]int // ...except for these ranges, whose Sync failed
	padded int      // padding follows data up to this size, and takes none of the capacity
	// syncedPadding is what padded was at the last sync.
	syncedPadding int
	// unreadable has an offset in each bad sector.
	unreadable []int
}

// contents may share memory with the file.
func (f *inode) contents() []byte {
	if f.padded <= len(f.data) {
		return f.data
	}
	return slices.Concat(f.data, bytes.Repeat([]byte{vfs.PadByte}, f.padded-len(f.data)))
}

func (f *inode) dropLost() {
	for _, r := range f.lost {
		clear(f.data[r[0]:r[1]])
	}
}

// relink is one atomic change of names: a create (no from), a remove (no to)
// or a rename.
type relink struct {
	dir, from, to string
	file          *inode
}

func (r relink) apply(files map[string]*inode) {
	if files[r.from] == r.file {
		delete(files, r.from)
	}
	if r.to != "" {
		files[r.to] = r.file
	}
}

// New returns an empty folder. The seed decides what crashes keep.
func New(seed uint64) *FS {
	return &FS{
		rng:     rand.New(rand.NewPCG(seed, 0)),
		dirs:    map[string]bool{".": true},
		files:   map[string]*inode{},
		durable: map[string]*inode{},
	}
}

func pathError(op, name string, err error) error { return &fs.PathError{Op: op, Path: name, Err: err} }

func (m *FS) relink(r relink) {
	r.apply(m.files)
	m.pending = append(m.pending, r)
}

// Create implements [vfs.FS].
func (m *FS) Create(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	if err := m.step("create", name); err != nil {
		return nil, err
	}
	if !m.dirs[path.Dir(name)] {
		return nil, pathError("create", name, fs.ErrNotExist)
	}
	file := &inode{}
	m.relink(relink{dir: path.Dir(name), to: name, file: file})
	return &memFile{m: m, name: name, file: file, boot: m.boot, writable: true}, nil
}

// Open implements [vfs.FS].
func (m *FS) Open(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	if m.files[name] == nil {
		return nil, pathError("open", name, fs.ErrNotExist)
	}
	return &memFile{m: m, name: name, file: m.files[name], boot: m.boot}, nil
}

// Remove implements [vfs.FS].
func (m *FS) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	if err := m.step("remove", name); err != nil {
		return err
	}
	if m.files[name] == nil {
		return pathError("remove", name, fs.ErrNotExist)
	}
	m.relink(relink{dir: path.Dir(name), from: name, file: m.files[name]})
	return nil
}

// Rename implements [vfs.FS].
func (m *FS) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	from, to = path.Clean(from), path.Clean(to)
	if err := m.step("rename", from); err != nil {
		return err
	}
	if m.files[from] == nil || !m.dirs[path.Dir(to)] {
		return pathError("rename", from, fs.ErrNotExist)
	}
	m.relink(relink{dir: path.Dir(to), from: from, to: to, file: m.files[from]})
	return nil
}

// List implements [vfs.FS].
func (m *FS) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = path.Clean(dir)
	if !m.dirs[dir] {
		return nil, pathError("list", dir, fs.ErrNotExist)
	}
	var names []string
	add := func(name string) {
		if name != "." && path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	for name := range m.files {
		add(name)
	}
	for name := range m.dirs {
		add(name)
	}
	slices.Sort(names)
	return names, nil
}

// MkdirAll implements [vfs.FS].
func (m *FS) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.step("mkdir", dir); err != nil {
		return err
	}
	for dir = path.Clean(dir); !m.dirs[dir]; dir = path.Dir(dir) {
		m.dirs[dir] = true
	}
	return nil
}

// SyncDir implements [vfs.FS].
func (m *FS) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = path.Clean(dir)
	if err := m.step("sync", dir); err != nil {
		return err
	}
	if !m.dirs[dir] {
		return pathError("sync", dir, fs.ErrNotExist)
	}
	m.pending = slices.DeleteFunc(m.pending, func(r relink) bool {
		if r.dir == dir {
			r.apply(m.durable)
		}
		return r.dir == dir
	})
	return nil
}

// Identity implements [vfs.FS].
func (m *FS) Identity(string) uint64 { return m.generation }

type memFile struct {
	m                *FS
	name             string
	file             *inode
	boot             int
	writable, closed bool
}

// do runs one call on the handle, under the file system's lock.
func (f *memFile) do(op string, call func() error) error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if f.closed || f.boot != f.m.boot {
		return pathError(op, f.name, fs.ErrClosed)
	}
	return call()
}

func (f *memFile) ReadAt(b []byte, at int64) (n int, err error) {
	err = f.do("read", func() error {
		if at < 0 {
			return pathError("read", f.name, fs.ErrInvalid)
		}
		if slices.ContainsFunc(f.file.unreadable, func(bad int) bool { return at <= int64(bad) && int64(bad) < at+int64(len(b)) }) {
			return pathError("read", f.name, syscall.EIO)
		}
		data := f.file.contents()
		if n = copy(b, data[min(at, int64(len(data))):]); n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memFile) Write(b []byte) (n int, err error) {
	err = f.do("write", func() error {
		if !f.writable {
			return pathError("write", f.name, fs.ErrPermission)
		}
		if err := f.m.step("write", f.name); err != nil {
			return err
		}
		n = len(b)
		if f.m.capacity > 0 {
			n = int(min(int64(n), max(0, f.m.capacity-f.m.used())))
		}
		f.file.data = append(f.file.data, b[:n]...)
		if n < len(b) {
			return pathError("write", f.name, syscall.ENOSPC)
		}
		return nil
	})
	return n, err
}

func (f *memFile) Pad(size int64) error {
	return f.do("pad", func() error {
		if !f.writable {
			return pathError("pad", f.name, fs.ErrPermission)
		}
		f.file.padded = max(f.file.padded, int(size))
		return nil
	})
}

func (f *memFile) Sync() error {
	return f.do("sync", func() error {
		err := f.m.step("sync", f.name)
		if err == nil && f.m.failSyncs {
			err = pathError("sync", f.name, ErrInjected)
		}
		// As on Linux, pages that could not be written are marked clean: they
		// still read back, but no later Sync writes them.
		if err != nil {
			f.file.lost = append(f.file.lost, [2]int{f.file.synced, len(f.file.data)})
		}
		f.file.synced, f.file.syncedPadding = len(f.file.data), f.file.padded
		return err
	})
}

func (f *memFile) Evict() error {
	return f.do("evict", func() error { f.file.dropLost(); return nil })
}

func (f *memFile) Size() (size int64, err error) {
	err = f.do("stat", func() error { size = int64(max(len(f.file.data), f.file.padded)); return nil })
	return size, err
}

func (f *memFile) Close() error {
	return f.do("close", func() error { f.closed = true; return nil })
}
