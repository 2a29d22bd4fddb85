package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Dir is the segments' folder, inside the data folder.
const Dir = "aside"

const (
	// A depot's own segments are in two files, since for a time no other disk has them.
	mirrorSuffix = ".mirror"
	// A file with busySuffix is there while a segment's files are made or removed, so a crash that leaves one of two is not taken for damage.
	busySuffix = ".busy"
	// A file with pinSuffix says that a segment's values may be nowhere else: see [Folder.Pin].
	pinSuffix = ".pin"
)

func fileOf(id ID) string { return Dir + "/" + id.String() }

// Folder is the segments on one disk. It is safe for concurrent use, but only one
// goroutine at a time may put, check or remove any one segment.
type Folder struct {
	fs    vfs.FS
	owner string
	// Last is the depot that had last used the folder when it was opened, if that is known.
	Last string
	// IsSeed says that it had only been restored from that depot's backup.
	IsSeed   bool
	labelled atomic.Bool // with its owner, since then
	// Changes counts the segments that have come and gone.
	Changes atomic.Uint64

	mu    sync.Mutex
	sound map[ID]*Segment
	// doubted are to be checked: a read has failed, or a file is missing or bad.
	doubted map[ID]bool
	pinned  map[ID]bool
	damage  error // the last that was found
}

// Open reads every segment. Those of the owner are kept in two files, and are indexed by key.
// It fails only if one has a version that this build does not know, or the folder cannot be listed.
func Open(disk vfs.FS, owner string) (*Folder, error) {
	f := &Folder{fs: disk, owner: owner, sound: map[ID]*Segment{}, doubted: map[ID]bool{}, pinned: map[ID]bool{}}
	f.Last, f.IsSeed, _ = LoadOwner(disk) // it only tells a depot that has been renamed of its old list, which stays listed under that name
	ids, err := f.list()
	for _, id := range ids {
		if _, err := f.load(id); errors.Is(err, vfs.ErrVersion) {
			return nil, fmt.Errorf("open %s: %w", fileOf(id), err)
		}
	}
	return f, err
}

// list finds the segments on the disk, and notes their pins.
func (f *Folder) list() (ids []ID, err error) {
	names, err := f.fs.List(Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		if id, ok := ParseID(stem); ok {
			ids = append(ids, id)
			if strings.HasSuffix(name, pinSuffix) {
				f.pinned[id] = true
			}
		}
	}
	return slices.Compact(ids), err
}

// reading is what a segment's files hold.
type reading struct {
	blob []byte // nil if they do not add up to the segment
	// main and mirror are what is wrong with each file.
	main, mirror error
	busy         bool
}

func readFiles(disk vfs.FS, id ID) (r reading) {
	var texts [2][]byte
	for i, problem := range []*error{&r.main, &r.mirror} {
		name := fileOf(id) + [...]string{"", mirrorSuffix}[i]
		if texts[i], *problem = vfs.ReadAll(disk, name); *problem == nil && IDOf(texts[i]) != id {
			*problem = fmt.Errorf("%s is %w", name, vfs.ErrDamaged)
		}
		if *problem == nil {
			r.blob = texts[i]
		}
	}
	if r.blob == nil {
		r.blob = splice(id, texts[0], texts[1])
	}
	_, err := vfs.SizeOf(disk, fileOf(id)+busySuffix)
	r.busy = !errors.Is(err, fs.ErrNotExist)
	return r
}

// splice makes a segment of two files that are damaged in different pages. It tries each way of choosing between the pages that differ, if those are few.
func splice(id ID, a, b []byte) []byte {
	const pageBytes, mostPages = 4096, 8
	if len(a) < len(b) {
		a, b = b, a
	}
	var pages [][]byte
	var offsets []int
	for at := 0; at < len(b); at += pageBytes {
		if page := b[at:min(at+pageBytes, len(b))]; !slices.Equal(page, a[at:at+len(page)]) {
			pages, offsets = append(pages, page), append(offsets, at)
		}
	}
	for choice := 1; len(pages) <= mostPages && choice < 1<<len(pages); choice++ {
		blob := slices.Clone(a)
		for i, page := range pages {
			if choice>>i&1 == 1 {
				copy(blob[offsets[i]:], page)
			}
		}
		if IDOf(blob) == id {
			return blob
		}
	}
	return nil
}

