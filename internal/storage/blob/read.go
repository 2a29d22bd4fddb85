package blob

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// batchBlocks is how many blocks are read or written at once.
const batchBlocks = 64

var buffers = sync.Pool{New: func() any { return new([(batchBlocks + 1) * storedBytes]byte) }}

func asDamage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || vfs.Refused(err) {
		return fmt.Errorf("%v, so it is %w", err, vfs.ErrDamaged) //nolint:errorlint // io.EOF must not show
	}
	return err
}

// Reader reads a blob, and checks all that it returns. It takes each block from the first file that has it right,
// and goes on working if the blob is removed. Its ReadAt is safe for concurrent use.
type Reader struct {
	folder *Folder // nil if a bad block is no damage
	id     ID
	size   int64
	start  int64 // of the first block
	files  []vfs.File
}

// Open fails with [fs.ErrNotExist] if the disk has no whole copy.
func (f *Folder) Open(name string, size int64) (*Reader, error) {
	id := IDOf(name)
	f.update(id, func(c *Copy) { f.uses++; c.Used = f.uses })
	r, err := f.open(id)
	if err == nil {
		r.size, r.start = size, int64(len(headOf(name)))
	}
	return r, err
}

func (f *Folder) open(id ID) (*Reader, error) {
	r, c := &Reader{folder: f, id: id}, f.Get(id)
	failure := fs.ErrNotExist
	for _, form := range forms {
		if !c.Has(form & Whole) {
			continue
		}
		file, err := f.fs.Open(c.path(id, form))
		if errors.Is(err, fs.ErrNotExist) && c.movingTo != "" {
			file, err = f.fs.Open(c.movingTo)
		}
		if err == nil {
			r.files = append(r.files, file)
			continue
		}
		if now := f.Get(id); now.Forms != c.Forms || now.Born != c.Born || now.movingTo != c.movingTo {
			r.Close()
			return f.open(id)
		}
		if failure = asDamage(err); errors.Is(failure, vfs.ErrDamaged) {
			f.noteDamage(id, failure)
		}
	}
	if len(r.files) == 0 {
		return nil, fmt.Errorf("open %s/%s: %w", Dir, id, failure)
	}
	return r, nil
}

// Close releases the files.
func (r *Reader) Close() {
	for _, file := range r.files {
		_ = file.Close() // it was only read
	}
}

// ReadAt implements [io.ReaderAt].
func (r *Reader) ReadAt(p []byte, at int64) (n int, err error) {
	buffer := buffers.Get().(*[(batchBlocks + 1) * storedBytes]byte)
	defer buffers.Put(buffer)
	for end := min(at+int64(len(p)), r.size); at < end; {
		first := at / blockBytes
		stored := r.stored(buffer[:], first, min((end-1)/blockBytes+1, first+batchBlocks))
		sound, _ := r.soundIn(r.files[0], stored, first)
		if sound == 0 {
			stored = r.stored(stored, first, first+1)
			if sound, err = r.mend(stored, first); err != nil {
				return n, err
			}
		}
		for block := range slices.Chunk(stored[:sound], storedBytes) {
			copied := copy(p[n:], block[at%blockBytes:len(block)-sumBytes])
			n, at = n+copied, at+int64(copied)
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// stored cuts a buffer to the length of the blocks in [first, end).
func (r *Reader) stored(buffer []byte, first, end int64) []byte {
	end = min(end, r.size/blockBytes+1)
	return buffer[:min(end*blockBytes, r.size)-first*blockBytes+(end-first)*sumBytes]
}

// soundIn reads some blocks, and returns the bytes of those that come before the first bad one.
func (r *Reader) soundIn(file vfs.File, stored []byte, index int64) (sound int, _ error) {
	n, err := file.ReadAt(stored, r.start+index*storedBytes)
	for block := range slices.Chunk(stored, storedBytes) {
		data := block[:len(block)-sumBytes]
		if sound+len(block) > n {
			return sound, asDamage(err)
		} else if sumOf(r.id, index, data) != binary.LittleEndian.Uint32(block[len(data):]) {
			return sound, fmt.Errorf("block %d is %w", index, vfs.ErrDamaged)
		}
		sound, index = sound+len(block), index+1
	}
	return sound, nil
}

// mend tries each file for one block.
func (r *Reader) mend(stored []byte, index int64) (sound int, err error) {
	for _, file := range r.files {
		if sound, err = r.soundIn(file, stored, index); err == nil {
			return sound, nil
		} else if r.folder != nil && errors.Is(err, vfs.ErrDamaged) {
			r.folder.noteDamage(r.id, err)
		}
	}
	return 0, fmt.Errorf("read %s/%s: %w", Dir, r.id, err)
}

// NameOf returns the name that a blob's files hold, or nothing.
func (f *Folder) NameOf(id ID) (name string) {
	c := f.Get(id)
	for _, form := range forms {
		if !c.Has(form) || name != "" {
			continue
		}
		if file, err := f.fs.Open(c.path(id, form)); err == nil {
			name, _ = nameIn(file, id)
			_ = file.Close() // it was only read
		}
	}
	return name
}

// Check reads about so many bytes of each of a blob's whole files, from the disk and not its cache, and notes any damage.
// The first call is for offset zero. Each returns how far it got, and whether that was the end.
func (f *Folder) Check(id ID, from, bytes int64) (upTo int64, isEnd bool, err error) {
	r, err := f.open(id)
	if err != nil {
		return from, true, err
	}
	defer r.Close()
	for i := 0; i < len(r.files) && err == nil; i++ {
		upTo, err = r.check(r.files[i], from, from+bytes)
	}
	if errors.Is(err, vfs.ErrDamaged) {
		f.noteDamage(id, err)
	}
	return min(upTo, r.size), err != nil || upTo > r.size, err
}

// check goes by the file's length for the size.
func (r *Reader) check(file vfs.File, at, end int64) (int64, error) {
	_ = file.Evict() // the cache will do, if it cannot be helped
	name, err := nameIn(file, r.id)
	length, unknown := file.Size()
	r.start = int64(len(headOf(name)))
	r.size = (length-r.start)/storedBytes*blockBytes + max((length-r.start)%storedBytes-sumBytes, 0)
	buffer := buffers.Get().(*[(batchBlocks + 1) * storedBytes]byte)
	defer buffers.Put(buffer)
	for err = cmp.Or(err, unknown); err == nil && at <= r.size && at < end; at += batchBlocks * blockBytes {
		_, err = r.soundIn(file, r.stored(buffer[:], at/blockBytes, at/blockBytes+batchBlocks), at/blockBytes)
	}
	return at, err
}

// Named lists, in order, the blobs that are whole and are known to have been named.
func (f *Folder) Named() []ID {
	copies := f.Copies()
	maps.DeleteFunc(copies, func(_ ID, c Copy) bool { return !c.Has(Whole) || c.Born.Seq == 0 })
	return slices.SortedFunc(maps.Keys(copies), ID.Compare)
}

// Inspect reads a stopped node's blobs, and changes nothing.
func Inspect(ctx context.Context, disk vfs.FS) error {
	f, failure := Open(disk)
	failure = errors.Join(failure, f.checkInventory())
	for _, id := range f.Named() {
		if _, _, err := f.Check(id, 0, MaxBytes+1); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s/%s: %w", Dir, id, err))
		}
	}
	return failure
}
