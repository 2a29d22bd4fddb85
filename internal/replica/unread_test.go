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
)

func (d *depot) filesEnding(suffixes ...string) []string {
	return slices.DeleteFunc(d.disk.Files(), func(name string) bool {
		return !slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	})
}

// foldManifest leaves a document that only the snapshot has, and stops the node.
func (d *depot) foldManifest() {
	d.sendEdit(api.Put, "manifest", bulky(""))
	d.compactNow()
	d.world.Run(10 * time.Second) // for it to drop the history that the epoch holds
	d.node.Crash()
}

func TestAReadErrorOnTheIndexThatPassesCostsNoDocument(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a"}, {"a", "b", "c"}} {
		d := newSwarm(t, names...)[0]
		d.foldManifest()
		d.world.Isolate(d.node)
		for _, name := range d.filesEnding(".index", ".index.twin") {
			must(t, d.disk.SpoilSector(name, 0))
		}
		d.start()
		if d.world.Run(time.Minute); d.shows("manifest") || len(d.filesEnding(".pack")) == 0 {
			t.Fatalf("in a swarm of %d, the disk is left with %v", len(names), d.disk.Files())
		}
		d.disk.HealSectors()
		d.await("the document shows", func() bool { return d.shows("manifest") && !d.damaged() })
	}
}

func TestALoneDepotOutlivesTheLossOfItsIndex(t *testing.T) {
	t.Parallel()
	d := newSwarm(t, "a")[0]
	d.foldManifest()
	zeroSector := func(name string) { must(t, d.disk.Zero(name, 0, 4096)) }
	for _, harm := range []func(string){zeroSector, d.disk.Lose} {
		for _, suffix := range []string{".index", ".index.twin", ".index"} { // so each must have been made good
			harm(d.filesEnding(suffix)[0])
			d.start()
			d.await("the document shows", func() bool { return d.shows("manifest") && !d.damaged() })
			d.world.Run(time.Minute)
			d.node.Crash()
		}
	}
	d.start()
	d.foldManifest()
	if left := d.filesEnding(".index", ".index.twin"); len(left) != 2 {
		t.Errorf("after another epoch there are %v", left)
	}
}

func TestAReadErrorOnATableThatPassesCostsNoLastCopy(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	writer, keeper := s[0], s[1]
	s[2].node.Crash()
	writer.sendEdit(api.Put, "manifest", bulky(""))
	keeper.await("it has the write", func() bool { return keeper.shows("manifest") })
	must(t, keeper.store.Checkpoint(t.Context()))
	writer.node.Crash()
	keeper.node.Crash()
	for _, name := range keeper.filesEnding(".table") {
		must(t, keeper.disk.SpoilSector(name, keeper.disk.Written(name)-1))
	}
	keeper.start()
	if keeper.world.Run(20 * time.Second); keeper.shows("manifest") {
		t.Fatal("the table was read")
	}
	keeper.disk.HealSectors()
	keeper.await("the document shows", func() bool { return keeper.shows("manifest") })
}

func TestNoWriteIsGivenUpWhileADiskMayOnlyBeWakingUp(t *testing.T) {
	t.Parallel()
	const writes = 40
	s := newSwarm(t, "a", "b", "c")
	d := s[2]
	d.world.Isolate(d.node)
	d.await("it has no link left", func() bool { return len(d.links) == 0 })
	must(t, d.store.Checkpoint(t.Context()))
	for i := range writes {
		d.sendEdit(api.Put, fmt.Sprint("w/", i), `{}`)
	}
	d.node.Crash()
	for _, name := range d.disk.Files() {
		file, err := vfs.ReadAll(d.disk, name)
		must(t, err)
		if at := bytes.Index(file, []byte("w/20")); at >= 0 {
			must(t, d.disk.SpoilSector(name, at))
		}
	}
	d.world.Heal()
	d.start()
	d.await("every member has answered", func() bool {
		losses := d.Status(false).Losses
		return len(losses) == 1 && len(losses[0].WaitingFor) == 0 && d.state == api.StateCurrent
	})
	d.world.Run(time.Second)
	d.disk.HealSectors()
	s[0].await("the write shows", func() bool { return s[0].shows("w/20") })
}

// Its backlog takes 23 s of its uplink, in which time it tries the table four times.
func TestTriesAtAnUnreadableTableDoNotHoldUpADepotsWrites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	d := s[2]
	s[0].sendEdit(api.Put, "manifest", bulky(""))
	d.await("it has the write", func() bool { return d.shows("manifest") })
	must(t, d.store.Checkpoint(t.Context()))
	d.node.Crash()
	for _, name := range d.filesEnding(".table") {
		must(t, d.disk.SpoilSector(name, d.disk.Written(name)-1))
	}
	d.start()
	awaitCurrent(s...)
	tries, packed := d.losses.Rereads(), d.relay.Stats().RunsPacked
	d.node.Path.UplinkBytesPerSec = 64_000 / 8
	d.putPhotos(1, 240_000)
	d.spread(s, 40*time.Second)
	if tries, packed = d.losses.Rereads()-tries, d.relay.Stats().RunsPacked-packed; tries < 2 || packed != 1 {
		t.Errorf("in %d tries at the table, it packed %d runs", tries, packed)
	}
}
