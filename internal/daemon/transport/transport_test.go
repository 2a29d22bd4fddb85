package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

// patience only keeps a broken test from hanging.
const patience = 30 * time.Second

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSwarm(t testing.TB) (dir string) {
	dir = t.TempDir()
	check(t, credential.NewSwarm(dir))
	check(t, credential.Enroll(dir, "a", "b"))
	return dir
}

func start(t testing.TB, dir, name string, cfg Config) *Transport {
	var err error
	cfg.Credential, err = credential.Load(filepath.Join(dir, name+".pem"))
	check(t, err)
	cfg.Listen = "127.0.0.1:0"
	tr, err := Listen(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, tr.Close()) })
	return tr
}

func pair(t testing.TB) (a, b *Transport) {
	dir := newSwarm(t)
	return start(t, dir, "a", Config{}), start(t, dir, "b", Config{})
}

func next(t testing.TB, tr *Transport) Event {
	t.Helper()
	for {
		if event, ok := tr.Next(); ok {
			return event
		}
		select {
		case <-tr.Ready():
		case <-time.After(patience):
			t.Fatal("no event came")
		}
	}
}

func expect(t testing.TB, tr *Transport, kind Kind) Event {
	t.Helper()
	event := next(t, tr)
	if event.Kind != kind {
		t.Fatalf("got an event of kind %d, want %d", event.Kind, kind)
	}
	return event
}

func connect(t testing.TB, a, b *Transport, class host.Class) (atA, atB Event) {
	a.Dial(b.Addr(), class)
	return expect(t, a, Up), expect(t, b, Up)
}

