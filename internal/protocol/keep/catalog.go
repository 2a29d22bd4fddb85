package keep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// Catalog opens the swarm's list of blobs, as this node has it now. It is called off the loop.
type Catalog func() (Listing, error)

// Listing is a [Catalog] at one moment.
type Listing interface {
	// Find visits those of some names that it has, or with nil all.
	Find(ctx context.Context, names []string, visit func(blob.Blob)) error
	// HasErased is for a blob that it does not have. The name is empty if that is not known.
	// Born is zero for one that was created on this disk, and may never have been named.
	HasErased(name string, born clock.Dot) (erased, isKnown bool)
	Close()
}

const (
	// maxTouched bounds the names that wait to be looked up. Beyond it the whole catalog is read.
	maxTouched = 1 << 14
	// retryAfter follows a failure of the disk.
	retryAfter = 3 * time.Second
)

// catalog is how the entries are kept in step with the [Catalog].
type catalog struct {
	// These two are guarded by touchMu.
	touched    []string
	touchedAll bool

	isLooking bool
	hasLooked bool // at all of it
	lookAt    time.Time
}

// Touch says that the catalog may have gained or lost a name. Any goroutine may call it.
func (k *Keep) Touch(name string) {
	k.touchMu.Lock()
	defer k.touchMu.Unlock()
	if len(k.touched) >= maxTouched {
		k.touchedAll = true
	} else {
		k.touched = append(k.touched, name)
	}
}

// TouchAll says that it may have changed in any way. Any goroutine may call it.
func (k *Keep) TouchAll() {
	k.touchMu.Lock()
	defer k.touchMu.Unlock()
	k.touchedAll = true
}

// Added is for a blob that was created here, once it has been named or has failed to be. Any goroutine may call it.
func (k *Keep) Added(name string) {
	k.cfg.Folder.Release(blob.IDOf(name))
	k.use()
	k.Touch(name)
}

// look is one reading of the catalog.
type look struct {
	names []string // nil for all
	// sought is the blobs that this node has or wants, as far as it has yet to find them.
	sought map[blob.ID]sought
	// concerns reports whether any other should have an entry.
	concerns func(blob.Blob) bool

	found  []blob.Blob
	erased []blob.ID
}

type sought struct {
	name  string // empty if it has no entry
	born  clock.Dot
	keeps bool
}

func (k *Keep) look() {
	if k.isLooking || k.host.Now().Before(k.lookAt) || len(k.swarm.keepers) == 0 {
		return
	}
	l := k.nextLook()
	if l == nil {
		return
	}
	var err error
	k.isLooking = true
	k.host.GoUrgently(func(ctx context.Context) { err = l.run(ctx, k.cfg.Catalog, k.cfg.Folder) }, func() {
		k.isLooking, k.hasLooked = false, k.hasLooked || err == nil && l.names == nil
		for _, b := range l.found {
			k.named(b)
		}
		for _, id := range l.erased {
			k.erase(id)
		}
		if err != nil {
			k.cfg.Log.Debug("could not read the files' descriptions; will try again", "error", err)
			k.lookAt = k.host.Now().Add(retryAfter)
			k.TouchAll()
		}
		k.look()
		k.startRounds()
	})
}

func (k *Keep) nextLook() *look {
	k.touchMu.Lock()
	names, all := k.touched, k.touchedAll && (!k.hasLooked || !k.cfg.IsBusy())
	k.touched, k.touchedAll = nil, k.touchedAll && !all
	k.touchMu.Unlock()
	if !all && names == nil {
		return nil
	}
	l := &look{sought: map[blob.ID]sought{}, concerns: func(blob.Blob) bool { return true }}
	seek := func(id blob.ID, c blob.Copy) {
		if e := k.entries[id]; e != nil {
			l.sought[id] = sought{e.Name, e.Born, e.keeps}
		} else if c.Forms != 0 && !c.Pending {
			l.sought[id] = sought{born: c.Born}
		}
	}
	if !all {
		l.names = slices.Compact(slices.Sorted(slices.Values(names)))
		for _, name := range l.names {
			seek(blob.IDOf(name), k.cfg.Folder.Get(blob.IDOf(name)))
		}
		return l
	}
	for id, c := range k.cfg.Folder.Copies() {
		seek(id, c)
	}
	for id := range k.entries {
		seek(id, blob.Copy{})
	}
	swarm, offered := k.swarm.withoutMemory(), maps.Clone(k.offers)
	l.concerns = func(b blob.Blob) bool { return offered[b.Name].from != "" || swarm.isFirstFor(b.Origin) }
	return l
}