// harm is the damage that a reading shows, if any.
func (r *reading) harm(id ID, mirrored bool) error {
	for i, err := range []error{r.main, r.mirror} {
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case r.busy:
		case errors.Is(err, vfs.ErrDamaged):
			return err
		case missing && r.blob != nil && (i == 0 || mirrored):
			return fmt.Errorf("one of the two files of %s is missing, so it is %w", fileOf(id), vfs.ErrDamaged)
		}
	}
	return nil
}

// load takes a segment to be what its files now say. It returns the bytes if the files should be written again.
func (f *Folder) load(id ID) (rewrite []byte, err error) {
	r := readFiles(f.fs, id)
	s := f.Get(id)
	if r.blob == nil {
		s, err = nil, errors.Join(r.main, r.mirror)
	} else if s == nil {
		s, err = f.parse(r.blob)
	}
	mirrored := s != nil && (s.Owner == f.owner || !errors.Is(r.mirror, fs.ErrNotExist))
	if s != nil && (r.main != nil || mirrored && r.mirror != nil || r.busy) {
		rewrite = r.blob
	}
	if r.main != nil && r.mirror != nil && s != nil { // no file will do until then
		s, _ = Parse(r.blob)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if harm := r.harm(id, mirrored && s.Owner == f.Last); harm != nil {
		f.damage = harm
	}
	f.set(id, s, err != nil || rewrite != nil)
	return rewrite, err
}

// set is called with f.mu held. A nil segment is not on the disk.
func (f *Folder) set(id ID, s *Segment, doubted bool) {
	if f.sound[id] != s {
		defer f.Changes.Add(1)
	}
	delete(f.sound, id)
	delete(f.doubted, id)
	if s != nil {
		f.sound[id] = s
	}
	if doubted {
		f.doubted[id] = true
	}
}

// parse returns a segment that is read from its files.
func (f *Folder) parse(blob []byte) (*Segment, error) {
	s, err := Parse(blob)
	if err == nil && s.Owner == f.owner {
		err = s.index()
	}
	if err != nil {
		return nil, err
	}
	s.read = func(b block) ([]byte, error) {
		return f.readPart(s.ID, b.offset, b.size, func(part []byte) bool { return vfs.Checksum(part) == b.checksum })
	}
	return s, nil
}

func readAt(disk vfs.FS, name string, part []byte, offset int) error {
	file, err := vfs.Open(disk, name)
	if err == nil {
		_, err = file.ReadAt(part, int64(offset))
		_ = file.Close() // it was only read
	}
	return err
}

// readPart takes the first file whose bytes are right.
func (f *Folder) readPart(id ID, offset, size int, right func([]byte) bool) ([]byte, error) {
	part := make([]byte, size)
	var first error
	for _, name := range []string{fileOf(id), fileOf(id) + mirrorSuffix} {
		err := readAt(f.fs, name, part, offset)
		if err == nil && right(part) {
			return part, nil
		}
		if err == nil {
			err = fmt.Errorf("%s is %w", name, vfs.ErrDamaged)
		}
		if first == nil {
			first = err
			f.Doubt(id)
		}
	}
	return nil, first
}

// ReadPart returns some of a segment's bytes, unchecked: their receiver checks the whole.
func (f *Folder) ReadPart(s *Segment, offset, most int) ([]byte, error) {
	return f.readPart(s.ID, offset, max(0, min(most, s.Bytes-offset)), func([]byte) bool { return true })
}

// Read returns all of a segment's bytes, checked.
func (f *Folder) Read(s *Segment) ([]byte, error) {
	return f.readPart(s.ID, 0, s.Bytes, func(blob []byte) bool { return IDOf(blob) == s.ID })
}

// Put returns once a segment is durable. The owner's are mirrored, and so is any other for which that is asked.
func (f *Folder) Put(blob []byte, mirrored bool) (*Segment, error) {
	s, err := f.parse(blob)
	if err != nil {
		return nil, err
	}
	names := []string{fileOf(s.ID)}
	if mirrored || s.Owner == f.owner {
		names = append(names, names[0]+mirrorSuffix)
	}
	if err := vfs.CheckRoom(f.fs, int64(len(names)*len(blob))); err != nil {
		return nil, err
	}
	if s.Owner == f.owner && f.Last == "" && f.labelled.CompareAndSwap(false, true) {
		if err := SaveOwner(f.fs, f.owner); err != nil {
			f.labelled.Store(false)
			return nil, err
		}
	}
	err = f.whileBusy(s.ID, func() (err error) {
		for i := 0; i < len(names) && err == nil; i++ {
			err = vfs.Replace(f.fs, names[i], blob)
		}
		return err
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.doubted[s.ID] = true
		return nil, err
	}
	f.set(s.ID, s, false)
	return s, nil
}

// Pin notes, durably, that a segment's values are on no other disk. The note is an empty file, so no bad sector can take it.
func (f *Folder) Pin(id ID) error {
	if err := f.createEmpty(fileOf(id) + pinSuffix); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pinned[id] = true
	return nil
}

// Unpin undoes that.
func (f *Folder) Unpin(id ID) error {
	if err := errors.Join(vfs.Discard(f.fs, fileOf(id)+pinSuffix), f.fs.SyncDir(Dir)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.pinned, id)
	return nil
}

// Pinned returns those segments, in order.
func (f *Folder) Pinned() []ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.SortedFunc(maps.Keys(f.pinned), ID.Compare)
}

func (f *Folder) createEmpty(name string) error {
	if err := f.fs.MkdirAll(Dir); err != nil {
		return err
	}
	file, err := f.fs.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.fs.SyncDir(Dir))
}

