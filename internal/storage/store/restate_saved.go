package store

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The view that a swap replaces lasts only as long as the process. So before a node that puts adopts an epoch, it
// saves the restatements which that will make due. Only a restart reads them, since the held view is the later.

const (
	restatementsFile, restatementsVersion = "restatements", 1
	restatementsTemp                      = restatementsFile + ".tmp" // which a crash may leave
)

// savedRestatements is that file. Its lock is taken before that of [restating].
type savedRestatements struct {
	mu     sync.Mutex
	body   []byte
	exists bool
}

// saveRestatements must not keep the node from an epoch, which may be what repairs it or frees its disk.
func (s *Store) saveRestatements(ctx context.Context, next *snapshot.Snapshot) {
	if !s.restating.sawPut.Load() || s.IsPartial() {
		return
	}
	if err := s.addRestatements(ctx, next); err != nil {
		s.cfg.Log.Warn("could not save what completes the puts that raced deletes; it is kept in memory", "error", err)
	}
}

func (s *Store) addRestatements(ctx context.Context, next *snapshot.Snapshot) error {
	v, err := s.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	var found []byte
	err = v.EachRestatementOn(ctx, next, v.WritersOf(s.cfg.Name), func(key string, one crdt.Restatement) bool {
		found = one.Append(wire.AppendString(found, key))
		return len(found) < maxRestatedBytes
	})
	if err != nil || len(found) == 0 {
		return err
	}
	r := &s.restating
	r.saved.mu.Lock()
	defer r.saved.mu.Unlock()
	r.mu.Lock()
	r.awaitsSwap = true
	r.mu.Unlock()
	if len(r.saved.body) >= maxRestatedBytes { // those of an earlier epoch are still unwritten
		return nil
	}
	r.saved.body, r.saved.exists = append(r.saved.body, found...), true
	return vfs.Save(s.cfg.FS, restatementsFile, restatementsVersion, r.saved.body)
}

// loadRestatements takes a file that cannot be read for none.
func (s *Store) loadRestatements() {
	r := &s.restating
	_, errOfTemp := vfs.SizeOf(s.cfg.FS, restatementsTemp)
	body, err := vfs.Load(s.cfg.FS, restatementsFile, restatementsVersion)
	r.saved.body, r.saved.exists = body, !errors.Is(err, fs.ErrNotExist) || !errors.Is(errOfTemp, fs.ErrNotExist)
	for in := wire.NewReader(string(body)); in.Len() > 0; {
		one := restatement{in.Text(), crdt.ReadRestatement(in)}
		if in.Err() != nil {
			return
		}
		r.unwritten = append(r.unwritten, one)
	}
}

// forgetRestatements is called when all that have been found are written. The file has deleted values, and must not stay.
func (s *Store) forgetRestatements() error {
	r := &s.restating
	r.saved.mu.Lock()
	defer r.saved.mu.Unlock()
	r.mu.Lock()
	isNeeded := r.awaitsSwap || !r.surveyed
	r.mu.Unlock()
	if isNeeded || !r.saved.exists {
		return nil
	}
	if err := errors.Join(vfs.Discard(s.cfg.FS, restatementsFile), vfs.Discard(s.cfg.FS, restatementsTemp)); err != nil {
		return err
	}
	r.saved.body, r.saved.exists = nil, false
	return nil
}
