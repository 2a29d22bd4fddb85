package transport

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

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

// lines passes on what is logged.
type lines chan string

func (l lines) Write(b []byte) (int, error) {
	l <- string(b)
	return len(b), nil
}

func TestAnUpstreamSaysWhyItRefusesAnOldLeaf(t *testing.T) {
	dir, logged := newSwarm(t), make(lines, 100)
	upstream := start(t, dir, "a", Config{Log: slog.New(slog.NewTextHandler(logged, nil))})
	start(t, dir, "b", Config{OldestVersion: 9, NewestVersion: 10}).Dial(upstream.Addr(), host.Leaf)
	for line := ""; !strings.Contains(line, errOtherVersion.Error()); {
		select {
		case line = <-logged:
		case <-time.After(patience):
			t.Fatal("it logged no reason")
		}
	}
}
