package busy

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/rig"
)

// What the folder holds, besides credentials. The tape is saved last.
const (
	dataDir  = "data"
	copyDir  = "copy" // of the data, for one measurement
	tapeFile = "tape"

	depotName = "real"
)

// A tape is the changes that follow those in the folder's data.
type tape struct {
	Spec    Spec
	Epoch   epoch.ID
	Genesis epoch.Hash
	Voters  []epoch.Voter
	Cut     clock.Vector
	Held    clock.Vector
	StartMs int64
	Spans   []crdt.Span // one for each change, in order
}

func (b *Bench) credentialFile(name string) string { return b.path(name + ".pem") }

// Prepare fills an empty folder. It leaves alone one that it has filled for the same Spec.
func (b *Bench) Prepare() error {
	if _, err := b.loadTape(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := b.found(); err != nil {
		return err
	}
	t, err := b.playIntoFolder()
	if err != nil {
		return err
	}
	out, err := os.Create(b.path(tapeFile))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(out).Encode(t), out.Close())
}

// playIntoFolder gathers the changes of the writers that have returned in a copy, which then makes their runs.
func (b *Bench) playIntoFolder() (t *tape, err error) {
	if err := rig.CloneStore(b.path(dataDir), b.path(copyDir)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.path(copyDir))) }()
	var stores []*store.Store
	for _, name := range []string{dataDir, copyDir} {
		s, failure := b.open(name, time.Now)
		if failure != nil {
			return nil, failure
		}
		defer func() { err = errors.Join(err, s.close()) }()
		stores = append(stores, s.Store)
	}
	return b.playEpoch(stores[0], stores[1])
}

func (b *Bench) loadTape() (t *tape, err error) {
	in, err := os.Open(b.path(tapeFile))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	if err := gob.NewDecoder(bufio.NewReader(in)).Decode(&t); err != nil {
		return nil, fmt.Errorf("read %s: %w", in.Name(), err)
	}
	if t.Spec != b.Spec {
		return nil, fmt.Errorf("%s was prepared for other flags: %+v", b.dir, t.Spec)
	}
	return t, nil
}

// found also has credentials for the largest [Swarm].
func (b *Bench) found() error {
	var names []string
	for i := range maxNodes {
		names = append(names, nodeName(i), neighbourName(i))
	}
	if err := credential.NewSwarm(b.dir); err != nil {
		return err
	}
	if err := credential.Enroll(b.dir, names...); err != nil {
		return err
	}
	b.say("importing %d documents", b.work.Depots*b.work.Docs)
	docs := b.work.Data()
	defer docs.Close()
	_, err := node.Init(b.ctx, node.InitConfig{DataDir: b.path(dataDir), CredentialFile: b.credentialFile(depotName), Import: docs})
	return err
}

// storeWriters has one for each start. They are even, and those of the fleet odd.
var storeWriters = map[string]clock.WriterID{dataDir: 2, copyDir: 4}

// An openStore has the memory of a standard depot.
type openStore struct {
	*store.Store
	close func() error
}

func (b *Bench) open(name string, now func() time.Time) (*openStore, error) {
	disk, lock, err := vfs.OS(b.path(name))
	if err != nil {
		return nil, err
	}
	if name == copyDir {
		disk = unsynced{disk}
	}
	shares := memory.Standard.Shares()
	cfg := store.Config{
		FS: disk, Name: depotName, Writer: storeWriters[name], Now: now, Wall: now, Log: slog.New(slog.DiscardHandler),
		Applied: func([]crdt.Span) {}, Superseded: func([]store.Superseded) error { return nil }, RecentBytes: shares.Documents,
	}
	cfg.Overlay.MemtableBytes, cfg.Snapshot.CacheBytes = shares.Memtable, shares.BlockCache
	s, err := store.Open(b.ctx, cfg)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &openStore{s, func() error { return errors.Join(s.Close(), lock.Close()) }}, nil
}

// withCopy calls use while the folder has a copy of the data.
func (b *Bench) withCopy(use func(*tape) error) error {
	t, err := b.loadTape()
	if err == nil {
		err = os.RemoveAll(b.path(copyDir))
	}
	if err == nil {
		err = rig.CloneStore(b.path(dataDir), b.path(copyDir))
	}
	if err == nil {
		err = use(t)
	}
	return errors.Join(err, os.RemoveAll(b.path(copyDir)))
}

