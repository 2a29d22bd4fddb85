package leafsim

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first history to play")
	histories = flag.Uint64("histories", 40, "how many to play")
)

const step = 250 * time.Millisecond

// history is a swarm under faults, with all that its clients have been told.
type history struct {
	*swarm
	writes []*write
	// samples has what each full node held after each step.
	samples []sample
	epochs  map[uint64]epoch.ID
	// cut is that of the newest epoch.
	cut    clock.Vector
	copies map[*depot]*memfs.FS
	// afterFault may be set.
	afterFault func(*depot)
}

// write is one that was acknowledged.
type write struct {
	kind       kind
	key, value string
	change     clock.Dot
	by         *depot
	// mayBeLost says that its disk went before any epoch held it.
	mayBeLost bool
	// onDisk is false once that disk has gone.
	onDisk bool
}

type kind int

const (
	creation  kind = iota // of a key that nobody else writes
	increment             // of the one counter
	claim                 // of a key that others claim too
	rival                 // a value in a field that others write too
)

type sample struct {
	at   time.Time
	held clock.Vector
}

func TestHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, wholeLeaves)
		})
	}
}

// cast is what a history's leaves are.
type cast int

const (
	wholeLeaves cast = iota
	partialLeaves
	lanes
)

// play calls each of more at every step.
func play(t *testing.T, seed uint64, leaves cast, more ...func(*history)) {
	partial := leaves != wholeLeaves
	s := newSwarm(t, seed, simnet.Config{TickEvery: 50 * time.Millisecond, JobTime: []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond}[seed%3]})
	s.overlay = overlay.Options{MemtableChanges: pick(s, 64, 1000), RunBytes: pick(s, 0, 16<<10), PieceBytes: pick(s, 0, 64<<10)}
	if partial {
		s.beginPartial()
	}
	docs := []importer.Document{{Key: "counter", Doc: []byte(`{"n":0}`)}}
	for i := range 400 {
		docs = append(docs, importer.Document{Key: fmt.Sprintf("crate/%03d", i), Doc: []byte(`{"at":0}`)})
	}
	s.found(pick(s, 1, 3, 3, 3, 4), docs...)
	for i := range pick(s, 1, 3, 4) {
		upstreams := slices.Clone(s.hubs)
		s.rng.Shuffle(len(upstreams), func(i, j int) { upstreams[i], upstreams[j] = upstreams[j], upstreams[i] })
		pace := pick(s, 0, 0, 5*time.Second, 20*time.Second, 20*time.Second, time.Minute)
		d := s.addLeaf(fmt.Sprint("ship", i), pick(s, simnet.LAN, simnet.LEO, simnet.GEO, thin), pace, upstreams[:1+s.rng.IntN(len(upstreams))]...)
		if d.isLane = leaves == lanes; partial {
			s.makePartial(d)
		}
		d.start()
	}
	h := &history{swarm: s, epochs: map[uint64]epoch.ID{}, copies: map[*depot]*memfs.FS{}}
	for range 800 {
		if d := pick(s, s.all()...); d.awake() {
			h.work(d)
		}
		if partial {
			h.workPartial()
		}
		for _, act := range more {
			act(h)
		}
		if s.rng.IntN(20) == 0 {
			h.fault(pick(s, s.all()...))
		}
		h.sample()
		s.Run(step)
		h.check()
	}
	s.tracef("all heals")
	s.Heal()
	for _, d := range s.all() {
		if d.Paused() {
			d.Resume()
		}
	}
	s.converge()
	if h.checkEnd(); partial && s.searched == 0 {
		s.fatalf("no update was searched")
	}
	s.checkFleet()
}

