package golden_test

import (
	"bytes"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// TestGoldenStory has two depots make every kind of write, race each other and
// compact, with no network and a stopped clock. It pins all that they store and
// all the data that they would send. Each protocol's package pins its own frames.
func TestGoldenStory(t *testing.T) {
	for format := snapshot.OldestFormat; format <= snapshot.NewestFormat; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { tellStory(t, format) })
	}
}

func tellStory(t *testing.T, format epoch.Format) {
	var epochs, differences, live, runs, backup golden.File
	disk := memfs.New(1)
	founder := config(disk, "a", 0xa0)
	founder.Format = format
	_, err := replica.Found(t.Context(), founder, epoch.Hash{1}, containers("container/", 400))
	must(t, err)
	a := open(t, disk.Clone(), "a", 0xa1)
	b := open(t, disk.Clone(), "b", 0xb1)
	epochs.AddLine("%s", a.describeEpoch())

	a.createMany()
	for round := range 2 {
		a.writeEverything(round)
		b.writeEverything(round)
		batch, err := new(codec.Encoder).Append(nil, b.TakeOwn())
		must(t, err)
		live.Add(fmt.Sprint("round ", round), batch)
		for _, run := range a.takeFrom(b) {
			packed, err := codec.Pack(run)
			must(t, err)
			runs.Add(fmt.Sprint("round ", round), packed)
		}
		b.takeFrom(a)
		a.compact()
		b.compact()
		if a.describeEpoch() != b.describeEpoch() {
			t.Fatalf("the depots folded %s and %s", a.describeEpoch(), b.describeEpoch())
		}
		epochs.AddLine("%s", a.describeEpoch())
	}

	snap := a.Snapshot()
	defer snap.Close()
	differences.Add("manifest", snap.Manifest().Encode())
	for since := range uint64(3) {
		difference, err := snap.Difference(t.Context(), 0, since)
		must(t, err)
		differences.Add(fmt.Sprint("range 0 since epoch ", since), difference)
	}

	// One round of writes goes to a table and the own-writes log, and one stays in the log.
	a.writeEverything(2)
	must(t, a.Checkpoint(t.Context()))
	a.writeEverything(3)
	var stream bytes.Buffer
	must(t, front.New(epoch.Voter{}, a.Store, front.NewFreshness(now), nil).Backup(t.Context(), &stream))
	backup.Add("backup", stream.Bytes())

	epochs.CheckFormat(t, "epochs", format)
	differences.CheckFormat(t, "differences", format)
	live.CheckFormat(t, "live-changes", format)
	runs.CheckFormat(t, "runs", format)
	if format == snapshot.OldestFormat { // so that they change only with a node's own formats
		backup.Check(t, "backup")
		a.checkFiles()
	}
}

func now() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC) }

// containers yields documents whose notes repeat words at many different rates.
func containers(prefix string, count int) iter.Seq2[importer.Document, error] {
	words := strings.Fields("seal intact door dented reefer checked by night shift customs hold released after inspection at the north gate awaiting rail")
	return func(yield func(importer.Document, error) bool) {
		dice := rand.NewPCG(1, uint64(count))
		for i := range count {
			var note []string
			for range 4 + dice.Uint64()%100 {
				note = append(note, words[dice.Uint64()%(1+dice.Uint64()%uint64(len(words)))])
			}
			doc := fmt.Appendf(nil, `{"status":"yard","tons":%d.5,"seal":"%x","route":{"from":"SGSIN","legs":[1,2]},"note":%q}`,
				dice.Uint64()%30, dice.Uint64(), strings.Join(note, " "))
			if !yield(importer.Document{Key: fmt.Sprintf("%s%04d", prefix, i), Doc: doc}, nil) {
				return
			}
		}
	}
}

// createMany adds enough new text that the next snapshot learns phrases from it.
func (d *depot) createMany() {
	for doc := range containers("arrival/", 8000) {
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: doc.Key, Doc: doc.Doc}}, "")
		must(d.t, err)
	}
}

