package snapshot

import (
	"fmt"
	"maps"

	"tideline/internal/epoch"
	"tideline/internal/vfs"
)

// journal records a builder's verified ranges in a progress file. It does so in
// batches, because each costs several fsyncs, and all that a crash can lose is
// the time to fetch one batch again.
type journal struct {
	job      *job
	id       epoch.ID
	manifest *Manifest

	file      vfs.File // created by the first commit
	batch     [][]block
	committed int // job.written at the last commit
}

// add takes a range whose parts have been flushed.
func (j *journal) add(blocks []block) error {
	j.batch = append(j.batch, blocks)
	if j.job.written-j.committed < j.job.shelf.opts.BatchBytes {
		return nil
	}
	return j.commit()
}

func (j *journal) commit() error {
	if len(j.batch) == 0 {
		return nil
	}
	if err := j.job.sync(); err != nil {
		return err
	}
	if err := j.write(); err != nil {
		return fmt.Errorf("record progress: %w", err)
	}
	j.batch, j.committed = nil, j.job.written
	return nil
}

func (j *journal) write() error {
	s := j.job.shelf
	s.disk.Lock()
	defer s.disk.Unlock()
	var frames []byte
	first := j.file == nil
	if first {
		s.mu.Lock()
		s.lastSerial++
		l := &listing{id: j.id, progress: s.lastSerial, packs: map[serial]bool{}}
		s.listings[l.name()], j.job.progress = l, l
		s.mu.Unlock()
		file, err := s.fs.Create(s.path(l.name()))
		if err != nil {
			return err
		}
		j.file, frames = file, appendManifestFrame(nil, j.manifest)
	}
	l := j.job.progress
	for _, blocks := range j.batch {
		frames = appendRangeFrame(frames, blocks)
		maps.Copy(l.packs, packsOf(blocks))
	}
	s.mu.Lock()
	l.bytes += int64(len(frames))
	s.mu.Unlock()
	if _, err := j.file.Write(frames); err != nil {
		return err
	}
	if err := j.file.Sync(); err != nil || !first {
		return err
	}
	return s.syncDir()
}

func (j *journal) close() {
	if j.file != nil {
		j.file.Close() // every batch has been synced
	}
}
