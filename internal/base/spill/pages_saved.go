package spill

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/bits"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Saved is some [Pages] at one moment, all on disk. It shares their files, which are only ever added to.
// Every page is checked when it is read, so damage costs only what [ErrLost] always does.
//
// It lasts as long as the process, or until it is closed. To outlast the process it must be given to [Pool.Keep].
type Saved struct {
	// Note is whatever else its owner needs.
	Note string

	pool   *Pool
	count  uint32
	charts []*chart
	held   *holdings
}

// Save writes the pages that have changed, which takes about as long as to write all of the budget. The caller should close the result.
func (p *Pages) Save(note string) (*Saved, error) {
	if p.pool.disk == nil || p.err != nil {
		return nil, cmp.Or(p.err, errors.ErrUnsupported)
	}
	// A family of its own has files of its own, which leave no waste in the others when it ends.
	p.pool.mu.Lock()
	p.held.users++
	writer := p.pool.pagesIn(p.held)
	p.pool.mu.Unlock()
	defer writer.Close()
	p.edition, p.ownsCharts = editions.Add(1), false
	writer.aisles, writer.charts = p.aisles, p.charts
	for batch := range slices.Chunk(p.changed(), mostInBatch) {
		if err := writer.write(batch, 0); err != nil {
			return nil, err
		}
	}
	p.pool.mu.Lock()
	defer p.pool.mu.Unlock()
	writer.held.users++
	return &Saved{note, p.pool, p.count, writer.charts, writer.held}, nil
}

func (p *Pages) changed() (numbers []uint32) {
	for first := uint32(0); first < p.count; first += shelfPages {
		if s := p.shelfOf(first); s != nil {
			for left := s.changed; left != 0; left &= left - 1 {
				numbers = append(numbers, first+uint32(bits.TrailingZeros32(left)))
			}
		}
	}
	return numbers
}

// Open returns the pages, with none at hand. The caller should close them.
func (s *Saved) Open() *Pages {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.held.users++
	p := s.pool.pagesIn(s.held)
	p.count, p.charts = s.count, s.charts
	return p
}

// Close leaves the files that only it has for [Pool.Tidy] to remove. It does no I/O.
func (s *Saved) Close() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.pool.letGo(s.held)
}

// Leave is [Saved.Close] for the end of the process. The files stay.
func (s *Saved) Leave() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	for _, h := range s.held.files {
		if h.pageFile != nil {
			h.name = ""
		}
	}
	s.pool.letGo(s.held)
}

// The kept file lists the files of one [Saved], and says where each page lies in them.
const keptName, keptVersion = "saved", 1

// NameFiles gives the files of [Pages] names, in a folder that it takes charge of. The prefix must be one that no other process has used there.
// It returns what [Pool.Keep] was last given, if that is whole, and removes all else. It must be called before any pages are made.
func (p *Pool) NameFiles(folder, prefix string) *Saved {
	p.folder, p.prefix = folder, prefix
	var s *Saved
	if body, err := vfs.Load(p.disk, path.Join(folder, keptName), keptVersion); err == nil {
		s = p.readSaved(wire.NewReader(string(body)))
	}
	names, _ := p.disk.List(folder) // what stays is only waste
	for _, name := range names {
		if _, serial, found := strings.Cut(name, "-"); found {
			n, _ := strconv.ParseUint(serial, 10, 64)
			p.serial = max(p.serial, n)
		}
		isIt := func(h held) bool { return h.pageFile != nil && path.Base(h.name) == name }
		if s == nil || name != keptName && !slices.ContainsFunc(s.held.files, isIt) {
			_ = p.disk.Remove(path.Join(folder, name))
		}
	}
	return s
}

// createForPages is called under the lock.
func (p *Pool) createForPages() (created vfs.File, name string, err error) {
	if p.folder == "" {
		created, err = p.create()
		return created, "", err
	}
	p.serial++
	name = path.Join(p.folder, fmt.Sprint(p.prefix, "-", p.serial))
	p.unlocked(func() {
		if created, err = p.disk.Create(name); errors.Is(err, fs.ErrNotExist) && p.disk.MkdirAll(p.folder) == nil {
			created, err = p.disk.Create(name)
		}
	})
	return created, name, err
}

// Keep makes a Saved the one that the next start finds, or with nil has it find none. Only one call may run at a time.
// The last one must stay open until another call has succeeded.
func (p *Pool) Keep(s *Saved) error {
	name := path.Join(p.folder, keptName)
	if s == nil {
		return cmp.Or(vfs.Discard(p.disk, name), p.disk.SyncDir(p.folder))
	}
	for _, h := range s.held.files {
		if h.pageFile != nil && h.synced < h.slots {
			if err := h.Sync(); err != nil {
				return err
			}
			h.synced = h.slots
		}
	}
	return vfs.Save(p.disk, name, keptVersion, s.encode())
}

// number makes neighbouring spots differ by little.
func (s spot) number() int64 { return int64(s.file)<<16 | int64(s.slot) }

func (s *Saved) encode() []byte {
	b := wire.AppendUvarint(wire.AppendString(nil, s.Note), uint64(len(s.held.files)-1))
	for _, h := range s.held.files[1:] {
		name := ""
		if h.pageFile != nil {
			name = path.Base(h.name)
		}
		b = wire.AppendUvarint(wire.AppendString(b, name), uint64(h.slots))
	}
	b = wire.AppendUvarint(b, uint64(s.count))
	pages, last := Pages{charts: s.charts}, int64(0)
	for n := range s.count {
		at := pages.spotOf(n).number()
		b, last = wire.AppendVarint(b, at-last), at
	}
	return b
}

// readSaved returns nil if a file is missing or short.
func (p *Pool) readSaved(r *wire.Reader) *Saved {
	note, pages := strings.Clone(r.Text()), p.NewPages()
	for range r.Count(2) {
		h := held{}
		if name, slots := r.Text(), int(r.Uvarint()); name != "" {
			if h.pageFile, h.slots = p.openPages(name, slots), slots; h.pageFile == nil {
				r.Fail()
			}
		}
		pages.held.files = append(pages.held.files, h)
	}
	pages.Add(uint32(r.Count(1)))
	for n, at := uint32(0), int64(0); n < pages.count && r.Err() == nil; n++ {
		at += r.Varint()
		switch to := (spot{uint16(at >> 16), uint16(at)}); {
		case at == 0:
		case at > math.MaxUint32 || int(to.file) >= len(pages.held.files) || int(to.slot) >= pages.held.files[to.file].slots:
			r.Fail()
		default:
			pages.move(n, to)
		}
	}
	if r.Done() != nil {
		pages.Close()
		return nil
	}
	return &Saved{note, p, pages.count, pages.charts, pages.held}
}

func (p *Pool) openPages(name string, slots int) *pageFile {
	name = path.Join(p.folder, path.Base(name))
	opened, err := p.disk.Open(name)
	if err != nil {
		return nil
	}
	size, err := opened.Size()
	if err != nil || size < int64(slots)*slotBytes {
		_ = opened.Close() // it was only read
		return nil
	}
	p.pagesOnDisk += int(size)
	return &pageFile{file{File: opened, name: name, size: int(size)}, 1, slots}
}
