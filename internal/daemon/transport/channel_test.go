package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

func openChannel(t *testing.T, from *Transport, live host.Link, to *Transport) (near, far host.Link) {
	t.Helper()
	near = from.OpenChannel(live)
	atNear := expect(t, from, Up) // before anything has been sent
	from.Flush()
	atFar := expect(t, to, Up)
	if atNear.Link != near || !atNear.Peer.Dialled || atFar.Peer.Dialled || atFar.Peer.Class != host.Bulk || atFar.Peer.Name != from.credential.Name() {
		t.Fatalf("the opener sees %+v, and the other end %+v", *atNear.Peer, *atFar.Peer)
	}
	return near, atFar.Link
}

func TestEitherEndOpensAChannelThatDeliversAllAndClosesAlone(t *testing.T) {
	a, b := pair(t)
	atA, atB := connect(t, a, b, host.Live)
	for _, end := range []struct {
		from, to *Transport
		live     host.Link
	}{{a, b, atA.Link}, {b, a, atB.Link}, {b, a, atB.Link}} {
		near, far := openChannel(t, end.from, end.live, end.to)
		var bodies [][]byte
		for _, size := range []int{0, 1, fragmentBytes, fragmentBytes + 1, host.MaxFrameBytes, 3} {
			body := make([]byte, size)
			for i := range body {
				body[i] = byte(i % 251)
			}
			bodies = append(bodies, body)
			end.from.Send(near, host.Frame{Topic: host.TopicRejoin, Body: body})
		}
		end.from.CloseLink(near)
		end.from.Flush()
		expect(t, end.from, Down)
		for _, body := range bodies {
			if got := expect(t, end.to, Received); got.Link != far || got.Frame.Topic != host.TopicRejoin || !bytes.Equal(got.Frame.Body, body) {
				t.Fatalf("the frame of %d bytes came as %d bytes on link %d", len(body), len(got.Frame.Body), got.Link)
			}
		}
		if got := expect(t, end.to, Down).Link; got != far {
			t.Fatalf("link %d ended, want the channel %d", got, far)
		}
	}
}

func TestChannelsEndWithTheirLiveLink(t *testing.T) {
	a, b := pair(t)
	atA, atB := connect(t, a, b, host.Live)
	openChannel(t, b, atB.Link, a)
	a.CloseLink(atA.Link)
	for _, end := range []*Transport{a, b} {
		expect(t, end, Down)
		expect(t, end, Down)
	}
	if late := a.OpenChannel(atA.Link); expect(t, a, Down).Link != late {
		t.Error("a channel in a link that has ended was not refused")
	}
}

func TestLiveFramesOvertakeAPacedChannel(t *testing.T) {
	dir := newSwarm(t)
	// At this rate a fragment takes hours.
	a, b := start(t, dir, "a", Config{UplinkBytesPerSec: 1}), start(t, dir, "b", Config{})
	atA, atB := connect(t, a, b, host.Live)
	channel, _ := openChannel(t, a, atA.Link, b)
	a.Send(channel, frame(4000))
	for range 100 {
		a.Send(atA.Link, frame(4000))
		a.Flush()
		if expect(t, b, Received).Link != atB.Link {
			t.Fatal("the channel's frame did not wait")
		}
	}
	eventually(t, "an empty live queue", func() bool { return a.Queued(atA.Link) == 0 })
	if got := a.Queued(channel); got != 4000 {
		t.Errorf("the channel has %d bytes queued", got)
	}
}

func TestTheNewestCommonVersionIsAgreed(t *testing.T) {
	dir := newSwarm(t)
	for _, c := range []struct{ oldestA, newestA, oldestB, newestB, want host.Version }{
		{6, 7, 6, 7, 7},
		{6, 7, 7, 8, 7},
		{5, 6, 6, 7, 6},
		{5, 6, 7, 8, host.NoVersion},
	} {
		a := start(t, dir, "a", Config{OldestVersion: c.oldestA, NewestVersion: c.newestA})
		b := start(t, dir, "b", Config{OldestVersion: c.oldestB, NewestVersion: c.newestB})
		for _, ends := range [][2]*Transport{{a, b}, {b, a}} {
			dialler, listener := connect(t, ends[0], ends[1], host.Live)
			if dialler.Peer.Version != c.want || listener.Peer.Version != c.want {
				t.Errorf("%+v: the ends agreed on %d and %d", c, dialler.Peer.Version, listener.Peer.Version)
			}
		}
	}
}

// FuzzFragments requires that whatever a peer sends, each link's events stay in order.
func FuzzFragments(f *testing.F) {
	var seed bytes.Buffer
	w := bufio.NewWriter(&seed)
	for _, body := range [][]byte{{1, fragmentOpen}, {1, 4 | fragmentMore, 'a'}, {1, 4, 'b'}, {1, fragmentClose}, {1, 4, 'c'}, {2, fragmentOpen}} {
		check(f, writeFrame(w, host.Frame{Topic: topicChannel, Body: body}))
	}
	check(f, w.Flush())
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		tr := &Transport{ctx: t.Context(), links: map[host.Link]*link{}, ready: make(chan struct{}, 1)}
		c := tr.addConnection(host.Live)
		defer c.abort()
		up := map[host.Link]bool{}
		for r := bufio.NewReader(bytes.NewReader(stream)); ; {
			frame, err := readFrame(r)
			if err != nil || c.receiveFragment(frame.Body) != nil {
				return
			}
			for event, ok := tr.Next(); ok; event, ok = tr.Next() {
				if up[event.Link] == (event.Kind == Up) {
					t.Fatalf("%+v is out of order", event)
				}
				up[event.Link] = event.Kind != Down
			}
		}
	})
}
