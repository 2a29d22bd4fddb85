package replica

import (
	"context"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// filing is the node's part in keeping files.
type filing struct {
	keep   *keep.Keep
	book   *files.Book
	enlist chore
	// falls is [store.Store.Falls], and wasDamaged [Replica.damaged], as of the last tick.
	falls      uint64
	wasDamaged bool
	// unshared is [keep.Stats.Unshared] as of countedAt. It was last 0 at sharedAt.
	unshared            int
	countedAt, sharedAt time.Time
}

// Files is the node's access to their descriptions. Any goroutine may call it.
func (r *Replica) Files() *files.Book { return r.files.book }

// IsLeaf may be called on any goroutine.
func (r *Replica) IsLeaf() bool { return r.cfg.isLeaf() }

// Keep has their bytes.
func (r *Replica) Keep() *keep.Keep { return r.files.keep }

func (r *Replica) openFiles(folder *blob.Folder) {
	folder.Headroom, folder.Share = r.store.Shelf().DiskBytes, r.host.Share // the next epoch may need as much again
	f := &r.files
	f.book = &files.Book{
		Front: r.front, Store: r.store, Folder: folder, Node: r.cfg.Store.Name, TimeOfDay: r.TimeOfDay,
		HasDescriptions: func() bool { return r.holder == nil || r.holder.HasFiles() },
	}
	cfg := keep.Config{
		Name: r.cfg.Store.Name, Folder: folder, Catalog: f.book.Catalog, CacheBytes: r.cfg.FileCacheBytes, Site: r.site, Uplink: r.transfer.Uplink, Log: r.log,
		IsBusy:   func() bool { return r.state == api.StateJoining || r.state == api.StateRejoining },
		CanStore: func() bool { return r.sync.storing.holds },
		Ask: func(site string, request []byte, wait time.Duration, done func([]byte, error)) {
			r.ask.Ask(site, append([]byte{askKeep}, request...), wait, done)
		},
		Damaged: func(err error) {
			r.store.Raise(api.Alarmf(api.AlarmDamageFound, "a file was damaged on disk, and is being mended from another copy. Check this node's disk: %v", err))
		},
	}
	if r.leaf != nil {
		cfg.DownlinkBytesPerSec = r.cfg.DownlinkBytesPerSec
		cfg.Budget, cfg.KeepApart = r.leaf.Allowance(), func() bool {
			up := r.leaf.Upstream()
			return up != nil && r.links[up.Link].Version >= host.Version12 && r.ask.KeepApart(up.Name, up.Addr)
		}
	}
	f.keep = keep.New(r.host, cfg)
	f.book.Added = f.keep.Added
}

// site knows nothing of where a leaf is, so one is taken to be in touch while this node is.
func (r *Replica) site(name string) keep.Site {
	m := r.members.List().Find(name)
	s := keep.Site{Removed: m.Removed, InTouch: r.company.InTouch(name)}
	if r.leaf == nil && !m.HasJoined() {
		s.InTouch = r.upstream.mayReach(name)
	} else if r.leaf == nil && m.Hub {
		s.Addr = m.Addr
	}
	return s
}

func (r *Replica) tendFiles() {
	f := &r.files
	if r.cfg.Leaf.Lane != "" { // the rest of its leaf has the files
		return
	}
	if falls, damaged := r.store.Falls(), r.damaged(); falls != f.falls || damaged != f.wasDamaged {
		f.falls, f.wasDamaged = falls, damaged
		f.keep.TouchAll()
	}
	f.keep.Tick()
	r.history.Tick()
	r.countFiles()
	if !r.cfg.Keeper && !f.keep.IsKeeper() || r.state != api.StateCurrent || !f.enlist.ready(r) || r.members.Outdated() {
		return
	}
	if m := r.members.Listing(); m.Belongs() && (m.Keeper != r.cfg.Keeper || f.keep.HasKept() && !m.Keeps) {
		key, patch := roster.Keeping(m.Name, r.cfg.Keeper, f.keep.HasKept())
		f.enlist.start(r, "list this depot as a keeper", func(context.Context) error {
			_, err := r.store.WriteSystem(key, patch)
			return err
		}, nil)
	}
}

// countFiles does so once a second, since that takes long at a keeper in an audit.
func (r *Replica) countFiles() {
	f, now := &r.files, r.host.Now()
	if f.keep.IsUsed() && now.Sub(f.countedAt) >= time.Second {
		f.unshared, f.countedAt = f.keep.Stats().Unshared, now
	}
	if f.unshared == 0 {
		f.sharedAt = now
	}
}

// unsentFiles counts the unshared ones, unless there were none within unsentAfter.
func (r *Replica) unsentFiles() uint64 {
	if r.countFiles(); r.host.Now().Sub(r.files.sharedAt) < unsentAfter {
		return 0
	}
	return uint64(r.files.unshared)
}

// isForKeep reports whether a bulk link carries files, or a frame makes it so.
func (r *Replica) isForKeep(link host.Link, frame host.Frame) bool {
	peer, links := r.links[link], r.files.keep.Links
	if frame.Topic == host.TopicKeep && !peer.Dialled && peer.Version >= host.Version12 && !links.Owns(link) && links.Welcome(link) {
		r.rejoin.LinkDown(link) // which may have taken it for a fetcher's
		r.homecoming.Links.Release(link)
	}
	return links.Owns(link)
}

// receiveApart takes a frame from a leaf's second connection. That has the rights of its first, so it must have the same certificate.
func (r *Replica) receiveApart(link host.Link, frame host.Frame) error {
	peer := r.links[link]
	if first := r.links[r.ask.NeighbourNamed(peer.Name)]; first.Class != host.Leaf || first.Serial != peer.Serial {
		r.host.Close(link)
		return nil
	} else if !r.ask.IsBypass(link, host.Frame{}) { // until now it was taken for a new first
		if r.ask.NeighbourNamed(peer.Name) == link || r.leaf != nil {
			return errMisplaced(frame)
		}
		r.leafEnd.LinkDown(link)
	}
	return r.ask.ReceiveByBypass(link, peer, frame)
}

// keyList names an upload's key in an alarm. Only keys in a list are hidden from a token that may not see them.
func keyList(name string) []string {
	if strings.HasPrefix(name, view.SegmentMark) {
		return []string{"(a segment of history)"}
	}
	return []string{view.FileKey(name)}
}

// FileStatus is nil while the swarm has none. Unshared counts those of which this node may have the only copy.
func (r *Replica) FileStatus() (status *api.FileStatus, unshared int, alarms []api.Alarm) {
	if !r.files.keep.IsUsed() {
		return nil, 0, nil
	}
	s := r.files.keep.Stats()
	if s.Short > 0 {
		alarms = append(alarms, api.Alarmf(api.AlarmFilesShort, "files are short of a copy, %d in all, such as %.200q: no other keeper in touch has them yet. "+
			"They are copied as soon as one can take them. If this lasts, bring back, remove or make room on the others: %s", s.Short, keyList(s.ShortExample), strings.Join(s.Keepers, ", ")))
	}
	if s.Lost > 0 {
		alarms = append(alarms, api.Alarmf(api.AlarmFilesLost, "files have no sound copy at any site, %d in all, such as %.200q. Restore a keeper's backup, upload them again, or delete them. "+
			"To give up records of history, run here: tideline losses clear history",
			s.Lost, keyList(s.LostExample)))
	}
	return &api.FileStatus{
		Keepers: s.Keepers, Held: s.Held, Cached: s.Cached, CachedBytes: s.CachedBytes, Short: s.Short, Awaited: s.Awaited, Lost: s.Lost,
		SentBytes: s.SentBytes, FetchedBytes: s.FetchedBytes,
	}, s.Unshared, alarms
}
