package transport

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

func TestFramesOfOneTurnShareARecord(t *testing.T) {
	a, b := pair(t)
	atA, _ := connect(t, a, b, host.Live)
	before := b.Stats().Wire[host.Live].ReceivedBytes
	const frames, size, recordOverhead = 20, 10, 22
	for range frames {
		a.Send(atA.Link, frame(size))
	}
	a.Flush()
	for range frames {
		expect(t, b, Received)
	}
	if got, want := b.Stats().Wire[host.Live].ReceivedBytes-before, int64(frames*(1+size)+recordOverhead); got != want {
		t.Fatalf("%d bytes crossed, want %d", got, want)
	}
}

func TestBothEndsOfALinkKeepToTheirUplinksPace(t *testing.T) {
	dir, cfg := newSwarm(t), Config{UplinkBytesPerSec: 1_000_000}
	a, b := start(t, dir, "a", cfg), start(t, dir, "b", cfg)
	connect(t, a, b, host.Live)
	for _, end := range []*Transport{a, b} {
		raw, err := end.sockets(host.Live)[0].SyscallConn()
		pace := 0
		if err == nil {
			_ = raw.Control(func(fd uintptr) { pace, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE) })
		}
		if pace != 900_000 {
			t.Errorf("the pace is %d, %v", pace, err)
		}
	}
}

// TestLiveBesideBulk measures a 2.4 Mbit/s live stream beside 16 bulk links. It
// wants a network namespace whose loopback is shaped to 15 Mbit/s, as in
// journal/10-transport.md.
func TestLiveBesideBulk(t *testing.T) {
	if os.Getenv("TIDELINE_SHAPED") == "" {
		t.Skip("a measurement; set TIDELINE_SHAPED")
	}
	for name, uplink := range map[string]int64{"unpaced": 1 << 40, "configured": 15e6 / 8, "governed": 0} {
		t.Run(name, func(t *testing.T) { measureBesideBulk(t, uplink) })
	}
}

func measureBesideBulk(t *testing.T, uplink int64) {
	const warmUp, length = 8 * time.Second, 28 * time.Second
	dir := newSwarm(t)
	a := start(t, dir, "a", Config{UplinkBytesPerSec: uplink, DownlinkBytesPerSec: 1 << 40})
	b := start(t, dir, "b", Config{UplinkBytesPerSec: 1 << 40, DownlinkBytesPerSec: 1 << 40})
	var live, bulk []host.Link
	for range 4 {
		atA, _ := connect(t, a, b, host.Live)
		live = append(live, atA.Link)
	}
	for range 16 {
		atA, _ := connect(t, a, b, host.Bulk)
		bulk = append(bulk, atA.Link)
	}
	var delays []time.Duration
	var bulkBytes int
	ticker := time.NewTicker(50 * time.Millisecond)
	defer ticker.Stop()
	for began := time.Now(); time.Since(began) < length; {
		select {
		case <-ticker.C:
			for _, link := range live {
				stamp, _ := time.Now().MarshalBinary()
				a.Send(link, host.Frame{Topic: host.TopicMesh, Body: append(stamp, make([]byte, 3750-len(stamp))...)})
			}
			for _, link := range bulk {
				for a.Queued(link) < 128<<10 {
					a.Send(link, frame(32<<10))
				}
			}
			a.Flush()
		case <-b.Ready():
			event, ok := b.Next()
			var sent time.Time
			switch {
			case !ok || time.Since(began) < warmUp:
			case event.Frame.Topic == host.TopicMesh:
				check(t, sent.UnmarshalBinary(event.Frame.Body[:15]))
				delays = append(delays, time.Since(sent).Round(time.Millisecond))
			default:
				bulkBytes += len(event.Frame.Body)
			}
		}
	}
	slices.Sort(delays)
	t.Logf("live p50 %v, p99 %v; bulk %.1f Mbit/s", delays[len(delays)/2], delays[len(delays)*99/100],
		float64(bulkBytes)*8/1e6/(length-warmUp).Seconds())
}

func TestBBRIsRestartedEveryFewRoundTrips(t *testing.T) {
	a, b := pair(t)
	if !a.Stats().BBR {
		t.Skip("this kernel has no BBR")
	}
	atA, _ := connect(t, a, b, host.Bulk)
	a.Send(atA.Link, frame(100_000))
	a.Flush()
	expect(t, b, Received)
	raw, err := a.sockets(host.Bulk)[0].SyscallConn()
	check(t, err)
	// A new BBR has no estimate of the speed, and gets none until more is acknowledged.
	speed := func() uint32 {
		var info *unix.TCPBBRInfo
		var name string
		check(t, raw.Control(func(fd uintptr) {
			name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			info, err = unix.GetsockoptTCPCCBBRInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		}))
		if check(t, err); name != "bbr" {
			t.Fatalf("the link uses %q", name)
		}
		return info.Bw_lo | info.Bw_hi
	}
	b.Send(b.lastID, frame(1)) // which acknowledges all
	b.Flush()
	expect(t, a, Received)
	now := time.Now()
	a.restartBBR(now)
	if a.restartBBR(now); speed() == 0 {
		t.Error("it was restarted at once")
	}
	if a.restartBBR(now.Add(time.Minute)); speed() != 0 {
		t.Error("it was not restarted")
	}
}
