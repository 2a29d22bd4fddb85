// Package keep brings each blob to two keepers, and to any other node that asks for it.
//
// The swarm names its blobs in a catalog, which is no concern of this package. Their bytes only ever move when the node that
// lacks them asks for them, a piece at a time. Whoever holds a blob asks the keepers whether they have it, and so prompts
// them to fetch it. Nothing says where a blob is, so a node that never wants one pays nothing for it.
//
//	catalog.go  which blobs there are, and erasing the others
//	sites.go    the order of the keepers, and the way to each
//	round.go    asking them what they have, and what follows from that
//	serve.go    answering, with message.go
//	fetch.go    moving the bytes
//	budget.go   when a leaf can afford that
//	upkeep.go   the cache, and the search for damage
//	status.go   what clients and operators see
//
// Why no blob is let go too soon: only a keeper vouches for a copy, and a holder lets go only on the word of two that come before it
// in the blob's order. Any two sites are in the same order at every node, so the first holders never do.
//
// A [Keep] is a state machine on the loop of package host. docs/formats/files.md has its messages, and journal 900 the reasons.
package keep

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// Copies is how many keepers should have each blob.
const Copies = 2

// Config is what the protocol needs of its node. Its functions are called on the loop, but for the catalog.
type Config struct {
	Name    string
	Folder  *blob.Folder
	Catalog Catalog
	// CacheBytes bounds the copies that are here only because a client has asked. Zero means [DefaultCacheBytes].
	CacheBytes int64
	// Site describes any depot or leaf.
	Site func(name string) Site
	// Ask reaches a site that cannot be dialled, over the links of live changes.
	Ask    func(site string, request []byte, wait time.Duration, done func([]byte, error))
	Uplink *uplink.Uplink
	// IsBusy reports that documents need the link and the disk. Only what a client waits for is then done.
	IsBusy func() bool
	// CanStore is false while the node takes no changes, and so no names.
	CanStore func() bool
	// These two are nil, but at a leaf. KeepApart is called while Ask should have a connection of its own, and reports whether it has.
	Budget    *allowance.Allowance
	KeepApart func() bool
	// DownlinkBytesPerSec is a leaf's, or zero if it has not been told. The transport paces a depot's links for blobs.
	DownlinkBytesPerSec int64
	// Damaged is told of each copy that fails a read.
	Damaged func(error)
	Log     *slog.Logger
}

// Keep is one node's part. Its methods belong to the loop, unless they say otherwise.
type Keep struct {
	// Links is those that have been dialled for blobs, by either end.
	Links *direct.Direct

	host host.Host
	cfg  Config

	swarm   swarm
	entries map[blob.ID]*entry
	inOrder []*entry // the same, and some that have gone
	groups  []*group
	groupOf map[groupKey]*group
	peers   []*peer
	// offers has the names of the blobs that this node has been asked to keep, and has yet to find in the catalog.
	offers map[string]offer
	// wanted is the entries that clients have asked for lately.
	wanted []*entry
	stats  Stats
	// asking is the link of the frame that is being received, if that is one of Links.
	asking host.Link
	rounds int // under way
	// audits counts those so far. isConfirming says that one which [Keep.Confirm] began has yet to end.
	audits       int
	isConfirming bool
	// lead is how many more bytes a leaf has lately fetched than sent, within burstBytes either way.
	lead int
	// isSaving says that its budget has run out, and has yet to recover.
	isSaving bool
	// movedAt is when a piece of a long blob last crossed its link, and isApart what [Config.KeepApart] last said.
	movedAt time.Time
	isApart bool

	catalog
	upkeep
	fetching

	// isUsed says that the swarm is known to have blobs. Until then the protocol starts no job, and sends nothing.
	isUsed  atomic.Bool
	touchMu sync.Mutex
}

// entry is a blob that is named, and that this node has or wants.
type entry struct {
	blob.Blob
	id blob.ID
	// keeps says that the node holds it until others do, or would once it had it. Otherwise any copy is only cached.
	keeps bool
	// vouched counts the other keepers that had it at the last round. It is -1 before the first.
	vouched int
	// shortSince is zero unless too few keepers are known to have it. isNew says that it has never had enough.
	shortSince time.Time
	isNew      bool
	// safeAt is the number of the last audit in which enough keepers have had it, or zero if they since have not.
	safeAt int
	// isLost says that every site that could have it has said that it does not. Damaged copies are tried again
	// and again, so a fetch clears it only by succeeding.
	isLost bool
	// spoilt is the sites whose copies have failed this node since it last ran out of sources.
	spoilt []string
	// failure is the disk's last, which is taken to last until failingUntil.
	failure      error
	failingUntil time.Time
	want         *want
	fetch        *fetch
	// writer is its part, if that is open. It may outlast a fetch.
	writer *blob.Writer
	// queued has a bit for each [purpose] of a group that lists it.
	queued purpose
	// changing counts its jobs on the disk, beside those of its fetch.
	changing int
	isGone   bool
}

// New starts from what the folder holds.
func New(h host.Host, cfg Config) *Keep {
	k := &Keep{host: h, cfg: cfg, entries: map[blob.ID]*entry{}, groupOf: map[groupKey]*group{}, offers: map[string]offer{}}
	k.swarm.self, k.loose = cfg.Name, map[blob.ID]*entry{}
	k.Links = direct.New(h, host.TopicKeep, cfg.Name, cfg.Uplink, k.serveDirectly)
	k.Links.Class = uplink.Files
	if copies, _ := cfg.Folder.Count(); copies > 0 {
		k.use()
	}
	return k
}

// use may be called on any goroutine.
func (k *Keep) use() {
	if !k.isUsed.Swap(true) {
		k.TouchAll()
	}
}

// Tick starts whatever is due.
func (k *Keep) Tick() {
	if k.Links.Tick(); !k.isUsed.Load() {
		return
	}
	k.takeDamage()
	k.look()
	k.watchKeepers()
	k.startRounds()
	k.isApart = k.cfg.KeepApart != nil && k.host.Now().Sub(k.movedAt) < apartFor && k.cfg.KeepApart()
	k.tendPeers()
	k.tendWants()
	k.tendDisk()
}

// Close releases the files of the fetches. The loop and its jobs must have ended.
func (k *Keep) Close() {
	for _, e := range k.entries {
		if e.writer != nil {
			e.writer.Close()
		}
	}
}

func (k *Keep) copyOf(e *entry) blob.Copy { return k.cfg.Folder.Get(e.id) }

// isSound reports that the disk has all of a blob, as far as is known.
func (k *Keep) isSound(e *entry) bool {
	c := k.copyOf(e)
	return c.Has(blob.Kept|blob.Cached) && !c.Damaged
}

// holds reports that it also has it for good.
func (k *Keep) holds(e *entry) bool {
	c := k.copyOf(e)
	return e.keeps && e.fetch == nil && c.Has(blob.Kept) && !c.Damaged
}
