package lapsed

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// These are the swarm that Tideline is designed for, in which documents of the freight workload expire.
const swarmSize, expiriesPerSec = 600, 300

func freight(b *testing.B, each int) *workload.Workload {
	w, err := workload.New(workload.Spec{Name: "freight", Seed: 140, Depots: swarmSize, Docs: max(each, 50), Rate: 1})
	if err != nil {
		b.Fatal(err)
	}
	return w
}

// byWriter names each writer's depot, as a store does.
type byWriter struct {
	*Spool
	names []string
}

func (s byWriter) Wants(w clock.WriterID) bool { return s.Spool.Wants(s.names[w-1]) }

func (s byWriter) Keep(key string, l crdt.Lapsed) error {
	return s.Spool.Keep(s.names[l.Change.Writer-1], key, l)
}

func (byWriter) KeepReleased(string, crdt.Released) error { return errors.ErrUnsupported }
func (byWriter) KeepBeaten(string, crdt.Conflict) error   { return errors.ErrUnsupported }

// BenchmarkFold folds documents that have been created and have expired since the last epoch, on a real disk.
func BenchmarkFold(b *testing.B) {
	for _, span := range []time.Duration{time.Minute, 10 * time.Minute} {
		each := int(span.Seconds()) * expiriesPerSec / swarmSize
		w, plan := freight(b, each), epoch.Plan{Cut: clock.Vector{}, Time: time.Hour.Milliseconds()}
		var docs []crdt.Doc
		var names []string
		for depot := range int32(swarmSize) {
			for i := range int32(each) {
				d, by := workload.Doc{Depot: depot, Number: i}, clock.Dot{Writer: clock.WriterID(depot + 1), Seq: clock.Seq(i + 1)}
				entries, _ := crdt.ImportExpiring(w.AppendDocument(nil, d), 30_000, by, 1) // the workload's are valid
				docs, plan.Cut[by.Writer] = append(docs, crdt.Doc{Key: w.Key(d), Entries: entries}), by.Seq
			}
			names = append(names, fmt.Sprint("depot-", depot))
		}
		slices.SortFunc(docs, func(x, y crdt.Doc) int { return strings.Compare(x.Key, y.Key) })
		for _, role := range []string{"keeping-nothing", "own", "custodian"} {
			b.Run(fmt.Sprint(span, "/", role), func(b *testing.B) { benchmarkFold(b, docs, plan, names, role) })
		}
	}
}

func benchmarkFold(b *testing.B, docs []crdt.Doc, plan epoch.Plan, names []string, role string) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	disk, lock, err := vfs.OS(b.TempDir())
	must(err)
	defer lock.Close()
	shelf, err := snapshot.OpenShelf(disk, "snapshots", snapshot.Options{})
	must(err)
	defer shelf.Close()
	first, err := shelf.Import(b.Context(), epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, epoch.Plan{})
	must(err)
	defer first.Close()
	changes := func(yield func(crdt.Doc, error) bool) {
		for i := 0; i < len(docs) && yield(docs[i], nil); i++ {
		}
	}
	var spool *Spool
	for b.Loop() {
		var lapses snapshot.Lapses
		spool = &Spool{folder: &folder{disk: disk, held: map[ID]holding{}}, self: names[0], whole: role == "custodian", buffers: map[string]*buffer{}}
		if role != "keeping-nothing" {
			lapses = byWriter{spool, names}
		}
		next, err := shelf.FoldKeeping(b.Context(), first, snapshot.Changes{Docs: changes}, plan, lapses)
		must(err)
		must(spool.End(next.ID(), nil))
		next.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(docs)), "µs/expiry")
	b.ReportMetric(float64(spool.size)/float64(len(docs)), "spool-bytes/expiry")
}

// BenchmarkSwarm plays one epoch with a minute's expiries, while one depot in twenty is away. It reports bytes, and its time means nothing.
func BenchmarkSwarm(b *testing.B) {
	const each = 60 * expiriesPerSec / swarmSize
	w := freight(b, each)
	for b.Loop() {
		s := newSwarm(b, swarmSize, each)
		s.body = func(depot, i int) string {
			return string(w.AppendDocument(nil, workload.Doc{Depot: int32(depot), Number: int32(i)}))
		}
		var present []*depot
		for i, d := range s.depots {
			if i%20 == 0 {
				d.cutPower()
			} else {
				present = append(present, d)
			}
		}
		b.ReportMetric((s.propose(disks, present...) - foldTime).Seconds(), "s-added-to-ballot")
		b.ReportMetric(float64(s.finish()), "repeats")
		for name, figure := range map[string]func(*depot) int{
			"spool-bytes":  func(d *depot) int { return int(d.Stats().Spooled) },
			"sent-bytes":   func(d *depot) int { return d.sentBytes },
			"values-added": func(d *depot) int { return int(d.Stats().Own + d.Stats().StoodIn) },
		} {
			slices.SortFunc(present, func(x, y *depot) int { return figure(x) - figure(y) })
			b.ReportMetric(float64(figure(present[len(present)/2])), "median-"+name)
			b.ReportMetric(float64(figure(present[len(present)-1])), "most-"+name)
		}
	}
}
