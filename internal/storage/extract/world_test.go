package extract

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// secret is in every key, field and value that no leaf may be sent.
const secret = "SECRET"

// world is some real stores on disks in memory, between which a test moves changes and epochs by hand.
type world struct {
	t      testing.TB
	now    int64
	drawn  clock.WriterID
	format epoch.Format // of the next fold
	sizes  Sizes
	// isOldProtocol has the leaf give positions as it does to release 0.4.0, until the swarm leaves that one's format.
	isOldProtocol bool
	depots        []*node
	absent        []epoch.Absence // in the next fold
	// The newest epoch, and its ranges.
	manifest *snapshot.Manifest
	ranges   [][]byte
	counts   map[string]int
}

func newWorld(t testing.TB, depots int, format epoch.Format) *world {
	w := &world{t: t, now: 1_800_000_000_000, format: format, counts: map[string]int{}}
	founder := clock.Dot{Writer: 1, Seq: 1}
	first := crdt.Doc{Key: "in/sum", Entries: must(crdt.Import([]byte(`{"n":0}`), founder, 1))}
	for i := range depots {
		d := w.newNode("first")
		must(store.Init(ctx, d.cfg, epoch.Hash{1}, func(yield func(crdt.Doc, error) bool) { yield(first, nil) }, founder))
		d.cfg.Name, d.cfg.Format, d.cfg.Superseded = fmt.Sprint("depot", i), 0, func([]store.Superseded) error { return nil }
		d.open()
		w.depots = append(w.depots, d)
	}
	return w
}

// node is a depot, or with a share a partial leaf.
type node struct {
	*store.Store
	w    *world
	cfg  store.Config
	disk *memfs.FS

	share     share.Share
	holder    *Holder
	upstream  *node
	source    *Source
	received  int
	inspector Inspector
	// announced has the keys of which watchers would have heard. With the empty key, they would have read all afresh.
	announced map[string]bool
}

func (w *world) newNode(name string) *node {
	n := &node{w: w, disk: memfs.New(uint64(w.now)), announced: map[string]bool{}}
	now := func() time.Time { return time.UnixMilli(w.now) }
	n.cfg = store.Config{
		FS: n.disk, Name: name, Writer: 1, Now: now, Wall: now, Applied: n.applied, Rejudged: n.rejudged, Log: slog.New(slog.DiscardHandler),
		Format: w.format, Snapshot: snapshot.Options{Layout: snapshot.Layout{BlockDocs: 4}},
	}
	return n
}

func (n *node) applied(spans []crdt.Span) {
	for _, span := range spans {
		for r := wire.NewReader(span.Rows); r.Len() > 0; {
			n.announced[crdt.ReadRow(r, new(crdt.Entry))] = true
		}
	}
}

func (n *node) rejudged(keys []string, anyOther error) {
	for _, key := range keys {
		n.announced[key] = true
	}
	n.announced[""] = n.announced[""] || anyOther != nil
}

func (w *world) newLeaf(read, write []string) *node {
	l := w.newNode("ada")
	l.share, l.cfg.Format = must(share.New(read, write)), 0
	l.open()
	return l
}

func (n *node) open() {
	n.w.drawn++
	n.cfg.Writer = n.w.drawn * 0x9e3779b97f4a7c15
	var err error
	if n.share.IsPartial() {
		n.Store, n.holder, err = Open(ctx, n.cfg, n.share, n.w.sizes)
	} else {
		n.Store, err = store.Open(ctx, n.cfg)
	}
	check(err)
}

func (n *node) crash() {
	n.hangUp()
	n.disk.Crash()
	n.open()
}

func (n *node) write(edits ...api.Edit) error {
	n.w.now++
	_, err := n.Write(edits, "")
	return err
}

func put(key, doc string) api.Edit   { return api.Edit{Op: api.Put, Key: key, Doc: []byte(doc)} }
func patch(key, doc string) api.Edit { return api.Edit{Op: api.Patch, Key: key, Doc: []byte(doc)} }

// take applies all that another node has of one writer's, through the guard if that is a leaf.
func (n *node) take(from *node, w clock.WriterID) {
	for _, run := range must(from.Runs(ctx, []clock.Dot{{Writer: w, Seq: n.Seq(w)}})) {
		if w == from.Writer() {
			from.NoteSent(clock.Dot{Writer: w, Seq: run.To})
		}
		if from.share.IsPartial() {
			n.look(func(v *view.View) { check(CheckSpans(v, from.cfg.Name, from.share, []crdt.Span{run})) })
		}
		check(n.Apply([]crdt.Span{run}))
	}
}

// hear takes all that another node has.
func (n *node) hear(from *node) {
	if n.rejoin(); !from.share.IsPartial() {
		from.rejoin()
	}
	for _, d := range from.Clock().Dots() {
		n.take(from, d.Writer)
	}
}

// rejoin fetches the newest epoch.
func (n *node) rejoin() {
	if id, _ := n.Epoch(); n.w.manifest == nil || id.Number == n.w.manifest.Number {
		return
	}
	b := must(n.Shelf().Build(ctx, n.w.manifest, nil))
	defer b.Close()
	for _, rng := range b.Missing() {
		check(b.Apply(ctx, rng, 0, n.w.ranges[rng]))
	}
	n.swap(must(b.Finish(ctx)))
}

func (n *node) swap(snap *snapshot.Snapshot) {
	check(n.Adopt(snap))
	n.Swap(snap)
}