func eventually(t testing.TB, what string, cond func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !cond(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func frame(size int) host.Frame {
	return host.Frame{Topic: host.TopicRelay, Body: bytes.Repeat([]byte{byte(size)}, size)}
}

func TestBothEndsLearnNameAndClass(t *testing.T) {
	a, b := pair(t)
	for _, class := range []host.Class{host.Live, host.Bulk, host.Leaf} {
		atA, atB := connect(t, a, b, class)
		want := host.Peer{Name: "b", Serial: b.credential.Identity().Serial, OwnSerial: a.credential.Identity().Serial, Addr: b.Addr(), Class: class, Dialled: true, Version: host.NewestVersion}
		if *atA.Peer != want {
			t.Errorf("the dialler sees %+v, want %+v", *atA.Peer, want)
		}
		if p := atB.Peer; p.Name != "a" || p.OwnSerial != want.Serial || p.Class != class || p.Dialled {
			t.Errorf("the listener sees %+v", *p)
		}
	}
}

func TestCloseDeliversWhatWasQueued(t *testing.T) {
	a, b := pair(t)
	atA, atB := connect(t, a, b, host.Live)
	b.Send(atB.Link, frame(100)) // unread bytes must not turn the close into a reset
	b.Flush()
	sizes := []int{0, 1, 15, 16, 2047, 2048, recordBytes, host.MaxFrameBytes, 3}
	for _, size := range sizes {
		a.Send(atA.Link, frame(size))
	}
	a.CloseLink(atA.Link)
	a.CloseLink(atA.Link)
	expect(t, a, Down)
	for _, size := range sizes {
		if got := expect(t, b, Received).Frame; got.Topic != host.TopicRelay || !bytes.Equal(got.Body, frame(size).Body) {
			t.Fatalf("the frame of %d bytes came as %d bytes on topic %d", size, len(got.Body), got.Topic)
		}
	}
	expect(t, b, Down)
	check(t, a.Close())
	if event, ok := a.Next(); ok {
		t.Fatalf("%+v came after Down", event)
	}
}

func TestPartOfAFrameEndsALinksQuiet(t *testing.T) {
	a, b := pair(t)
	atA, atB := connect(t, a, b, host.Live)
	eventually(t, "a quiet link", func() bool { return b.Quiet(atB.Link) > 0 })
	a.mu.Lock()
	raw := a.links[atA.Link].socket
	a.mu.Unlock()

	before := time.Now()
	_, err := raw.Write([]byte{23, 3, 3, 0x40, 0, 1, 2, 3}) // the first bytes of a full TLS record
	check(t, err)
	eventually(t, "the bytes counted", func() bool {
		waited := time.Since(before)
		return b.Quiet(atB.Link) < waited
	})
	if event, ok := b.Next(); ok {
		t.Errorf("they made the event %+v", event)
	}
}

func TestStrangersGetNoLink(t *testing.T) {
	dir := newSwarm(t)
	member, stranger := start(t, dir, "a", Config{}), start(t, newSwarm(t), "b", Config{})
	member.Dial(stranger.Addr(), host.Live)
	expect(t, member, Down)

	// These clients check nothing themselves, so only the listener can stop them.
	friend, err := credential.Load(filepath.Join(dir, "b.pem"))
	check(t, err)
	stolen := tls.Certificate{Certificate: friend.Certificate().Certificate, PrivateKey: stranger.credential.Certificate().PrivateKey}
	live := []string{protocol{host.NewestVersion, host.Live}.String()}
	for name, config := range map[string]*tls.Config{
		"another swarm":     {NextProtos: live, Certificates: []tls.Certificate{*stranger.credential.Certificate()}},
		"no certificate":    {NextProtos: live},
		"not its own key":   {NextProtos: live, Certificates: []tls.Certificate{stolen}},
		"another version":   {NextProtos: []string{"tideline/1/live"}, Certificates: []tls.Certificate{*friend.Certificate()}},
		"no version at all": {Certificates: []tls.Certificate{*friend.Certificate()}},
	} {
		before := member.Stats().RefusedHandshakes
		config.InsecureSkipVerify = true
		if conn, err := tls.Dial("tcp", member.Addr(), config); err == nil {
			defer conn.Close()
		}
		eventually(t, "the refusal of "+name, func() bool { return member.Stats().RefusedHandshakes > before })
	}
	if event, ok := member.Next(); ok {
		t.Fatalf("a stranger caused %+v", event)
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	dir := newSwarm(t)
	a, b := start(t, dir, "a", Config{}), start(t, dir, "b", Config{})
	_, first := connect(t, a, b, host.Live)
	check(t, credential.Enroll(dir, "a"))
	_, second := connect(t, a, b, host.Live)
	check(t, os.WriteFile(filepath.Join(dir, "a.pem"), []byte("half a file"), 0o600))
	_, third := connect(t, a, b, host.Live)
	if first.Peer.Serial == second.Peer.Serial || second.Peer.Serial != third.Peer.Serial {
		t.Fatalf("serials %s, %s, %s: want a change at the renewal only", first.Peer.Serial, second.Peer.Serial, third.Peer.Serial)
	}
}

func TestDialsThatGoNowhere(t *testing.T) {
	a, _ := pair(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	a.Dial("not an address", host.Live)
	expect(t, a, Down)
	a.CloseLink(a.Dial(silent.Addr().String(), host.Live))
	expect(t, a, Down)
	a.Dial(silent.Addr().String(), host.Live)
	check(t, a.Close())
	expect(t, a, Down)
	a.Dial(silent.Addr().String(), host.Live)
	expect(t, a, Down)
}

func TestOneLiveHandshakeAtATimeGoesToAnAddress(t *testing.T) {
	a, _ := pair(t)
	slow, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer slow.Close()
	for ended := range int64(2) { // the end of one makes way for the next
		first := a.Dial(slow.Addr().String(), host.Live)
		conn, err := slow.Accept()
		check(t, err)
		_, err = conn.Read(make([]byte, 1))
		check(t, err)
		if second := a.Dial(slow.Addr().String(), host.Live); expect(t, a, Down).Link != second || a.Stats().RefusedHandshakes != ended {
			t.Fatal("a second handshake was begun")
		}
		check(t, conn.Close())
		if expect(t, a, Down).Link != first {
			t.Fatal("another link ended")
		}
	}
}

func TestAFloodIsHeldBackAndTakesTurns(t *testing.T) {
	a, b := pair(t)
	loud, loudAtB := connect(t, a, b, host.Live)
	quiet, quietAtB := connect(t, a, b, host.Live)
	inboxBytes := func(id host.Link) int {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.links[id].inboxBytes
	}
	const frames, size = 3000, 16 << 10
	for range frames {
		a.Send(loud.Link, frame(size))
	}
	a.Flush()
	eventually(t, "a full inbox", func() bool { return inboxBytes(loudAtB.Link) >= maxInboxBytes })
	a.Send(quiet.Link, frame(1))
	a.Flush()
	eventually(t, "the quiet frame", func() bool { return inboxBytes(quietAtB.Link) > 0 })
	if a.Queued(loud.Link) == 0 {
		t.Error("Queued hides the backlog")
	}
	for i := range frames + 1 {
		if held := inboxBytes(loudAtB.Link); held > maxInboxBytes+size+frameCostBytes {
			t.Fatalf("the inbox holds %d bytes", held)
		}
		if expect(t, b, Received).Link == quietAtB.Link && i > 1 {
			t.Errorf("the quiet link waited for %d frames", i)
		}
	}
	eventually(t, "an empty queue", func() bool { return a.Queued(loud.Link) == 0 })
	if got := b.Stats().ReceivedBytes[host.TopicRelay]; got != frames*size+1 {
		t.Errorf("counted %d bytes", got)
	}
}

func TestAbuseClosesTheLink(t *testing.T) {
	a, b := pair(t)
	atA, _ := connect(t, a, b, host.Live)
	a.Send(atA.Link, frame(host.MaxFrameBytes+1))
	expect(t, a, Down)
	expect(t, b, Down)

	atA, _ = connect(t, a, b, host.Live)
	big := frame(host.MaxFrameBytes)
	for range maxQueuedBytes/host.MaxFrameBytes + 1 {
		a.Send(atA.Link, big)
	}
	expect(t, a, Down)
}

func TestOnlyBulkIsPaced(t *testing.T) {
	dir := newSwarm(t)
	// At this rate a record takes hours.
	a, b := start(t, dir, "a", Config{UplinkBytesPerSec: 1}), start(t, dir, "b", Config{})
	bulk, _ := connect(t, a, b, host.Bulk)
	live, liveAtB := connect(t, a, b, host.Live)
	a.Send(bulk.Link, frame(4000))
	for range 100 {
		a.Send(live.Link, frame(4000))
		a.Flush()
		if expect(t, b, Received).Link != liveAtB.Link {
			t.Fatal("the bulk frame did not wait")
		}
	}
}

func BenchmarkHandshake(b *testing.B) {
	x, y := pair(b)
	for b.Loop() {
		atX, _ := connect(b, x, y, host.Live)
		x.CloseLink(atX.Link)
		expect(b, x, Down)
		expect(b, y, Down)
	}
	wire := x.Stats().Wire[host.Live]
	b.ReportMetric(float64(wire.SentBytes+wire.ReceivedBytes)/float64(b.N), "wire-B/op")
}

func BenchmarkBulk(b *testing.B) {
	x, y := pair(b)
	atX, _ := connect(b, x, y, host.Bulk)
	chunk := frame(32 << 10)
	b.SetBytes(64 * int64(len(chunk.Body)))
	for b.Loop() {
		for range 64 {
			x.Send(atX.Link, chunk)
		}
		x.Flush()
		for range 64 {
			expect(b, y, Received)
		}
	}
}
