package mesh

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// maxDepots bounds the directory. Beyond it, only members are added.
const maxDepots = 20_000

// directory is every node that this one knows of. Nothing leaves it.
type directory struct {
	byName  map[string]*depot
	all     []*depot // in the order met
	members []*depot // those on the roster and not removed, by name
	seeds   []*depot // addresses only
}

// depot is what is known of one node.
type depot struct {
	name, addr string
	sighting

	member, removed bool
	rosterAddr      string
	revoked         []string

	links            int       // how many neighbours have its name
	nextDial         time.Time // not before
	lost             time.Time // when it last vanished as a neighbour
	answersAs        string    // the name found at addr
	replacedInstance uint64    // see displaceRivals
}

// sighting is the freshest word of a node.
type sighting struct {
	epoch uint64
	state string
	lag   time.Duration
	heard time.Time // on this node's clock; zero if never
}

func (d *depot) present(now time.Time, horizon time.Duration) bool {
	// Gossip about nodes off the roster is sparse, so it must last longer.
	if !d.member {
		horizon *= strangerHorizons
	}
	return d.links > 0 || d.heard.After(d.lost) && d.heard.After(now.Add(-horizon))
}

func newDirectory(self string, seeds []string) directory {
	dir := directory{byName: map[string]*depot{}}
	dir.add(self)
	for _, addr := range seeds {
		dir.seeds = append(dir.seeds, &depot{addr: addr})
	}
	return dir
}

func (dir *directory) add(name string) *depot {
	d := dir.byName[name]
	if d == nil {
		d = &depot{name: strings.Clone(name)}
		dir.byName[d.name] = d
		dir.all = append(dir.all, d)
	}
	return d
}

// find is add for a name that came from outside. It may return nil.
func (dir *directory) find(name string) *depot {
	if len(dir.all) >= maxDepots {
		return dir.byName[name]
	}
	return dir.add(name)
}

// behind is the node that a seed leads to, or nil if that is not known.
func (dir *directory) behind(seed *depot) *depot {
	if seed.answersAs == "" {
		if i := slices.IndexFunc(dir.all, func(d *depot) bool { return d.addr == seed.addr }); i >= 0 {
			seed.answersAs = dir.all[i].name
		}
	}
	return dir.byName[seed.answersAs]
}

func (d *depot) moveTo(addr string) {
	if addr != d.addr && addr != "" && !unspecified(addr) {
		d.addr = strings.Clone(addr)
	}
}

// meet notes a node's own word about itself.
func (m *Mesh) meet(name, addr string, s status, now time.Time) *depot {
	d := m.directory.find(name)
	if d != nil {
		d.moveTo(addr)
		d.epoch, d.state, d.heard = s.epoch.Number, s.state, now
		m.pardon(name)
	}
	return d
}

// present lists the other nodes that are in touch, have an address and match.
func (m *Mesh) present(now time.Time, match func(*depot) bool) (list []*depot) {
	horizon := m.horizon()
	for _, d := range m.directory.all {
		if match(d) && d.addr != "" && !d.removed && d.name != m.cfg.Name && d.present(now, horizon) {
			list = append(list, d)
		}
	}
	return list
}

// SetMembers gives the whole roster. Links that it no longer allows are closed.
func (m *Mesh) SetMembers(members []Member) {
	dir := &m.directory
	for _, d := range dir.all {
		d.member, d.removed, d.revoked = false, false, nil
	}
	dir.members = dir.members[:0]
	for _, member := range members {
		d := dir.add(member.Name)
		d.removed, d.revoked = member.Removed, member.RevokedSerials
		// The roster may be older than what the node has said itself since.
		if member.Addr != d.rosterAddr && (d.rosterAddr != "" || d.addr == "") {
			d.moveTo(member.Addr)
		}
		d.rosterAddr = member.Addr
		if !d.removed && !d.member {
			d.member = true
			dir.members = append(dir.members, d)
		}
	}
	slices.SortFunc(dir.members, func(a, b *depot) int { return strings.Compare(a.name, b.name) })
	m.dropIf(func(l *link) bool { return l.peer.Name != "" && !m.credentialStands(l.peer) })
	s := m.announced
	s.roster = fingerprint(dir.members, func(d *depot) string { return d.name })
	m.announce(s)
}

// Addrs lists the address of every other node known, and the seeds.
func (m *Mesh) Addrs() []string {
	var addrs []string
	for _, d := range slices.Concat(m.directory.all, m.directory.seeds) {
		if d.addr != "" && !d.removed && d.name != m.cfg.Name && d.answersAs != m.cfg.Name {
			addrs = append(addrs, d.addr)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// learnOwnHost completes an advertised address that has no host. The first
// answer stands, unless it was only good on this machine.
func (m *Mesh) learnOwnHost(seenAs string) {
	if ip, _ := netip.ParseAddr(hostOf(m.addr)); unspecified(m.addr) || ip.IsLoopback() {
		m.addr = withHost(m.cfg.Advertise, seenAs)
	}
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr) // "" is the right answer for a bad address
	return host
}

func unspecified(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	return err == nil && (host == "" || host == "0.0.0.0" || host == "::")
}

// withHost fills in addr's host if it is unspecified.
func withHost(addr, host string) string {
	if !unspecified(addr) || host == "" {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(host, port)
}
