package replica

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (d *depot) quarantine() []api.QuarantineEntry {
	page, err := d.Front().Quarantine(d.t.Context(), api.Query{Limit: 1000})
	must(d.t, err)
	return page.Entries
}

func (d *depot) spellQuarantine() string {
	var entries []string
	for _, e := range d.quarantine() {
		entries = append(entries, fmt.Sprintf("%s %s %.20s %t", e.Key, e.Reason, e.Doc, e.Deletes))
	}
	return strings.Join(entries, "; ")
}

// loseABatch makes one write of every sort and then a sound one, and destroys the first in both files of the log.
func (d *depot) loseABatch(beforeTheDamage func()) {
	d.sendEdit(api.Increment, "count", `{"n":3}`)
	_, err := d.Front().Write(d.t.Context(), []api.Edit{
		{Op: api.Put, Key: "new", Doc: []byte(bulky("QZXJKVWYQZXJ"))},
		{Op: api.Patch, Key: "edited", Doc: []byte(`{"a":2,"b":null}`)},
		{Op: api.Increment, Key: "count", Doc: []byte(`{"n":4}`)},
		{Op: api.Delete, Key: "deleted"},
	}, "")
	must(d.t, err)
	d.sendEdit(api.Put, "sound", `{}`)
	beforeTheDamage()
	d.crashAndSpoil("QZXJKVWY")
}

const lostBatch = `count recovered {"n":4} false; deleted recovered {} true; edited recovered {"a":2,"b":null} false; new recovered {"text":"QZXJKVWYQZX false`

func newSwarmWithDocuments(t *testing.T, names ...string) []*depot {
	s := newSwarm(t, names...)
	s[0].sendEdit(api.Put, "edited", `{"a":1,"b":1,"c":1}`)
	s[0].sendEdit(api.Put, "deleted", `{"a":1}`)
	s[0].compactNow()
	awaitCurrent(s...)
	return s
}

// wantBatchOnce requires every depot to show the batch, after a retry if it is listed, and no alarm but the loss's.
func wantBatchOnce(s []*depot, wantListed string) {
	first, t := s[0], s[0].t
	t.Helper()
	first.world.Run(time.Minute)
	awaitCurrent(s...)
	for _, d := range s {
		if listed := d.spellQuarantine(); listed != wantListed || d.shows("new") != (listed == "") {
			t.Fatalf("%s lists %q, and shows the write: %t", d.node.Name, listed, d.shows("new"))
		}
	}
	for i, e := range first.quarantine() {
		if i == 2 { // some before an epoch holds them, and some after
			first.compactNow()
		}
		_, err := first.Front().Retry(t.Context(), e.ID, "")
		must(t, err)
	}
	for range 2 {
		first.world.Run(5 * time.Second)
		for _, d := range s {
			count, _ := d.get("count")
			edited, _ := d.get("edited")
			if count != `{"n":7}` || edited != `{"a":2,"c":1}` || d.shows("deleted") || !d.shows("new") || !d.shows("sound") || len(d.quarantine()) > 0 {
				t.Fatalf("%s shows %s and %s, and lists %q", d.node.Name, count, edited, d.spellQuarantine())
			}
			if alarms := d.Status(false).Alarms; slices.ContainsFunc(alarms, func(a string) bool { return strings.Contains(a, "check its memory") }) {
				t.Fatalf("%s has the alarms %q", d.node.Name, alarms)
			}
		}
		first.compactNow()
	}
}

func TestSoundWritesDoNotWaitForDepotsThatAreAwayWithTheLostOnes(t *testing.T) {
	t.Parallel()
	s := newSwarmWithDocuments(t, "a", "b", "c", "d", "hurt", "ship", "tug")
	a, hurt, ships, world := s[0], s[4], s[5:], s[0].world
	world.Partition([]*simnet.Node{hurt.node, ships[0].node, ships[1].node}, []*simnet.Node{a.node, s[1].node, s[2].node, s[3].node})
	world.Run(30 * time.Second)
	hurt.loseABatch(func() {
		hurt.await("the ships have it", func() bool { return ships[0].shows("sound") && ships[1].shows("sound") })
	})
	ships[0].node.Kill()
	ships[1].node.Kill()
	world.Heal()
	hurt.start()
	a.await("the sound write shows", func() bool { return a.shows("sound") })
	was := a.epoch
	a.await("an epoch follows", func() bool { return a.epoch != was })
	ships[0].start()
	ships[1].start()
	wantBatchOnce(s, lostBatch)
}

func TestALostWriteThatABackupBringsBackEndsAlikeEverywhere(t *testing.T) {
	t.Parallel()
	// The epoch has the version that most voters hold.
	for restored, wantListed := range map[int]string{1: lostBatch, 2: ""} {
		s := newSwarmWithDocuments(t, "a", "b", "c")
		c, world := s[2], s[2].world
		world.Isolate(c.node)
		var saved bytes.Buffer
		c.loseABatch(func() { must(t, c.Front().Backup(t.Context(), &saved)) })
		world.Heal()
		c.start()
		s[0].await("the sound write shows", func() bool { return s[0].shows("sound") && s[1].shows("sound") })
		for _, d := range s {
			d.losses.Verdict.Pause(time.Hour) // so that the backup comes first
		}
		for _, d := range s[len(s)-restored:] {
			d.node.Crash()
			d.disk = memfs.New(3)
			_, err := backup.Restore(t.Context(), d.storeConfig(), bytes.NewReader(saved.Bytes()))
			must(t, err)
		}
		for _, d := range s[len(s)-restored:] {
			d.start()
		}
		awaitCurrent(s...)
		c.compactNow()
		wantBatchOnce(s, wantListed)
	}
}

func TestWritesThatTheDiskReadsAfterTheyWereGivenUpAreListed(t *testing.T) {
	t.Parallel()
	const writes = 100
	s := newSwarm(t, "a", "b", "c")
	a, d := s[0], s[2]
	d.world.Isolate(d.node)
	for i := range writes {
		d.sendEdit(api.Put, fmt.Sprint("w/", i), `{}`)
	}
	d.node.Crash()
	for _, name := range d.disk.Files() {
		file, err := vfs.ReadAll(d.disk, name)
		must(t, err)
		if at := bytes.Index(file, []byte("w/50")); at >= 0 {
			must(t, d.disk.SpoilSector(name, at))
		}
	}
	d.world.Heal()
	d.start()
	a.await("the last write shows", func() bool { return a.shows("w/99") })
	was := d.epoch
	d.await("an epoch has given them up for good", func() bool { return d.epoch != was })
	must(t, a.Front().ClearLoss(t.Context(), a.Status(false).Losses[0].ID))
	d.await("the loss is forgotten", func() bool { return len(d.store.Repairs.Losses()) == 0 })
	d.node.Crash()
	d.disk.HealSectors()
	d.start()
	a.await("the lost ones are listed", func() bool { return len(a.quarantine()) > 0 })
	d.await("the files have gone", func() bool { return len(d.filesEnding(".unread", ".given-up")) == 0 })
	page, err := a.Front().Scan(t.Context(), api.Query{Limit: 1000})
	if listed := len(a.quarantine()); err != nil || len(page.Docs)+listed != writes {
		t.Errorf("%d show and %d are listed: %v", len(page.Docs), listed, err)
	}
}
