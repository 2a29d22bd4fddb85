package snapshot

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// serial numbers a shelf's pack and progress files. Zero is none.
type serial uint32

func (n serial) packName() string { return fmt.Sprintf("%08d%s", n, packSuffix) }

// pack is a file of stored parts, end to end. Any number of snapshots share it.
type pack struct {
	fs       vfs.FS
	path     string
	size     atomic.Int64
	suspect  atomic.Bool // a read has found damage somewhere in it
	mirrored atomic.Bool // see [mirrorSuffix]

	mu       sync.Mutex
	file     vfs.File   // opened by the first read
	replaced []vfs.File // what it was before it was mended
}

// holds reports whether the pack exists and is long enough for a place.
func (p *pack) holds(at place) bool {
	return p != nil && int64(at.offset)+int64(at.bytes) <= p.size.Load()
}

func (p *pack) read(buf []byte, offset int64) error {
	file, err := p.open()
	if err != nil {
		return err
	}
	if n, err := file.ReadAt(buf, offset); n < len(buf) {
		return err
	}
	return nil
}

// evict makes later reads show what the disk holds. They are left to report any trouble.
func (p *pack) evict() {
	if p == nil {
		return
	}
	if file, err := p.open(); err == nil {
		_ = file.Evict()
	}
}

func (p *pack) open() (vfs.File, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		file, err := p.fs.Open(p.path)
		if err != nil {
			return nil, err
		}
		p.file = file
	}
	return p.file, nil
}

func (p *pack) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, file := range append(p.replaced, p.file) {
		if file != nil {
			file.Close() // only read from, so nothing can be lost
		}
	}
	p.file, p.replaced = nil, nil
}

// packWriter fills one pack after another. Parts wait in memory until flush,
// so that a range which fails its hash never reaches the disk.
type packWriter struct {
	job      *job
	serial   serial // zero between packs
	pack     *pack
	file     vfs.File // created by the first flush
	waiting  []byte
	unsynced int
}

// add takes the stored part that fill appends to its argument.
func (w *packWriter) add(fill func([]byte) []byte) place {
	if w.serial == 0 {
		w.serial, w.pack = w.job.newPack()
	}
	start := len(w.waiting)
	w.waiting = fill(w.waiting)
	stored := w.waiting[start:]
	return place{w.serial, uint32(int(w.pack.size.Load()) + start), uint32(len(stored)), vfs.Checksum(stored)}
}

func (w *packWriter) compress(raw []byte, how column.Method, phrases *column.Phrases) part {
	return part{uint32(len(raw)), w.add(func(buf []byte) []byte { return column.Compress(buf, raw, how, phrases) })}
}

func (w *packWriter) addStored(stored []byte) place {
	return w.add(func(buf []byte) []byte { return append(buf, stored...) })
}

// flush makes the waiting parts readable.
func (w *packWriter) flush() error {
	if len(w.waiting) == 0 {
		return nil
	}
	if w.file == nil {
		file, err := w.pack.fs.Create(w.pack.path)
		if err != nil {
			return fmt.Errorf("create %s: %w", w.pack.path, err)
		}
		w.file = file
	}
	if _, err := w.file.Write(w.waiting); err != nil {
		return fmt.Errorf("write %s: %w", w.pack.path, err)
	}
	size := w.pack.size.Add(int64(len(w.waiting)))
	w.unsynced += len(w.waiting)
	w.job.written += len(w.waiting)
	w.waiting = emptied(w.waiting)

	opts := &w.job.shelf.opts
	full := size >= int64(opts.PackBytes)
	if full || w.unsynced >= opts.SyncBytes {
		if err := w.sync(); err != nil {
			return err
		}
	}
	if full {
		w.close()
	}
	return nil
}

func (w *packWriter) sync() error {
	if w.unsynced == 0 {
		return nil
	}
	if err := w.file.Sync(); err != nil {
		return fmt.Errorf("sync %s: %w", w.pack.path, err)
	}
	w.unsynced = 0
	return nil
}

// finish makes the next part start another pack.
func (w *packWriter) finish() error {
	if err := w.flush(); err != nil {
		return err
	}
	err := w.sync()
	w.close()
	return err
}

func (w *packWriter) close() {
	if w.file != nil {
		w.file.Close() // whatever matters has been synced
	}
	*w = packWriter{job: w.job, waiting: w.waiting}
}
