package replica

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func newSwarmOf(t *testing.T, size int) []*depot {
	var names []string
	for i := range size {
		names = append(names, fmt.Sprint("d", i))
	}
	return newSwarm(t, names...)
}

// putPhotos stores documents of so many bytes, which compress only to three quarters.
func (d *depot) putPhotos(count, bytes int) { d.putPhotosEvery(0, count, bytes) }

func (d *depot) putPhotosEvery(gap time.Duration, count, bytes int) {
	d.t.Helper()
	random := rand.NewChaCha8([32]byte{1})
	for i := range count {
		photo := make([]byte, bytes*3/4)
		_, _ = random.Read(photo)
		doc := `{"jpeg":"` + base64.StdEncoding.EncodeToString(photo) + `"}`
		_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("photo/", i), Doc: []byte(doc)}}, "")
		must(d.t, err)
		if gap > 0 {
			d.world.Run(gap)
		}
	}
}

// spread runs the swarm until every depot has all of this one's changes, and returns what it sent meanwhile.
func (d *depot) spread(swarm []*depot, limit time.Duration) (sentBytes int64) {
	d.t.Helper()
	before := d.node.Sent.Total()
	lacks := func(o *depot) bool { return !o.store.Clock().Includes(d.store.Clock()) }
	if !d.world.RunUntil(func() bool { return !slices.ContainsFunc(swarm, lacks) }, limit) {
		d.t.Fatalf("its writes have not spread after %v, though it has sent %d bytes", limit, d.node.Sent.Total()-before)
	}
	return d.node.Sent.Total() - before
}

// One copy of the write is 23 s of this uplink, which the depot has not been told of.
func TestALargeWriteCrossesAnUnknownThinUplinkOnce(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	thin := swarm[8]
	thin.world.Run(10 * time.Second)
	thin.node.Path.UplinkBytesPerSec = 64_000 / 8
	thin.putPhotos(1, 240_000)
	if sent := thin.spread(swarm, time.Minute); sent > 180_000*5/4 {
		t.Errorf("it sent %d bytes", sent)
	}
}

// One copy of each burst is about 180 kB, and 23 s of this uplink.
func TestABurstOfSmallWritesCrossesAnUnknownThinUplinkAboutOnce(t *testing.T) {
	t.Parallel()
	for _, path := range []simnet.Path{{}, simnet.GEO} {
		for _, burst := range []struct {
			count, bytes int
			gap          time.Duration
		}{{60, 4000, 0}, {60, 4000, 100 * time.Millisecond}, {800, 300, 5 * time.Millisecond}, {8, 30_000, 0}} {
			t.Run(fmt.Sprint(path == simnet.GEO, burst), func(t *testing.T) {
				swarm := newSwarmOf(t, 9)
				for _, d := range swarm {
					d.node.Path = cmp.Or(path, d.node.Path)
				}
				thin := swarm[8]
				thin.world.Run(40 * time.Second)
				thin.node.Path.UplinkBytesPerSec = 64_000 / 8
				thin.putPhotosEvery(burst.gap, burst.count, burst.bytes)
				if sent := thin.spread(swarm, time.Minute); sent > 3*180_000 {
					t.Errorf("it sent %d bytes", sent)
				}
			})
		}
	}
}

// A shaper lets some kilobytes through at once, before it holds a link to its rate.
func TestAFewQuickFramesDoNotProveAnUplink(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	thin := swarm[8]
	thin.world.Run(10 * time.Second)
	thin.putPhotosEvery(time.Second, 5, 10) // so that every neighbour subscribes
	thin.putPhotosEvery(time.Second, 1, 5000)
	thin.node.Path.UplinkBytesPerSec = 64_000 / 8
	thin.putPhotos(60, 4000)
	thin.spread(swarm, time.Minute)
}

// One copy of the writes takes three quarters of the uplink.
func TestWritesThatNearlyFillAThinUplinkHaveSpreadAMinuteAfterTheLast(t *testing.T) {
	t.Parallel()
	for _, kbit := range []int{256, 512} {
		t.Run(fmt.Sprint(kbit, " kbit/s"), func(t *testing.T) {
			swarm := newSwarmOf(t, 9)
			thin := swarm[8]
			thin.world.Run(40 * time.Second)
			thin.node.Path.UplinkBytesPerSec = int64(kbit) * 1000 / 8
			thin.putPhotosEvery(100*time.Millisecond, 600, kbit*25/2)
			thin.spread(swarm, time.Minute)
		})
	}
}