func (f *Folder) whileBusy(id ID, change func() error) error {
	if err := f.createEmpty(fileOf(id) + busySuffix); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	return vfs.Discard(f.fs, fileOf(id)+busySuffix)
}

// Remove deletes a segment's files.
func (f *Folder) Remove(id ID) error {
	f.mu.Lock()
	f.set(id, nil, true)
	delete(f.pinned, id)
	f.mu.Unlock()
	err := f.whileBusy(id, func() (err error) {
		for _, suffix := range []string{pinSuffix, "", ".tmp", mirrorSuffix, mirrorSuffix + ".tmp"} {
			err = errors.Join(err, vfs.Discard(f.fs, fileOf(id)+suffix))
		}
		return errors.Join(err, f.fs.SyncDir(Dir))
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.set(id, nil, err != nil)
	return err
}

// Check reads a segment's files from the disk, and mends either from the other. If both are bad the segment is no longer
// here, and stays in doubt: the files are left alone, since a disk that refuses a page may give it later.
func (f *Folder) Check(id ID) error {
	f.mu.Lock()
	removed := f.sound[id] == nil && !f.doubted[id]
	f.mu.Unlock()
	if removed { // since the check was planned
		return nil
	}
	blob, err := f.load(id)
	if blob != nil {
		_, unmirrored := vfs.SizeOf(f.fs, fileOf(id)+mirrorSuffix)
		_, err = f.Put(blob, !errors.Is(unmirrored, fs.ErrNotExist))
	}
	return err
}

// Get returns a segment, or nil if this disk lacks it.
func (f *Folder) Get(id ID) *Segment {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sound[id]
}

// Doubt notes that a segment should be checked.
func (f *Folder) Doubt(id ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sound[id] != nil {
		f.doubted[id] = true
	}
}

// List returns, in order, the segments that have any file here, and those of them that should be checked.
func (f *Folder) List() (all, doubted []ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	doubted = slices.SortedFunc(maps.Keys(f.doubted), ID.Compare)
	all = slices.AppendSeq(slices.Clone(doubted), maps.Keys(f.sound))
	slices.SortFunc(all, ID.Compare)
	return slices.Compact(all), doubted
}

// Damage is the last that has been found since the folder was opened, mended or not.
func (f *Folder) Damage() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.damage
}

// Inspect reads a stopped node's segments, and changes nothing.
func Inspect(disk vfs.FS) error {
	owner, _, err := LoadOwner(disk)
	f, failure := Open(disk, owner)
	if failure != nil {
		return failure
	}
	return errors.Join(err, f.Damage())
}

const ownerFile, seedSuffix = Dir + "/owner", "\x00"

// LoadOwner returns the depot that last used the folder, or nothing if none has said.
func LoadOwner(disk vfs.FS) (name string, isSeed bool, err error) {
	text, err := vfs.Load(disk, ownerFile, version)
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	name, isSeed = strings.CutSuffix(string(text), seedSuffix)
	return name, isSeed, err
}

// SaveSeed is [SaveOwner] for a folder that is restored from that depot's backup.
func SaveSeed(disk vfs.FS, name string) error { return SaveOwner(disk, name+seedSuffix) }

// SaveOwner sets what [LoadOwner] returns.
func SaveOwner(disk vfs.FS, name string) error {
	if err := disk.MkdirAll(Dir); err != nil {
		return err
	}
	return vfs.Save(disk, ownerFile, version, []byte(name))
}