func (h *history) work(d *depot) {
	w := &write{kind: pick(h.swarm, creation, increment, claim, rival), by: d, onDisk: true, value: fmt.Sprintf(`"%s-%d"`, d.Name, len(h.writes))}
	edits := []api.Edit{{Op: api.Put, Doc: fmt.Appendf(nil, `{"v":%s}`, w.value)}}
	switch e := &edits[0]; w.kind {
	case creation:
		e.Key = fmt.Sprint("own/", len(h.writes))
		for i := range pick(h.swarm, 0, 0, 0, 0, 0, 0, 0, 0, 0, 300) { // enough for a run that names its keys by place
			edits = append(edits, api.Edit{Op: api.Patch, Key: fmt.Sprintf("crate/%03d", i), Doc: fmt.Appendf(nil, `{%q:%d}`, d.Name, len(h.writes))})
		}
	case increment:
		*e = api.Edit{Op: api.Increment, Key: "counter", Doc: []byte(`{"n":1}`)}
	case claim:
		e.Key, e.IfAbsent = fmt.Sprint("berth/", len(h.writes)/20), true
	case rival:
		e.Op, e.Key = api.Patch, fmt.Sprintf("crate/%03d", 300+len(h.writes)/20)
		if doc, _, err := d.r.Front().Get(ctx, e.Key); err != nil || strings.Contains(string(doc.Doc), `"v"`) {
			return // it would write over another, and not race it
		}
	}
	r, err := d.r.Front().Write(ctx, edits[:1], "")
	if errors.Is(err, store.ErrCannotJudge) {
		h.forward(w, edits)
	}
	if code := api.CodeOf(err); code == api.CodeJoining || code == api.CodeRepairing || code == api.CodeUnavailable || code == api.CodePreconditionFailed {
		return
	}
	h.must(err)
	changes, err := front.ParseChange(r.Change)
	h.must(err)
	w.key, w.change, h.writes = edits[0].Key, changes[0], append(h.writes, w)
	h.tracef("%s writes %s to %s as %s", d.Name, w.value, w.key, r.Change)
	for _, e := range edits[1:] {
		_, _ = d.r.Front().Write(ctx, []api.Edit{e}, "") // the digests check these
	}
}

func (h *history) fault(d *depot) {
	if h.afterFault != nil {
		defer h.afterFault(d)
	}
	switch n := h.rng.IntN(20); {
	case n < 4:
		h.tracef("%s is cut off", d.Name)
		h.Isolate(d.Node)
	case n < 5:
		h.tracef("%s keeps only its leaves", h.hubs[0].Name)
		h.Partition(simnet.Machines(h.hubs[0]), simnet.Machines(h.hubs[1:]...))
	case n < 9:
		h.tracef("links heal")
		h.Heal()
	case n < 12:
		if hub := pick(h.swarm, h.hubs...); hub.awake() {
			hub.r.Compact(func(epoch.ID, error) {})
		}
	case n < 13 && d.awake():
		d.Pause()
		h.After(pick(h.swarm, 2*time.Second, 20*time.Second), func() {
			if d.Paused() {
				d.Resume()
			}
		})
	case n < 16:
		d.stop(n%2 == 0)
		h.copies[d] = d.disk.Clone()
		h.After(pick(h.swarm, 0, 10*time.Second), func() { d.start(); h.sample() })
	case n < 17 && d.isLeaf():
		h.damage(d)
	case n < 19 && d.isLeaf() && h.copies[d] != nil:
		h.lose(d)
		h.tracef("%s gets an old disk", d.Name)
		d.disk, d.origin = h.copies[d].Clone(), pick(h.swarm, catchup.Original, catchup.Copied)
		d.start()
	case d.isLeaf() || h.canSpare():
		h.lose(d)
		d.start()
	}
}

// damage spoils a file that has no write of the leaf's alone.
func (h *history) damage(d *depot) {
	files := slices.DeleteFunc(d.disk.Files(), func(name string) bool { return !strings.HasSuffix(name, ".table") && !strings.HasSuffix(name, ".pack") })
	if len(files) > 0 {
		name := pick(h.swarm, files...)
		h.tracef("%s's %s is damaged", d.Name, name)
		_ = d.disk.FlipBit(name, h.rng.Uint64()) // it may be empty
	}
}

// canSpare reports that the swarm would outlive any one voter.
func (h *history) canSpare() bool {
	return len(h.hubs) > 2 && !slices.ContainsFunc(h.hubs, func(d *depot) bool {
		return d.r == nil || d.status().State == api.StateJoining || d.status().Compaction.Uncounted || d.status().Epoch != h.hubs[0].status().Epoch
	})
}

func (h *history) lose(d *depot) {
	d.wipe()
	for _, w := range h.writes {
		if w.by == d && w.onDisk {
			w.onDisk, w.mayBeLost = false, !h.cut.Covers(w.change)
		}
	}
}

func (h *history) sample() {
	for _, d := range h.hubs {
		if d.r != nil {
			h.samples = append(h.samples, sample{h.Now(), d.r.Store().Clock()})
		}
	}
}

