package store

import (
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// A disk may block where it might have failed. Nothing can end such a call, but the store
// times those that it makes for the log and for scratch files, and turns writers away while one is overdue.
// A read counts only while writers wait as long: a background job may be kept from its core in the midst of one.
const hungAfter = 10 * time.Second

// longestTick is the most that the time between two calls of [Store.RefuseWaiting] counts for. A longer
// pause means that the process was not running, which says nothing about the disk.
const longestTick = 2 * time.Second

var errHung = fmt.Errorf("%w: it has not answered for over %v", ErrDisk, hungAfter)

// Hung is an error while a call to the disk is overdue. It waits for no lock that such a call may hold.
func (s *Store) Hung() error {
	if s.watch.overdue() || s.commitWatch.overdue() && s.readWatch.overdue() {
		return errHung
	}
	return nil
}

// Timed has the calls on a disk count toward [Store.Hung]. It is only for small files.
func (s *Store) Timed(disk vfs.FS) vfs.FS { return timedDisk{disk, &s.watch} }

// RefuseWaiting answers the writes that wait behind a hung disk. Its owner calls it every second, which is also how calls are timed.
// Those that are being logged must go on waiting, since they may yet take effect.
func (s *Store) RefuseWaiting() {
	for _, w := range []*stopwatch{&s.watch, &s.readWatch, &s.commitWatch} {
		w.tick(s.cfg.Now())
	}
	if s.Hung() == nil {
		return
	}
	s.aside.refuseWaiting(errHung)
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	keep := 0
	if q.handed {
		keep = 1
	}
	for _, w := range q.waiting[keep:] {
		w.err = errHung
		w.turn <- false
	}
	q.waiting = q.waiting[:keep]
}

// stopwatch knows when each unfinished call began, by the time for which the process has been seen to run.
type stopwatch struct {
	mu       sync.Mutex
	awake    time.Duration
	lastTick time.Time
	calls    uint64
	began    map[uint64]time.Duration
}

func (w *stopwatch) tick(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.awake += min(now.Sub(w.lastTick), longestTick)
	w.lastTick = now
}

func (w *stopwatch) start() (call uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls++; w.began == nil {
		w.began = map[uint64]time.Duration{}
	}
	w.began[w.calls] = w.awake
	return w.calls
}

func (w *stopwatch) stop(call uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.began, call)
}

func (w *stopwatch) overdue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, began := range w.began {
		if w.awake-began > hungAfter {
			return true
		}
	}
	return false
}

// timedDisk times the making and removing of files, and all calls on those that it makes.
type timedDisk struct {
	vfs.FS
	watch *stopwatch
}

func (d timedDisk) Create(name string) (vfs.File, error) {
	defer d.watch.stop(d.watch.start())
	f, err := d.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return timedFile{f, d.watch}, nil
}

func (d timedDisk) Remove(name string) error {
	defer d.watch.stop(d.watch.start())
	return d.FS.Remove(name)
}

type timedFile struct {
	vfs.File
	watch *stopwatch
}

func (f timedFile) Write(b []byte) (int, error) {
	defer f.watch.stop(f.watch.start())
	return f.File.Write(b)
}

func (f timedFile) Pad(size int64) error {
	defer f.watch.stop(f.watch.start())
	return f.File.Pad(size)
}

func (f timedFile) Sync() error {
	defer f.watch.stop(f.watch.start())
	return f.File.Sync()
}

func (f timedFile) ReadAt(b []byte, at int64) (int, error) {
	defer f.watch.stop(f.watch.start())
	return f.File.ReadAt(b, at)
}

func (f timedFile) Close() error {
	defer f.watch.stop(f.watch.start())
	return f.File.Close()
}

// scratchDisk times all but the syncing of its files, which are large.
type scratchDisk struct{ timedDisk }

func (d scratchDisk) Create(name string) (vfs.File, error) {
	f, err := d.timedDisk.Create(name)
	if err != nil {
		return nil, err
	}
	return scratchFile{f.(timedFile)}, nil
}

func (d scratchDisk) Open(name string) (vfs.File, error) { return timedReads(d.timedDisk).Open(name) }

type scratchFile struct{ timedFile }

func (f scratchFile) Sync() error { return f.File.Sync() }

// timedReads times only the reading of files, since to write or sync a large one rightly takes long.
type timedReads struct {
	vfs.FS
	watch *stopwatch
}

func (d timedReads) Create(name string) (vfs.File, error) { return d.timing(d.FS.Create(name)) }
func (d timedReads) Open(name string) (vfs.File, error)   { return d.timing(d.FS.Open(name)) }

func (d timedReads) timing(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedReader{f, d.watch}, nil
}

type timedReader timedFile

func (f timedReader) ReadAt(b []byte, at int64) (int, error) { return timedFile(f).ReadAt(b, at) }
