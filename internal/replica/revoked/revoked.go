// Package revoked lets a node that takes no changes hear which tokens have been revoked.
//
// A token is revoked by a change. But a node may be in touch, serve its clients, and take no changes for hours: its disk
// is full or failing, or it is fetching an epoch. Such a node asks its neighbours which of its tokens have gone.
// There may be thousands, and its uplink thin. So it keeps a picture of the neighbour's list, sends only sums
// of that, and names just the tokens that the picture lacks.
//
// What it hears goes into a [Record] on its disk. A leaf keeps there too what its upstreams say of names and certificates.
package revoked

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

const (
	// Every is how often a node that is behind asks about its tokens, and askWithin how long it waits for each answer.
	Every, askWithin = 5 * time.Second, 10 * time.Second
	// followUpAfter is its pause after an answer that told it something.
	followUpAfter = time.Second
	// A request names at most MaxNamed of its own tokens and as many for others, and an answer begins no further part once it has enoughPrints.
	MaxNamed, enoughPrints = 12, 128
	// trustOwnAfter is how long a node must be current, and take changes, before it forgets what it was told of revocations.
	trustOwnAfter = time.Minute
)

// Config is the rest of the node.
type Config struct {
	Front *front.Front
	Mesh  *mesh.Mesh
	Ask   *ask.Ask
	// Record is for the caller to save.
	Record *Record
	// Kind is the first byte of each request.
	Kind byte
	// Read should be urgent, or a thief could keep the node too busy for it.
	Read host.Chore
}

// New returns a node's check. Its methods belong to the loop, but for [Check.Answer].
func New(h host.Host, cfg Config) *Check {
	for _, hash := range cfg.Record.listTokens() {
		cfg.Front.NoteRevoked(hash)
	}
	return &Check{host: h, cfg: cfg, needAt: h.Now()}
}

// Check asks neighbours about this node's tokens, and answers them about theirs.
type Check struct {
	// Sound says that no damage can have taken a token from this node. Its owner keeps it so.
	Sound atomic.Bool

	host      host.Host
	cfg       Config
	open      bool // a request is
	dueAt     time.Time
	needAt    time.Time // when the node last took no changes
	turn      int       // among the neighbours
	picture   *tokenPrints
	after     string // the last hash that was named
	owedUntil int    // the turn at which [Check.AskUpstream] may rest

	mu        sync.Mutex
	forOthers []front.HeldToken // that neighbours have named since the last request, and this node does not hold
}

// adopt has the next request name a neighbour's token too, since a hub may be that one's only way to hear.
func (c *Check) adopt(t front.HeldToken) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.forOthers) < MaxNamed && !slices.Contains(c.forOthers, t) {
		c.forOthers = append(c.forOthers, t)
	}
}

func (c *Check) takeAdopted() (adopted []front.HeldToken) {
	c.mu.Lock()
	defer c.mu.Unlock()
	adopted, c.forOthers = c.forOthers, nil
	return adopted
}

// tokenPrints is a list of tokens, by their fingerprints, in parts that can be sent singly.
type tokenPrints [16][]uint64

func fingerprint(hash string) (part int, mark uint64) {
	sum := sha256.Sum256([]byte(hash))
	return int(sum[8]) % len(tokenPrints{}), binary.LittleEndian.Uint64(sum[:])
}

func printsOf(hashes []string) *tokenPrints {
	p := new(tokenPrints)
	for _, hash := range hashes {
		part, mark := fingerprint(hash)
		p[part] = append(p[part], mark)
	}
	return p
}

func (p *tokenPrints) has(hash string) bool {
	part, mark := fingerprint(hash)
	return slices.Contains(p[part], mark)
}

func (p *tokenPrints) sum(part int) (sum uint64) {
	for _, mark := range p[part] {
		sum += mark
	}
	return sum
}

// Tick asks a neighbour from time to time, unless the node is current and is storing its peers' changes.
func (c *Check) Tick(state string, storing bool) {
	now := c.host.Now()
	takesChanges := state == api.StateCurrent && storing
	if takesChanges || c.dueAt.IsZero() {
		c.dueAt = now.Add(Every)
	}
	if !takesChanges || c.open {
		c.needAt = now
	} else if (c.picture != nil || len(c.cfg.Record.listTokens()) > 0) && now.Sub(c.needAt) >= trustOwnAfter {
		c.picture = nil
		c.cfg.Front.ForgetRevoked()
		c.cfg.Record.setTokens(nil)
	}
	if state == api.StateJoining || !c.takeTurn(now) {
		return
	}
	if asked := c.whomToAsk(); len(asked) > 0 {
		c.ask(asked[c.turn%len(asked)].Name)
	}
}

// Doubt is for a leaf whose upstream says that a token may have gone.
func (c *Check) Doubt() { c.owedUntil, c.dueAt = c.turn+2, time.Time{} }

