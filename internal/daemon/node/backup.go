package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Backup is the view that a backup holds. It has no node, and so no network.
type Backup struct {
	*view.View
	// Lacks is that of its [backup.Summary].
	Lacks []string
	// Node is the one whose folder or backup it is, if that is known.
	Node   string
	dir    string
	disk   vfs.FS
	unlock io.Closer
	store  *store.Store
	holder *extract.Holder // nil, but for a partial leaf's folder
	// Share is that of a partial leaf's folder. Urgent has the prefixes for which the folder's lane speaks in its place.
	Share  share.Share
	Urgent share.Prefixes
}

// OpenBackup unpacks a backup into the temporary folder, until it is closed.
func OpenBackup(ctx context.Context, in io.Reader) (*Backup, error) {
	var summary backup.Summary
	b, err := openCopy(ctx, func(_ string, cfg store.Config) (err error) {
		summary, err = backup.RestoreWithLists(ctx, cfg, in, lists.Restorer(cfg.FS))
		return err
	})
	if err != nil {
		return nil, err
	}
	b.Lacks = summary.Lacks
	for _, w := range summary.Own {
		name, _ := b.NodeOf(w) // after an error it has none
		b.Node = cmp.Or(b.Node, name)
	}
	return b, nil
}

// OpenFolder is [OpenBackup] for the data folder of a stopped node. It works on a copy.
func OpenFolder(ctx context.Context, dataDir string) (*Backup, error) {
	disk, unlock, err := openExisting(dataDir)
	if err != nil {
		return nil, err
	}
	defer unlock.Close()
	b, err := openCopy(ctx, func(dir string, _ store.Config) error { return os.CopyFS(dir, withoutFiles{os.DirFS(dataDir)}) })
	if saved, _, unread := commitlog.LoadSuperblock(vfs.ReadOnly(disk), ""); err == nil && unread == nil {
		b.Node = saved.Name
	}
	return b, err
}

// withoutFiles is a data folder whose clients' files, which may be terabytes, are not listed.
type withoutFiles struct{ fs.FS }

func (w withoutFiles) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == blob.Dir {
		return nil, nil
	}
	return fs.ReadDir(w.FS, name)
}

func openCopy(ctx context.Context, fill func(dir string, cfg store.Config) error) (_ *Backup, err error) {
	b := new(Backup)
	if b.dir, err = os.MkdirTemp("", "tideline-backup-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = b.Close() // the first error is the one to report
		}
	}()
	if b.disk, b.unlock, err = vfs.OS(b.dir); err != nil {
		return nil, err
	}
	quiet := slog.New(slog.DiscardHandler)
	if err := fill(b.dir, storeConfig(b.disk, "", quiet)); err != nil {
		return nil, err
	}
	cfg := storeConfig(b.disk, "", quiet)
	cfg.Applied = func([]crdt.Span) {}
	if b.Urgent, err = urgentIn(b.dir); err != nil {
		return nil, err
	} else if b.Share, err = shareOn(b.disk); err != nil {
		return nil, err
	} else if b.Share.IsPartial() {
		b.store, b.holder, err = extract.Open(ctx, cfg, b.Share, extract.Sizes{})
	} else {
		b.store, err = store.Open(ctx, cfg)
	}
	if err != nil {
		return nil, err
	}
	b.View, err = b.store.RawView()
	return b, err
}

// shareOn returns the keys that a stopped node's folder has.
func shareOn(disk vfs.FS) (share.Share, error) {
	saved, _, err := commitlog.LoadSuperblock(vfs.ReadOnly(disk), "")
	if err != nil || saved.Manifest == nil || saved.Manifest.Extract == nil {
		return share.Share{}, err
	}
	return share.Parse(saved.Manifest.Extract.Keys)
}

func urgentIn(dataDir string) (share.Prefixes, error) {
	disk, unlock, err := openExisting(filepath.Join(dataDir, LaneDir, LaneStoreDir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer unlock.Close()
	keys, err := shareOn(disk)
	return keys.Read, err
}

// KeptAside is [lists.InCopy].
func (b *Backup) KeptAside(ctx context.Context) ([]lists.Copied, error) {
	return lists.InCopy(ctx, b.disk, b.View)
}

// Close deletes what was unpacked.
func (b *Backup) Close() (err error) {
	if b.View != nil {
		b.View.Close()
	}
	if b.store != nil {
		err = b.store.Close()
	}
	if b.holder != nil {
		b.holder.Close()
	}
	if b.unlock != nil {
		err = errors.Join(err, b.unlock.Close())
	}
	return errors.Join(err, os.RemoveAll(b.dir))
}
