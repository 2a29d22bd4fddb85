package transport

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

// path carries real packets, in a network namespace of the test's own. What is sent to 10.9.0.2 comes back with its addresses swapped.
type path struct {
	delay    atomic.Int64 // one way
	maxBytes atomic.Int64 // a longer packet is dropped in silence
	packets  atomic.Int64 // that have set out
}

// onPath runs the test again in such a namespace. It returns nil in the outer run, which is then over.
func onPath(t *testing.T) *path {
	const inside = "TIDELINE_TEST_INSIDE"
	if os.Getenv(inside) == "" {
		if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
			t.Skip("it needs root and iproute2")
		}
		t.Parallel()
		cmd := exec.Command(os.Args[0], "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$", "-test.v")
		cmd.Env = append(os.Environ(), inside+"=1", "ALL_PROXY=", "all_proxy=")
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		out, err := cmd.CombinedOutput()
		if os.IsPermission(err) {
			t.Skip("it may not make a network namespace")
		}
		t.Logf("%s", out)
		check(t, err)
		return nil
	}
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Skip("it needs /dev/net/tun")
	}
	request, err := unix.NewIfreq("sat")
	check(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(t, unix.IoctlIfreq(tun, unix.TUNSETIFF, request))
	check(t, exec.Command("sh", "-ec", "ip link set lo up; ip addr add 10.9.0.1/24 dev sat; ip link set sat up").Run())
	p := new(path)
	p.maxBytes.Store(1500)
	go p.reflect(tun)
	return p
}

func (p *path) reflect(tun int) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan packet, 10_000)
	go func() {
		for next := range queue {
			time.Sleep(time.Until(next.due))
			_, _ = unix.Write(tun, next.bytes)
		}
	}()
	for {
		b := make([]byte, 1500)
		if n, err := unix.Read(tun, b); err == nil && b[0]>>4 == 4 {
			if p.packets.Add(1); int64(n) <= p.maxBytes.Load() {
				b[15], b[19] = b[19], b[15]
				queue <- packet{b[:n], time.Now().Add(time.Duration(p.delay.Load()))}
			}
		}
	}
}

// pair starts two nodes, and returns the address by which the first reaches the second over the path.
func (p *path) pair(t *testing.T, cfg Config) (a, b *Transport, addr string) {
	dir := newSwarm(t)
	a = start(t, dir, "a", cfg)
	var err error
	cfg.Credential, err = credential.Load(filepath.Join(dir, "b.pem"))
	check(t, err)
	cfg.Listen = "10.9.0.1:0"
	b, err = Listen(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, b.Close()) })
	_, port, _ := net.SplitHostPort(b.Addr())
	return a, b, "10.9.0.2:" + port
}

// carry plays the mesh for one link: both ends send heartbeats, and close it after four seconds of silence.
// It reports whether a large frame got through.
func carry(t *testing.T, a, b *Transport, addr string, up bool) bool {
	a.Dial(addr, host.Live)
	ends := []*Transport{a, b}
	links := []host.Link{expect(t, a, Up).Link, expect(t, b, Up).Link}
	if up {
		a.Send(links[0], frame(3000))
	} else {
		b.Send(links[1], frame(3000))
	}
	for down := 0; down < len(ends); time.Sleep(100 * time.Millisecond) {
		for i, end := range ends {
			end.Send(links[i], frame(1))
			end.Flush()
			if end.Quiet(links[i]) > 4*time.Second {
				end.CloseLink(links[i])
			}
			for event, ok := end.Next(); ok; event, ok = end.Next() {
				if event.Kind == Down {
					down++
				} else if len(event.Frame.Body) == 3000 {
					return true
				}
			}
		}
	}
	return false
}