// compact drops the beaten values of any returners, as a homecoming does.
func (n *node) compact(returners ...*node) {
	n.rejoin()
	check(n.CloseTotals())
	parent, m := n.Epoch()
	cut := n.ClockToSend()
	n.NoteSent(clock.Dot{Writer: n.Writer(), Seq: cut[n.Writer()]})
	plan := epoch.Plan{Cut: cut, Voters: m.Voters, Time: n.w.now, Format: n.w.format, Absent: n.w.absent}
	for _, d := range cut.Beyond(m.Cut).Dots() {
		if m.Format != epoch.Format8 && slices.ContainsFunc(returners, func(r *node) bool { return r.Writer() == d.Writer }) {
			plan.Dropping = append(plan.Dropping, clock.Dot{Writer: d.Writer, Seq: m.Cut[d.Writer]})
		}
	}
	snap := must(n.Shelf().Open(must(n.Fold(ctx, parent, plan))))
	for _, b := range snap.Manifest().DropIn(snap.ID().Number).Backlogs {
		n.w.counts["dropped"] += int(b.Dropped.Count)
	}
	n.w.manifest, n.w.ranges = snap.Manifest(), nil
	for rng := range snap.Manifest().Ranges {
		n.w.ranges = append(n.w.ranges, must(snap.Difference(ctx, rng, 0)))
	}
	n.swap(snap)
}

func (n *node) hangUp() {
	if n.source != nil {
		n.source.Close()
	}
	n.source, n.upstream = nil, nil
}

// pull takes one update, from the same source as the last if it can.
func (n *node) pull(from *node) error { return n.pullSome(from, -1) }

var errCutShort = fmt.Errorf("the link failed")

// pullSome has the link fail with the part that follows so many.
func (n *node) pullSome(from *node, parts int) error {
	if n.upstream != from {
		n.hangUp()
		n.upstream, n.source = from, NewSource(from.Store, n.share, n.w.sizes)
		n.source.Name = n.cfg.Name
		check(n.source.Seek(string(n.holder.Position(!n.w.isOldProtocol || n.w.format == snapshot.NewestFormat))))
	}
	for isLast := false; !isLast; parts-- {
		part, last, err := n.source.Next(ctx)
		if isLast = last; err != nil {
			return err
		}
		if parts == 0 {
			err = errCutShort
		} else if part != nil {
			n.inspect(string(part))
			err = n.holder.Apply(ctx, string(part))
		}
		if err != nil {
			if n.hangUp(); errors.Is(err, errNotHeld) {
				n.w.counts["not held"]++
				return n.pullSome(from, parts)
			}
			return err
		}
	}
	if _, why := n.Behind(); why != nil {
		return n.Resume()
	}
	return nil
}

// inspect searches a part, as it came and as it unpacks, for anything of another key's.
func (n *node) inspect(part string) {
	n.received += len(part)
	met, rest, err := splitMeeting(part)
	check(err)
	n.w.counts["courses"] += len(met.courses)
	n.w.counts[[]string{
		partNews: "news", partLive: "live news", partBegin: "refills", partPiece: "pieces", partCommit: "commits", partRows: "rows", partSpare: "spare pieces",
	}[rest[0]]]++
	if rest[0] == partRows {
		n.w.counts[fmt.Sprint("rows with flags ", rest[1])]++
	}
	if text := must(n.inspector.Plain(part)); strings.Contains(text, secret) {
		n.w.t.Fatalf("the leaf was sent %q", text)
	}
	for _, r := range n.inspector.last.told.Rulings {
		n.w.counts[fmt.Sprint("verdict ", r.Verdict)]++
	}
}

func (n *node) look(at func(*view.View)) {
	v := must(n.View())
	defer v.Close()
	at(v)
}

func (n *node) get(key string) (doc api.Doc) {
	n.look(func(v *view.View) { doc = must(v.Get(key)) })
	return doc
}

// shows is all that a client can read under some prefixes.
func (n *node) shows(prefixes []string) string {
	var all []any
	n.look(func(v *view.View) {
		all = append(all, v.Epoch().String())
		for _, prefix := range prefixes {
			q := api.Query{Prefix: prefix, Limit: api.MaxPageLimit, Authors: true}
			page, conflicts := must(v.Scan(ctx, q)), must(v.Conflicts(ctx, q))
			for _, docs := range [][]api.Doc{page.Docs, conflicts.Docs} {
				for i := range docs {
					docs[i].History = nil // which is what each node happens to hold
					for k := range docs[i].Authors {
						docs[i].Authors[k].MayBeALeafs = false // which a leaf cannot rule out
					}
				}
			}
			all = append(all, page, conflicts, must(v.Quarantine(ctx, prefix, view.QuarantineID{}, q.Limit)))
			for _, doc := range page.Docs {
				all = append(all, must(v.Get(doc.Key))) // which goes by the cache
			}
		}
	})
	return string(must(json.Marshal(all)))
}

func (n *node) mustMatch(depot *node) {
	n.w.t.Helper()
	n.w.counts["comparisons"]++
	here, there := n.shows(n.share.Read), depot.shows(n.share.Read)
	if at := max(codec.SharedPrefix(here, there)-300, 0); here != there {
		n.w.t.Fatalf("the leaf shows\n%.700s\nand its upstream\n%.700s", here[at:], there[at:])
	}
}