var errInDoubt = errors.New("a write that names a file may yet take effect")

func (l *look) run(ctx context.Context, catalog Catalog, folder *blob.Folder) (failure error) {
	listing, err := catalog()
	if err != nil {
		return err
	}
	defer listing.Close()
	if err := listing.Find(ctx, l.names, func(b blob.Blob) {
		id := blob.IDOf(b.Name)
		s, isSought := l.sought[id]
		delete(l.sought, id)
		if c := folder.Get(id); c.Pending || !isSought && c.Forms != 0 { // it has been touched since
			return
		} else if !c.IsAdopted() {
			if err := folder.Adopt(id, b.Born); err != nil {
				failure = err
				return
			}
		}
		if isSought && s.name == "" || !s.keeps && l.concerns(b) {
			l.found = append(l.found, b)
		}
	}); err != nil {
		return err
	}
	for _, id := range slices.SortedFunc(maps.Keys(l.sought), blob.ID.Compare) {
		s := l.sought[id]
		if s.name == "" {
			s.name = folder.NameOf(id)
		}
		erased, isKnown := listing.HasErased(s.name, s.born)
		if erased || !isKnown && s.born != (clock.Dot{}) && !folder.Get(id).Has(blob.Kept|blob.Mirror) {
			l.erased = append(l.erased, id)
		} else if !isKnown && s.born == (clock.Dot{}) {
			failure = errInDoubt
		}
	}
	return failure
}

// named gives a blob an entry, if this node has it or should.
func (k *Keep) named(b blob.Blob) {
	id := blob.IDOf(b.Name)
	c := k.cfg.Folder.Get(id)
	o, isOffered := k.offers[b.Name]
	delete(k.offers, b.Name)
	isFirst := k.swarm.isFirstFor(b.Origin)
	if c.Pending || c.Forms == 0 && !isOffered && !isFirst {
		return
	}
	e := k.entryFor(b)
	k.setKeeps(e, e.keeps || isFirst)
	if k.review(e); isOffered {
		k.take(e, o.from)
	}
}

func (k *Keep) entryFor(b blob.Blob) *entry {
	id := blob.IDOf(b.Name)
	if k.entries[id] == nil {
		c := k.cfg.Folder.Get(id)
		e := &entry{Blob: b, id: id, vouched: -1, isNew: c.Has(blob.Mirror)}
		if c.Created {
			e.vouched = 0
		}
		if len(k.inOrder) > 2*len(k.entries) {
			k.inOrder = slices.DeleteFunc(k.inOrder, func(e *entry) bool { return e.isGone })
		}
		k.entries[id], k.inOrder = e, append(k.inOrder, e)
		k.setKeeps(e, c.Has(blob.Kept|blob.Mirror))
	}
	return k.entries[id]
}

// erase ends all that this node has to do with a blob.
func (k *Keep) erase(id blob.ID) {
	e := k.entries[id]
	if e == nil {
		e = &entry{id: id}
	}
	k.forget(e)
	k.tell(e, ErrErased)
	if e.fetch != nil {
		k.endFetch(e.fetch) // which comes back here
	} else if k.closePart(e); k.copyOf(e).Forms != 0 {
		k.stats.Erased++
		k.change(e, func() error { return k.cfg.Folder.Remove(id, blob.All) })
	}
}

func (k *Keep) forget(e *entry) {
	k.setKeeps(e, false)
	e.isGone = true
	delete(k.entries, e.id)
	delete(k.loose, e.id)
}
