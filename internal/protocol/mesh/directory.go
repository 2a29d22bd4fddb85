package mesh

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// directory is every node that this one knows of. Nothing leaves it.
type directory struct {
	byName  map[string]*depot
	all     []*depot        // in the order met
	members []*depot        // those on the roster and not removed, by name
	seeds   []*depot        // addresses only; they have no name, and are not in all
	revoked map[string]bool // by serial number
}

// depot is what is known of one node.
type depot struct {
	name, addr string
	sighting
	lastAlarms  alarmSet // see noteAlarms
	alarmsHeard time.Time

	// From the roster.
	member, removed bool
	wasHub          bool
	rosterAddr      string
	joinedAt        time.Time // zero unless this node saw that happen

	helloTook        time.Duration // to be answered, when this node last dialled it
	links            int           // how many neighbours have its name
	lost             time.Time     // when it last vanished as a neighbour
	seeded           bool          // its address is one of the seeds
	reached          bool          // a dial of this node's has connected to it
	dialledAt        time.Time
	answersAs        string    // the name found at addr
	inVainSince      time.Time // see noteAnswer
	replacedInstance uint64    // see displaceRivals

	nextDial time.Time // it is not dialled before this
	// See backOff.
	failingSince time.Time
	restUntil    time.Time
}

// sighting is the freshest word of a node.
type sighting struct {
	profile
	lag    time.Duration
	alarms alarmSet  // zero if this word came without them
	heard  time.Time // on this node's clock; zero if never
}

// profile is the part of a sighting that many nodes have in common.
type profile struct {
	epoch    uint64
	state    string
	capacity int64        // in bytes a second; zero if the node is dial-only
	version  host.Version // the newest that it speaks
}

func (s status) profile() profile {
	return profile{epoch: s.epoch.Number, state: s.state, capacity: s.capacity, version: s.version}
}

func (p profile) isHub() bool { return p.capacity > 0 }

// present reports whether the node is a neighbour, or has been heard of within the
// horizon and since it last vanished as one.
func (d *depot) present(now time.Time, horizon time.Duration) bool {
	if d.links > 0 {
		return true
	}
	if !d.member {
		horizon *= strangerHorizons
	}
	return d.heard.After(d.lost) && d.heard.After(now.Add(-horizon))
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

// find is add for a name that came from outside. It returns nil if the directory is full.
func (dir *directory) find(name string) *depot {
	if len(dir.all) >= maxDepots {
		return dir.byName[name]
	}
	return dir.add(name)
}

// behind is the node that a seed leads to, or nil if that is not known.
func (dir *directory) behind(seed *depot) *depot {
	if seed.answersAs == "" {
		i := slices.IndexFunc(dir.all, func(d *depot) bool { return d.addr == seed.addr })
		if i >= 0 {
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

// meet notes a node's own word about itself. It returns nil if the directory is full.
func (m *Mesh) meet(name, addr string, s status, now time.Time) *depot {
	d := m.directory.find(name)
	if d == nil {
		return nil
	}
	d.moveTo(addr)
	d.profile = s.profile()
	d.heard = now
	m.pardon(name)
	return d
}

// present lists the other nodes that are in touch, have an address and match.
func (m *Mesh) present(now time.Time, match func(*depot) bool) []*depot {
	var list []*depot
	horizon := m.horizon()
	for _, d := range m.directory.all {
		other := !d.removed && d.name != m.cfg.Name
		if other && d.addr != "" && match(d) && d.present(now, horizon) {
			list = append(list, d)
		}
	}
	return list
}

// SetMembers gives the whole roster. Links that it no longer allows are closed.
func (m *Mesh) SetMembers(members []Member) {
	for _, member := range members {
		if d := m.directory.add(member.Name); member.MayBeNew && !member.NeverJoined && !d.member {
			d.joinedAt = m.host.Now()
		}
	}
	m.directory.setMembers(members)
	m.dropIf(func(l *link) bool { return l.stage != dialling && !m.credentialStands(l.peer) })
	s := m.announced
	s.roster = fingerprint(m.directory.members, func(d *depot) string { return d.name })
	m.announce(s)
}

func (dir *directory) setMembers(members []Member) {
	for _, d := range dir.all {
		d.member = false
		d.removed = false
	}
	dir.members, dir.revoked = dir.members[:0], map[string]bool{}
	for _, member := range members {
		d := dir.add(member.Name)
		d.removed = member.Removed
		for _, serial := range member.RevokedSerials {
			dir.revoked[serial] = true
		}
		d.wasHub = member.Hub
		// On first reading, the roster may be older than what the node has said itself.
		heardFirst := d.rosterAddr == "" && d.addr != ""
		if member.Addr != d.rosterAddr && !heardFirst {
			d.moveTo(member.Addr)
		}
		d.rosterAddr = member.Addr
		if !d.removed && !d.member && !member.NeverJoined {
			d.member = true
			dir.members = append(dir.members, d)
		}
	}
	slices.SortFunc(dir.members, func(a, b *depot) int { return strings.Compare(a.name, b.name) })
}

// learnOwnHost completes an advertised address that has no host. The first
// answer stands, unless it was only good on this machine.
func (m *Mesh) learnOwnHost(seenAs string) {
	ip, _ := netip.ParseAddr(hostOf(m.addr)) // a name is no loopback address
	if unspecified(m.addr) || ip.IsLoopback() {
		m.addr = withHost(m.cfg.Advertise, seenAs)
	}
}

func hostOf(addr string) string {
	name, _, _ := net.SplitHostPort(addr) // "" is the right answer for a bad address
	return name
}

func unspecified(addr string) bool {
	name, _, err := net.SplitHostPort(addr)
	return err == nil && (name == "" || name == "0.0.0.0" || name == "::")
}

// withHost fills in addr's host if it is unspecified.
func withHost(addr, name string) string {
	if !unspecified(addr) || name == "" {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(name, port)
}
