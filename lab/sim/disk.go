package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// recoverWithin is how long a depot may go on refusing writes once its disk works again.
const recoverWithin = 5 * time.Second

// isScratch reports whether a file takes undecided transactions that have outgrown their memory, or is one of an annex.
func isScratch(name string) bool {
	return name == "snapshots/scratch" || strings.HasPrefix(name, "claims")
}

// areas are the parts of a data folder.
var areas = []string{"log", "overlay", "ledger", "receipts", "snapshots", "superblock", "vote", "aside", "lapsed"}

// disk is a data folder, and what the history knows of it. A disk that is
// wiped or restored is a new disk, which owes nothing to the old one's clients.
type disk struct {
	*memfs.FS
	marks  Marks
	serial int // tells it from the history's other disks

	// The machine stops just before the fuse'th change to fuseArea. From then
	// until it is restarted the disk is dead, and nothing more reaches it.
	// If mild, only that one change fails, and the machine goes on.
	fuse     int
	fuseArea string
	mild     bool
	dead     bool
	// Every change fails to a file whose name starts with barred, if that is set.
	barred string

	beforeChange func(op, name string) // set while a job runs
	readFails    func() bool           // nil if reads never do

	renamedSuperblock bool // a save of it lacks only the sync of the folder

	faults     int           // that are making it fail now
	troubledTo time.Duration // when failures must have stopped showing

	empty    bool // it has yet to answer a client
	served   bool
	replaces bool // it has taken the place of a depot's earlier disk
	restored bool // from a backup, and has yet to be started
	mayBeOld bool // other disks may have written in its depot's name
	// outdated means that it has lacked a write of its depot's that another held, and has not answered a client since it got it.
	outdated bool
	// copiedInDoubt means that a copy may have a write that this disk refused. Once a restart has
	// made it forget that, it is just what a copy from before that write would be.
	copiedInDoubt bool
	rotten        bool // a file has been damaged
	damage

	writers []clock.WriterID // that have run on it
	owner   string           // the depot of the last
	epoch   uint64           // the latest that it has shown
	acked   clock.Vector     // the writes acknowledged to its clients
	durable clock.Vector     // all that a power cut must leave it
	// requests carried an idempotency key, and may be sent again.
	requests []*request
	// listed is the values that have been listed under its depot's name while it was in use.
	listed       supersededList
	dropped      []store.Superseded // which a list shows only from their epoch on
	filesWounded bool               // one that has a client's file has been damaged
	asideWounded bool               // a file of theirs has been damaged

	// owedEpoch is the oldest epoch that it may serve, if it began empty.
	owedEpoch uint64
}

func (s *swarm) newDisk() *disk {
	k := s.diskOf(memfs.New(s.rng.Uint64()))
	k.empty = true
	return k
}

func (s *swarm) diskOf(m *memfs.FS) *disk {
	s.disks++
	k := &disk{FS: m, serial: s.disks, marks: s.marks, damage: newDamage(), acked: clock.Vector{}, durable: clock.Vector{}, listed: supersededList{}}
	s.aside.disks = append(s.aside.disks, k)
	return k
}

func (k *disk) filesIn(area string) []string {
	return slices.DeleteFunc(k.Files(), func(name string) bool { return !strings.HasPrefix(name, area) })
}

func (k *disk) troubled(now time.Duration) bool { return now < k.troubledTo }

func (k *disk) beginTrouble() { k.faults, k.troubledTo = k.faults+1, math.MaxInt64 }

// endTrouble mends the disk once no fault is left.
func (k *disk) endTrouble(now time.Duration) {
	if k.faults--; k.faults == 0 {
		k.Heal()
		k.SetCapacity(0)
		k.readFails, k.barred = nil, ""
		if k.mild {
			k.fuse, k.mild = 0, false
		}
		k.troubledTo = now + recoverWithin
	}
}

// change runs one call that changes the disk.
func (k *disk) change(op, name string, call func() error) error {
	if k.beforeChange != nil {
		k.beforeChange(op, name)
	}
	if k.fuse > 0 && strings.HasPrefix(name, k.fuseArea) {
		if k.fuse--; k.fuse == 0 && k.mild {
			k.FailAt(1)
		} else if k.fuse == 0 {
			k.dead = true
			k.marks[stepMark(op, name)]++
		}
	}
	if k.dead || k.barred != "" && strings.HasPrefix(name, k.barred) {
		return memfs.ErrInjected
	}
	return call()
}

// Create implements [vfs.FS].
func (k *disk) Create(name string) (vfs.File, error) {
	f := &file{disk: k, name: name}
	if isScratch(name) {
		k.marks[markSpilled]++
	}
	if name == "superblock.tmp" || name == "ends.tmp" { // the second amends a superblock with the end of the log
		k.noteSuperblockBegun() // before the job is held up, and more writes come
	}
	err := k.change("create", name, func() (err error) {
		f.File, err = k.FS.Create(name)
		if err == nil {
			k.noteCreate(name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements [vfs.FS].
func (k *disk) Open(name string) (vfs.File, error) {
	f, err := k.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &file{f, k, name}, nil
}

// Remove implements [vfs.FS].
func (k *disk) Remove(name string) error {
	err := k.change("remove", name, func() error { return k.FS.Remove(name) })
	if err == nil {
		k.noteRemove(name)
	}
	return err
}

// Rename implements [vfs.FS].
func (k *disk) Rename(from, to string) error {
	err := k.change("rename", from, func() error { return k.FS.Rename(from, to) })
	k.renamedSuperblock = err == nil && (to == "superblock.copy" || to == "ends.copy")
	if err == nil && strings.HasSuffix(to, ".unread") {
		k.noteRemove(from)
	}
	return err
}

// SyncDir implements [vfs.FS].
func (k *disk) SyncDir(dir string) error {
	err := k.change("syncdir", dir, func() error { return k.FS.SyncDir(dir) })
	if err == nil && k.renamedSuperblock {
		k.noteSuperblockSaved()
	}
	k.renamedSuperblock = false
	return err
}

type file struct {
	vfs.File
	disk *disk
	name string
}

func (f *file) ReadAt(b []byte, at int64) (int, error) {
	if f.disk.readFails != nil && f.disk.readFails() {
		if isScratch(f.name) {
			f.disk.marks[markScratchFailed]++
		}
		return 0, memfs.ErrInjected
	}
	return f.File.ReadAt(b, at)
}

func (f *file) Write(b []byte) (n int, err error) {
	err = f.disk.change("write", f.name, func() (err error) {
		n, err = f.File.Write(b)
		f.disk.noteWrite(f.name, n)
		return err
	})
	return n, err
}

func (f *file) Sync() error {
	err := f.disk.change("sync", f.name, f.File.Sync)
	if err == nil {
		f.disk.noteSync(f.name)
	}
	return err
}
