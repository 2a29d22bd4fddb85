package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// strangers is the accepted connections that have yet to prove who they are. Anyone can open those, so once
// they are many, the network that has most of them gives way to others. Its newest goes, so that many
// depots behind one carrier's address still finish their oldest handshakes.
type strangers struct {
	mu        sync.Mutex
	byNetwork map[netip.Prefix][]*stranger // oldest first
	count     int
}

type stranger struct {
	network netip.Prefix
	evict   context.CancelFunc
}

// networkOf is the addresses that one party is taken to have.
func networkOf(remote net.Addr) netip.Prefix {
	const siteBits = 48
	addr := remote.(*net.TCPAddr).AddrPort().Addr().Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), siteBits)) // it fails only for too many bits
	return network
}

// enter reports whether there is room for a handshake. If so, the caller must call leave when it has ended.
func (all *strangers) enter(s *stranger) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.count == maxHandshakes {
		var most []*stranger
		for _, some := range all.byNetwork {
			if len(some) > len(most) {
				most = some
			}
		}
		if len(most) <= len(all.byNetwork[s.network])+1 {
			return false
		}
		newest := most[len(most)-1]
		newest.evict()
		all.remove(newest)
	}
	if all.byNetwork == nil {
		all.byNetwork = map[netip.Prefix][]*stranger{}
	}
	all.byNetwork[s.network] = append(all.byNetwork[s.network], s)
	all.count++
	return true
}

func (all *strangers) leave(s *stranger) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(s)
}

// remove does nothing for one that was evicted.
func (all *strangers) remove(s *stranger) {
	some := all.byNetwork[s.network]
	at := slices.Index(some, s)
	if at < 0 {
		return
	}
	all.count--
	if all.byNetwork[s.network] = slices.Delete(some, at, at+1); len(some) == 1 {
		delete(all.byNetwork, s.network)
	}
}
