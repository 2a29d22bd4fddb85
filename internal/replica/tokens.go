package replica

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
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// A token is revoked by a change. But a node may be in touch, serve its clients, and take no changes for hours: its disk
// is full or failing, or it is fetching an epoch. Such a node asks its neighbours which of its tokens have gone.
// There may be thousands, and its uplink thin. So it keeps a picture of the neighbour's list, sends only sums
// of that, and names just the tokens that the picture lacks.

// tokenCheck is the progress of that.
type tokenCheck struct {
	read    chore
	open    bool // a request is
	dueAt   time.Time
	needAt  time.Time // when the node last took no changes
	turn    int       // among the neighbours
	picture *tokenPrints
	after   string      // the last hash that was named
	sound   atomic.Bool // no damage can have taken a token from this node

	mu        sync.Mutex
	forOthers []front.HeldToken // that neighbours have named since the last request, and this node does not hold
}

// adopt has the next request name a neighbour's token too, since a hub may be that one's only way to hear.
func (c *tokenCheck) adopt(t front.HeldToken) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.forOthers) < maxTokensNamed && !slices.Contains(c.forOthers, t) {
		c.forOthers = append(c.forOthers, t)
	}
}

func (c *tokenCheck) takeAdopted() (adopted []front.HeldToken) {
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

// isSound reports that the node's documents are what its clock says, whether or not it hears a majority.
func (r *Replica) isSound() bool {
	_, behind := r.store.Behind()
	return r.catchup.Stage() == catchup.Joined && !r.members.Unread() && !r.members.ShutOut() && !r.cfg.Follow.leadsFrom(r.manifest) &&
		behind == nil && r.store.Health().Failure == nil && !r.damaged() && !r.inDispute()
}

func (r *Replica) checkTokens() {
	c, now := &r.tokenCheck, r.host.Now()
	takesChanges := r.state == api.StateCurrent && r.sync.storing.holds
	if takesChanges || c.dueAt.IsZero() {
		c.dueAt = now.Add(checkTokensEvery)
	}
	if !takesChanges || c.open {
		c.needAt = now
	} else if c.picture != nil && now.Sub(c.needAt) >= trustOwnTokensAfter {
		c.picture = nil
		r.front.ForgetRevoked()
	}
	if now.Before(c.dueAt) || c.open || !c.read.ready(r) || r.state == api.StateJoining {
		return
	}
	c.dueAt = now.Add(checkTokensEvery)
	if asked := r.whomToAskAboutTokens(); len(asked) > 0 {
		r.askAboutTokens(asked[c.turn%len(asked)].Name)
	}
}

// whomToAskAboutTokens prefers those that hear of every revocation.
func (r *Replica) whomToAskAboutTokens() []mesh.Neighbour {
	all := slices.DeleteFunc(slices.Clone(r.mesh.Neighbours()), func(n mesh.Neighbour) bool { return n.State == api.StateJoining })
	if current := slices.DeleteFunc(slices.Clone(all), func(n mesh.Neighbour) bool { return n.State != api.StateCurrent }); len(current) > 0 {
		return current
	}
	return all
}

func (r *Replica) askAboutTokens(depot string) {
	c := &r.tokenCheck
	picture, after := c.picture, c.after
	var hashes []string
	var named []front.HeldToken
	c.read.start(r, "read the tokens", func(context.Context) error {
		hashes, _ = r.front.TokenHashes() // whatever keeps it from reading them has an alarm of its own
		if picture == nil {
			picture = printsOf(hashes)
		}
		if lacking := slices.DeleteFunc(slices.Clone(hashes), picture.has); len(lacking) > 0 {
			next, _ := slices.BinarySearch(lacking, after+"\x00")
			named, _ = r.front.HeldTokens(slices.Concat(lacking[next:], lacking[:next])[:min(len(lacking), maxTokensNamed)])
		}
		return nil
	}, func(error) {
		adopted := c.takeAdopted()
		if len(hashes)+len(adopted) == 0 {
			return
		}
		c.picture, c.open = picture, true
		r.ask.Ask(depot, encodeTokenRequest(picture, slices.Concat(named, adopted)), askTokensWithin, func(answer []byte, err error) {
			if len(named) > 0 {
				c.after = named[len(named)-1].Hash
			}
			pause := followUpTokensAfter
			if err != nil || !r.takeTokenAnswer(answer) {
				c.turn, pause = c.turn+1, checkTokensEvery
			}
			c.open, c.dueAt = false, r.host.Now().Add(pause)
		})
	})
}

func encodeTokenRequest(picture *tokenPrints, named []front.HeldToken) []byte {
	b := []byte{askTokens}
	for part := range picture {
		b = wire.AppendUint64(b, picture.sum(part))
	}
	b = wire.AppendUvarint(b, uint64(len(named)))
	for _, t := range named {
		b = t.Within.Append(t.Set.Append(wire.AppendString(b, t.Hash)))
	}
	return b
}

// answerTokens runs beside the loop.
func (r *Replica) answerTokens(request []byte) []byte {
	hashes, err := r.front.TokenHashes()
	own, in := printsOf(hashes), wire.NewReader(string(request))
	var differing []int
	prints := 0
	for part := range own {
		if in.Uint64() != own.sum(part) && prints < enoughTokenPrints {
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
	revoked := r.front.RevokedAmong(named, r.tokenCheck.sound.Load)
	for _, t := range named {
		if !own.has(t.Hash) && !slices.Contains(revoked, t.Hash) {
			r.tokenCheck.adopt(t)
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

// takeTokenAnswer reports whether it told anything new, so that the same neighbour may have more to tell.
func (r *Replica) takeTokenAnswer(answer []byte) bool {
	in, picture := wire.NewReader(string(answer)), *r.tokenCheck.picture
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
	r.tokenCheck.picture = &picture
	for _, hash := range revoked {
		r.front.NoteRevoked(hash)
	}
	return parts > 0 || len(revoked) > 0
}
