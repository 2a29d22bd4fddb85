// Package fleet lets every full node say how each depot and leaf is, without asking anybody.
//
// Each keeps a table with one row for every site. A depot writes its own row, and an upstream those of its leaves,
// which send it a [Report] when something changes. Rows spread between neighbours (peers.go), and are kept on disk.
//
// Silence is free. No row is sent to say that nothing has changed: the mesh already says which depots are in touch,
// and a leaf is taken to be linked for as long as its upstream is in touch and has not said otherwise (judge.go).
// A larger fleet gets older word, and not more traffic (tuning.go).
//
// Rows are not documents, since then an idle swarm would never be idle, every leaf would pay for
// them, and none would cross while its site was on an older epoch, which is when it matters.
//
// The table decides nothing but what operators are shown. All of the package belongs to the loop.
// The frames are in docs/formats/fleet.md, and the reasons in journal 890.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Config is the rest of a full node. Its functions are called on the loop.
type Config struct {
	Name string
	// Self is what the node would report now.
	Self      func() Report
	TimeOfDay func() time.Time
	// Depots is the roster, with the mesh's word of each. Leaves names those that have ever linked.
	Depots     func() []api.Member
	Leaves     func() []string
	Removed    func(name string) bool
	InMajority func() bool
	Disk       vfs.FS
	Chore      host.Chore
	Log        *slog.Logger
}

// Fleet is one full node's table.
type Fleet struct {
	host host.Host
	cfg  Config
	table
	peers  []*peer
	guests []*guest // the oldest link first
	own    wavering
	sight

	tendAt, sweepAt, savedAt time.Time
	// pressing says that a site has come or gone since the table was saved.
	pressing bool
}

// Open reads the table that the disk has. Neighbours make up for one that is damaged.
func Open(h host.Host, cfg Config) *Fleet {
	f := &Fleet{host: h, cfg: cfg, table: table{byName: map[string]*entry{}}, savedAt: h.Now()}
	body, err := vfs.Load(cfg.Disk, fileName, fileVersion)
	if err == nil {
		err = f.decode(body)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		cfg.Log.Warn("could not read what was known of the fleet; neighbours will tell it again", "error", err)
	}
	return f
}

// Inspect checks the file of a node that has stopped.
func Inspect(disk vfs.FS) error { return vfs.Inspect(disk, fileName, fileVersion) }

// Tick does what is due.
func (f *Fleet) Tick() {
	now := f.host.Now()
	if now.Before(f.tendAt) {
		return
	}
	f.tendAt = now.Add(tendEvery)
	pace := f.pace()
	f.reportSelf(pace)
	f.reportGuests(pace)
	if !now.Before(f.sweepAt) {
		f.sweepAt = now.Add(pace.sweep())
		f.sweep(pace)
	}
	f.tellPeers(pace)
	if since := now.Sub(f.savedAt); f.cfg.Chore.Ready() && len(f.entries) > 1 && since >= pace.save(f.pressing) {
		body := f.encode()
		f.savedAt, f.pressing = now, false
		f.cfg.Chore.Start("save what is known of the fleet", func(context.Context) error { return f.save(body) }, nil)
	}
}

func (f *Fleet) save(body []byte) error { return vfs.Save(f.cfg.Disk, fileName, fileVersion, body) }

// Close saves the table. The loop and its jobs must have ended.
func (f *Fleet) Close() error {
	if len(f.entries) <= 1 {
		return nil
	}
	return f.save(f.encode())
}

func (f *Fleet) pace() pace { return pace(len(f.entries)) }

func (f *Fleet) now() second { return secondOf(f.cfg.TimeOfDay()) }

// Receive handles a frame that the package [Owns]. After an error the link should be closed.
func (f *Fleet) Receive(link host.Link, body []byte) error {
	frame, err := decode(body)
	if err != nil {
		return err
	}
	p, g := f.peerOn(link), f.guestOn(link)
	if r, ok := frame.(Report); ok && p == nil {
		g.take(r, f.now())
	} else if s, ok := frame.(summary); ok && g == nil {
		f.takeSummary(p, s)
	} else if n, ok := frame.(news); ok && g == nil {
		f.takeNews(p, n)
	} else {
		return fmt.Errorf("%T does not belong on this link", frame)
	}
	return nil
}

// learn keeps a row if it is later than the table's, and then passes it on to all but its source, which may be nil.
func (f *Fleet) learn(r row, source *peer) {
	e := f.find(r.name)
	if e == nil {
		return
	}
	switch order := r.compare(&e.row); {
	case order > 0:
		f.pressing = f.pressing || r.contact != e.contact || r.upstream != e.upstream
		if r.version > e.version && r.contact != lost || r.contact == gone {
			e.seen = 0 // word at first hand takes the place of a guess
		}
		e.row, e.takenAt = r, f.host.Now()
		for _, p := range f.peers {
			p.owe(e.place, isNews)
		}
		fallthrough
	case order == 0:
		source.owe(e.place, isKnown)
	}
}

// publish makes a row that is later than any that this node has of the site.
func (f *Fleet) publish(r row) {
	if e := f.find(r.name); e != nil {
		r.version = max(r.heard, e.version+1)
		f.learn(r, nil)
	}
}

func (f *Fleet) reportSelf(pace pace) {
	now := f.now()
	r := row{name: f.cfg.Name, at: now, heard: now, Report: f.cfg.Self()}
	e := f.find(r.name)
	if e != nil && f.own.hasSettled(pace.isWorthTelling(&r, &e.row), f.host.Now(), pace.hold()) {
		f.publish(r)
	}
}