// playEpoch dates its changes so that the last of the tape has just been made. None then comes from the node's future.
func (b *Bench) playEpoch(s, away *store.Store) (*tape, error) {
	id, manifest := s.Epoch()
	played, taped := 60*b.Minute, b.Warm+b.Measured
	f := b.newFleet(manifest.Cut.Dots()[0], time.Now().Add(-time.Duration(played+taped+2)*time.Second).UnixMilli())
	t := &tape{Spec: b.Spec, Epoch: id, Genesis: manifest.Genesis, Voters: manifest.Voters, Cut: manifest.Cut}

	live, late := make(chan []crdt.Span, 4), make(chan []crdt.Span, 4)
	g, ctx := errgroup.WithContext(b.ctx)
	g.Go(func() error { return b.feed(s, live) })
	g.Go(func() error { return b.feed(away, late) })
	g.Go(func() error {
		defer close(live)
		defer close(late)
		return f.play(played, func(spans []crdt.Span) error {
			return errors.Join(send(ctx, late, spans[:b.Returned]), send(ctx, live, spans[b.Returned:]))
		})
	})
	err := g.Wait()
	if err == nil {
		err = b.handOver(away, s, f.ids[:b.Returned])
	}
	t.Held, t.StartMs = s.Clock().Clone(), f.timeOf(f.next)
	for len(t.Spans) < taped*b.Rate && err == nil {
		var spans []crdt.Span
		spans, err = f.second()
		t.Spans = append(t.Spans, spans...)
	}
	return t, err
}

// play passes on the introductions, and then each second's changes, as a span for each writer.
func (f *fleet) play(seconds int, take func([]crdt.Span) error) error {
	spans, err := f.introductions()
	if err == nil {
		err = take(spans)
	}
	for second := 0; second < seconds && err == nil; second++ {
		if second%300 == 0 {
			f.say("playing from minute %d of %d", second/60, f.Minute)
		}
		if spans, err = f.second(); err == nil {
			err = take(byWriter(spans, f.Writers))
		}
	}
	return err
}

func send(ctx context.Context, to chan<- []crdt.Span, spans []crdt.Span) error {
	select {
	case to <- spans:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *Bench) handOver(from, to *store.Store, writers []clock.WriterID) error {
	after := make([]clock.Dot, len(writers))
	for i, w := range writers {
		after[i].Writer = w
	}
	if err := rig.HandOver(b.ctx, from, to, after); err != nil {
		return err
	}
	return errors.Join(to.Checkpoint(b.ctx), b.merge(to))
}

// byWriter joins the spans of some turns into one for each writer.
func byWriter(spans []crdt.Span, writers int) []crdt.Span {
	joined := spans[:writers]
	for w := range joined {
		var rows strings.Builder
		for i := w; i < len(spans); i += writers {
			rows.WriteString(spans[i].Rows)
			joined[w].To = spans[i].To
		}
		joined[w].Rows = rows.String()
	}
	return joined
}

// feed flushes and merges as a node would. Merges go on beside it.
func (b *Bench) feed(s *store.Store, made <-chan []crdt.Span) error {
	var merging errgroup.Group
	merging.SetLimit(1)
	merge := func() error { return b.merge(s) }
	for spans := range made {
		err := s.Apply(spans)
		if errors.Is(err, store.ErrBusy) { // the merges have fallen behind
			err = errors.Join(merging.Wait(), merge(), s.Apply(spans))
		}
		if err == nil && s.CheckpointDue() {
			err = s.Checkpoint(b.ctx)
			merging.TryGo(merge)
		}
		if err != nil {
			return errors.Join(err, merging.Wait())
		}
	}
	return errors.Join(merging.Wait(), s.Checkpoint(b.ctx), merge())
}

// merge does all that are due.
func (b *Bench) merge(s *store.Store) (err error) {
	for err == nil && s.MergeDue() {
		err = s.Merge(b.ctx)
	}
	return err
}