// One copy of the writes takes the uplink almost as long as they take to make.
func TestSteadyWritesCrossAGeostationaryUplinkInAMinute(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	for _, d := range swarm {
		d.node.Path = simnet.GEO
	}
	thin := swarm[8]
	thin.world.Run(40 * time.Second)
	thin.node.Path.UplinkBytesPerSec = 1_000_000 / 8
	thin.putPhotosEvery(100*time.Millisecond, 600, 16_000)
	thin.spread(swarm, time.Minute)
}

func TestABusyWriterOnAWideUplinkGoesBackToStreaming(t *testing.T) {
	t.Parallel()
	for _, path := range []simnet.Path{simnet.LEO, simnet.GEO} {
		swarm := newSwarmOf(t, 9)
		for _, d := range swarm {
			d.node.Path = path
		}
		d := swarm[8]
		d.uplink, d.node.Path.UplinkBytesPerSec = 100e6/8, 100e6/8
		d.restartOn(d.disk)
		awaitCurrent(swarm...)
		d.world.CutOff(d)
		d.putPhotosEvery(100*time.Millisecond, 150, 16_000)
		d.world.Heal()
		d.putPhotosEvery(100*time.Millisecond, 400, 16_004)
		streamedTo := slices.DeleteFunc(slices.Clone(swarm), func(o *depot) bool { return o.relay.Stats().SpanBytesIn < 500_000 })
		if len(streamedTo) < 4 {
			t.Errorf("after 40 s only %d neighbours have been streamed to", len(streamedTo))
		}
	}
}

func TestSteadySmallWritesAreStreamedOnASoundLinkThoughANeighbourIsSilent(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	d := swarm[8]
	d.world.Run(10 * time.Second)
	d.putPhotosEvery(100*time.Millisecond, 50, 300)
	d.world.CutOff(swarm[0])
	packed := d.relay.Stats().RunsPacked
	d.putPhotosEvery(100*time.Millisecond, 150, 400)
	if d.spread(swarm[1:], 5*time.Second); d.relay.Stats().RunsPacked != packed {
		t.Errorf("it packed %d runs", d.relay.Stats().RunsPacked-packed)
	}
}

func TestLargeWritesAreStreamedOnceTheUplinkHasShownItselfAmple(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	d := swarm[8]
	d.world.Run(10 * time.Second)
	d.putPhotos(1, 100_000)
	d.spread(swarm, time.Minute)
	packed := d.relay.Stats().RunsPacked
	d.putPhotos(1, 200_000)
	if d.spread(swarm, time.Minute); packed == 0 || d.relay.Stats().RunsPacked != packed {
		t.Errorf("it packed %d runs, and then had packed %d", packed, d.relay.Stats().RunsPacked)
	}
}

// The depot is not told how thin its uplink has become.
func TestALargeWriteLeavesOverAThinUplink(t *testing.T) {
	t.Parallel()
	for _, kbit := range []int64{256, 64} {
		t.Run(fmt.Sprint(kbit, " kbit/s"), func(t *testing.T) {
			swarm := newSwarmOf(t, 9)
			thin := swarm[8]
			thin.world.Run(10 * time.Second)
			thin.node.Path.UplinkBytesPerSec = kbit * 1000 / 8
			thin.putPhotos(1, 240_000)
			thin.increment("after")
			const eightCopies = 8 * 180_000
			thin.spread(swarm, 10*time.Second+2*eightCopies*time.Second/time.Duration(thin.node.Path.UplinkBytesPerSec))
			awaitCurrent(swarm...)
		})
	}
}

// On a real link this thin, eight streams lose so many packets that TCP pauses for longer
// than a link may be silent. So no link lasts as long as a large frame takes.
func TestWritesLeaveThoughNoLinkOutlastsALargeFrame(t *testing.T) {
	t.Parallel()
	for name, photos := range map[string]struct{ count, bytes int }{"one large": {1, 240_000}, "many small": {60, 4000}} {
		t.Run(name, func(t *testing.T) {
			swarm := newSwarmOf(t, 9)
			thin := swarm[8]
			world := thin.world
			world.Run(10 * time.Second)
			thin.node.Path.UplinkBytesPerSec = 64_000 / 8
			thin.putPhotos(photos.count, photos.bytes)
			const up, down, rounds = 30 * time.Second, 20 * time.Second, 12
			for round := range time.Duration(rounds) {
				world.After(round*(up+down)+up, func() { world.CutOff(thin) })
				world.After((round+1)*(up+down), world.Heal)
			}
			thin.spread(swarm, rounds*(up+down))
		})
	}
}

