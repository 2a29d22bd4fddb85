package commitlog

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Owner is what the files need from their store.
type Owner struct {
	// Losses returns those of the superblock that is in force.
	Losses func() Losses
	// Changes covers those beyond the cut that were made on this disk.
	Changes func() clock.Vector
	// Alarm tells of damage that has cost no write by itself.
	Alarm func(part string, damage error)
	// Draw returns a random number, and never the same one twice.
	Draw func() uint64
	Wall func() time.Time
	Log  *slog.Logger
}

// Files keeps account of one data folder's logs. Only its flags and its Skips are safe for concurrent use.
type Files struct {
	inventory // as the next superblock will hold it
	Skips     Skips

	disk                     vfs.FS
	owner                    Owner
	savedAdoption            adoption
	LastSegment, lastOwnFile uint64
	// savedAs is the [Files.fingerprint] of what the disk holds, or zero if that is in doubt.
	savedAs   xxh3.Uint128
	wroteEnds bool // since this start
	// onlyInOverlay has the last of this node's changes that a start found in the overlay, where
	// damage had taken them from the log. The own-writes log must still tell of them.
	onlyInOverlay clock.Vector
	toKeep        []string // see [Files.noteUnread]

	// RenewDue asks for a checkpoint, which will write a damaged or outdated file afresh.
	RenewDue atomic.Bool
	// EndUnrecorded means that only the log tells of some of this node's writes: see segment_ends.go.
	EndUnrecorded atomic.Bool
	// HasUnread means that some file is worth reading again: see unread.go.
	HasUnread atomic.Bool
	// Refusing means that the disk would not read some of those, when they were last tried.
	Refusing atomic.Bool
	// NoGivenUp means that every file of changes that were given up has been dealt with: see givenup.go.
	NoGivenUp      atomic.Bool
	givenUpChanges sync.Map // by the number of their file
}

// New reads nothing. [Files.Load] must follow, and then [Files.Recover].
func New(disk vfs.FS, owner Owner) *Files { return &Files{disk: disk, owner: owner} }

// Load reads the superblock and its inventory for a depot, and notes this start in them. The first checkpoint
// saves that. If the disk has no superblock, startAfresh is called to ready it, or to refuse it.
func (f *Files) Load(depot string, opts snapshot.Options, startAfresh func(vfs.FS) error) (Superblock, error) {
	saved, damage, err := LoadSuperblock(f.disk, depot)
	if err == nil && saved.Manifest == nil {
		err = startAfresh(f.disk)
	} else if err == nil {
		err = f.disk.SyncDir(".") // a killed process may have left the superblock's rename in the cache
	}
	if errors.Is(err, vfs.ErrDamaged) {
		if rebuilt, ok := f.rebuildSuperblock(opts); ok {
			f.owner.Alarm("both superblocks", err)
			saved, err = rebuilt, nil
		}
	}
	if err != nil {
		return Superblock{}, err
	}
	if damage != nil {
		f.owner.Alarm("one of the two superblocks", damage)
	}
	if saved.EndsDamage != nil {
		f.owner.Alarm(EndsPart, saved.EndsDamage)
	}
	f.inventory = saved.inventory
	if damage := f.VerifyAdoption(); errors.Is(damage, vfs.ErrDamaged) {
		f.owner.Alarm("the file that names the epoch", damage)
	} else if damage != nil {
		return Superblock{}, damage
	}

	if saved.Name != depot {
		// The disk is new, or a copy of another depot's, or has been lent another's
		// superblock. In the last case the inventory is of other files, so take them as found.
		saved.Name = depot
		saved.Losses = nil
		f.inventory = inventory{saves: f.saves}
	}
	f.Skips.list = f.skips
	return saved.Superblock, errors.Join(f.disk.MkdirAll(logDir), f.disk.MkdirAll(OwnDir))
}

// Save writes a superblock, with the present inventory. Open is the segment that is in use, if any is.
func (f *Files) Save(b Superblock, open *Segment) error {
	f.savedAs = xxh3.Uint128{}
	if err := f.saveAdoption(b.adoption()); err != nil {
		return err
	}
	f.noteNews(b)
	f.noteEnd(open)
	if err := b.save(f.disk, &f.inventory); err != nil {
		f.EndUnrecorded.Store(true)
		return err
	}
	f.savedAs = f.fingerprint(b)
	f.renewEnds(b, open)
	return nil
}

// noteNews brings up to date the parts of the inventory that nobody else does.
func (f *Files) noteNews(b Superblock) {
	f.noteVote(f.disk)
	f.skips = f.Skips.toSave(f.owner.Changes(), b.Cut())
}

// OpenVote puts an empty file in place of a vote that has gone. Package compact would take
// no file to mean that the node has never voted, but knows what to do about a damaged one.
func (f *Files) OpenVote() error {
	damage := f.CheckVote(f.disk)
	if !errors.Is(damage, fs.ErrNotExist) {
		return nil
	}
	f.owner.Alarm("this node's vote", damage)
	file, err := f.disk.Create(voteFile)
	if err != nil {
		return err
	}
	return file.Close()
}
