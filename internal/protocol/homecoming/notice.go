package homecoming

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

const frameVersion = 1

// maxListed bounds a call's depots.
const maxListed = maxShards * teamSize

type kind uint8

const (
	kindOffer kind = iota + 1
	kindCall
	kindHanded
	kindDraft
	kindPulse
	kindAbility
)

// notice is one thing that a node tells the swarm. It replaces the author's earlier one of its kind.
type notice struct {
	slot
	serial  uint64
	body    string
	content content
	heardAt time.Time
}

type slot struct {
	kind   kind
	author uint64
}

type content interface {
	kind() kind
	append(b []byte) []byte
}

// offer is a returner's backlog. One of no rows withdraws it, unless it is still being weighed.
type offer struct {
	depot    string
	weighing bool
	worth    int // see worth.go
	bundle.Offer
}

// callID orders the calls for one parent: the higher attempt wins, and then the higher leader.
type callID struct{ attempt, leader uint64 }

func (a callID) less(b callID) bool {
	return a.attempt < b.attempt || a.attempt == b.attempt && a.leader < b.leader
}

// call names the shards, and who folds them.
type call struct {
	id      callID
	shards  bundle.Shards
	folders []direct.Depot // see [call.foldersOf]
	general bool           // see cut.go
	tail    clock.Vector   // what the leader holds beyond the parent's cut, unless the call is general
	teams   [][]int        // by shard, as positions among the folders; nil unless the call is early
	plain   bool           // see plain.go
}

// ability is what a depot on the parent has to fold with.
type ability struct {
	depot                                 string
	cores, uplinkBytesPerSec, busyPercent int
	slowAt                                paxos.ValueID // whose whole fold is slow there, or zero
}

// handed names the bundles of one depot's that enough folders of every shard have. Each new one shows that the depot is getting on.
type handed struct {
	call     callID
	writer   clock.WriterID // its present one
	own      bundle.ID      // empty until that bundle is in
	proxied  []bundle.ID
	proxying bool          // one more is on its way
	voucher  string        // its name, once it vouches for the call's bundles
	seen     crdt.Progress // of the other depots' changes
}

func (n *handed) bundles() []bundle.ID { return append([]bundle.ID{n.own}, n.proxied...) }

// draft names the value that the folders are to fold, and the bundles in it.
type draft struct {
	call    callID
	value   paxos.ValueID
	bundles []bundle.ID
}

// pulse says that a call's leader is alive, or that it has given up.
type pulse struct {
	call   callID
	failed bool
	joined epoch.ID // the candidate, once there is one
}

func (*offer) kind() kind   { return kindOffer }
func (*call) kind() kind    { return kindCall }
func (*handed) kind() kind  { return kindHanded }
func (*draft) kind() kind   { return kindDraft }
func (*pulse) kind() kind   { return kindPulse }
func (*ability) kind() kind { return kindAbility }

func (a callID) append(b []byte) []byte {
	return wire.AppendUint64(wire.AppendUvarint(b, a.attempt), a.leader)
}

func (o *offer) append(b []byte) []byte {
	b = wire.AppendUvarint(wire.AppendBool(wire.AppendString(b, o.depot), o.weighing), uint64(o.worth))
	return wire.AppendBool(wire.AppendStrings(wire.AppendUvarint(b, uint64(o.Rows)), o.Keys), o.Exact)
}

func (c *call) append(b []byte) []byte {
	b = c.tail.Append(wire.AppendBool(appendDepots(wire.AppendStrings(c.id.append(b), c.shards), c.folders), c.general))
	for _, position := range slices.Concat(c.teams...) {
		b = wire.AppendUvarint(b, uint64(position))
	}
	if c.isEarly() {
		b = wire.AppendBool(b, c.plain)
	}
	return b
}

func (a *ability) append(b []byte) []byte {
	b = wire.AppendUvarint(wire.AppendString(b, a.depot), uint64(a.cores))
	return append(wire.AppendUvarint(wire.AppendUvarint(b, uint64(a.uplinkBytesPerSec)), uint64(a.busyPercent)), a.slowAt[:]...)
}

func appendDepots(b []byte, depots []direct.Depot) []byte {
	b = wire.AppendUvarint(b, uint64(len(depots)))
	for _, d := range depots {
		b = wire.AppendString(wire.AppendString(b, d.Name), d.Addr)
	}
	return b
}

