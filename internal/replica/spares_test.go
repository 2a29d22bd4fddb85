package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (d *depot) spareFiles() []string {
	return slices.DeleteFunc(d.disk.Files(), func(name string) bool { return !strings.HasPrefix(name, segment.ShelfDir) })
}

// withdrawEverywhere returns, at the moment when the values may leave the documents, the holders of the list and the other depots.
func (d *depot) withdrawEverywhere(swarm []*depot, values []segment.Value) (holders, rest []*depot) {
	must(d.t, d.aside.AddEverywhere(d.aside.Superseded(), values))
	d.awaitKept(2 * time.Minute)
	for _, other := range swarm {
		other.await("it has what a withdrawal would follow", func() bool { return other.store.Seq(d.store.Writer()) == d.store.Seq(d.store.Writer()) })
		if slices.Contains(d.aside.Holders(d.aside.Superseded()), other.node.Name) {
			holders = append(holders, other)
		} else {
			rest = append(rest, other)
		}
	}
	return holders, rest
}

func (d *depot) awaitWholeList(l aside.List, count int) {
	d.t.Helper()
	for range 60 {
		var page aside.Page
		err := errors.New("no answer yet")
		d.aside.Page(l, aside.Query{}, func(p aside.Page, failure error) { page, err = p, failure })
		d.world.Run(time.Second)
		if slices.ContainsFunc(d.aside.Assessment(time.Time{}).Alarms, func(a api.Alarm) bool { return a.Code == api.AlarmListLost }) {
			d.t.Fatal("the list has been given up")
		} else if err == nil && len(page.Values) != count {
			d.t.Fatalf("it lists %d values, not %d", len(page.Values), count)
		} else if err == nil {
			return
		}
	}
	d.t.Fatal("the list is still refused")
}

func TestAValueThatEveryDepotHadOutlivesAllItsHolders(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	owner := swarm[8]
	list := owner.aside.Superseded()
	holders, rest := owner.withdrawEverywhere(swarm, backlog(10))
	for _, d := range holders {
		d.node.Crash()
	}
	for _, d := range rest[1:] { // and all the spares but one are bad
		must(t, vfs.Replace(d.disk, d.spareFiles()[0], []byte("rot")))
	}
	for _, d := range holders {
		d.disk = memfs.New(2)
		d.start()
	}
	awaitCurrent(swarm...)
	owner.awaitWholeList(list, 10)
}

func TestAListOutlivesTheRemovalOfAllItsHolders(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	owner := swarm[8]
	list := owner.aside.Superseded()
	holders, rest := owner.withdrawEverywhere(swarm, backlog(10))
	page, err := owner.aside.Read(list, aside.Query{Limit: 3})
	must(t, err)
	must(t, owner.aside.Settle(page.Values))
	owner.aside.Age(1) // so that the marks are folded
	owner.world.Run(time.Minute)
	for _, d := range holders {
		d.node.Crash()
	}
	owner.world.Run(30 * time.Second)
	for _, d := range holders {
		must(t, rest[0].Front().RemoveMember(t.Context(), d.node.Name, true))
	}
	rest[0].awaitWholeList(list, 7)
}

func TestAListWhoseHoldersAreAllAwayIsServedFromSpares(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	list := swarm[8].aside.Superseded()
	holders, rest := swarm[8].withdrawEverywhere(swarm, backlog(10))
	for _, d := range holders {
		d.node.Crash()
	}
	rest[0].world.Run(90 * time.Second)
	rest[0].awaitWholeList(list, 10)
}

// A returning depot's backlog was never on other disks, and must not get there by a merge.
func TestSparesCostEachDepotOneCopyOfWhatItHad(t *testing.T) {
	t.Parallel()
	const depots, each = 24, 1000
	swarm := newSwarmOf(t, depots)
	world := swarm[0].world
	for _, d := range swarm {
		d.node.Path = simnet.GEO
	}
	for i := range 3 {
		swarm[0].supersede(backlog(each * (i + 2))[each*(i+1):])
	}
	world.Run(time.Minute)
	sentIn := func(add func(*aside.Aside, aside.List, []segment.Value) error) (bytes int64, took time.Duration) {
		for _, d := range swarm {
			bytes -= d.node.Sent.Total()
			must(t, add(d.aside, d.aside.Superseded(), backlog(each)))
		}
		began := swarm[0].node.Now()
		for _, d := range swarm {
			d.awaitKept(2 * time.Minute)
		}
		took = swarm[0].node.Now().Sub(began)
		world.Run(3*time.Minute - took)
		for _, d := range swarm {
			bytes += d.node.Sent.Total()
		}
		return bytes, took
	}
	without, tookWithout := sentIn((*aside.Aside).Add)
	with, tookWith := sentIn((*aside.Aside).AddEverywhere)
	perValue := float64(with-without) / (depots * depots * each)
	t.Logf("spares cost each depot %.1f bytes a value, and a withdrawal waits %v in place of %v", perValue, tookWith, tookWithout)
	if perValue > 25 {
		t.Errorf("spares cost each depot %.1f bytes a value", perValue)
	}
	for _, d := range swarm {
		for _, name := range d.spareFiles() {
			if size, _ := vfs.SizeOf(d.disk, name); size > 25*each {
				t.Errorf("%s has a spare of %d bytes", d.node.Name, size)
			}
		}
	}
}

func TestSparesGiveWayWhenTheDiskFillsAndGoWithTheirValues(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 8)
	owner := swarm[7]
	_, rest := owner.withdrawEverywhere(swarm, backlog(100_000))
	full := rest[0]
	full.disk.SetCapacity(full.disk.Used() * 3 / 2)
	owner.world.Run(2 * time.Minute)
	owner.withdrawEverywhere(swarm, backlog(200_000)[100_000:]) // which does not wait for it
	if len(full.spareFiles()) > 0 {
		t.Errorf("a disk that is short of room keeps %v", full.spareFiles())
	}
	owner.aside.Age(31 * 24)
	owner.world.Run(63 * time.Minute)
	if len(rest[1].spareFiles()) > 0 {
		t.Errorf("values that have expired are still in %v", rest[1].spareFiles())
	}
}

func TestSparesWaitForAReturnButNotForLong(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 8)
	owner, late := swarm[7], swarm[0]
	late.world.Isolate(late.node)
	owner.world.Run(20 * time.Second)
	owner.compactNow()
	late.busyFor = time.Hour
	owner.world.Heal()
	owner.world.Run(20 * time.Second)
	spares := func() (files int) {
		for _, d := range swarm {
			if d.isAmidAReturn() {
				files += len(d.spareFiles())
			}
		}
		return files
	}
	must(t, owner.aside.AddEverywhere(owner.aside.Superseded(), backlog(10)))
	if owner.world.Run(110 * time.Second); spares() > 0 || owner.aside.Kept(owner.aside.Superseded()) {
		t.Errorf("%d spares have been fetched beside a return, or the values may go without them", spares())
	}
	if owner.awaitKept(time.Minute); spares() == 0 {
		t.Error("no depot has fetched its spare")
	}
}
