package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// ErrInjected is the cause of every failure that a test asked of a [FS],
// except a full disk, which is ENOSPC.
var ErrInjected = errors.New("injected fault")

// step counts a call that would change the disk, and fails it if it is due to.
func (m *FS) step(op, name string) error {
	if m.ops++; m.failFrom <= m.ops && m.ops <= m.failTo {
		return pathError(op, name, ErrInjected)
	}
	return nil
}

// Ops counts the calls so far that tried to change the disk. Reads change
// nothing that a crash could expose, so they neither count nor fail.
func (m *FS) Ops() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ops
}

// FailAt fails the nth change from now, counting from 1, and no other.
func (m *FS) FailAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failFrom, m.failTo = m.ops+n, m.ops+n
}

// FailFrom fails the nth change from now and all later ones, until [FS.Crash]
// or [FS.Heal]. Followed by a crash, it is a power cut at that very step.
func (m *FS) FailFrom(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failFrom, m.failTo = m.ops+n, math.MaxInt
}

// Failed reports whether the step named by FailAt or FailFrom has been reached.
func (m *FS) Failed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failTo > 0 && m.ops >= m.failFrom
}

// FailSyncs fails every [vfs.File.Sync], until Crash or Heal.
func (m *FS) FailSyncs() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failSyncs = true
}

// Heal undoes FailAt, FailFrom and FailSyncs. The capacity stays.
func (m *FS) Heal() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heal()
}

func (m *FS) heal() { m.failFrom, m.failTo, m.failSyncs = 0, 0, false }

// SetCapacity limits the total size of all files; 0 lifts the limit. A write
// that would pass it stores what fits, and fails with ENOSPC.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Space implements [vfs.FS].
func (m *FS) Space() (vfs.Space, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.capacity == 0 {
		return vfs.Space{FreeBytes: math.MaxInt64, TotalBytes: math.MaxInt64}, nil
	}
	return vfs.Space{FreeBytes: max(0, m.capacity-m.used()), TotalBytes: m.capacity}, nil
}

// Used is the total size of all files.
func (m *FS) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *FS) used() (bytes int64) {
	for _, f := range m.files {
		bytes += int64(len(f.data))
	}
	return bytes
}

// Files lists every file in every folder, sorted.
func (m *FS) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// FlipBit inverts one stored bit, counted modulo the file's length in bits.
// Open handles see it at once. An empty file is an error.
func (m *FS) FlipBit(name string, bit uint64) error {
	_, err := m.FlipBitAt(name, bit)
	return err
}

// FlipBitAt is FlipBit, and returns the offset of the byte.
func (m *FS) FlipBitAt(name string, bit uint64) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.files[path.Clean(name)]
	if f == nil || len(f.data) == 0 {
		return 0, pathError("flip a bit of", name, fs.ErrNotExist)
	}
	at := int(bit / 8 % uint64(len(f.data)))
	f.data[at] ^= 1 << (bit % 8)
	return at, nil
}

// Clone returns an independent disk with the files as they now read, all
// durable, as a backup would. Faults and the capacity are not copied.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := New(m.rng.Uint64())
	c.dirs, c.generation = maps.Clone(m.dirs), m.generation+1
	for name, f := range m.files {
		c.files[name] = &inode{data: slices.Clone(f.data), synced: len(f.data), padded: f.padded, syncedPadding: f.padded}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// Crash cuts the power and brings the disk back, healed. Open handles die. Any
// subset of the unsynced changes to names survives, and unsynced bytes are
// kept, dropped, cut short, zeroed or garbled. Unsynced padding is dropped.
func (m *FS) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	odds := m.rng.IntN(3) // none, half or all: the extremes are common in life
	for _, r := range m.pending {
		if m.rng.IntN(2) < odds {
			r.apply(m.durable)
		}
	}
	m.files = map[string]*inode{}
	for _, name := range slices.Sorted(maps.Keys(m.durable)) {
		m.files[name] = m.tear(m.durable[name])
	}
	m.durable, m.pending = maps.Clone(m.files), nil
	m.boot++
	m.heal()
}

// tear returns what a power cut leaves of a file.
func (m *FS) tear(f *inode) *inode {
	f.dropLost()
	data := f.data
	if tail := data[f.synced:]; len(tail) > 0 {
		from := m.rng.IntN(len(tail))
		part := tail[from : from+1+m.rng.IntN(len(tail)-from)]
		switch m.rng.IntN(6) {
		case 0, 1:
			data = data[:f.synced]
		case 2:
			data = data[:f.synced+from]
		case 3: // pages reach the disk in any order
			clear(part)
		case 4:
			for i := range part {
				part[i] = byte(m.rng.Uint32())
			}
		}
	}
	return &inode{data: data, synced: len(data), padded: f.syncedPadding, syncedPadding: f.syncedPadding, unreadable: f.unreadable}
}
