// Package filesim adds files to a simulated history, and checks what is promised of them.
//
// It goes by what it finds on the disks, those that have been replaced or destroyed included. So a fault
// excuses a lost file only if it took the very disks that had it, and nothing that a node says excuses anything.
package filesim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// settleWithin allows for a keeper that is given up after a minute, and for a search for damage that rests for one.
const settleWithin = 4 * time.Minute

var ctx = context.Background()

// Site is a depot or a leaf, as it is now.
type Site struct {
	Name    string
	Disk    *memfs.FS
	Replica *replica.Replica // nil unless clients can reach it
	// MayLoseWrites says that the disk's logs may have been damaged.
	MayLoseWrites bool
}

// Clients is those of one history.
type Clients struct {
	Rand          *rand.Rand
	Failf, Tracef func(format string, args ...any)
	Run           func(time.Duration)
	// Sites lists them all, with a depot first.
	Sites func() []Site
	Keys  []string

	uploads []*upload
	disks   []*memfs.FS // all that there have been
	lossy   map[*memfs.FS]bool
}

// upload is one that may have been described.
type upload struct {
	key, name string
	content   []byte
	origin    Site
	change    clock.Dot // zero unless it was acknowledged
	// mayBeErased says that a client has tried to delete or replace it. erasedBy has those that were acknowledged.
	mayBeErased bool
	erasedBy    []erasure
	isWounded   bool
}

type erasure struct {
	change clock.Dot
	disk   *memfs.FS
}

func (u *upload) String() string { return fmt.Sprintf("%q (%s)", u.name, blob.IDOf(u.name)) }

func pick[T any](c *Clients, among ...T) T { return among[c.Rand.IntN(len(among))] }

// Work makes one request.
func (c *Clients) Work(at Site) {
	key, book := pick(c, c.Keys...), at.Replica.Files()
	if c.Rand.IntN(2) == 0 { // most keys are used once, so that their files last
		key += fmt.Sprint("/", len(c.uploads)-c.Rand.IntN(3))
	}
	seen, _, err := book.Uploads(ctx, key)
	if err != nil {
		return
	}
	switch n := c.Rand.IntN(10); {
	case n < 4:
		c.put(at, key, seen)
	case n < 5:
		r, err := book.Delete(ctx, key, "", "")
		c.Tracef("%s deletes the file %q: %s %v", at.Name, key, r.Change, err)
		c.noteErased(at, seen, r.Change)
	case len(c.uploads) > 0:
		c.read(at, pick(c, c.uploads...), func(error) {})
	}
}

func (c *Clients) put(at Site, key string, seen []files.Upload) {
	u, number := &upload{key: key, origin: at, content: make([]byte, pick(c, 0, 1, 3000, 16<<10, 40_000, 40_000, 150_000))}, c.Rand.Uint64()|1
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, number))).Read(u.content) // it never fails
	u.name, c.uploads = key+view.FileSeparator+view.FormatVersion(number), append(c.uploads, u)
	r, _, err := at.Replica.Files().Put(ctx, files.Incoming{Key: key, Size: -1, Body: bytes.NewReader(u.content)}, number)
	c.Tracef("%s uploads %v of %d bytes: %s %v", at.Name, u, len(u.content), r.Change, err)
	u.change = c.noteErased(at, seen, r.Change)
}

func (c *Clients) noteErased(at Site, seen []files.Upload, change string) (dot clock.Dot) {
	if dots, err := front.ParseChange(change); err == nil {
		dot = dots[0]
	}
	for _, u := range c.uploads {
		if slices.ContainsFunc(seen, func(s files.Upload) bool { return s.Name == u.name }) {
			if u.mayBeErased = true; dot.Seq > 0 {
				u.erasedBy = append(u.erasedBy, erasure{dot, at.Disk})
			}
		}
	}
	return dot
}

// described is false if the site cannot say.
func described(at Site, u *upload) (found files.Upload, isThere, isKnown bool) {
	found, _, err := at.Replica.Files().Find(ctx, u.key, u.name[len(u.key)+1:])
	return found, err == nil, err == nil || api.CodeOf(err) == api.CodeNotFound
}

