package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// An import of 30 million documents takes a core 13 minutes, and its result is too large to pass around quickly. But equal input gives
// an equal epoch. So every machine makes the first folder for itself, on all its cores, with the code that this program was built from.

// founder is the writer that has made every document.
const founder clock.WriterID = 2

// makeFirst fills an empty folder with the swarm as it is before the outage. The epoch depends only on the scenario and the time.
func (s *Scenario) makeFirst(ctx context.Context, dir string, now time.Time, shards int) (_ epoch.ID, err error) {
	disk, unlock, err := vfs.OS(dir)
	if err != nil {
		return epoch.ID{}, err
	}
	defer unlock.Close()
	cfg := store.Config{
		FS: disk, Name: s.nameOf(0), Writer: founder, Now: time.Now, Wall: func() time.Time { return now }, Log: slog.New(slog.DiscardHandler),
		Applied: func([]crdt.Span) {}, Superseded: func([]store.Superseded) error { return nil },
	}
	if _, err := replica.Found(ctx, cfg, sha256.Sum256([]byte(now.UTC().String())), s.firstSite); err != nil {
		return epoch.ID{}, err
	}
	cfg.Writer = 2 * founder
	st, err := store.Open(ctx, cfg)
	if err != nil {
		return epoch.ID{}, err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	if err := s.age(ctx, st, now); err != nil {
		return epoch.ID{}, err
	}
	snap, err := s.foldTheRest(ctx, st, now, shards)
	if err != nil {
		return epoch.ID{}, err
	}
	return snap.ID(), moveTo(ctx, st, snap)
}

// firstSite yields that one's documents.
func (s *Scenario) firstSite(yield func(importer.Document, error) bool) {
	for doc := range s.Docs {
		text, err := json.Marshal(s.firstDocument(0, doc))
		if !yield(importer.Document{Key: keyOf(0, doc), Doc: text}, err) {
			return
		}
	}
}

// created yields the documents of the sites from one up to another. They differ in two values only, and to parse each would take twice as long.
func (s *Scenario) created(from, to int, change clock.Dot, now time.Time) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		text, _ := json.Marshal(document{Seal: "seal", Note: "note"}) // which cannot fail
		pattern, err := crdt.Import(text, change, now.UnixMilli())
		for n := from * s.Docs; n < to*s.Docs; n++ {
			d, entries := s.firstDocument(n/s.Docs, n%s.Docs), slices.Clone(pattern)
			for i := range entries {
				switch e := &entries[i]; e.Value {
				case `"seal"`:
					e.Value = `"` + d.Seal + `"`
				case `"note"`:
					e.Value = `"` + d.Note + `"`
				}
			}
			if !yield(crdt.Doc{Key: keyOf(n/s.Docs, n%s.Docs), Entries: entries}, err) {
				return
			}
		}
	}
}

func nextPlan(st *store.Store, now time.Time) epoch.Plan {
	_, parent := st.Epoch()
	return epoch.Plan{Cut: st.Clock(), Voters: parent.Voters, Time: now.UnixMilli(), Format: parent.Format}
}

func moveTo(ctx context.Context, st *store.Store, snap *snapshot.Snapshot) error {
	if err := st.Adopt(snap); err != nil {
		return err
	}
	st.Swap(snap)
	return errors.Join(st.Checkpoint(ctx), st.Shelf().Keep(func(id epoch.ID) bool { return id == snap.ID() }))
}

// foldTheRest adds the documents of every site but the first, as the founder's second change.
func (s *Scenario) foldTheRest(ctx context.Context, st *store.Store, now time.Time, count int) (*snapshot.Snapshot, error) {
	change, parent, rest := clock.Dot{Writer: founder, Seq: 2}, st.Snapshot(), s.sites()+s.IdleSites-1
	defer parent.Close()
	if err := st.Apply([]crdt.Span{{Writer: founder, From: 1, To: 2}}); err != nil {
		return nil, err
	}
	count = min(count, rest)
	plan, shards, firstOf := nextPlan(st, now), make([]*snapshot.Shard, count), func(shard int) int { return 1 + shard*rest/count }
	edges := make([]string, count+1)
	for i := range shards {
		if i+1 < count {
			edges[i+1] = prefixOf(firstOf(i + 1))
		}
		shards[i] = parent.NewShard(plan, edges[i], edges[i+1])
		defer shards[i].Close()
	}
	join := parent.NewJoin(plan, count)
	defer join.Close()
	m, err := joinAll(ctx, join, shards, func(shard int) iter.Seq2[crdt.Doc, error] {
		return s.created(firstOf(shard), firstOf(shard+1), change, now)
	})
	if err != nil {
		return nil, err
	}
	builder, err := st.Shelf().Build(ctx, m, parent) // which starts with all that the shards and the join have made
	if err != nil {
		return nil, err
	}
	defer builder.Close()
	return builder.Finish(ctx)
}

// joinAll has the shards answer a join's questions, all at once, until it has the manifest.
func joinAll(ctx context.Context, join *snapshot.Join, shards []*snapshot.Shard, docsOf func(shard int) iter.Seq2[crdt.Doc, error]) (*snapshot.Manifest, error) {
	for {
		questions, m, err := join.Step(ctx)
		if err != nil || len(questions) == 0 {
			return m, err
		}
		var group errgroup.Group
		answers := make([][]byte, len(questions))
		for number, shard := range shards {
			changes := func() (snapshot.Changes, error) { return snapshot.Changes{Docs: docsOf(number)}, nil }
			group.Go(func() (err error) {
				for i, q := range questions {
					if q.Shard == number && err == nil {
						answers[i], err = shard.Answer(ctx, q.Body, changes, nil)
					}
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for i, q := range questions {
			join.Take(q, answers[i])
		}
	}
}

// provideFirst returns the machine's first folder and its epoch. It makes them, unless an earlier run has.
func (r *run) provideFirst(now time.Time, shards int) (dir, id string, err error) {
	dir = filepath.Join(r.DataDir, "first")
	if r.ImportsDir != "" {
		dir = filepath.Join(r.ImportsDir, fmt.Sprintf("fleet-%d-%dx%d-%dx%d", r.Seed, r.sites()+r.IdleSites, r.Docs, r.Writers, r.AgeDays))
	}
	if kept, err := os.ReadFile(dir + ".finished"); err == nil {
		return dir, string(kept), nil
	} else if err := os.RemoveAll(dir); err != nil {
		return "", "", err
	}
	made, err := r.makeFirst(r.ctx, dir, now, shards)
	if err != nil {
		return "", "", err
	}
	return dir, made.String(), os.WriteFile(dir+".finished", []byte(made.String()), 0o600)
}

// copyFolder gives a node its own. Packs and indexes never change, so a machine's nodes share them.
func copyFolder(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch old, copied := filepath.Join(from, name), filepath.Join(to, name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(copied, 0o700)
		case filepath.Ext(name) == ".pack" || filepath.Ext(name) == ".index":
			return os.Link(old, copied)
		default:
			content, err := os.ReadFile(old)
			return errors.Join(err, os.WriteFile(copied, content, 0o600))
		}
	})
}