// holdsAllOf reports whether a leaf has all that some full node had, at a time or since.
func (h *history) holdsAllOf(d *depot, since time.Time) bool {
	held, missing := d.r.Store().Clock(), h.missingAt(d)
	for _, s := range slices.Backward(h.samples) {
		if s.at.Before(since.Add(-step)) {
			return false
		} else if len(s.held) > 0 && (held.Includes(s.held) || d.share.IsPartial() && !slices.ContainsFunc(missing, s.held.Covers)) {
			return true
		}
	}
	return true // it is from before the history
}

func (h *history) check() {
	for _, d := range h.all() {
		if d.r == nil {
			continue
		}
		id, manifest := d.r.Store().Epoch()
		if known, ok := h.epochs[id.Number]; ok && known != id {
			h.fatalf("%s is on %s, and another node has been on %s", d.Name, id, known)
		} else if h.epochs[id.Number] = id; manifest != nil && manifest.Cut.Includes(h.cut) {
			h.cut = manifest.Cut
		}
	}
	for _, d := range h.leaves {
		if d.r == nil {
			continue
		}
		_, view, err := d.r.Front().Get(ctx, "counter")
		if err != nil {
			continue
		}
		if !view.Stale && !h.holdsAllOf(d, h.Now().Add(-leaf.FreshFor)) {
			h.fatalf("%s is not stale, and lacks what every full node has had for %v", d.Name, leaf.FreshFor)
		}
		if asOf := d.r.Front().AsOf(); asOf.IsZero() || !h.holdsAllOf(d, asOf) {
			h.fatalf("%s says that its view is %v old, and it is older", d.Name, h.Now().Sub(asOf))
		}
		for _, w := range h.writes[max(len(h.writes)-20, 0):] {
			if w.by == d && w.onDisk && w.kind == creation {
				if _, _, err := d.r.Front().Get(ctx, w.key); api.CodeOf(err) == api.CodeNotFound {
					h.fatalf("%s does not show its own %s", d.Name, w.key)
				}
			}
		}
	}
}

func (h *history) checkEnd() {
	hub := h.hubs[0]
	want, err := hub.r.Front().Digest(ctx)
	h.must(err)
	for _, d := range h.leaves {
		var got api.Digest
		h.await(d.Name+" has mended its disk", 2*time.Minute, func() bool {
			got, err = d.r.Front().Digest(ctx)
			return api.CodeOf(err) != api.CodeRepairing && !got.Stale
		})
		if h.must(err); d.share.IsPartial() {
			continue // to converge, it has had to show the same documents
		} else if got != want {
			h.converge() // the full nodes may have withdrawn values meanwhile
			want, _ = hub.r.Front().Digest(ctx)
			got, _ = d.r.Front().Digest(ctx)
		}
		if got != want {
			h.fatalf("%s has the digest %v, and %s has %v", d.Name, got, hub.Name, want)
		}
	}
	if members := hub.r.Members(); len(members) != len(h.hubs) {
		h.fatalf("the roster is %+v", members)
	}
	var least, most int
	for _, w := range h.writes {
		if w.kind == increment {
			if most++; !w.mayBeLost {
				least++
			}
		} else if !w.mayBeLost && !h.isKept(hub, w) {
			h.fatalf("%s's write of %s to %s is lost", w.by.Name, w.value, w.key)
		}
	}
	var counter struct{ N int }
	if h.must(json.Unmarshal(hub.get("counter").Doc, &counter)); counter.N < least || counter.N > most {
		h.fatalf("the counter is %d, and should be from %d to %d", counter.N, least, most)
	}
}

// isKept reports whether a write shows, or is listed as a conflict or in the quarantine. A full node's beaten values go to its own list.
func (h *history) isKept(at *depot, w *write) bool {
	doc := at.get(w.key)
	if strings.Contains(string(doc.Doc), w.value) || w.kind == rival && !w.by.isLeaf() {
		return true
	}
	return slices.ContainsFunc(doc.Conflicts["/v"], func(c api.Conflict) bool { return string(c.Value) == w.value }) ||
		slices.ContainsFunc(doc.Quarantined, func(id string) bool {
			entry, err := at.r.Front().Entry(ctx, id)
			return err == nil && strings.Contains(string(entry.Doc), w.value)
		})
}
