package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Dir is the blobs' folder, inside the data folder.
const Dir = "files"

// Form is a set of the files that a blob can have.
type Form uint8

// The forms.
const (
	Kept   Form = 1 << iota // whole, and counted on
	Cached                  // whole, and may go at any time
	Mirror                  // the same again, while no other disk may have it
	Part                    // its first blocks
	next                    // one that is about to replace a Part or a Mirror
	// unadopted is a Kept one whose renaming a crash has undone, though it has left a later file.
	unadopted

	Whole = Kept | Cached | Mirror
	All   = Whole | Part | next | unadopted
)

// forms is in the order in which to try them.
var forms = []Form{Kept, Cached, Mirror, Part, next, unadopted}

var suffixes = map[Form]string{Cached: ".cached", Mirror: ".twin", Part: ".part", next: ".next"}

// Copy is what a disk has of a blob.
type Copy struct {
	Forms Form
	// Born is zero until [Folder.Adopt]. Only the names of its files hold it.
	Born clock.Dot
	// Created says that this process did that. Pending says that it has yet to find out whether the blob gets a name.
	Created, Pending bool
	// Damaged says that a read of it has failed.
	Damaged bool
	// Used is higher for one that was opened later.
	Used uint64
	// movingTo is the new name of a file that is being renamed.
	movingTo string
}

// Has reports whether it has any of some forms.
func (c Copy) Has(any Form) bool { return c.Forms&any != 0 }

// IsAdopted reports that [Folder.Adopt] has nothing to do.
func (c Copy) IsAdopted() bool { return c.Forms == 0 || c.Born != (clock.Dot{}) && !c.Has(unadopted) }

func (c Copy) path(id ID, form Form) string {
	if form&(Mirror|unadopted) != 0 || c.Born == (clock.Dot{}) {
		return Dir + "/" + id.String() + suffixes[form]
	}
	return Dir + "/" + id.String() + "_" + c.Born.String() + suffixes[form]
}

func parsePath(name string) (id ID, c Copy, ok bool) {
	stem, suffix, _ := strings.Cut(name, ".")
	var raw []byte
	_, _ = fmt.Sscanf(stem, "%32x_%16x-%d", &raw, &c.Born.Writer, &c.Born.Seq) // the result is checked
	copy(id[:], raw)
	for _, form := range forms {
		if strings.TrimPrefix(suffixes[form], ".") == suffix && c.Forms == 0 {
			c.Forms = form
		}
	}
	return id, c, c.Forms != 0 && c.path(id, c.Forms) == Dir+"/"+name
}

// Folder is the blobs on one disk. It is safe for concurrent use, but only one goroutine at a time may change any one blob.
type Folder struct {
	// Headroom, if set, is how much of the disk blobs must leave free, beyond twice its reserve.
	Headroom func() int64
	// Share, if set, is [host.Host.Share].
	Share func(n int, part func(i int))

	fs vfs.FS

	mu      sync.Mutex
	copies  map[ID]Copy
	mirrors int
	uses    uint64
	damaged []Damage
}

// Damage is a copy that has failed a read.
type Damage struct {
	ID  ID
	Err error
}

// Open lists the folder, and reads no file. It ignores the names that it does not know.
func Open(disk vfs.FS) (*Folder, error) {
	f := &Folder{fs: disk, copies: map[ID]Copy{}}
	names, err := disk.List(Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	for _, name := range names {
		if id, found, ok := parsePath(name); ok {
			f.update(id, func(c *Copy) {
				if found.Born != (clock.Dot{}) && c.Born == (clock.Dot{}) { // names with no change sort first
					if c.Born = found.Born; c.Has(Kept) {
						c.Forms ^= Kept | unadopted
					}
				}
				c.Forms |= found.Forms
			})
		}
	}
	return f, err
}

func (f *Folder) update(id ID, change func(*Copy)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := f.copies[id]
	if c.Has(Mirror) {
		f.mirrors--
	}
	if change(&c); c.Has(Mirror) {
		f.mirrors++
	}
	c.Damaged = c.Damaged && c.Has(Whole)
	if f.copies[id] = c; c.Forms == 0 && !c.Pending {
		delete(f.copies, id)
	}
}

// Get returns the zero Copy if the disk has nothing of a blob.
func (f *Folder) Get(id ID) Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copies[id]
}

// Copies returns them all.
func (f *Folder) Copies() map[ID]Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.copies)
}

// Count says how many blobs have any file here, and how many a mirror.
func (f *Folder) Count() (all, mirrored int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.copies), f.mirrors
}

// TakeDamage returns what has been found since the last call, each copy once.
func (f *Folder) TakeDamage() (found []Damage) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found, f.damaged = f.damaged, nil
	return found
}

func (f *Folder) noteDamage(id ID, err error) {
	f.update(id, func(c *Copy) {
		if c.Has(Whole) && !c.Damaged {
			c.Damaged, f.damaged = true, append(f.damaged, Damage{id, err})
		}
	})
}

// Room is how many more bytes blobs may take. It is negative if they should give some back.
func (f *Folder) Room() int64 {
	space, err := f.fs.Space()
	if err != nil {
		return MaxBytes * 4 // a write must then tell
	}
	room := space.FreeBytes - 2*space.ReserveBytes()
	if f.Headroom != nil {
		room -= f.Headroom()
	}
	return room
}

// Adopt notes the change that has named a blob that was created here. A crash may undo that.
func (f *Folder) Adopt(id ID, born clock.Dot) error {
	if c := f.Get(id); c.Has(Kept | unadopted) {
		return f.move(id, cmp.Or(c.Forms&unadopted, Kept), Kept, born)
	}
	f.update(id, func(c *Copy) { c.Born = born })
	return nil
}

// Release ends [Copy.Pending].
func (f *Folder) Release(id ID) { f.update(id, func(c *Copy) { c.Pending = false }) }

// Demote turns a kept copy into a cached one. A crash may undo that.
func (f *Folder) Demote(id ID) error {
	if err := f.Remove(id, All&^Kept); err != nil {
		return err
	}
	return f.rename(id, Kept, Cached)
}

func (f *Folder) rename(id ID, from, to Form) error { return f.move(id, from, to, f.Get(id).Born) }

func (f *Folder) move(id ID, from, to Form, born clock.Dot) error {
	f.update(id, func(c *Copy) { c.movingTo = Copy{Born: born}.path(id, to) })
	c := f.Get(id)
	err := f.fs.Rename(c.path(id, from), c.movingTo)
	f.update(id, func(c *Copy) {
		if c.movingTo = ""; err == nil {
			c.Forms, c.Born = c.Forms&^from|to, born
		} else if errors.Is(err, fs.ErrNotExist) {
			c.Forms &^= from
		}
	})
	return err
}

// Remove deletes some of a blob's files. A crash may undo that.
func (f *Folder) Remove(id ID, some Form) error {
	c := f.Get(id)
	for _, form := range forms {
		if !c.Has(form & some) {
			continue
		}
		f.update(id, func(c *Copy) { c.Forms &^= form }) // first, or a reader would take it for damage
		if err := vfs.Discard(f.fs, c.path(id, form)); err != nil {
			f.update(id, func(now *Copy) { now.Forms, now.Born = now.Forms|form, c.Born })
			return err
		}
	}
	return nil
}
