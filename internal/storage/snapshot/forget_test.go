package snapshot

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// storedText is all that a snapshot's disk could give up: its files, and each part that the snapshot uses, whole and uncompressed.
func storedText(t *testing.T, disk *memfs.FS, snap *Snapshot) string {
	var text strings.Builder
	for _, name := range disk.Files() {
		text.Write(must(vfs.ReadAll(disk, name)))
	}
	r := snap.bulkReader(t.Context())
	for i := range snap.blocks {
		b := &snap.blocks[i]
		text.WriteString(must(r.raw(&b.hot.part, nil)))
		for _, x := range b.cold {
			text.WriteString(must(r.raw(&x.part, nil)))
		}
	}
	return text.String()
}

var secrets = []string{"OVERWRITTEN-qz71", "NAME-OF-A-FIELD", "SHARED-xk42", "LONG-VALUE-w9w9"}

// secretHistory is an epoch that has the secrets, and a step that does away with them.
func secretHistory() (w *world, with, without step) {
	w = newWorld(1, 0)
	w.prose("a", 20, "harbour ", "crane ", "bollard ", secrets[2])
	w.prose("z", 50, "harbour ", "bollard ") // stored with phrases that will go, since these are not in the sample
	w.prose("b", 200, "harbour ", "crane ", "manifest ")
	for i := range 100 {
		w.edit(1, false, fmt.Sprint("c", i), crdt.Put, fmt.Sprintf(`{"pin":"pin %d","n":1}`, i), false)
	}
	w.edit(1, false, "c50", crdt.Put, `{"pin":"`+secrets[0]+`","n":1}`, false)
	w.edit(1, false, "d1", crdt.Put, `{"members":{"`+secrets[1]+`":1,"other":1}}`, false)
	w.edit(1, false, "b50", crdt.Patch, `{"scan":"`+secrets[3]+strings.Repeat("0123456789", 20)+`"}`, false)
	with = w.endEpoch()
	for i := range 20 {
		w.edit(1, false, fmt.Sprint("a", i), crdt.Delete, "", false)
	}
	w.edit(2, false, "c50", crdt.Patch, `{"pin":"new"}`, false)
	w.edit(2, false, "d1", crdt.Patch, `{"members":{"`+secrets[1]+`":null}}`, false)
	w.edit(2, false, "b50", crdt.Patch, `{"scan":"none"}`, false)
	return w, with, w.endEpoch()
}

// thrifty empties no pack for the sake of room, like a disk whose data is large.
func thrifty(disk *memfs.FS) *Shelf {
	opts := proseOptions
	opts.MoveBytes, opts.PackBytes = 1, 1000
	return must(OpenShelf(disk, "snapshots", opts))
}

func secretsIn(text string) []string {
	return slices.DeleteFunc(slices.Clone(secrets), func(secret string) bool { return !strings.Contains(text, secret) })
}

func TestWhatHasGoneReachesNoNewDisk(t *testing.T) {
	for format := OldestFormat; format <= NewestFormat; format++ {
		_, with, without := secretHistory()
		first := must(thrifty(memfs.New(1)).Import(t.Context(), epoch.Hash{7}, with.docs(), epoch.Plan{Cut: with.cut, Format: format}))
		disk, base := diskWith(t, 2, first)
		if found := secretsIn(storedText(t, disk, base)); len(found) != len(secrets) {
			t.Fatalf("the search finds only %q while they are there", found)
		}
		second := must(first.shelf.Fold(t.Context(), first, without.docs(), nil, epoch.Plan{Cut: without.cut}))
		third := must(first.shelf.Fold(t.Context(), second, step{}.docs(), nil, epoch.Plan{Cut: without.cut, Format: NewestFormat}))
		if len(third.manifest.Phrases) == 0 {
			t.Fatal("the phrases that are in use have gone too")
		}
		for name, source := range map[string]*Snapshot{"folded": third, "fetched": must(fetch(t, base.shelf, third, base))} {
			disk, joined := diskWith(t, 3, source)
			without.expect(t, source)
			without.expect(t, joined)
			if found := secretsIn(storedText(t, disk, joined)); len(found) > 0 {
				t.Errorf("from format %d, a disk that %s the epoch gives a new one %q", format, name, found)
			}
		}
	}
}