type depot struct {
	*store.Store
	t    *testing.T
	name string
	disk *memfs.FS
}

func config(disk *memfs.FS, name string, writer clock.WriterID) store.Config {
	return store.Config{
		FS: disk, Name: name, Writer: writer, Now: now, Wall: now,
		Applied: func([]crdt.Span) {}, Log: slog.New(slog.DiscardHandler),
	}
}

func open(t *testing.T, disk *memfs.FS, name string, writer clock.WriterID) *depot {
	s, err := store.Open(t.Context(), config(disk, name, writer))
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return &depot{Store: s, t: t, name: name, disk: disk}
}

// writeEverything makes one write of each kind. Both depots pick the same keys
// in a round, so their values conflict and their claims are rivals.
func (d *depot) writeEverything(round int) {
	container := func(i int) string { return fmt.Sprintf("container/%04d", 10*round+i) }
	signed := func(format string) []byte { return fmt.Appendf(nil, format, d.name) }
	raceADelete := api.Edit{Op: api.Delete, Key: container(3)}
	if d.name == "b" {
		raceADelete = api.Edit{Op: api.Patch, Key: container(3), Doc: []byte(`{"status":"late"}`)}
	}
	for i, edits := range [][]api.Edit{
		{{Op: api.Patch, Key: container(0), Doc: signed(`{"status":"held by %s","route":{"legs":null}}`)}},
		{{Op: api.Put, Key: container(1), Doc: signed(`{"status":"yard","owner":%q,"empty":{},"cold":true}`)}},
		{{Op: api.Patch, Key: container(2), Doc: signed(`{"crane":%q}`), IfMatch: "*"}},
		{raceADelete},
		{{Op: api.Increment, Key: "moves", Doc: []byte(`{"today":3,"by":{"rail":-1}}`)}},
		{{Op: api.Put, Key: fmt.Sprint("berth/", round), Doc: signed(`{"ship":%q}`), IfAbsent: true}},
		{{Op: api.Increment, Key: container(4), Doc: []byte(`{"lifts":1}`)}, {Op: api.Delete, Key: container(5)}},
	} {
		_, err := d.Write(edits, fmt.Sprint("request ", round, i))
		must(d.t, err)
	}
}

// takeFrom applies all that another depot holds and this one lacks.
func (d *depot) takeFrom(other *depot) []crdt.Span {
	var after []clock.Dot
	for _, last := range other.Clock().Beyond(d.Clock()).Dots() {
		after = append(after, clock.Dot{Writer: last.Writer, Seq: d.Seq(last.Writer)})
	}
	runs, err := other.Runs(d.t.Context(), after)
	must(d.t, err)
	must(d.t, d.Apply(runs))
	return runs
}

func (d *depot) compact() {
	defer d.Pin()()
	parent, manifest := d.Epoch()
	id, err := d.Fold(d.t.Context(), parent, epoch.Plan{Cut: d.Clock(), Voters: manifest.Voters, Time: manifest.Time + 3_600_000})
	must(d.t, err)
	snap, err := d.Shelf().Open(id)
	must(d.t, err)
	must(d.t, d.Adopt(snap))
	d.Swap(snap)
	must(d.t, d.Shelf().Keep(func(held epoch.ID) bool { return held == id }))
}

func (d *depot) describeEpoch() string {
	id, _ := d.Epoch()
	return fmt.Sprintf("epoch %d: %x", id.Number, id.Hash[:])
}

// checkFiles pins the data folder, with one golden file for each of its parts.
func (d *depot) checkFiles() {
	parts := map[string]*golden.File{}
	for _, name := range d.disk.Files() {
		content, err := vfs.ReadAll(d.disk, name)
		must(d.t, err)
		part, _, _ := strings.Cut(strings.ReplaceAll(name, ".", "/"), "/")
		if parts[part] == nil {
			parts[part] = new(golden.File)
		}
		parts[part].Add(name, content)
	}
	for part, file := range parts {
		file.Check(d.t, "disk-"+part)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
