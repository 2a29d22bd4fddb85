package replica

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// These tests hold that no outage, and no new epoch, makes a transfer begin again.

// blink has the depot's link work for a spell and then fail for an outage, until something is done. It returns the number of spells.
func (d *depot) blink(spell, outage time.Duration, most int, done func() bool) (spells int) {
	d.t.Helper()
	for spells = 1; spells <= most; spells++ {
		if d.world.Heal(); d.world.RunUntil(done, spell) {
			return spells
		}
		d.world.CutOff(d)
		d.world.Run(outage)
	}
	d.t.Fatalf("it is not done after %d spells, having sent %d bytes and received %d", most, d.node.Sent.Total(), d.node.Received.Total())
	return spells
}

func (d *depot) onShipsLink() {
	d.node.Path.UplinkBytesPerSec, d.node.Path.DownlinkBytesPerSec = shipBytesPerSec, shipBytesPerSec
}

// backlogBytes is a minute of the ship's link, as 2,000 documents.
const backlogBytes, backlogDocs = 60 * shipBytesPerSec, 2000

func (d *depot) writeLongBacklog() { d.putPhotos(backlogDocs, backlogBytes/backlogDocs*4/3) }

func TestABacklogCrossesInSpellsWithLongOutagesBetween(t *testing.T) {
	t.Parallel()
	for _, isInbound := range []bool{false, true} {
		t.Run(fmt.Sprint("inbound ", isInbound), func(t *testing.T) {
			t.Parallel()
			swarm := newSwarmOf(t, 3)
			ship, from, to := swarm[2], swarm[2], swarm[0]
			if isInbound {
				from, to = to, from
			}
			ship.world.CutOff(ship)
			ship.world.Run(20 * time.Second)
			ship.onShipsLink()
			from.writeLongBacklog()
			last, moved := from.store.Clock(), ship.node.Sent.Total()+ship.node.Received.Total()
			ship.blink(25*time.Second, 11*time.Minute, 5, func() bool {
				if ship.world.Elapsed()%(5*time.Second) == 0 { // so the same run could not be packed twice
					from.increment("meanwhile")
				}
				return to.store.Clock().Includes(last)
			})
			if moved = ship.node.Sent.Total() + ship.node.Received.Total() - moved; moved > backlogBytes*3/2 {
				t.Errorf("%d bytes crossed the link, for a backlog of %d", moved, backlogBytes)
			}
		})
	}
}

func TestAHandInGoesOnAfterLongOutages(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 10*time.Minute)
	ship.writeLongBacklog()
	last, before := ship.store.Clock(), ship.node.Sent.Total()
	ship.blink(time.Minute, 2*time.Minute, 9, func() bool { return swarm[0].store.Clock().Includes(last) })
	if sent := ship.node.Sent.Total() - before; sent > backlogBytes*3/2 || ship.epoch == swarm[0].epoch {
		t.Errorf("it sent %d bytes for a backlog of %d, and is on epoch %s", sent, backlogBytes, ship.epoch)
	}
}

func TestAFirstFetchGoesOnAfterLongOutagesAndRestarts(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 4)
	ship := swarm[3]
	ship.world.CutOff(ship)
	swarm[0].putPhotos(4*backlogDocs, backlogBytes/backlogDocs*4/3)
	swarm[0].spread(swarm[:3], time.Minute)
	swarm[0].compactNow()
	ship.onShipsLink()
	ship.restartOn(memfs.New(2))
	before, restarts := ship.node.Received.Total(), 0
	ship.blink(time.Minute, 2*time.Minute, 7, func() bool {
		if restarts == 0 && ship.rejoin.Progress().RangesDone > 0 {
			restarts++
			ship.world.After(time.Second, func() { ship.restartOn(ship.disk) })
		}
		return ship.epoch == swarm[0].epoch
	})
	if got := ship.node.Received.Total() - before; got > 4*backlogBytes*11/10+unsavedBytes {
		t.Errorf("it received %d bytes for a snapshot of %d", got, 4*backlogBytes)
	}
}

// steadyLoad adds documents at that share of the ship's link, and has an epoch agreed at each interval. It never ends.
func steadyLoad(writers []*depot, share float64, epochEvery time.Duration) {
	const step = 200 * time.Millisecond
	first, random, count := writers[0], rand.NewChaCha8([32]byte{2}), 0
	var write func()
	write = func() {
		photo := make([]byte, int(share*shipBytesPerSec*step.Seconds()))
		_, _ = random.Read(photo)
		doc := []byte(`{"jpeg":"` + base64.StdEncoding.EncodeToString(photo) + `"}`)
		d := writers[count%len(writers)]
		_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("reading/", random.Uint64()), Doc: doc}}, "")
		must(d.t, err)
		if count++; count%int(epochEvery/step) == 0 {
			first.Compact(func(epoch.ID, error) {})
		}
		first.world.After(step, write)
	}
	write()
}

