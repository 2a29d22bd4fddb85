package transport

import (
	"net"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A peer on the site's own network is not behind the link whose speeds the node has been told, so nothing to or from it is paced.
//
// It has a private address, and a round trip of under localTrip. But so has every peer, if a proxy in the
// modem answers for them. So some other peer must also be over distantTrip away.
const localTrip, distantTrip = 2 * time.Millisecond, 20 * time.Millisecond

// A link's round trip is looked at only in its first judgeFor, since a hub has thousands.
const judgeFor = 5 * time.Second

// IsLocal is [host.Host.IsLocal].
func (t *Transport) IsLocal(id host.Link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[id]
	return l != nil && l.socket != nil && l.socket.isLocal.Load()
}

// findLocalLinks is called a few times a second. A link stays local, though the distant ones fail.
func (t *Transport) findLocalLinks() {
	if t.proxy.url != nil {
		return
	}
	var near []*socket
	anyDistant := false
	for _, s := range slices.Concat(t.sockets(host.Live), t.sockets(host.Bulk)) {
		if time.Since(s.upAt) < judgeFor {
			stats, _ := s.kernelStats()
			s.leastTrip = stats.minRTT
		}
		anyDistant = anyDistant || s.leastTrip > distantTrip
		if isNear(s.RemoteAddr().(*net.TCPAddr).IP, s.leastTrip) && !s.isLocal.Load() {
			near = append(near, s)
		}
	}
	for i := 0; i < len(near) && anyDistant; i++ {
		near[i].isLocal.Store(true)
		near[i].liftPace()
	}
}

func isNear(ip net.IP, leastTrip time.Duration) bool {
	return (ip.IsPrivate() || ip.IsLinkLocalUnicast()) && 0 < leastTrip && leastTrip < localTrip
}
