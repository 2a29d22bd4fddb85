package segment

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// ShelfDir is the folder of spare copies, inside the data folder.
const ShelfDir = "aside-spare"

// The shelf grows to a quarter of the room that the disk would have without it, and shrinks once it has a third.
const growToOneIn, shrinkAtOneIn = 4, 3

// Shelf is a disk's spare copies of other depots' segments. No list is read from it, so unlike a [Folder]
// it reads nothing as it opens, and keeps only a size in memory for each. It is safe for concurrent use.
type Shelf struct {
	fs vfs.FS

	mu    sync.Mutex
	sizes map[ID]int // zero for one whose file is unfinished or bad
	bytes int64
	// changes counts the copies that have come and gone.
	changes uint64
}

func shelved(id ID) string { return ShelfDir + "/" + id.String() }

// OpenShelf leaves out what it cannot read, which is then fetched again.
func OpenShelf(disk vfs.FS) *Shelf {
	s := &Shelf{fs: disk, sizes: map[ID]int{}}
	names, _ := disk.List(ShelfDir)
	for _, name := range names {
		if id, ok := ParseID(strings.TrimSuffix(name, ".tmp")); ok {
			size, _ := vfs.SizeOf(disk, shelved(id))
			s.set(id, int(size))
		}
	}
	return s
}

func (s *Shelf) set(id ID, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += int64(size - s.sizes[id])
	s.sizes[id] = size
	s.changes++
}

// Size is zero for a segment that is not here.
func (s *Shelf) Size(id ID) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sizes[id]
}

// Stat returns the size of all the copies, and a number that grows whenever one comes or goes.
func (s *Shelf) Stat() (bytes int64, changes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes, s.changes
}

// List returns, in order, the segments that have any file here.
func (s *Shelf) List() []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.sizes), ID.Compare)
}

// over is how far the shelf, with more bytes, would be past a share of the room.
func (s *Shelf) over(more int, oneIn int64) int64 {
	space, err := s.fs.Space()
	if err != nil {
		return 0 // a write must then tell
	}
	bytes, _ := s.Stat()
	return bytes + int64(more) - (space.FreeBytes+bytes-space.ReserveBytes())/oneIn
}

// Excess is how many bytes should go, if it is positive, since the disk has filled.
func (s *Shelf) Excess() int64 { return s.over(0, shrinkAtOneIn) }

// Put returns once a segment, which the caller has checked, is durable.
func (s *Shelf) Put(id ID, blob []byte) error {
	if s.over(len(blob), growToOneIn) > 0 {
		return errors.New("spare copies have taken their share of the disk's free space")
	}
	err := s.fs.MkdirAll(ShelfDir)
	if err == nil {
		err = vfs.Replace(s.fs, shelved(id), blob)
	}
	if err == nil {
		s.set(id, len(blob))
	}
	return err
}

// Read returns a segment's bytes, checked. One that fails is no longer here.
func (s *Shelf) Read(id ID) ([]byte, error) {
	blob, err := vfs.ReadAll(s.fs, shelved(id))
	if err == nil && IDOf(blob) != id {
		blob, err = nil, fmt.Errorf("%s is %w", shelved(id), vfs.ErrDamaged)
	}
	if err != nil {
		s.set(id, 0)
	}
	return blob, err
}

// ReadPart is as [Folder.ReadPart].
func (s *Shelf) ReadPart(id ID, offset, most int) ([]byte, error) {
	part := make([]byte, max(0, min(most, s.Size(id)-offset)))
	return part, readAt(s.fs, shelved(id), part, offset)
}

// Remove deletes a segment. A crash may undo that.
func (s *Shelf) Remove(id ID) error {
	s.set(id, 0)
	err := errors.Join(vfs.Discard(s.fs, shelved(id)), vfs.Discard(s.fs, shelved(id)+".tmp"))
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sizes, id)
	}
	return err
}

// InspectShelf reads every spare copy on a stopped node's disk.
func InspectShelf(disk vfs.FS) (damage error) {
	s := OpenShelf(vfs.ReadOnly(disk))
	for _, id := range s.List() {
		if s.Size(id) > 0 {
			_, err := s.Read(id)
			damage = errors.Join(damage, err)
		}
	}
	return damage
}
