package replica

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (d *depot) sendEdit(op api.Op, key, doc string) {
	d.t.Helper()
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: op, Key: key, Doc: []byte(doc)}}, "")
	must(d.t, err)
}

func (d *depot) shows(key string) bool {
	_, _, err := d.Front().Get(d.t.Context(), key)
	return err == nil
}

// bulky is a document that starts with a marker, and spans more sectors than the log can mend.
func bulky(marker string) string {
	text := marker
	for range 100 {
		text += rand.Text()
	}
	return fmt.Sprintf(`{"text":%q}`, text)
}

// crashAndSpoil zeroes such a document in every file of the log.
func (d *depot) crashAndSpoil(marker string) {
	d.node.Crash()
	for _, name := range d.disk.Files() {
		contents, _ := vfs.ReadAll(d.disk, name)
		if at := bytes.Index(contents, []byte(marker)); at >= 0 {
			must(d.t, d.disk.Zero(name, at, at+2000))
		}
	}
}

func TestADocumentThatCannotBeReadForDamageTakesNoWriteEither(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "editor")
	creator, editor := s[0], s[2]
	creator.sendEdit(api.Put, "manifest", bulky("QZXJKVWY"))
	editor.await("the creation arrives", func() bool { return editor.shows("manifest") })
	editor.world.Isolate(editor.node)
	editor.increment("manifest")
	editor.crashAndSpoil("QZXJKVWY")
	editor.start()
	editor.await("it takes other writes", func() bool { return editor.patch("other", `{}`) == nil })
	for _, edit := range []api.Edit{
		{Op: api.Put, Doc: []byte(`{}`), IfAbsent: true}, {Op: api.Increment, Doc: []byte(`{"n":1}`)}, {Op: api.Delete},
	} {
		edit.Key = "manifest"
		if _, err := editor.Front().Write(t.Context(), []api.Edit{edit}, ""); api.CodeOf(err) != api.CodeRepairing {
			t.Errorf("%+v is answered with %v", edit, err)
		}
	}
	editor.world.Heal()
	awaitCurrent(s...)
	editor.increment("manifest")
}

func TestAWriteWhoseDocumentWasDamagedIsNeverPassedOver(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "creator", "editor")
	creator, editor := s[3], s[4]
	world := editor.world
	world.Partition([]*simnet.Node{creator.node, editor.node}, []*simnet.Node{s[0].node, s[1].node, s[2].node})
	creator.sendEdit(api.Put, "manifest", bulky("QZXJKVWY"))
	editor.await("the creation arrives", func() bool { return editor.shows("manifest") })
	editor.sendEdit(api.Patch, "manifest", `{"signed":"here"}`)
	creator.node.Crash()
	editor.crashAndSpoil("QZXJKVWY")
	world.Heal()
	editor.start()
	editor.await("a scan is answered", func() bool {
		_, err := editor.Front().Scan(t.Context(), api.Query{Limit: 10})
		return err == nil
	})
	page, err := editor.Front().Quarantine(t.Context(), api.Query{Limit: 10})
	if err != nil || len(page.Entries) != 1 {
		t.Errorf("a scan leaves the write out, and the quarantine has %+v, %v", page.Entries, err)
	}
}

func TestClearingALossDoesNotHideWritesThatWait(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "away", "hurt")
	a, hurt := s[0], s[4]
	s[3].node.Crash()
	a.world.Isolate(hurt.node)
	hurt.sendEdit(api.Put, "lost", bulky("QZXJKVWY"))
	hurt.sendEdit(api.Put, "sound", `{}`)
	hurt.crashAndSpoil("QZXJKVWY")
	a.world.Heal()
	hurt.start()
	a.await("the loss is reported", func() bool { return len(a.Status(false).Losses) == 1 })
	must(t, a.Front().ClearLoss(t.Context(), a.Status(false).Losses[0].ID))
	a.world.Run(10 * time.Second)
	if alarms := strings.Join(a.Status(false).Alarms, "\n"); !strings.Contains(alarms, "later writes are sound") {
		t.Errorf("the alarms are %q", alarms)
	}
	s[3].start()
	a.await("the alarm ends once they have landed", func() bool {
		return a.shows("sound") && len(a.Status(false).Losses) == 0
	})
}

func TestALoneDepotMendsItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	d := newSwarm(t, "a")[0]
	mendAlone(t, d, func() { d.compactNow() })
}

func TestASoleVoterMendsItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	for _, removes := range []bool{false, true} {
		s := newSwarm(t, "a", "b")
		s[1].noVote = true
		s[1].restartOn(s[1].disk)
		awaitCurrent(s...)
		s[0].world.Run(10 * time.Second)
		if s[0].compactNow(); removes {
			must(t, s[0].remove("b"))
		}
		s[1].node.Crash()
		mendAlone(t, s[0], func() {})
	}
}

func mendAlone(t *testing.T, d *depot, afterEach func()) {
	d.sendEdit(api.Put, "manifest", bulky(""))
	d.compactNow()
	for _, harm := range []func(pack string){
		func(pack string) { must(t, d.disk.FlipBit(pack, 100)) },
		func(pack string) { d.disk.Lose(pack + ".twin") },
		d.disk.Lose,
	} {
		d.world.Run(10 * time.Second) // for it to drop the history that the epoch holds
		d.node.Crash()
		for _, name := range d.disk.Files() {
			if strings.HasSuffix(name, ".pack") {
				harm(name)
			}
		}
		d.start()
		d.await("the document shows", func() bool { return d.shows("manifest") && !d.damaged() })
		afterEach()
	}
}
