package memfs

import (
	"io/fs"
	"path"
	"slices"
)

// These harm what a disk has stored, at once and durably. Open handles see the
// harm, except that they outlive a file that is lost or replaced.

// harm runs f on a file, under the lock.
func (m *FS) harm(name string, f func(*inode)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.files[path.Clean(name)]
	if file == nil {
		return pathError("harm", name, fs.ErrNotExist)
	}
	f(file)
	return nil
}

// Zero clears a file's bytes from one offset up to another, as far as they exist.
func (m *FS) Zero(name string, from, to int) error {
	return m.harm(name, func(f *inode) { clear(f.data[min(from, len(f.data)):min(to, len(f.data))]) })
}

// SpoilSector makes every read that touches the byte at an offset fail with EIO.
func (m *FS) SpoilSector(name string, at int) error {
	return m.harm(name, func(f *inode) { f.unreadable = append(f.unreadable, at) })
}

// HealSectors ends those errors in every file, as if the disk had only been waking up.
func (m *FS) HealSectors() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, f := range m.files {
		f.unreadable = nil
	}
}

// Truncate cuts a file short. Nobody may be writing to it.
func (m *FS) Truncate(name string, size int) error {
	return m.harm(name, func(f *inode) {
		f.dropLost()
		f.data = f.data[:min(size, len(f.data))]
		f.synced = min(f.synced, len(f.data))
		f.lost, f.padded, f.syncedPadding = nil, 0, 0
	})
}

// Lose makes a file vanish.
func (m *FS) Lose(name string) { m.put(name, nil) }

// Replace puts other contents under a name.
func (m *FS) Replace(name string, contents []byte) {
	m.put(name, &inode{data: slices.Clone(contents), synced: len(contents)})
}

func (m *FS) put(name string, file *inode) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	m.pending = slices.DeleteFunc(m.pending, func(r relink) bool { return r.to == name || r.from == name && r.to == "" })
	for _, files := range []map[string]*inode{m.files, m.durable} {
		delete(files, name)
		if file != nil {
			files[name] = file
		}
	}
}

// Written is a file's length without its padding, which no harm reaches. It is zero if there is no such file.
func (m *FS) Written(name string) (bytes int) {
	_ = m.harm(name, func(f *inode) { bytes = len(f.data) })
	return bytes
}