func readDepots(r *wire.Reader, most int) (depots []direct.Depot) {
	for range r.Count(2) {
		depots = append(depots, direct.Depot{Name: r.Text(), Addr: r.Text()})
	}
	if len(depots) > most {
		r.Fail()
	}
	return depots
}

func (n *handed) append(b []byte) []byte {
	b = n.own.Append(wire.AppendUint64(n.call.append(b), uint64(n.writer)))
	return wire.AppendUvarint(wire.AppendString(wire.AppendBool(appendBundles(b, n.proxied), n.proxying), n.voucher), uint64(n.seen))
}

func (d *draft) append(b []byte) []byte {
	return appendBundles(append(d.call.append(b), d.value[:]...), d.bundles)
}

func appendBundles(b []byte, ids []bundle.ID) []byte {
	b = wire.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = id.Append(b)
	}
	return b
}

func readBundles(r *wire.Reader) (ids []bundle.ID) {
	for range r.Count(1) {
		ids = append(ids, bundle.ReadID(r))
	}
	return ids
}

func (p *pulse) append(b []byte) []byte {
	return p.joined.Append(wire.AppendBool(p.call.append(b), p.failed))
}

func readCallID(r *wire.Reader) callID { return callID{r.Uvarint(), r.Uint64()} }

func readCall(r *wire.Reader) *call {
	c := &call{readCallID(r), r.Texts(), readDepots(r, maxListed), r.Bool(), clock.ReadVector(r), nil, false}
	if len(c.folders) < corroboration || len(c.shards) >= maxShards || !slices.IsSorted(c.shards) {
		r.Fail()
	}
	if r.Len() > 0 {
		c.teams = make([][]int, c.shards.Count())
	}
	for shard := range c.teams {
		for range min(teamSize, len(c.folders)) {
			position := int(min(r.Uvarint(), maxListed))
			if position >= len(c.folders) || slices.Contains(c.teams[shard], position) {
				r.Fail()
			}
			c.teams[shard] = append(c.teams[shard], position)
		}
	}
	c.plain = c.isEarly() && r.Bool()
	return c
}

func readContent(k kind, body string) (c content, err error) {
	r := wire.NewReader(body)
	switch k {
	case kindOffer:
		c = &offer{r.Text(), r.Bool(), int(min(r.Uvarint(), enough)), bundle.Offer{Rows: int(min(r.Uvarint(), math.MaxInt32)), Keys: r.Texts(), Exact: r.Bool()}}
	case kindCall:
		c = readCall(r)
	case kindHanded:
		c = &handed{readCallID(r), clock.WriterID(r.Uint64()), bundle.ReadID(r), readBundles(r), r.Bool(), r.Text(), crdt.Progress(r.Uvarint())}
	case kindDraft:
		c = &draft{readCallID(r), paxos.ReadValueID(r), readBundles(r)}
	case kindPulse:
		c = &pulse{readCallID(r), r.Bool(), epoch.ReadID(r)}
	case kindAbility:
		c = &ability{r.Text(), int(min(max(r.Uvarint(), 1), maxCores)), int(min(r.Uvarint(), math.MaxInt32)), int(min(r.Uvarint(), 100)), paxos.ReadValueID(r)}
	default:
		r.Fail()
	}
	return c, r.Done()
}

func startFrame(parent epoch.ID) []byte { return parent.Append([]byte{frameVersion}) }

func (n *notice) append(b []byte) []byte {
	return wire.AppendString(wire.AppendUvarint(wire.AppendUint64(append(b, byte(n.kind)), n.author), n.serial), n.body)
}

// readFrame leaves the notices' bodies unread, since most have come before by another route.
func readFrame(body []byte) (parent epoch.ID, notices []*notice, err error) {
	r := wire.NewReader(string(body))
	if version := r.Byte(); version != frameVersion {
		return parent, nil, fmt.Errorf("%w: version %d (this build reads %d)", wire.ErrMalformed, version, frameVersion)
	}
	parent = epoch.ReadID(r)
	for r.Len() > 0 && r.Err() == nil {
		notices = append(notices, &notice{slot: slot{kind(r.Byte()), r.Uint64()}, serial: r.Uvarint(), body: r.Text()})
	}
	return parent, notices, r.Done()
}
