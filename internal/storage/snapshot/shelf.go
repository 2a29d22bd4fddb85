package snapshot

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	packSuffix     = ".pack"
	indexSuffix    = ".index"
	progressSuffix = ".progress"
	draftName      = "draft"   // an index file that is still being written
	scratchName    = "scratch" // see [spill.NewPool]
)

// Shelf is the snapshot store: all the snapshots on one disk. It is safe for concurrent use.
type Shelf struct {
	fs    vfs.FS
	dir   string
	opts  Options
	cache cache
	// replays is the memory that all replays on its snapshots share.
	replays *spill.Pool
	age     atomic.Int64 // see [Shelf.SetAge]

	// disk is held while index and progress files are read, replaced or deleted.
	// Lock order: disk, then mu.
	disk sync.Mutex

	// mirroring is held while mirrors are made, compared or dropped. It is taken before mu.
	mirroring sync.Mutex

	// doubtful are files that are not listed, yet may be on disk. No pack is
	// deleted until they are durably gone. Guarded by disk.
	doubtful []*listing

	// mu is never held during I/O.
	mu         sync.RWMutex
	listings   map[string]*listing // by file name
	packs      map[serial]*pack
	replaced   []*Snapshot // no longer listed, as after a repair, but perhaps still open
	holds      []epoch.ID  // see [Shelf.Hold]
	jobs       []*job
	lastSerial serial
}

// listing is an index file, or a progress file.
type listing struct {
	id       epoch.ID
	progress serial // zero for an index file
	bytes    int64
	packs    map[serial]bool // nil until the file has been read; guarded by disk
	snapshot *Snapshot       // nil until it has been opened
	damaged  bool            // it would not open
	mirrored atomic.Bool     // see [mirrorSuffix]
}

func (l *listing) name() string {
	if l.progress != 0 {
		return fmt.Sprintf("%d-%s-%d%s", l.id.Number, l.id.Hash, l.progress, progressSuffix)
	}
	return indexName(l.id)
}

func indexName(id epoch.ID) string { return fmt.Sprintf("%d-%s%s", id.Number, id.Hash, indexSuffix) }

// parseListing is the inverse of name. It returns nil for any other file.
func parseListing(name string) *listing {
	words := append(strings.Split(strings.TrimSuffix(name, path.Ext(name)), "-"), "", "")
	number, _ := strconv.ParseUint(words[0], 10, 64)
	hash, _ := hex.DecodeString(words[1])
	progress, _ := strconv.ParseUint(words[2], 10, 32)
	l := &listing{id: epoch.ID{Number: number}, progress: serial(progress)}
	if copy(l.id.Hash[:], hash); l.name() != name {
		return nil
	}
	return l
}

// OpenShelf takes charge of a folder, which it makes if need be.
func OpenShelf(fsys vfs.FS, dir string, opts Options) (*Shelf, error) {
	s := &Shelf{fs: fsys, dir: dir, opts: opts.withDefaults(), listings: map[string]*listing{}, packs: map[serial]*pack{}}
	s.cache.budget = s.opts.CacheBytes
	s.replays = spill.NewPool(cmp.Or(opts.Scratch, fsys), path.Join(dir, scratchName), s.opts.ReplayBytes)
	if err := s.survey(); err != nil {
		return nil, fmt.Errorf("open the snapshots in %s: %w", dir, err)
	}
	return s, nil
}

func (s *Shelf) survey() error {
	if err := s.fs.MkdirAll(s.dir); err != nil {
		return err
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		size, err := vfs.SizeOf(s.fs, s.path(name))
		if err != nil && !vfs.Refused(err) { // one that will not open counts as empty
			return err
		}
		original, isMirror := strings.CutSuffix(name, mirrorSuffix)
		if n, _ := strconv.ParseUint(strings.TrimSuffix(original, packSuffix), 10, 32); serial(n).packName() == original {
			s.notePack(serial(n), size, isMirror)
		} else if l := parseListing(original); l != nil {
			l.bytes, s.listings[original] = size, l
			l.mirrored.Store(isMirror) // which comes second
			s.lastSerial = max(s.lastSerial, l.progress)
		}
	}
	if len(s.listings) == 0 {
		return nil
	}
	// A process that was killed may have left a name that a power cut would
	// still take away, and the caller is about to rely on it.
	return s.syncDir()
}

// notePack records a pack or its mirror. The names come in order, so the pack is first, unless it is gone.
func (s *Shelf) notePack(n serial, size int64, isMirror bool) {
	if s.packs[n] == nil {
		s.addPack(n)
	}
	if s.packs[n].mirrored.Store(isMirror); !isMirror {
		s.packs[n].size.Store(size)
	}
	s.lastSerial = max(s.lastSerial, n)
}

func (s *Shelf) path(name string) string { return path.Join(s.dir, name) }

func (s *Shelf) syncDir() error {
	if err := s.fs.SyncDir(s.dir); err != nil {
		return fmt.Errorf("sync %s: %w", s.dir, err)
	}
	return nil
}

func (s *Shelf) addPack(n serial) *pack {
	s.packs[n] = &pack{fs: s.fs, path: s.path(n.packName())}
	return s.packs[n]
}

// pack returns nil if there is no such pack.
func (s *Shelf) pack(n serial) *pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.packs[n]
}

// listing returns nil if there is no such file.
func (s *Shelf) listing(name string) *listing {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.listings[name]
}

// Held lists the finished snapshots, oldest first. It does no I/O.
func (s *Shelf) Held() []epoch.ID {
	var ids []epoch.ID
	for _, l := range s.sortedListings() {
		if l.progress == 0 {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// Sound reports whether a snapshot is held, and no damage has been met in it. It
// does no I/O.
func (s *Shelf) Sound(id epoch.ID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l := s.listings[indexName(id)]
	return l != nil && !l.damaged && (l.snapshot == nil || !l.snapshot.Damaged())
}

// SoonSound is [Shelf.Sound], once any index that is being written has been. That takes seconds for a large snapshot.
func (s *Shelf) SoonSound(id epoch.ID) bool {
	s.disk.Lock()
	defer s.disk.Unlock()
	return s.Sound(id)
}

func (s *Shelf) sortedListings() []*listing {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.listings), func(a, b *listing) int {
		return cmp.Or(cmp.Compare(a.id.Number, b.id.Number), bytes.Compare(a.id.Hash[:], b.id.Hash[:]), cmp.Compare(a.progress, b.progress))
	})
}

// DiskBytes is the size of the shelf's files.
func (s *Shelf) DiskBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var total int64
	for _, l := range s.listings {
		if total += l.bytes; l.mirrored.Load() {
			total += l.bytes
		}
	}
	for _, p := range s.packs {
		if total += p.size.Load(); p.mirrored.Load() {
			total += p.size.Load()
		}
	}
	return total
}

// Close releases the shelf's open files. Nothing may be using it.
func (s *Shelf) Close() {
	s.replays.Tidy()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.packs {
		p.close()
	}
}
