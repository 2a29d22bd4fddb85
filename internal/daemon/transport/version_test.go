package transport

import (
	"testing"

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