func TestADepotWhoseLinkCarriesTheLoadCatchesUpAfterAnOutage(t *testing.T) {
	t.Parallel()
	const epochEvery = time.Minute
	for _, c := range []struct {
		writers        int
		share          float64
		begins, outage time.Duration
		epochs         time.Duration
	}{
		{3, 0.67, 50 * time.Second, 20 * time.Second, 4},
		{1, 0.67, 50 * time.Second, 20 * time.Second, 4},
		{3, 0.67, 10 * time.Second, 35 * time.Second, 3}, // it misses no epoch, but is not level by the next
		{3, 0.8, 50 * time.Second, 20 * time.Second, 8},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			swarm := newSwarmOf(t, 4)
			ship := swarm[3]
			ship.onShipsLink()
			steadyLoad(swarm[:c.writers], c.share, epochEvery)
			ship.world.Run(c.begins)
			ship.world.CutOff(ship)
			ship.world.Run(c.outage)
			ship.world.Heal()
			ship.world.Run(c.epochs * epochEvery)
			current := 0
			for range 120 {
				if ship.world.Run(time.Second); ship.state == api.StateCurrent {
					current++
				}
			}
			if current < 100 || ship.straggling.outrun.Text != "" || ship.stats.FailedFolds > 0 {
				t.Errorf("it is current at %d of 120 looks: %s", current, ship.Describe())
			}
			for _, d := range swarm {
				if d.relay.HasStragglers() {
					t.Errorf("%s still keeps changes for it", d.node.Name)
				}
			}
		})
	}
}

func TestADepotWhoseLinkCannotCarryTheLoadStillGetsEpochsAndSaysSo(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 4)
	ship := swarm[3]
	ship.onShipsLink()
	steadyLoad(swarm[:3], 1.3, 30*time.Second)
	before := ship.stats.Swaps
	if ship.world.Run(6 * time.Minute); ship.stats.Swaps < before+3 {
		t.Errorf("it has got only as far as epoch %s", ship.epoch)
	}
	var needed, carried int
	_, rates, _ := strings.Cut(ship.straggling.outrun.Text, "writes need ")
	_, _ = fmt.Sscanf(rates, "%d kbit/s, and it has been fetching them at %d", &needed, &carried)
	if needed < 300 || needed > 370 || carried < 220 || carried > 256 || !slices.Contains(ship.Status(false).AlarmCodes, api.AlarmLagging) {
		t.Errorf("it says %q", ship.Status(false).Alarms)
	}
}

func TestAStragglerFetchesADifferenceThatIsLessThanItsRemainder(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 4)
	ship := swarm[3]
	ship.onShipsLink()
	swarm[0].putPhotos(2*backlogDocs, backlogBytes/backlogDocs*4/3)
	swarm[0].spread(swarm[:3], time.Minute)
	for i := range 2 * backlogDocs {
		_, err := swarm[1].Front().Write(t.Context(), []api.Edit{{Op: api.Delete, Key: fmt.Sprint("photo/", i)}}, "")
		must(t, err)
	}
	swarm[1].spread(swarm[:3], time.Minute)
	ship.await("it straggles", swarm[0].relay.HasStragglers)
	swarm[0].compactNow()
	before := ship.node.Received.Total()
	ship.await("it has the epoch", func() bool { return ship.epoch == swarm[0].epoch })
	if got := ship.node.Received.Total() - before; got > backlogBytes/2 {
		t.Errorf("it received %d more bytes, for an epoch with no documents", got)
	}
}

// A straggler is sent a run for each short gap, and that must not happen to all the nodes of a swarm that is short of processor.
func TestADepotWhoseLinkHasRoomNeverStraggles(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 4)
	slow := swarm[3]
	slow.world.CutOff(slow)
	slow.world.Run(20 * time.Second)
	swarm[0].putPhotos(40, 100<<10)
	swarm[0].spread(swarm[:3], time.Minute)
	slow.jobsHang = true
	slow.world.Heal()
	slow.world.Run(surelyStragglesAfter + time.Minute)
	if slow.state == api.StateCurrent || slow.straggling.isSo || swarm[0].relay.HasStragglers() {
		t.Errorf("it has received up to %.0f bytes a second, and straggles: %v. %s", slow.straggling.peakPerSec, slow.straggling.isSo, slow.Describe())
	}
}