func TestLinksRecoverFromAPathThatDropsLargePackets(t *testing.T) {
	for name, c := range map[string]struct {
		maxBytes  int64
		up        bool
		deadLinks int
	}{"up": {1400, true, 1}, "down": {1280, false, 1}, "narrow": {1000, true, 2}} {
		t.Run(name, func(t *testing.T) {
			p := onPath(t)
			if p == nil {
				return
			}
			p.maxBytes.Store(c.maxBytes)
			a, b, addr := p.pair(t, Config{})
			for dead := 0; !carry(t, a, b, addr, c.up); dead++ {
				if dead == c.deadLinks {
					t.Fatalf("%d links have died", dead+1)
				}
				eventually(t, "the sounding's end", func() bool { _, busy := a.greeting.Load(addr); return !busy })
			}
			if a.widenSegments(time.Now().Add(smallSegmentsLast + time.Second)); a.segments.limit() != 0 {
				t.Error("the limit is never lifted")
			}
		})
	}
}

func TestALeafsLinkEndsIfOnlyItsOwnLargePacketsAreDropped(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	leaf, upstream, addr := p.pair(t, Config{})
	p.maxBytes.Store(1000)
	for _, step := range []int{smallSegmentBytes, leastSegmentBytes} {
		link := leaf.Dial(addr, host.Leaf)
		expect(t, leaf, Up)
		back := expect(t, upstream, Up).Link
		leaf.Send(link, frame(3000))
		leaf.Flush()
		for beats := 0; len(leaf.sockets(host.Live)) > 0; beats++ {
			if beats == 60 {
				t.Fatal("it keeps the link")
			}
			upstream.Send(back, frame(1))
			upstream.Flush()
			time.Sleep(time.Second)
		}
		if leaf.segments.limit() != step {
			t.Fatalf("segments have %d bytes, and not %d", leaf.segments.limit(), step)
		}
		for event, _ := leaf.Next(); event.Kind != Down; event, _ = leaf.Next() {
		}
		upstream.CloseLink(back)
		expect(t, upstream, Down)
		eventually(t, "the sounding's end", func() bool { _, busy := leaf.greeting.Load(addr); return !busy })
	}
}

// Its kernel and its transport answer, but its loop sends no heartbeats.
func TestAPeerThatIsShortOfProcessorLeavesSegmentsLarge(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, b, addr := p.pair(t, Config{})
	a.Dial(addr, host.Live)
	expect(t, a, Up)
	expect(t, b, Up)
	s := a.sockets(host.Live)[0]
	eventually(t, "a stall", s.stalled.Load)
	if a.sound(s); a.segments.limit() != 0 {
		t.Error("the silence was taken for a path that drops large packets")
	}
}

// stalledLink returns a link whose peer has fallen silent, and whose soundings go to a stand-in.
func (p *path) stalledLink(t *testing.T, cfg Config, standIn func(net.Conn)) (*Transport, *socket) {
	a, b, addr := p.pair(t, cfg)
	a.Dial(addr, host.Live)
	expect(t, a, Up)
	expect(t, b, Up)
	check(t, b.listener.Close())
	s := a.sockets(host.Live)[0]
	eventually(t, "a stall", s.stalled.Load)
	listener, err := net.Listen("tcp", b.Addr())
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			standIn(conn)
			defer conn.Close()
		}
	}()
	return a, s
}

func TestAPeerThatIsOverrunByCallersLeavesSegmentsLarge(t *testing.T) {
	for name, standIn := range map[string]func(net.Conn){
		"refuses":            func(c net.Conn) { _ = c.Close() },
		"stops in its reply": func(c net.Conn) { _, _ = c.Write([]byte{soundingByte}) },
		"never reads":        func(net.Conn) {},
	} {
		t.Run(name, func(t *testing.T) {
			if p := onPath(t); p != nil {
				a, s := p.stalledLink(t, Config{}, standIn)
				if a.sound(s); a.segments.limit() != 0 {
					t.Error("the overload was taken for a path that drops large packets")
				}
			}
		})
	}
}

// Release 0.4.0 waits for the rest of a TLS header, and then hangs up.
func TestANarrowPathIsFoundBesideAPeerThatKnowsNoSoundings(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, s := p.stalledLink(t, Config{NewestVersion: host.OldestVersion}, func(c net.Conn) {
		go func() {
			_, _ = io.ReadFull(c, make([]byte, 5))
			_ = c.Close()
		}()
	})
	p.maxBytes.Store(1400)
	if a.sound(s); a.segments.limit() != smallSegmentBytes {
		t.Errorf("segments have %d bytes", a.segments.limit())
	}
}