func TestADepotThatKnowsItsThinUplinkLetsItsNeighboursShareALargeWrite(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	thin := swarm[8]
	thin.node.Kill()
	must(t, thin.Close())
	thin.uplink = 256_000 / 8
	thin.node.Path.UplinkBytesPerSec = thin.uplink
	thin.start()
	thin.world.Run(30 * time.Second)
	thin.putPhotos(1, 240_000)
	if sent := thin.spread(swarm, time.Minute); sent > 4*180_000 {
		t.Errorf("it sent %d bytes", sent)
	}
}

func TestAFewLargeWritesConvergeOnAGeostationaryLink(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{240_000, 280_000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			swarm := newSwarmOf(t, 13)
			for _, d := range swarm {
				d.node.Path = simnet.GEO
			}
			writer := swarm[12]
			writer.world.Run(time.Minute)
			writer.world.CutOff(writer)
			writer.world.Run(30 * time.Second)
			writer.putPhotos(14, bytes)
			writer.world.Heal()
			writer.spread(swarm, time.Minute)
		})
	}
}

func TestWritesThatDoNotLeaveRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c")
	c := swarm[2]
	alarmed := func() bool {
		return slices.ContainsFunc(c.Status(false).Alarms, func(alarm string) bool { return strings.Contains(alarm, "are not leaving") })
	}
	c.world.CutOff(c)
	c.increment("k")
	if c.world.RunUntil(alarmed, 2*maxTimeToLeave) {
		t.Fatal("an outage raised the alarm")
	}

	c.world.Heal()
	awaitCurrent(swarm...)
	for range 2 * maxTimeToLeave / time.Second {
		c.increment("k")
		if c.world.RunUntil(alarmed, time.Second) {
			t.Fatal("a steady stream of writes raised the alarm")
		}
	}

	for _, d := range swarm[:2] {
		d.disk.SetCapacity(d.disk.Used()) // so it takes no changes
	}
	c.world.Run(time.Minute)
	c.increment("k")
	if !c.world.RunUntil(alarmed, maxTimeToLeave+time.Minute) {
		t.Fatal("there is no alarm")
	}
	swarm[0].disk.SetCapacity(0)
	c.await("the alarm ends", func() bool { return !alarmed() })
}

// One copy for each neighbour takes 9.4 s of this uplink, and the swap comes while they are on their way.
func TestALargeWriteThatASwapOvertakesIsNotSentAgain(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 400 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			swarm := newSwarmOf(t, 5)
			d := swarm[4]
			for tries := 0; tries < 10 && !d.transfer.UplinkIsWide(); tries++ { // so that the next is streamed
				d.putPhotos(1, 100_000+20_000*tries)
				d.spread(swarm, time.Minute)
			}
			d.node.Path.UplinkBytesPerSec, d.node.Path.Loss = 512_000/8, 0
			d.putPhotosEvery(time.Second, 5, 10)
			packed, before := d.relay.Stats().RunsPacked, d.epoch
			d.putPhotos(1, 200_000)
			d.increment("after")
			d.world.After(after, func() { swarm[0].Compact(func(epoch.ID, error) {}) })
			if sent := d.spread(swarm, time.Minute); sent > 4*150_000*5/4 {
				t.Errorf("it sent %d bytes", sent)
			}
			if swarm[0].epoch == before || d.relay.Stats().RunsPacked != packed {
				t.Error("no swap overtook a streamed write")
			}
		})
	}
}

// The uplink proves ample, but a few seconds of it are not eight copies of one write.
func TestLargeWritesThatCannotBeStreamedToAllAtOnceAreShared(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 9)
	for _, d := range swarm {
		d.node.Path = simnet.Path{UplinkBytesPerSec: 1_000_000 / 8}
	}
	d := swarm[8]
	d.world.Run(30 * time.Second)
	const rounds, photos, oneCopy = 5, 4, 150_000
	before := d.node.Sent.Total()
	for round := range rounds {
		d.putPhotosEvery(time.Second, photos, 200_000+4*round)
		d.spread(swarm, 30*time.Second)
		d.world.Run(5 * time.Second)
	}
	if sent := d.node.Sent.Total() - before; sent > 4*rounds*photos*oneCopy {
		t.Errorf("it sent %d bytes", sent)
	}
}
