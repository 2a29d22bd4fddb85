package keep

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
)

const (
	// A keeper's copies are made up elsewhere once it has been away for awayFor, or at once if it is removed or restarts without them.
	awayFor = time.Minute
	// A site that has not answered is passed over for downFor, and one that could not be dialled is reached by way of others for as long.
	downFor = 15 * time.Second
	// A peer with nothing to do is forgotten after idleFor, and with it the speed of its link.
	idleFor = time.Minute
)

// Site is a depot or a leaf.
type Site struct {
	// Addr is empty unless this node may dial it.
	Addr             string
	InTouch, Removed bool
}

// Keeper is a depot that should keep blobs.
type Keeper struct {
	Name string
	// Run changes whenever it restarts, perhaps on another disk.
	Run uint64
}

// Sites is where the swarm's blobs belong.
type Sites struct {
	Keepers []Keeper
	// Others have kept blobs, and may not have handed them all on.
	Others []string
	// IsUsed says that some depot has kept one. HasOneDepot says that there can be no second keeper.
	IsUsed, HasOneDepot bool
}

type swarm struct {
	self     string
	keepers  []Keeper
	others   []string
	needed   int // vouchers, for a blob to count as shared
	isKeeper bool
	orders   map[string][]string
	// away has when each keeper was last in touch, or zero once it has been given up.
	away map[string]time.Time
}

// SetSites follows each change of the roster.
func (k *Keep) SetSites(sites Sites) {
	if sites.IsUsed {
		k.use()
	}
	s, needed := &k.swarm, Copies
	if s.others = sites.Others; sites.HasOneDepot {
		needed = 1
	}
	if slices.Equal(s.keepers, sites.Keepers) && s.needed == needed {
		return
	}
	if !slices.EqualFunc(s.keepers, sites.Keepers, func(a, b Keeper) bool { return a.Name == b.Name }) {
		s.orders, s.away = map[string][]string{}, map[string]time.Time{}
		k.TouchAll()
	}
	s.keepers, s.needed = sites.Keepers, needed
	s.isKeeper = slices.ContainsFunc(s.keepers, func(keeper Keeper) bool { return keeper.Name == s.self })
	k.Audit()
}

// orderFor lists the keepers for the blobs of one site: that site, and then the others by a hash of both names.
// So a site sends all its blobs one way, and a new keeper takes over only its share of the sites (Thaler and Ravishankar, 1998).
func (s *swarm) orderFor(origin string) []string {
	if order, known := s.orders[origin]; known {
		return order
	}
	var order []string
	for _, keeper := range s.keepers {
		order = append(order, keeper.Name)
	}
	rank := func(name string) uint64 {
		if name == origin {
			return 0
		}
		return xxh3.HashString(origin + "/" + name)
	}
	slices.SortFunc(order, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	if s.orders != nil {
		s.orders[origin] = order
	}
	return order
}

// isFirstFor reports that this node is one of the keepers that should have a site's blobs when all are in touch.
func (s *swarm) isFirstFor(origin string) bool {
	return s.isKeeper && slices.Index(s.orderFor(origin), s.self) < Copies
}

// withoutMemory is for a job.
func (s swarm) withoutMemory() *swarm {
	s.orders = map[string][]string{}
	return &s
}

func (k *Keep) watchKeepers() {
	now, away := k.host.Now(), k.swarm.away
	for _, keeper := range k.swarm.keepers {
		since, wasAway := away[keeper.Name]
		switch isHere := keeper.Name == k.cfg.Name || k.cfg.Site(keeper.Name).InTouch; {
		case isHere && wasAway:
			delete(away, keeper.Name)
			if since.IsZero() {
				k.Audit()
			}
			k.hurryAll()
		case isHere:
		case !wasAway:
			away[keeper.Name] = now
		case !since.IsZero() && now.Sub(since) > awayFor:
			away[keeper.Name] = time.Time{}
			k.Audit()
		}
	}
}

// peer is a site that this node has had to do with lately.
type peer struct {
	name string
	// back is a link that it has dialled.
	back                            host.Link
	usedAt, downUntil, dialledAfter time.Time

	fetches  []*fetch
	window   *window.Window
	received uint64
}

func (k *Keep) peer(name string) *peer {
	i := slices.IndexFunc(k.peers, func(p *peer) bool { return p.name == name })
	if i < 0 {
		i, k.peers = len(k.peers), append(k.peers, &peer{name: name, window: new(window.Window)})
	}
	k.peers[i].usedAt = k.host.Now()
	return k.peers[i]
}

func (k *Keep) tendPeers() {
	now := k.host.Now()
	k.peers = slices.DeleteFunc(k.peers, func(p *peer) bool { return len(p.fetches) == 0 && now.Sub(p.usedAt) > idleFor })
	for _, p := range k.peers {
		k.pump(p)
	}
}

var errOutOfTouch = errors.New("it is out of touch")

// hasOwnLink reports that requests for a peer go by a link that carries no live changes.
func (k *Keep) hasOwnLink(p *peer) bool {
	return p.name == k.cfg.Name || k.Links.Owns(p.back) || k.cfg.Site(p.name).Addr != "" && !k.host.Now().Before(p.dialledAfter)
}

// call sends a request by the best way that there is. It may call done before it returns, but only with an error.
func (k *Keep) call(p *peer, q request, wait time.Duration, done func(answer string, err error)) {
	orElse := func(answer string, err error) {
		if err == nil {
			done(answer, nil)
			return
		}
		p.dialledAfter = k.host.Now().Add(downFor)
		k.call(p, q, wait, done)
	}
	switch site := k.cfg.Site(p.name); {
	case k.Links.Owns(p.back):
		k.Links.AskOn(p.back, q.encode(), orElse)
	case p.name != k.cfg.Name && (!site.InTouch || k.host.Now().Before(p.downUntil)):
		done("", errOutOfTouch)
	case k.hasOwnLink(p):
		k.Links.Ask(direct.Depot{Name: p.name, Addr: site.Addr}, q.encode(), orElse)
	default:
		k.cfg.Ask(p.name, q.encode(), wait, func(answer []byte, err error) {
			if err != nil {
				p.downUntil = k.host.Now().Add(downFor)
			}
			done(string(answer), err)
		})
	}
}

// Keepers lists the depots that may have blobs for good, with those that should first.
func (k *Keep) Keepers() []string {
	return slices.Concat(k.swarm.orderFor(k.cfg.Name), k.swarm.others)
}

// Leads returns a test for the sites whose first keeper this node is, once those that have been given up are passed over. It is for one job.
func (k *Keep) Leads() func(origin string) bool {
	s, away := k.swarm.withoutMemory(), maps.Clone(k.swarm.away)
	return func(origin string) bool {
		order := s.orderFor(origin)
		first := slices.IndexFunc(order, func(name string) bool {
			since, isAway := away[name]
			return !isAway || !since.IsZero()
		})
		return first >= 0 && order[first] == s.self
	}
}
