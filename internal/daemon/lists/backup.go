package lists

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/oldlist"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// fetchAtOnce is how many segments a backup asks for together.
const fetchAtOnce = 8

// ownPart is the body of the first part, whose owner is the depot that made the backup. Each other is a segment, or else has the old form.
const ownPart = "\x00"

// errNewEpoch starts a backup again, before it has written anything.
var errNewEpoch = errors.New("an epoch has come while the backup waited for the lists")

// Backup streams all that the node holds now, and every segment that its catalog names, as far
// as a depot in touch has them. It names the owners of the rest.
func (l *Lists) Backup(ctx context.Context, w io.Writer) error {
	var named []aside.Named
	var short, unlisted []string
	var b backup.Writer
	addFiles := func(backup.Writer) error { return nil }
	err := errNewEpoch
	for deadline := time.Now().Add(backupWait); errors.Is(err, errNewEpoch); {
		var awaited api.View
		if unlisted, awaited, err = l.awaitListed(ctx, "", time.Until(deadline)); err != nil {
			return err
		}
		b, err = l.Front.BeginBackup(ctx, w, func(v *view.View) (err error) {
			if v.Epoch().Number != awaited.Epoch.Number {
				return errNewEpoch
			}
			if named, short, err = l.Aside.NamedIn(ctx, v); err == nil && l.Files != nil {
				addFiles, err = l.Files(ctx, v)
			}
			return err
		})
	}
	if err == nil && len(named) > 0 {
		err = b.Add(backup.ListPart{Owner: l.Name, Body: []byte(ownPart)})
	}
	if err != nil {
		return err
	}
	var writing sync.Mutex
	write := func(part backup.ListPart) error {
		writing.Lock()
		defer writing.Unlock()
		return b.Add(part)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchAtOnce)
	for _, owner := range short {
		group.Go(func() error { return write(backup.ListPart{Owner: owner}) })
	}
	for _, owner := range unlisted {
		group.Go(func() error { return write(backup.ListPart{Owner: lapsed.NameOf(owner)}) })
	}
	for _, n := range named {
		group.Go(func() error {
			blob, err := await(ctx, l, func(done func([]byte, error)) { l.Aside.Fetch(n, done) })
			if ctx.Err() != nil || err != nil && !n.Needed {
				return ctx.Err()
			} else if err != nil {
				blob = nil
			}
			return write(backup.ListPart{Owner: n.List.Owner, Body: blob})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	} else if err := addFiles(b); err != nil {
		return err
	}
	return b.End()
}

// Restorer returns what puts a backup's lists in a data folder on which no node has run. Each part is durable when that returns.
func Restorer(disk vfs.FS) func(backup.ListPart) error {
	var folder *segment.Folder
	oldParts := 0
	return func(part backup.ListPart) (err error) {
		switch {
		case oldlist.IsPart(part.Body):
			oldParts++
			return oldlist.SavePart(disk, oldParts, part.Body)
		case string(part.Body) == ownPart:
			if err = segment.SaveSeed(disk, part.Owner); err == nil { // first, or the folder would label itself
				folder, err = segment.Open(disk, part.Owner)
			}
			return err
		case folder == nil:
			return fmt.Errorf("%w: its lists do not say whose backup it is", backup.ErrDamaged)
		}
		_, err = folder.Put(part.Body, false)
		return err
	}
}
