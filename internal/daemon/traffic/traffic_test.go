package traffic

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// depot is a meter with a disk, a clock, and counts that the test sets.
type depot struct {
	*Meter
	disk  *memfs.FS
	now   time.Time
	links transport.Stats
}

func newDepot() *depot {
	d := &depot{disk: memfs.New(1), now: time.Date(2027, time.March, 1, 23, 0, 0, 0, time.UTC)}
	d.start()
	return d
}

func (d *depot) start() {
	d.links = transport.Stats{}
	d.Meter = Open(d.disk, func() transport.Stats { return d.links }, func() time.Time { return d.now }, slog.New(slog.DiscardHandler))
}

func (d *depot) stop() {
	ended, end := context.WithCancel(context.Background())
	end()
	d.Run(ended)
}

// send counts one packet.
func (d *depot) send(topic host.Topic, bytes int64) {
	d.links.SentBytes[topic] += bytes
	d.links.Wire[host.Live].SentBytes += bytes + 24
	d.links.Wire[host.Live].SentPackets++
}

func TestDaysAddUpAcrossRestartsAndMidnight(t *testing.T) {
	d := newDepot()
	d.send(host.TopicRelay, 1000)
	d.sample()
	d.send(host.TopicRejoin, 200)
	d.stop()
	d.disk.Crash()
	d.start()
	d.send(host.TopicCompact, 30)
	d.sample()
	d.now = d.now.Add(2 * time.Hour)
	d.send(host.TopicMesh, 4)
	d.sample()

	want := api.Traffic{
		Today:      api.Usage{Sent: api.Bytes{Membership: 4, Overhead: 76, Total: 80}},
		Yesterday:  api.Usage{Sent: api.Bytes{Sync: 1000, CatchUp: 200, Votes: 30, Overhead: 228, Total: 1458}},
		Last30Days: api.Usage{Sent: api.Bytes{Sync: 1000, CatchUp: 200, Votes: 30, Membership: 4, Overhead: 304, Total: 1538}},
	}
	if got := d.Report(); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestAWrongDateLosesNoDays(t *testing.T) {
	d := newDepot()
	for range 100 {
		d.now = d.now.AddDate(0, 0, 1)
		d.send(host.TopicRelay, 1)
		d.sample()
	}
	right := d.now
	for _, wrong := range []time.Time{time.Unix(0, 0), right.AddDate(10, 0, 0)} {
		d.now = wrong
		d.sample()
	}
	d.now = right
	if got := d.Report().Last30Days.Sent.Sync; got != 30 || len(d.days) > keptDays {
		t.Fatalf("%d bytes in thirty days, and %d days kept", got, len(d.days))
	}
}

func TestADamagedFileRaisesAnAlarm(t *testing.T) {
	d := newDepot()
	d.send(host.TopicRelay, 1000)
	d.stop()
	if err := d.disk.FlipBit(fileName, 40); err != nil {
		t.Fatal(err)
	}
	d.start()
	if d.Alarm().Code != api.AlarmDamageFound || d.Report() != (api.Traffic{}) {
		t.Fatalf("alarm %q, and %+v", d.Alarm(), d.Report())
	}
}
