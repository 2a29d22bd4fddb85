package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// backlog is what a depot finds beaten when it returns.
func backlog(count int) []segment.Value {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]segment.Value, count)
	for i := range values {
		values[i] = segment.Value{
			Key: fmt.Sprintf("freight/%04d/lot-%07d", i/50_000, i/2*3), Field: []string{"/slot", "/weight"}[i%2], Value: fmt.Sprint(random.IntN(30_000)),
			Change: clock.Dot{Writer: 0x5f0c9d1e22ab4f07, Seq: clock.Seq(random.IntN(4e6))}, Time: 1.8e12 + random.Int64N(1e7),
			By: fmt.Sprintf("depot-%04d", random.IntN(400)), Keep: aside.DefaultKeepFor,
		}
	}
	return values
}

func (d *depot) supersede(values []segment.Value) {
	d.t.Helper()
	if err := d.aside.AddUnshared(d.aside.Superseded(), values); err != nil {
		d.t.Fatal(err)
	}
}

func (d *depot) awaitKept(within time.Duration) {
	d.t.Helper()
	if !d.world.RunUntil(func() bool { return d.aside.Kept(d.aside.Superseded()) }, within) {
		d.t.Fatalf("the list has not been copied in %v: %+v", within, d.aside.Assessment(time.Time{}))
	}
}

func (d *depot) segmentFiles() []string {
	return slices.DeleteFunc(d.disk.Files(), func(name string) bool {
		return len(name) != len(segment.Dir)+33 || name[:len(segment.Dir)] != segment.Dir
	})
}

func TestALongListIsCopiedAtTheSpeedOfItsLink(t *testing.T) {
	t.Parallel()
	for count, path := range map[int]simnet.Path{200_000: simnet.LEO, 50_000: simnet.GEO, 5_000: {UplinkBytesPerSec: 64_000 / 8}} {
		swarm := newSwarmOf(t, 4)
		d := swarm[3]
		d.node.Path = path
		d.world.Run(10 * time.Second)
		began, before := d.node.Now(), d.node.Sent.Total()
		d.supersede(backlog(count))
		d.awaitKept(10 * time.Minute)
		took, sent := d.node.Now().Sub(began), d.node.Sent.Total()-before
		onTheLink := time.Duration(sent) * time.Second / time.Duration(path.UplinkBytesPerSec)
		t.Logf("%d values at %d bytes a second: %v, and %d bytes from the owner", count, path.UplinkBytesPerSec, took, sent)
		if sent > int64(3*20*count) || took > 2*onTheLink+40*time.Second {
			t.Errorf("%d values took %v and %d bytes", count, took, sent)
		}
	}
}

func TestAKeeperWithAnEmptyDiskNeedsNoOwner(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 5)
	owner := swarm[4]
	owner.supersede(backlog(10))
	owner.awaitKept(time.Minute)
	keepers := slices.DeleteFunc(slices.Clone(swarm[:4]), func(d *depot) bool { return len(d.segmentFiles()) == 0 })
	for _, d := range []*depot{owner, keepers[0], keepers[1]} {
		d.node.Crash()
	}
	empty := keepers[1]
	empty.disk = memfs.New(2)
	owner.start()
	empty.start()
	awaitCurrent(empty)
	if !empty.world.RunUntil(func() bool { return len(empty.segmentFiles()) == 1 && !empty.aside.Assessment(time.Time{}).Fetching }, 10*time.Second) {
		t.Errorf("it stands at %+v", empty.aside.Assessment(time.Time{}))
	}
}

// Every depot gets these changes, from each of 600.
func TestWhatTheSwarmHearsOfAListIsSmall(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 3)
	d := swarm[2]
	d.supersede(backlog(1))
	d.awaitKept(time.Minute)
	before := d.store.Seq(d.store.Writer())
	for i := range 64 {
		d.supersede(backlog(100 * (i + 1))[100*i:])
		d.awaitKept(time.Minute)
	}
	d.world.Run(time.Minute)
	changes := d.store.Seq(d.store.Writer()) - before
	page, err := swarm[0].aside.Read(d.aside.Superseded(), aside.Query{Limit: 10_000, After: segment.After("freight/0000/lot-0009000")})
	t.Logf("64 listings took %d changes", changes)
	if changes > 3*64 || err != nil || len(page.Values) != 398 {
		t.Errorf("64 listings took %d changes, and end with %d values: %v", changes, len(page.Values), err)
	}
}

func TestANewDiskFetchesAListOfManySegmentsInAMinute(t *testing.T) {
	swarm := newSwarmOf(t, 3)
	owner, empty := swarm[2], swarm[1]
	for values := range slices.Chunk(backlog(800), 10) {
		owner.supersede(values)
	}
	owner.awaitKept(time.Minute)
	t.Log("segments:", len(swarm[0].segmentFiles()))
	empty.node.Crash()
	for _, d := range swarm {
		d.node.Path = simnet.GEO
	}
	empty.disk = memfs.New(2)
	empty.start()
	hasIt := func() bool { return len(empty.segmentFiles()) > 0 && !empty.aside.Assessment(time.Time{}).Fetching }
	if !empty.world.RunUntil(hasIt, time.Minute) {
		t.Errorf("it is still fetching, with %d segments of %d", len(empty.segmentFiles()), len(swarm[0].segmentFiles()))
	}
}