// read checks any bytes that come. It calls done unless the site stops, or does not describe the upload.
func (c *Clients) read(at Site, u *upload, done func(error)) {
	found, isThere, _ := described(at, u)
	if !isThere {
		return
	}
	if found.SHA256 != sha256.Sum256(u.content) || found.Origin != u.origin.Name {
		c.Failf("%s describes %v as %+v", at.Name, u, found)
	}
	at.Replica.Keep().Want(found.Blob, 5*time.Second, func(err error) {
		if err == nil {
			err = c.compare(at.Replica.Files().Folder, u)
		}
		c.Tracef("%s reads %v: %v", at.Name, u, err)
		done(err)
	})
}

func (c *Clients) compare(folder *blob.Folder, u *upload) error {
	r, err := folder.Open(u.name, int64(len(u.content)))
	if err != nil {
		return err
	}
	defer r.Close()
	got, err := io.ReadAll(io.NewSectionReader(r, 0, int64(len(u.content))))
	if err == nil && !bytes.Equal(got, u.content) {
		c.Failf("%v has come back with other bytes", u)
	}
	return err
}

func filesOf(disk *memfs.FS, u *upload) []string {
	prefix := blob.Dir + "/" + blob.IDOf(u.name).String()
	return slices.DeleteFunc(disk.Files(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func isKept(name string) bool { return path.Ext(name) == "" }

// Rot damages one file of an upload, and each upload only once. It reports whether it has found one.
func (c *Clients) Rot(at Site) bool {
	if len(c.uploads) == 0 {
		return false
	}
	u := pick(c, c.uploads...)
	names := filesOf(at.Disk, u)
	if u.isWounded || len(names) == 0 {
		return false
	}
	name, how := pick(c, names...), c.Rand.IntN(4)
	c.Tracef("%s's %s is damaged, in way %d", at.Name, name, how)
	switch u.isWounded = true; how { // any of these may find the file too short
	case 0:
		_ = at.Disk.FlipBit(name, c.Rand.Uint64())
	case 1:
		_ = at.Disk.Truncate(name, c.Rand.IntN(len(u.content)+1))
	case 2:
		_ = at.Disk.SpoilSector(name, c.Rand.IntN(len(u.content)+1))
	default:
		at.Disk.Lose(name)
	}
	return true
}

// isOwed reports that an upload must stay described, wherever its change is.
func (c *Clients) isOwed(u *upload) bool {
	return u.change.Seq > 0 && !u.mayBeErased && !c.lossy[u.origin.Disk]
}

// Check requires that no site has let go of an upload before two others had it.
func (c *Clients) Check() {
	sites := c.Sites()
	if c.lossy == nil {
		c.lossy = map[*memfs.FS]bool{}
	}
	for _, s := range sites {
		if _, known := c.lossy[s.Disk]; !known {
			c.disks = append(c.disks, s.Disk)
		}
		c.lossy[s.Disk] = s.MayLoseWrites
	}
	copies, atOrigin := map[string]int{}, map[*memfs.FS][]string{}
	for _, disk := range c.disks {
		for _, name := range disk.Files() {
			if id, isBlob := strings.CutPrefix(name, blob.Dir+"/"); isBlob && isKept(name) {
				copies[id[:32]]++
			} else if isBlob && path.Ext(name) == ".twin" {
				atOrigin[disk] = append(atOrigin[disk], id[:32])
			}
		}
	}
	for _, u := range c.uploads {
		id := blob.IDOf(u.name).String()
		n := copies[id]
		if slices.Contains(atOrigin[u.origin.Disk], id) {
			n++
		}
		if c.isOwed(u) && (n == 0 || n == 1 && !u.isWounded) {
			c.Failf("%v is in %d files that can be counted on", u, n)
		}
	}
}

// soundOn counts the disks that have an upload for good.
func (c *Clients) soundOn(disks []*memfs.FS, u *upload) (n int) {
	for _, disk := range disks {
		if !slices.ContainsFunc(filesOf(disk, u), func(name string) bool { return isKept(name) || path.Ext(name) == ".twin" }) {
			continue
		}
		if folder, err := blob.Open(disk.Clone()); err == nil && c.compare(folder, u) == nil {
			n++
		}
	}
	return n
}

// Settle is for a swarm whose faults have ended, and whose documents have converged.
func (c *Clients) Settle() {
	c.Check()
	sites := c.Sites()
	var disks []*memfs.FS
	for _, s := range sites {
		disks = append(disks, s.Disk)
	}
	var live, erased []*upload
	for _, u := range c.uploads {
		_, isThere, _ := described(sites[0], u)
		shows := sites[0].Replica.Store().Shows
		switch {
		case isThere && slices.ContainsFunc(u.erasedBy, func(e erasure) bool { return shows(e.change) && !c.lossy[e.disk] }):
			c.Failf("%v has come back", u)
		case c.isOwed(u) && !isThere && shows(u.change):
			c.Failf("%v has lost its description", u)
		case c.isOwed(u) && c.soundOn(c.disks, u) == 0:
			c.Failf("%v has no sound copy on any disk that there has been", u)
		case isThere && c.soundOn(disks, u) > 0:
			live = append(live, u)
		case !isThere && (u.change.Seq == 0 && !u.mayBeErased && !c.lossy[u.origin.Disk] && len(c.disks) == len(disks) || u.change.Seq > 0 && shows(u.change)):
			erased = append(erased, u)
		}
	}
	c.await(func() error { return c.areInPlace(sites, live, erased) })
	for _, s := range sites {
		for _, u := range live {
			c.awaitRead(s, u)
		}
	}
	c.await(func() error { return c.areInPlace(sites, live, erased) })
	c.Check()
}

func (c *Clients) await(check func() error) {
	for waited := time.Duration(0); ; waited += time.Second {
		if err := check(); err == nil {
			return
		} else if waited > settleWithin {
			c.Failf("the files did not settle: %v", err)
		}
		c.Run(time.Second)
	}
}

func (c *Clients) awaitRead(at Site, u *upload) {
	if _, isThere, isKnown := described(at, u); !isKnown && at.Replica.Store().IsPartial() {
		return
	} else if !isThere {
		c.Failf("%s does not describe %v", at.Name, u)
	}
	outcome, isAsking := errors.New("no answer"), false
	c.await(func() error {
		if outcome != nil && !isAsking {
			isAsking = true
			c.read(at, u, func(err error) { outcome, isAsking = err, false })
		}
		if outcome != nil {
			return fmt.Errorf("%s cannot read %v: %w", at.Name, u, outcome)
		}
		return nil
	})
}

// areInPlace requires two keepers to have each live upload, if so many are left, and nobody else to keep it.
func (c *Clients) areInPlace(sites []Site, live, erased []*upload) error {
	names := sites[0].Replica.Keep().Stats().Keepers
	var keepers, others []*memfs.FS
	for _, s := range sites {
		if slices.Contains(names, s.Name) {
			keepers = append(keepers, s.Disk)
		} else {
			others = append(others, s.Disk)
		}
		for _, u := range erased {
			if left := filesOf(s.Disk, u); len(left) > 0 {
				return fmt.Errorf("%s still has %v of %v", s.Name, left, u)
			}
		}
	}
	for _, u := range live {
		kept, elsewhere := c.soundOn(keepers, u), c.soundOn(others, u)
		if kept < min(len(keepers), keep.Copies) || kept >= keep.Copies && elsewhere > 0 || kept > keep.Copies {
			return fmt.Errorf("%v is kept by %d of %v, and by %d others", u, kept, names, elsewhere)
		}
	}
	for _, s := range sites {
		if stats := s.Replica.Keep().Stats(); len(keepers) >= keep.Copies && stats.Short > 0 {
			return fmt.Errorf("%s says %+v", s.Name, stats)
		}
	}
	return nil
}
