package snapshot

import (
	"fmt"
	"maps"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// recorder records a builder's verified ranges in a progress file. It does so in
// batches, because each costs several fsyncs, and all that a crash can lose is
// the time to fetch one batch again.
type recorder struct {
	job          *job
	id           epoch.ID
	manifest     *Manifest
	dictionaries *dictionaries

	file      vfs.File // created by the first commit
	batch     [][]block
	frames    []byte // kept for its memory
	committed int    // job.written at the last commit
}

// add takes a range whose parts have been flushed.
func (r *recorder) add(blocks []block) error {
	r.batch = append(r.batch, blocks)
	if r.job.written-r.committed < r.job.shelf.opts.BatchBytes {
		return nil
	}
	return r.commit()
}

func (r *recorder) commit() error {
	if len(r.batch) == 0 {
		return nil
	}
	if err := r.job.sync(); err != nil {
		return err
	}
	if err := r.write(); err != nil {
		return fmt.Errorf("record progress: %w", err)
	}
	r.batch, r.committed = nil, r.job.written
	return nil
}

func (r *recorder) write() error {
	s := r.job.shelf
	s.disk.Lock()
	defer s.disk.Unlock()
	frames := r.frames[:0]
	first := r.file == nil
	if first {
		s.mu.Lock()
		s.lastSerial++
		l := &listing{id: r.id, progress: s.lastSerial, packs: map[serial]bool{}}
		s.listings[l.name()], r.job.progress = l, l
		s.mu.Unlock()
		file, err := s.fs.Create(s.path(l.name()))
		if err != nil {
			return err
		}
		r.file, frames = file, appendManifestFrame(nil, r.manifest, *r.dictionaries)
	}
	l := r.job.progress
	for _, blocks := range r.batch {
		frames = appendRangeFrame(frames, blocks)
		maps.Copy(l.packs, packsOf(blocks))
	}
	r.frames = emptied(frames)
	s.mu.Lock()
	l.bytes += int64(len(frames))
	s.mu.Unlock()
	if _, err := r.file.Write(frames); err != nil {
		return err
	}
	if err := r.file.Sync(); err != nil || !first {
		return err
	}
	return s.syncDir()
}

func (r *recorder) close() {
	if r.file != nil {
		r.file.Close() // every batch has been synced
	}
}
