package home

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// permit is a number that says: this disk has all that was ever granted under it. Records name that and not just
// a depot, or else an empty or old disk would find its depot named, and grant what had been granted.
// A disk that may have forgotten anything gives its permit up, and so closes all of its zones.
type permit struct {
	disk vfs.FS
	held atomic.Pointer[issued]
	// filing is held to change the file. stale says that the file has a permit which has been given up.
	filing sync.Mutex
	stale  atomic.Bool
	unread atomic.Bool // the disk has so far refused to read the file
	drawn  uint64
}

type issued struct {
	number uint64
	// losses names the writers of which damage had taken some before then.
	losses []clock.WriterID
}

const permitFile, permitVersion = "permit", 1

// witnessFile is empty. It comes after a permit and goes before it, so that [Inspect] can tell one that is lost from one that was given up.
const witnessFile = "permit.held"

// noteHeld may fail, which only leaves a loss unreported.
func noteHeld(disk vfs.FS) {
	if _, err := vfs.SizeOf(disk, witnessFile); errors.Is(err, fs.ErrNotExist) {
		_ = vfs.Replace(disk, witnessFile, nil)
	}
}

// DropPermit closes the zones of a stopped node, whose disk may lack grants.
func DropPermit(disk vfs.FS) error {
	dropWitness(disk)
	return errors.Join(vfs.Discard(disk, permitFile), disk.SyncDir("."))
}

// dropWitness may fail too, since the next start tries again.
func dropWitness(disk vfs.FS) {
	if _, err := vfs.SizeOf(disk, witnessFile); !errors.Is(err, fs.ErrNotExist) {
		_ = errors.Join(vfs.Discard(disk, witnessFile), disk.SyncDir("."))
	}
}

// load takes a damaged file for none, which is the safe side. It keeps one that the disk refuses to read.
func (p *permit) load(disk vfs.FS, copied bool) error {
	p.disk = disk
	file, refused, err := vfs.ReadSome(disk, permitFile)
	var body []byte
	if err == nil {
		body, err = vfs.Unwrap(permitFile, file, permitVersion)
	}
	refused = !copied && (refused || vfs.Refused(err))
	defer p.unread.Store(refused)
	switch {
	case refused:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		dropWitness(disk)
		return nil
	case copied || errors.Is(err, vfs.ErrDamaged): // at once, since the folder will soon pass for an original
		return DropPermit(disk)
	case err != nil:
		return err
	}
	r := wire.NewReader(string(body))
	held := &issued{number: r.Uint64()}
	for r.Len() > 0 {
		held.losses = append(held.losses, clock.WriterID(r.Uint64()))
	}
	p.held.Store(held)
	noteHeld(disk)
	return r.Err()
}

var errUnread = api.Errorf(api.CodeUnavailable, "the disk refuses to read the file %s", permitFile)

// readAgain is for a file that is unread.
func (p *permit) readAgain() error {
	p.filing.Lock()
	defer p.filing.Unlock()
	if !p.unread.Load() {
		return nil
	}
	err := p.load(p.disk, false)
	if p.stale.Load() { // meanwhile
		p.giveUp()
	} else if p.unread.Load() {
		return errUnread
	}
	return err
}

// number is zero if the disk has no permit.
func (p *permit) number(s *store.Store) uint64 {
	held := p.held.Load()
	if held == nil {
		if p.unread.Load() && len(s.Repairs.Losses()) > 0 { // which may be cleared before it is read
			p.giveUp()
		}
		return 0
	}
	if slices.ContainsFunc(s.Repairs.Losses(), func(l store.Loss) bool { return !slices.Contains(held.losses, l.Writer) }) {
		p.giveUp()
		return 0
	}
	return held.number
}

// giveUp reports whether there was a permit. The next [permit.tidy] makes that durable.
func (p *permit) giveUp() bool {
	had := p.held.Swap(nil) != nil
	if had = p.unread.Swap(false) || had; had {
		p.stale.Store(true)
	}
	return had
}

func (p *permit) tidy() error {
	p.filing.Lock()
	defer p.filing.Unlock()
	if !p.stale.Swap(false) || p.held.Load() != nil {
		return nil
	}
	err := DropPermit(p.disk)
	p.stale.Store(err != nil)
	return err
}

// obtain returns the disk's permit, and first issues one if need be.
func (p *permit) obtain(s *store.Store) (uint64, error) {
	p.filing.Lock()
	defer p.filing.Unlock()
	if _, behind := s.Behind(); behind != nil {
		return 0, behind
	}
	if number := p.number(s); number != 0 {
		return number, nil
	}
	p.drawn++
	fresh := &issued{number: max(uint64(s.Writer())+p.drawn, 1)} // a writer is random, and no other start has it
	body := wire.AppendUint64(nil, fresh.number)
	for _, l := range s.Repairs.Losses() {
		fresh.losses, body = append(fresh.losses, l.Writer), wire.AppendUint64(body, uint64(l.Writer))
	}
	if err := vfs.Save(p.disk, permitFile, permitVersion, body); err != nil {
		return 0, err
	}
	noteHeld(p.disk)
	p.held.Store(fresh)
	p.unread.Store(false)
	return fresh.number, nil
}