func TestDialsRecoverFromAPathThatDropsTheHandshake(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	p.maxBytes.Store(576)
	a, b, addr := p.pair(t, Config{})
	a.Dial(addr, host.Live)
	eventually(t, "the least segments", func() bool { return a.segments.limit() == leastSegmentBytes })
	expect(t, a, Down)
	link := a.Dial(addr, host.Live)
	expect(t, a, Up)
	expect(t, b, Up)
	a.Send(link, frame(3000))
	a.Flush()
	expect(t, b, Received)
}

func TestAPeerThatAnswersNoHandshakeLeavesSegmentsLarge(t *testing.T) {
	if onPath(t) == nil {
		return
	}
	paused, err := net.Listen("tcp", "10.9.0.1:7300")
	check(t, err)
	defer paused.Close()
	a := start(t, newSwarm(t), "a", Config{})
	a.Dial("10.9.0.2:7300", host.Live)
	for a.counters.refused.Load() == 0 { // until the handshake's own timeout
		time.Sleep(stallCheck)
	}
	if a.segments.limit() != 0 {
		t.Error("the pause was taken for a path that drops large packets")
	}
}

func TestAnOutageLeavesSegmentsLarge(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, b, addr := p.pair(t, Config{})
	link := a.Dial(addr, host.Live)
	expect(t, a, Up)
	expect(t, b, Up)
	p.maxBytes.Store(0)
	eventually(t, "a stall", a.sockets(host.Live)[0].stalled.Load)
	if a.CloseLink(link); a.segments.limit() != 0 {
		t.Error("the outage was taken for a path that drops large packets")
	}
}

func TestDialsThatNobodyAnswersAreCountedAndOnlyOneIsLong(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, _, addr := p.pair(t, Config{})
	p.maxBytes.Store(0)
	const dials = 10
	for range dials {
		a.Dial(addr, host.Live)
	}
	for range dials {
		expect(t, a, Down)
	}
	// A long dial sends up to seven packets, by the kernel's version, and a brief one three.
	if sent, counted := p.packets.Load(), a.Stats().Wire[host.Live].SentPackets; counted != sent || sent > 3*dials+8 {
		t.Errorf("it sent %d packets, and counted %d", sent, counted)
	}
	if a.connectWithin() != 2*connectTimeout {
		t.Errorf("the next long one may take %v", a.connectWithin())
	}
}

// The kernel keeps the first path's round trip for five minutes, and a new BBR would size its window by it.
func TestBBRIsLeftAloneOnceThePathHasBecomeLonger(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, b, addr := p.pair(t, Config{})
	if !a.Stats().BBR {
		t.Skip("this kernel has no BBR")
	}
	link := a.Dial(addr, host.Live)
	expect(t, a, Up)
	expect(t, b, Up)
	now, s := time.Now(), a.sockets(host.Live)[0]
	a.restartBBR(now)
	p.delay.Store(int64(300 * time.Millisecond))
	for range 10 {
		a.Send(link, frame(3000))
		a.Flush()
		expect(t, b, Received)
	}
	if a.restartBBR(now.Add(time.Minute)); !s.restarted.Equal(now) {
		t.Error("it was restarted")
	}
}

func TestALinkThatThisNodeLeavesUnreadHasNotStalled(t *testing.T) {
	p := onPath(t)
	if p == nil {
		return
	}
	a, b, addr := p.pair(t, Config{})
	link := a.Dial(addr, host.Live)
	expect(t, a, Up)
	b.Send(expect(t, b, Up).Link, frame(maxInboxBytes))
	b.Flush()
	eventually(t, "a full inbox", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.links[link].inboxBytes >= maxInboxBytes
	})
	s := a.sockets(host.Live)[0]
	if s.lastRead.Store(new(time.Now().Add(-time.Minute))); s.isStalled() {
		t.Error("the node takes its own overload for a stall of the path")
	}
	expect(t, a, Received)
	eventually(t, "a stall, once it listens and nothing comes", s.isStalled)
}