// AskUpstream is a leaf's Tick. It asks only after a [Check.Doubt], until two requests have brought nothing new.
func (c *Check) AskUpstream(name string) {
	if c.turn < c.owedUntil && c.takeTurn(c.host.Now()) {
		c.ask(name)
	}
}

// takeTurn reports whether a request is due, and if so puts off the next.
func (c *Check) takeTurn(now time.Time) bool {
	if now.Before(c.dueAt) || c.open || !c.cfg.Read.Ready() {
		return false
	}
	c.dueAt = now.Add(Every)
	return true
}

// whomToAsk prefers those that hear of every revocation.
func (c *Check) whomToAsk() []mesh.Neighbour {
	all := slices.DeleteFunc(slices.Clone(c.cfg.Mesh.Neighbours()), func(n mesh.Neighbour) bool { return n.State == api.StateJoining })
	if current := slices.DeleteFunc(slices.Clone(all), func(n mesh.Neighbour) bool { return n.State != api.StateCurrent }); len(current) > 0 {
		return current
	}
	return all
}

func (c *Check) ask(depot string) {
	picture, after := c.picture, c.after
	var hashes []string
	var named []front.HeldToken
	c.cfg.Read.Start("read the tokens", func(context.Context) error {
		hashes, _ = c.cfg.Front.TokenHashes() // whatever keeps it from reading them has an alarm of its own
		if picture == nil {
			picture = printsOf(hashes)
		}
		if lacking := slices.DeleteFunc(slices.Clone(hashes), picture.has); len(lacking) > 0 {
			next, _ := slices.BinarySearch(lacking, after+"\x00")
			named, _ = c.cfg.Front.HeldTokens(slices.Concat(lacking[next:], lacking[:next])[:min(len(lacking), MaxNamed)])
		}
		return nil
	}, func(error) {
		adopted := c.takeAdopted()
		if len(hashes)+len(adopted) == 0 {
			return
		}
		c.picture, c.open = picture, true
		c.cfg.Ask.Ask(depot, c.request(picture, slices.Concat(named, adopted)), askWithin, func(answer []byte, err error) {
			if len(named) > 0 {
				c.after = named[len(named)-1].Hash
			}
			pause := followUpAfter
			if err != nil || !c.takeAnswer(answer) {
				c.turn, pause = c.turn+1, Every
			}
			c.open, c.dueAt = false, c.host.Now().Add(pause)
		})
	})
}

func (c *Check) request(picture *tokenPrints, named []front.HeldToken) []byte {
	b := []byte{c.cfg.Kind}
	for part := range picture {
		b = wire.AppendUint64(b, picture.sum(part))
	}
	b = wire.AppendUvarint(b, uint64(len(named)))
	for _, t := range named {
		b = t.Within.Append(t.Set.Append(wire.AppendString(b, t.Hash)))
	}
	return b
}

// Answer takes a request without its first byte, and runs beside the loop.
func (c *Check) Answer(request []byte) []byte {
	hashes, err := c.cfg.Front.TokenHashes()
	own, in := printsOf(hashes), wire.NewReader(string(request))
	var differing []int
	prints := 0
	for part := range own {
		if in.Uint64() != own.sum(part) && prints < enoughPrints {
			differing, prints = append(differing, part), prints+len(own[part])
		}
	}
	var named []front.HeldToken
	for range in.Count(3) {
		named = append(named, front.HeldToken{Hash: in.Text(), Set: clock.ReadDot(in), Within: clock.ReadDot(in)})
	}
	if err != nil || in.Done() != nil {
		return nil
	}
	revoked := c.cfg.Front.RevokedAmong(named, c.Sound.Load)
	for _, t := range named {
		if !own.has(t.Hash) && !slices.Contains(revoked, t.Hash) {
			c.adopt(t)
		}
	}
	b := wire.AppendUvarint(wire.AppendStrings(nil, revoked), uint64(len(differing)))
	for _, part := range differing {
		b = wire.AppendUvarint(append(b, byte(part)), uint64(len(own[part])))
		for _, mark := range own[part] {
			b = wire.AppendUint64(b, mark)
		}
	}
	return b
}

// takeAnswer reports whether it told anything new, so that the same neighbour may have more to tell.
func (c *Check) takeAnswer(answer []byte) bool {
	in, picture := wire.NewReader(string(answer)), *c.picture
	revoked := in.Texts()
	parts := in.Count(2)
	for range parts {
		part := int(in.Byte()) % len(picture)
		picture[part] = nil
		for range in.Count(8) {
			picture[part] = append(picture[part], in.Uint64())
		}
	}
	if in.Done() != nil {
		return false
	}
	c.picture = &picture
	for _, hash := range revoked {
		c.cfg.Front.NoteRevoked(hash)
	}
	c.cfg.Record.setTokens(slices.Concat(c.cfg.Record.listTokens(), revoked))
	return parts > 0 || len(revoked) > 0
}
