package store_test

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A pile is one document to which many depots have each added a patch, without seeing the others'.
type pile struct {
	name   string
	depots int
	patch  func(depot int) []byte
	sizes  overlay.Options
}

// members is a patch of about so many bytes. It has fields of 12 bytes, beneath one name of the given length.
func members(bytes, nameBytes int) func(depot int) []byte {
	return func(depot int) []byte {
		b := fmt.Appendf(nil, `{%q:{`, strings.Repeat("x", nameBytes))
		for i := 0; len(b) < bytes; i++ {
			b = fmt.Appendf(b, `"%03x%04s":1,`, depot, strconv.FormatInt(int64(i), 36))
		}
		return append(b[:len(b)-1], "}}"...)
	}
}

// text is a patch of one string that has about so many bytes.
func text(bytes int) func(depot int) []byte {
	return func(depot int) []byte {
		b := fmt.Appendf(nil, `{"%d":"`, depot)
		for len(b) < bytes {
			b = append(b, rand.Text()...)
		}
		return append(b, `"}`...)
	}
}

// open keeps a new store's files out of the heap.
func (p pile) open(t testing.TB, writer clock.WriterID) *store.Store {
	disk, lock, err := vfs.OS(t.TempDir())
	noError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	cfg := plainConfig(disk, founder.Writer)
	cfg.Wall = func() time.Time { return time.UnixMilli(1.7e12) }
	_, err = store.Init(t.Context(), cfg, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, founder)
	noError(t, err)
	cfg.Writer, cfg.Overlay = writer, p.sizes
	s, err := store.Open(t.Context(), cfg)
	noError(t, err)
	return s
}

// backlog is the packed run of one depot's patch.
func (p pile) backlog(t testing.TB, depot int) string {
	writer := clock.WriterID(100 + depot)
	s := p.open(t, writer)
	_, err := s.Write([]api.Edit{{Op: api.Patch, Key: "pile", Doc: p.patch(depot)}}, "")
	noError(t, err)
	runs, err := s.Runs(t.Context(), []clock.Dot{{Writer: writer}})
	noError(t, err)
	packed, err := codec.Pack(runs[0])
	noError(t, err)
	noError(t, s.Close())
	return string(packed)
}

// follow takes the document through all that a node does with it. It returns the size of its JSON.
func (p pile) follow(t testing.TB, step func(name string, do func())) (jsonBytes int) {
	var backlogs []string
	for depot := range p.depots {
		backlogs = append(backlogs, p.backlog(t, depot))
	}
	ctx, s, away := t.Context(), p.open(t, 2), p.open(t, 3)
	defer s.Close()
	defer away.Close()
	read := func(layer string) {
		v, err := s.View()
		noError(t, err)
		defer v.Close()
		step(layer+"-get", func() {
			doc, err := v.Get("pile")
			noError(t, err)
			jsonBytes = len(doc.Doc)
		})
		step(layer+"-scan", func() {
			_, err := v.Scan(ctx, api.Query{Limit: 10})
			noError(t, err)
		})
	}
	shrink := func(depot int) {
		name, rest, _ := strings.Cut(string(p.patch(depot)), ":")
		patch := name + ":null}"
		if member, _, nested := strings.Cut(rest, ":"); nested {
			patch = name + ":" + member + ":null}}"
		}
		_, err := s.Write([]api.Edit{{Op: api.Patch, Key: "pile", Doc: []byte(patch)}}, "")
		noError(t, err)
	}
	var id epoch.ID
	fold := func() {
		parent, m := s.Epoch()
		var err error
		id, err = s.Fold(ctx, parent, epoch.Plan{Cut: s.Clock(), Voters: m.Voters})
		noError(t, err)
		snap, err := s.Shelf().Open(id)
		noError(t, err)
		noError(t, s.Adopt(snap))
		s.Swap(snap)
	}
	digest := func() {
		v, err := s.View()
		noError(t, err)
		defer v.Close()
		_, err = v.Digest(ctx)
		noError(t, err)
	}

	step("apply", func() {
		for _, packed := range backlogs {
			run, err := codec.Unpack(packed, codec.MaxRunBytes)
			noError(t, err)
			noError(t, s.Apply([]crdt.Span{run}))
			if s.CheckpointDue() {
				noError(t, s.Checkpoint(ctx))
			}
		}
		noError(t, s.Checkpoint(ctx))
	})
	step("merge", func() { noError(t, s.Merge(ctx)) })
	read("overlay")
	step("digest", digest)
	step("send", func() {
		_, err := s.Runs(ctx, []clock.Dot{{Writer: 100}})
		noError(t, err)
	})
	step("fold", fold)
	read("epoch")
	step("shrink", func() { shrink(0) })
	step("next-digest", digest)
	step("next-fold", fold)
	snap, base := s.Snapshot(), away.Snapshot()
	defer snap.Close()
	defer base.Close()
	builder, err := away.Shelf().Build(ctx, snap.Manifest(), base)
	noError(t, err)
	defer builder.Close()
	var differences [][]byte
	step("difference", func() {
		for rng := range snap.Manifest().Ranges {
			difference, err := snap.Difference(ctx, rng, builder.Since(rng))
			noError(t, err)
			differences = append(differences, difference)
		}
	})
	step("rebuild", func() {
		for rng, difference := range differences {
			noError(t, builder.Apply(ctx, rng, builder.Since(rng), difference))
		}
	})
	return jsonBytes
}

func liveBytes() int {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// peakOf is the most that any collection found alive while f ran, beyond what was before.
func peakOf(f func()) int {
	runtime.GC()
	runtime.GC() // the second empties the pools
	before, peak, done := liveBytes(), 0, make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			peak = max(peak, liveBytes())
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	f()
	runtime.GC()
	close(done)
	watcher.Wait()
	return max(0, peak-before)
}

// BenchmarkOversized reports the memory that each use of a document needs, after a merge has
// taken it far past the limit. Give it two cores: go test -bench Oversized -benchtime 1x.
func BenchmarkOversized(b *testing.B) {
	for _, p := range []pile{
		{name: "paths", depots: 6, patch: members(1_000_000, 250)},
		{name: "fields", depots: 6, patch: members(1_000_000, 1)},
		{name: "text", depots: 600, patch: text(1_000_000)},
	} {
		b.Run(fmt.Sprintf("%s-%d", p.name, p.depots), func(b *testing.B) {
			for b.Loop() {
				jsonBytes := p.follow(b, func(name string, do func()) { b.ReportMetric(float64(peakOf(do)>>20), name+"-MiB") })
				b.ReportMetric(float64(jsonBytes)/(1<<20), "JSON-MiB")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