func TestWhatHasGoneLeavesTheDiskWithinADay(t *testing.T) {
	for _, how := range []string{"folds hourly", "folded once", "fetched once"} {
		w, with, without := secretHistory()
		disk := memfs.New(1)
		snap := must(with.fold(t, thrifty(disk), nil))
		moveTo := func(next *Snapshot) {
			if next != nil {
				snap.Close()
				snap = next
				check(t, snap.shelf.Keep(only(snap.ID())))
			}
		}
		if how == "fetched once" {
			_, other := diskWith(t, 2, snap)
			moveTo(must(fetch(t, snap.shelf, must(without.fold(t, other.shelf, other)), snap)))
		} else {
			moveTo(must(without.fold(t, snap.shelf, snap)))
		}
		if found := secretsIn(storedText(t, disk, snap)); len(found) < 3 {
			t.Fatalf("a disk that %s has only %q before it is purged", how, found)
		}
		without.expect(t, must(thrifty(disk.Clone()).Open(snap.ID()))) // with its former phrases

		for hour := 1; hour <= 22; hour++ {
			snap.shelf.SetAge(time.Duration(hour) * time.Hour)
			if how == "folds hourly" {
				moveTo(must(w.endEpoch().fold(t, snap.shelf, snap)))
			}
			purged := must(snap.Purge(t.Context()))
			if moveTo(purged); hour == 2 && len(secretsIn(storedText(t, disk, snap))) == 0 {
				t.Errorf("a disk that %s has done a day's work in two hours", how)
			}
		}
		if found := secretsIn(storedText(t, disk, snap)); len(found) > 0 {
			t.Errorf("a disk that %s still has %q", how, found)
		}
		without.expect(t, must(thrifty(disk.Clone()).Open(snap.ID())))
	}
}

// Paths come and go, and take one another's positions, while a second disk fetches now and then.
func TestPathsAreCountedAndTheirPositionsReused(t *testing.T) {
	reused := false
	for seed := range uint64(20) {
		w := newWorld(seed, 30)
		first := w.next(60)
		snap := must(memShelf(memfs.New(seed)).Import(t.Context(), epoch.Hash{7}, first.docs(), epoch.Plan{Cut: first.cut, Format: OldestFormat}))
		_, behind := diskWith(t, seed, snap)
		for n := range 14 {
			w.nameNewFields(w.IntN(25))
			s, parent := w.next(w.IntN(40)), snap.manifest
			snap = must(snap.shelf.Fold(t.Context(), snap, s.docs(), nil, epoch.Plan{Cut: s.cut, Format: OldestFormat + epoch.Format(min(n/2, 1))}))
			if w.IntN(3) == 0 {
				behind = must(fetch(t, behind.shelf, snap, behind))
				s.expect(t, behind)
			}
			if !snap.manifest.forgets() {
				continue
			}
			var counts pathCounts
			check(t, counts.addAll(&scanner{reader: snap.bulkReader(t.Context()), manifest: snap.manifest, blocks: snap.blocks}))
			held := map[crdt.Path]bool{}
			for _, entries := range s.want {
				for _, e := range entries {
					held[e.Path] = true
				}
			}
			for i, path := range snap.manifest.Paths {
				if use := snap.manifest.PathUses[i]; int64(use.Count) != counts.of[i+1] || path != "" && !held[path] {
					t.Fatalf("seed %d: epoch %s lists %q with %d uses, and it has %d", seed, snap.ID(), path, use.Count, counts.of[i+1])
				}
				reused = reused || path != "" && i < len(parent.Paths) && parent.Paths[i] == ""
			}
		}
	}
	if !reused {
		t.Error("no position was used twice")
	}
}

func TestARecordStillSpellsOutAPathThatIsListedLater(t *testing.T) {
	w, shelf := newWorld(1, 20), memShelf(memfs.New(1))
	snap := must(w.endEpoch().fold(t, shelf, nil))
	_, base := diskWith(t, 2, snap)
	for doc := range w.keys {
		var members []string
		for i := range listedFields {
			members = append(members, fmt.Sprintf(`"%d of %d":1`, i, doc))
		}
		w.edit(1, false, fmt.Sprint("filler", doc), crdt.Put, "{"+strings.Join(members, ",")+"}", false)
	}
	w.edit(1, false, "m", crdt.Put, `{}`, false) // takes the stamp for the gap that they will leave
	w.edit(1, false, "spelt", crdt.Put, `{"late":1}`, false)
	snap = must(w.endEpoch().fold(t, shelf, snap))
	for doc := range w.keys {
		w.edit(1, false, fmt.Sprint("filler", doc), crdt.Delete, "", false)
	}
	snap = must(w.endEpoch().fold(t, shelf, snap))
	w.edit(1, false, "z", crdt.Put, `{"late":1}`, false)
	if snap = must(w.endEpoch().fold(t, shelf, snap)); len(snap.manifest.Paths) != 1 || snap.manifest.PathUses[0].Count != 1 {
		t.Fatalf("the paths are %q, with the uses %v", snap.manifest.Paths, snap.manifest.PathUses)
	}
	w.last.expect(t, must(fetch(t, base.shelf, snap, base)))
}

func TestAManifestIsAbridgedThoughPhrasesHaveGone(t *testing.T) {
	_, with, without := secretHistory()
	first := must(with.fold(t, thrifty(memfs.New(1)), nil))
	m := must(without.fold(t, first.shelf, first)).manifest
	abridged := m.Abridge(first.manifest.Held())
	if _, err := DecodeManifest(first.manifest.Complete(abridged), m.ID()); err != nil || len(emptyAmong(m.Phrases)) == 0 || len(abridged) > len(m.Encode())-256 {
		t.Errorf("%d phrases have gone, and %d bytes were abridged to %d: %v", len(emptyAmong(m.Phrases)), len(m.Encode()), len(abridged), err)
	}
}
