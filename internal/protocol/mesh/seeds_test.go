package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestASeedIsDialledWhoeverHadItsAddress(t *testing.T) {
	for name, before := range map[string]func(s *swarm, addr string){
		"a removed depot": func(s *swarm, addr string) {
			s.members = append(s.members, Member{Name: "old-hub", Addr: addr, Removed: true})
		},
		"the node itself": func(s *swarm, addr string) { s.members[1].Addr = addr },
	} {
		s := newSwarm(t, 1, 2, simnet.LEO)
		s.members[0].Addr, s.members[1].Addr = "", ""
		before(s, s.Members[0].Addr)
		s.start()
		s.Await("a link, though the roster has "+name+" there", 10*time.Second, s.Members, degreeAtLeast(1))
	}
}

func TestANameThatLedToTheNodeItselfIsTriedAgainButSeldom(t *testing.T) {
	const name = "depots.example:7000"
	s := newSwarm(t, 1, 1, simnet.LEO)
	founder, newcomer := s.Members[0], s.add("newcomer")
	newcomer.cfg.Seeds = []string{name}
	s.Resolve(name, newcomer.Node)
	s.start()
	s.Run(2 * time.Minute)
	if newcomer.Dials > 30 {
		t.Errorf("it dialled itself %d times", newcomer.Dials)
	}
	s.Resolve(name, founder.Node)
	s.Await("a link", time.Minute, s.Members, degreeAtLeast(1))
}

func TestAHubThatSaysItIsOfflineIsDialledThoughWordOfItComes(t *testing.T) {
	s := newSwarm(t, 1, 11, simnet.LAN)
	far, site := s.Members[0], s.Members[2:]
	s.Cut(simnet.Machines(far), simnet.Machines(site...))
	s.Cut(simnet.Machines(site...), simnet.Machines(far))
	far.host = dialsOnly{far.Node, s.Members[1].Addr}
	s.start()
	s.Run(2 * time.Minute)
	s.Heal()
	s.Run(time.Minute)
	far.self.State = api.StateOffline
	far.mesh.SetSelf(far.self)
	s.AwaitThat("a link from the site", 30*time.Second, func() bool { return linksInto(site, s.Members[:1]) > 0 })
}

// dialsOnly is a host for which all other addresses are behind NAT.
type dialsOnly struct {
	host.Host
	addr string
}

func (d dialsOnly) Dial(addr string, class host.Class) host.Link {
	if addr != d.addr {
		addr = "nowhere:1"
	}
	return d.Host.Dial(addr, class)
}
