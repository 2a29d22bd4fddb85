package blob

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// syncBytes bounds what the disk has yet to write, since a sync of the log may have to wait for that.
	syncBytes = 16 << 20
	// Writes of sharedBytes are worth several processors.
	sharedBytes = 128 << 10
)

// ErrMismatch means that the bytes which were fetched are not the blob's.
var ErrMismatch = errors.New("the bytes do not match their SHA-256")

// CheckRoom fails with ENOSPC unless so many more bytes fit.
func (f *Folder) CheckRoom(bytes int64) error {
	if f.Room() < bytes {
		return fmt.Errorf("%w for files, which must leave room for the documents", syscall.ENOSPC)
	}
	return nil
}

// Writer streams a blob to the disk. After an error it can only be closed.
type Writer struct {
	folder       *Folder
	id           ID
	files        []vfs.File
	hash         hash.Hash
	tail         []byte // less than a block
	size, synced int64
}

func (f *Folder) create(name string, born clock.Dot, some ...Form) (*Writer, error) {
	w := &Writer{folder: f, id: IDOf(name), hash: sha256.New()}
	err := f.fs.MkdirAll(Dir)
	for i := 0; i < len(some) && err == nil; i++ {
		var file vfs.File
		if file, err = f.fs.Create(Copy{Born: born}.path(w.id, some[i])); err == nil {
			f.update(w.id, func(c *Copy) { c.Forms, c.Born = c.Forms|some[i], born })
			w.files = append(w.files, file)
			_, err = file.Write(headOf(name))
		}
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Create starts a blob that has yet to be named, in two files. It is [Copy.Pending] from then on, even after an error.
func (f *Folder) Create(name string) (*Writer, error) {
	f.update(IDOf(name), func(c *Copy) { c.Pending, c.Created = true, true })
	return f.create(name, clock.Dot{}, Kept, Mirror)
}

// Resume starts a copy of a blob, with all that is sound of any earlier attempt. No file can be
// added to once it has been closed, so that part is copied. It must be read for its hash in any case.
func (f *Folder) Resume(b Blob) (*Writer, error) {
	id := IDOf(b.Name)
	if !f.Get(id).Has(Part) {
		return f.create(b.Name, b.Born, Part)
	}
	w, err := f.create(b.Name, b.Born, next)
	if err != nil {
		return nil, err
	}
	if old, unread := f.fs.Open(f.Get(id).path(id, Part)); unread == nil {
		r := &Reader{id: id, size: b.Size, start: int64(len(headOf(b.Name))), files: []vfs.File{old}}
		defer r.Close()
		if err = w.copyFrom(r); errors.Is(err, vfs.ErrDamaged) { // which is where it ends
			err = nil
		}
	}
	if err = cmp.Or(err, w.Sync()); err == nil {
		err = f.rename(id, next, Part)
	}
	if err != nil {
		w.Close()
		return nil, errors.Join(err, f.Remove(id, next))
	}
	return w, nil
}

func (w *Writer) copyFrom(r *Reader) error {
	_, err := io.CopyBuffer(w, io.NewSectionReader(r, 0, r.size), make([]byte, min(r.size+1, batchBlocks*blockBytes)))
	return err
}

// Size counts what has been written.
func (w *Writer) Size() int64 { return w.size }

// Write implements [io.Writer].
func (w *Writer) Write(p []byte) (int, error) {
	if err := w.folder.CheckRoom(int64(len(p) * len(w.files))); err != nil {
		return 0, err
	}
	for some := range slices.Chunk(p, batchBlocks*blockBytes) {
		if err := w.write(some, false); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (w *Writer) write(p []byte, isLast bool) error {
	buffer := buffers.Get().(*[(batchBlocks + 1) * storedBytes]byte)
	defer buffers.Put(buffer)
	stored, index := buffer[:0], w.size/blockBytes
	seal := func(more []byte) {
		from := len(stored)
		stored = append(append(stored, w.tail...), more...)
		stored = binary.LittleEndian.AppendUint32(stored, sumOf(w.id, index, stored[from:]))
		w.tail, index = w.tail[:0], index+1
	}
	rest := p
	for n := blockBytes - len(w.tail); len(rest) >= n; rest, n = rest[n:], blockBytes {
		seal(rest[:n])
	}
	if w.tail = append(w.tail, rest...); isLast {
		seal(nil)
	}
	w.size += int64(len(p))
	syncs := isLast || w.size-w.synced >= syncBytes
	if syncs {
		w.synced = w.size
	}
	errs := make([]error, len(w.files))
	w.share(len(p) >= sharedBytes || syncs, len(w.files)+1, func(i int) {
		if i == len(w.files) {
			w.hash.Write(p)
			return
		}
		if len(stored) > 0 {
			_, errs[i] = w.files[i].Write(stored)
		}
		if errs[i] == nil && syncs {
			errs[i] = w.files[i].Sync()
		}
	})
	return cmp.Or(errs...)
}

func (w *Writer) share(isWorthIt bool, n int, part func(i int)) {
	if isWorthIt && w.folder.Share != nil {
		w.folder.Share(n, part)
		return
	}
	for i := range n {
		part(i)
	}
}

// Sync makes the whole blocks so far outlast a power cut.
func (w *Writer) Sync() error {
	w.synced = w.size
	return cmp.Or(w.files[0].Sync(), w.folder.fs.SyncDir(Dir))
}

// Close gives up, and leaves the files.
func (w *Writer) Close() {
	for _, file := range w.files {
		_ = file.Close() // all that counts has been synced
	}
	w.files = nil
}

// Finish returns once a blob that was created is durable.
func (w *Writer) Finish() (sum [sha256.Size]byte, err error) {
	defer w.Close()
	if err = w.write(nil, true); err == nil {
		err = w.folder.fs.SyncDir(Dir)
	}
	return [sha256.Size]byte(w.hash.Sum(nil)), err
}

// Commit returns once a blob that was resumed is durable, as Kept or Cached. It replaces any damaged files.
func (w *Writer) Commit(b Blob, as Form) error {
	defer w.Close()
	f := w.folder
	if err := w.write(nil, true); err != nil {
		return errors.Join(err, f.Remove(w.id, Part)) // the cache may show what the disk lacks
	} else if w.size != b.Size || [sha256.Size]byte(w.hash.Sum(nil)) != b.SHA256 {
		return errors.Join(ErrMismatch, f.Remove(w.id, Part))
	}
	err := f.rename(w.id, Part, as)
	if err == nil && f.Get(w.id).Has(Mirror) {
		err = f.mirror(b)
	}
	if err == nil {
		err = cmp.Or(f.fs.SyncDir(Dir), f.Remove(w.id, (Kept|Cached)&^as|next))
	}
	f.update(w.id, func(c *Copy) { f.uses++; c.Damaged, c.Used = err != nil, f.uses })
	return err
}

// mirror writes that file again.
func (f *Folder) mirror(b Blob) error {
	r, err := f.Open(b.Name, b.Size)
	if err != nil {
		return err
	}
	defer r.Close()
	w, err := f.create(b.Name, b.Born, next)
	if err != nil {
		return err
	}
	defer w.Close()
	if err = w.copyFrom(r); err == nil {
		err = w.write(nil, true)
	}
	if err != nil {
		return err
	}
	return f.rename(w.id, next, Mirror)
}

// WriteAll writes some pieces in turn, in few calls to the disk.
func (w *Writer) WriteAll(pieces []string) (err error) {
	buffer := buffers.Get().(*[(batchBlocks + 1) * storedBytes]byte)
	defer buffers.Put(buffer)
	joined := buffer[:0]
	for i, piece := range pieces {
		if joined = append(joined, piece...); i+1 == len(pieces) || len(joined)+len(pieces[i+1]) > batchBlocks*blockBytes {
			if _, err = w.Write(joined); err != nil {
				break
			}
			joined = joined[:0]
		}
	}
	return err
}
