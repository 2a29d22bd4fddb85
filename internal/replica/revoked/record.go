package revoked

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
)

var recordFiles = vfs.Pair{"revoked", "revoked.copy"}

const recordVersion = 1

// Record is the revocations that a node has heard of ahead of the changes that make them. It is safe for concurrent use, and only [Record.Save] does I/O.
type Record struct {
	disk   vfs.FS
	saving sync.Mutex // taken before mu

	mu     sync.Mutex
	tokens []string
	bans   leaf.Bans
	// sources are the names and certificates of the upstreams that may have sent a leaf changes which no other depot has.
	sources []host.Peer
	// grants has the last that the leaf has acknowledged of each home's writer.
	grants  clock.Vector
	unsaved bool
}

// OpenRecord reads the disk's. After an error it returns an empty one.
func OpenRecord(disk vfs.FS) (*Record, error) {
	rec := &Record{disk: disk}
	err := recordFiles.Load(disk, recordVersion, func(body []byte) error {
		r := wire.NewReader(string(body))
		read := &Record{disk: disk, tokens: r.Texts(), bans: leaf.Bans{}.With(r.Texts()...), unsaved: true} // saving mends a bad copy
		for range r.Count(2) {
			read.sources = append(read.sources, host.Peer{Name: r.Text(), Serial: r.Text()})
		}
		if r.Len() > 0 {
			read.grants = clock.ReadVector(r)
		}
		if r.Done() == nil {
			rec = read
		}
		return r.Done()
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return rec, err
}

// IsUnsaved reports that [Record.Save] has something to do.
func (rec *Record) IsUnsaved() bool {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return rec.unsaved
}

// Save makes all that has been noted durable.
func (rec *Record) Save() error {
	rec.saving.Lock()
	defer rec.saving.Unlock()
	body := rec.takeUnsaved()
	if body == nil {
		return nil
	}
	err := recordFiles.Save(rec.disk, recordVersion, body)
	rec.change(func() bool { return err != nil })
	return err
}

func (rec *Record) takeUnsaved() []byte {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if !rec.unsaved {
		return nil
	}
	rec.unsaved = false
	b := wire.AppendUvarint(wire.AppendStrings(wire.AppendStrings(nil, rec.tokens), rec.bans.Entries()), uint64(len(rec.sources)))
	for _, s := range rec.sources {
		b = wire.AppendString(wire.AppendString(b, s.Name), s.Serial)
	}
	if len(rec.grants) > 0 {
		b = rec.grants.Append(b)
	}
	return b
}

func (rec *Record) change(edit func() (changed bool)) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.unsaved = edit() || rec.unsaved
}

func (rec *Record) listTokens() []string {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return rec.tokens
}

func (rec *Record) setTokens(hashes []string) {
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	rec.change(func() (changed bool) {
		changed, rec.tokens = !slices.Equal(rec.tokens, hashes), hashes
		return changed
	})
}

// Bans are those that upstreams have told of.
func (rec *Record) Bans() leaf.Bans {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return rec.bans
}

// ForgetRemoval is for a depot that has proved to be current, so that its removal cannot have reached the swarm.
func (rec *Record) ForgetRemoval(name string) {
	rec.change(func() (changed bool) {
		if changed = rec.bans.Has(leaf.Removal(name)); changed {
			rec.bans = rec.bans.Without(leaf.Removal(name))
		}
		return changed
	})
}

// NoteBans adds to them.
func (rec *Record) NoteBans(entries []string) {
	rec.change(func() bool {
		before := len(rec.bans.Entries())
		rec.bans = rec.bans.With(entries...)
		return len(rec.bans.Entries()) > before
	})
}

// NoteSource must be saved before anything that the upstream sends.
func (rec *Record) NoteSource(upstream host.Peer) {
	rec.change(func() bool {
		isNew := !slices.Contains(rec.sources, upstream)
		if isNew {
			rec.sources = append(rec.sources, upstream)
		}
		return isNew
	})
}

// Sources lists those that have been noted and not forgotten.
func (rec *Record) Sources() []host.Peer {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return slices.Clone(rec.sources)
}

// ForgetSources is for those from which the leaf has nothing that only it holds.
func (rec *Record) ForgetSources(gone []host.Peer) {
	rec.change(func() bool {
		rec.sources = slices.DeleteFunc(rec.sources, func(s host.Peer) bool { return slices.Contains(gone, s) })
		return len(gone) > 0
	})
}

// NoteGrants must be saved before they are acknowledged. It forgets those that an epoch's cut covers.
func (rec *Record) NoteGrants(changes []clock.Dot, cut clock.Vector) {
	rec.change(func() bool {
		rec.grants = rec.grants.Beyond(cut)
		for _, d := range changes {
			rec.grants.Raise(d)
		}
		return len(changes) > 0
	})
}

// Grants returns the last of each writer's.
func (rec *Record) Grants() []clock.Dot {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return rec.grants.Dots()
}

// Inspect reads a stopped node's record.
func Inspect(disk vfs.FS) error { return recordFiles.Inspect(disk, recordVersion) }
