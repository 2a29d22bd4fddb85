package node

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Files is the node's access to their descriptions.
func (n *Node) Files() *files.Book { return n.replica.Files() }

// Only [Verify] reads the inventory, so a node starts and stops whatever becomes of it.
func (n *Node) dropInventory(disk vfs.FS) {
	if err := blob.DropInventory(disk); err != nil {
		n.log.Warn("could not delete the last list of this node's files", "error", err)
	}
}

func (n *Node) saveInventory() {
	if n.replica.Store().Hung() != nil {
		return
	}
	if err := n.Files().Folder.SaveInventory(); err != nil {
		n.log.Warn("could not list this node's files, so verify will not notice if one goes", "error", err)
	}
}

// PutFile is [files.Book.Put]. It then waits a while for so many disks to have both the bytes and the description.
func (n *Node) PutFile(ctx context.Context, in files.Incoming, copies int, wait time.Duration) (api.FileReceipt, error) {
	r, name, err := n.Files().Put(ctx, in, rand.Uint64()|1)
	if err != nil || copies == 0 {
		return r, err
	}
	r.Copies = 1 // the upload stands whatever becomes of the wait, so an error only ends that early
	if deadline := time.Now().Add(wait); copies > 1 {
		described, _ := n.awaitChanges(ctx, r.Change, copies, wait)
		if described >= copies && n.awaitOnLoop(ctx, deadline, func() bool { return n.replica.Keep().IsCopied(name) }) {
			r.Copies = copies
		}
	}
	return r, nil
}

// awaitOnLoop reports whether something comes to hold by a deadline.
func (n *Node) awaitOnLoop(ctx context.Context, deadline time.Time, check func() bool) (holds bool) {
	for pause := time.Millisecond; n.onLoop(ctx, func() { holds = check() }) == nil; pause = min(2*pause, 2*lookEvery) {
		if holds || time.Now().After(deadline) {
			break
		}
		time.Sleep(pause)
	}
	return holds
}

// confirmFiles asks the keepers afresh whether they have every file that this node holds now.
func (n *Node) confirmFiles(ctx context.Context, deadline time.Time) bool {
	var isDone func() bool
	return n.onLoop(ctx, func() { isDone = n.replica.Keep().Confirm() }) == nil && n.awaitOnLoop(ctx, deadline, isDone)
}

// OpenFile waits a while for an upload's bytes. If they are still on their way it fails with [keep.ErrFetching], and says how many have come.
func (n *Node) OpenFile(ctx context.Context, u files.Upload, wait time.Duration) (_ files.Content, fetched int64, err error) {
	c := &content{ctx: ctx, n: n, u: u}
	if fetched, err = c.open(wait, true); err != nil {
		return nil, fetched, err
	}
	return c, u.Size, nil
}

// content is an upload that is being read.
type content struct {
	*blob.Reader
	ctx context.Context
	n   *Node
	u   files.Upload
}

func (c *content) open(wait time.Duration, trustsMirror bool) (fetched int64, err error) {
	folder, k := c.n.Files().Folder, c.n.replica.Keep()
	for deadline, tries := time.Now().Add(wait), 0; tries < 3; tries++ { // it may be damaged or dropped from the cache in between
		if held := folder.Get(blob.IDOf(c.u.Name)); !held.Damaged || trustsMirror && held.Has(blob.Mirror) {
			r, err := folder.Open(c.u.Name, c.u.Size)
			if err == nil {
				c.Reader = r
				return c.u.Size, nil
			} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
				return 0, front.Problem(err)
			}
		}
		_, err = await(c.ctx, c.n, func(done func(struct{}, error)) {
			k.Want(c.u.Blob, time.Until(deadline), func(err error) { done(struct{}{}, err) })
		})
		if errors.Is(err, keep.ErrFetching) {
			fetched, _ = await(c.ctx, c.n, func(done func(int64, error)) { done(k.Progress(c.u.Name), nil) })
		}
		if err != nil {
			return fetched, problemOf(c.u, err)
		}
	}
	return 0, keep.ErrFetching
}

func problemOf(u files.Upload, err error) error {
	key := view.FileKey(u.Name)
	switch {
	case errors.Is(err, keep.ErrErased):
		return api.Errorf(api.CodeUnavailable, "the file %q has just been deleted or replaced", key)
	case errors.Is(err, keep.ErrNoHolder), errors.Is(err, keep.ErrLost), errors.Is(err, keep.ErrNoBudget), errors.Is(err, keep.ErrNoRoom):
		return api.Errorf(api.CodeUnavailable, "the file %q, which was uploaded at %s, is not at this node, and %v", key, u.Origin, err)
	}
	return front.Problem(err)
}

// ReadAt waits for a block that proves to be damaged to be fetched again.
func (c *content) ReadAt(p []byte, at int64) (int, error) {
	n, err := c.Reader.ReadAt(p, at)
	if damaged := c.Reader; errors.Is(err, vfs.ErrDamaged) {
		if _, err := c.open(mendWait, false); err != nil {
			return n, err
		}
		damaged.Close()
		return c.Reader.ReadAt(p, at)
	}
	return n, err
}

// mendWait is less than the silence for which clients give up on an answer.
const mendWait = 20 * time.Second

// A backup gives up on a file when nothing of it comes for backupPatience. It has less for later ones from the same site.
const backupPatience, laterPatience = 10 * time.Second, time.Second

// filesFor is [lists.Lists.Files]. A depot fetches the files that it lacks. A leaf is on a thin link, and does not.
func (n *Node) filesFor(ctx context.Context, v *view.View) (add func(backup.Writer) error, err error) {
	var uploads []files.Upload
	err = files.Each(ctx, v, "", func(u files.Upload) error {
		uploads = append(uploads, u)
		return nil
	})
	return func(b backup.Writer) error {
		lacking, patience, fetches := 0, map[string]time.Duration{}, !n.replica.IsLeaf()
		if ctx.Value(unsealed{}) != nil {
			lacking++
		}
		for i, u := range uploads {
			var c files.Content
			if fetches && i%fetchAhead == 0 {
				n.prefetch(ctx, uploads[i:min(i+fetchAhead, len(uploads))])
			}
			if fetches || n.Files().Folder.Get(blob.IDOf(u.Name)).Has(blob.Whole) {
				c = n.openPatiently(ctx, u, patience)
			}
			if c == nil {
				lacking++
				continue
			}
			err := b.AddFile(u.Blob, c)
			if c.Close(); err != nil {
				return err
			}
		}
		if lacking == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		return b.LackFiles(lacking)
	}, err
}

// A backup asks for fetchAhead files at once, if they have under aheadBytes each. Round trips would take most of their time.
const fetchAhead, aheadBytes = 32, 1 << 20

func (n *Node) prefetch(ctx context.Context, uploads []files.Upload) {
	_ = n.onLoop(ctx, func() { // any failure comes again at a file's own turn
		for _, u := range uploads {
			if u.Size < aheadBytes {
				n.replica.Keep().Want(u.Blob, 0, func(error) {})
			}
		}
	})
}

func (n *Node) openPatiently(ctx context.Context, u files.Upload, lessPatience map[string]time.Duration) files.Content {
	for before := int64(0); ; {
		c, fetched, err := n.OpenFile(ctx, u, backupPatience-lessPatience[u.Origin])
		if !errors.Is(err, keep.ErrFetching) {
			return c
		} else if fetched <= before {
			lessPatience[u.Origin] = backupPatience - laterPatience
			return nil
		}
		before = fetched
	}
}
