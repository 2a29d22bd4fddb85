package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/partial"
	"github.com/tidewater-freight/tideline/internal/protocol/rounds"
	"github.com/tidewater-freight/tideline/internal/replica/history"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A partial leaf is a leaf whose updates, epochs included, go to an [extract.Holder]. This file has what else differs, at both ends of its link.

func (r *Replica) openStore(ctx context.Context, sc store.Config) (err error) {
	if r.cfg.Share.IsPartial() {
		r.store, r.holder, err = extract.Open(ctx, sc, r.cfg.Share, r.cfg.Extracts)
	} else {
		r.store, err = store.Open(ctx, sc)
	}
	return err
}

func (r *Replica) closeStore() error {
	if r.holder != nil {
		defer r.holder.Close()
	}
	return r.store.Close()
}

func (r *Replica) newSink() leaf.Sink {
	if r.holder == nil {
		return sourcedSink{rounds.Sink{Store: r.store, Keys: &r.sync}, r.heard}
	}
	if r.cfg.Follow != (Ticket{}) {
		r.holder.MayCrossTo(r.cfg.Follow.genesis())
	}
	return &partial.Sink{Holder: r.holder, Now: r.cfg.Store.Now, Log: r.log, HasRoom: func() error {
		return vfs.CheckRoom(r.cfg.Store.FS, r.store.Shelf().DiskBytes())
	}}
}

// following is the part of [leafing] that only a partial leaf uses.
type following struct {
	refills uint64 // see [extract.Holder.Refills]
	// These are when it last asked for a refill, because of damage and of new prefixes.
	damageAt, hurriedAt time.Time
	// lookedAt is when it last looked for changes that it expects, and expects says that there were new ones.
	lookedAt  time.Time
	expects   bool
	forwarder *proxy.Forwarder
	// needed are the changes that it has pledged for the sake of its own puts.
	needed []clock.Dot
}

// refillEvery spaces the requests for a refill.
const refillEvery = 5 * time.Second

func (l *leafing) lacksPrefixes() bool { return l.r.holder != nil && l.r.holder.LacksPrefixes() }

// followHolder stands in for [Replica.advance]. The holder has swapped the store by itself.
func (l *leafing) followHolder() {
	r := l.r
	if now := r.host.Now(); r.holder.Damaged() && now.Sub(l.damageAt) > refillEvery {
		l.damageAt = now
		l.Moved()
		l.Hurry()
	}
	if l.lacksPrefixes() && !l.IsHeldBack() && r.host.Now().Sub(l.hurriedAt) > refillEvery {
		l.hurriedAt = r.host.Now()
		l.Hurry()
	}
	if now := r.host.Now(); now.Sub(l.lookedAt) > refillEvery { // most come with their rows, unasked
		expected := l.expects
		if l.lookedAt, l.expects = now, r.holder.ExpectsMore(); expected && l.expects {
			l.Moved()
		}
	}
	l.pledgeNeeds()
	l.forwarder.Tick()
	refills := r.holder.Refills()
	if refills == l.refills {
		return
	}
	l.refills = refills
	r.members.Touch()
	r.homes.Refilled()
	r.files.keep.TouchAll()
	if id, _ := r.store.Epoch(); id != r.epoch {
		r.stats.Swaps++
		r.log.Info("swapped to an epoch", "epoch", id, "from", r.epoch)
		r.afterNewEpoch(false)
	}
}

// ExpectOthers is for a client that has looked in vain for other writers' changes. A partial leaf hears of those that have none of its keys only if it asks.
func (r *Replica) ExpectOthers() {
	if r.holder != nil && r.holder.ExpectsMore() {
		r.leaf.Moved()
	}
}

// Hurry is [leaf.Client.Hurry].
func (r *Replica) Hurry() { r.leaf.Hurry() }

// HurryWithinBudget is [leaf.Client.HurryWithinBudget].
func (r *Replica) HurryWithinBudget() { r.leaf.HurryWithinBudget() }

// shareOn is that of the certificate at the far end of a link.
func (r *Replica) shareOn(link host.Link) share.Share {
	keys, _ := share.Parse(r.links[link].Share) // the handshake has checked it
	return keys
}

func (u *upstream) newFeeds() *partial.Feeds {
	r := u.r
	return partial.NewFeeds(r.host, partial.Config{
		Store: r.store, Jobs: r.cfg.Cores - 1, Sizes: r.cfg.Extracts, Log: r.log,
		Compact: func(done func()) { r.Compact(func(epoch.ID, error) { done() }) },
		State:   func() (serves, current bool) { return u.knowsWhoMayLink(), r.state == api.StateCurrent },
	})
}

// guard is [handin.Taker.Guard].
func (u *upstream) guard(link host.Link) func([]crdt.Span) error {
	name, keys := u.r.links[link].Name, u.r.shareOn(link) // a lane may still have writes under prefixes that it has given up
	if !keys.IsPartial() {
		return nil
	}
	return func(spans []crdt.Span) error {
		v, err := u.r.store.View()
		if err != nil {
			return err
		}
		defer v.Close()
		return extract.CheckSpans(v, name, keys, spans)
	}
}

// failed is [handin.Taker.Failed].
func (u *upstream) failed(link host.Link, err error) {
	if errors.Is(err, extract.ErrRefused) {
		u.r.log.Warn("refusing a partial leaf's changes", "peer", u.r.links[link].Name, "error", err)
		u.Refuse(link, errors.New(err.Error()+". Its writes stay on its disk. If its --write prefixes have been narrowed, enroll it with the old ones until they have left. "+
			"If a certificate has been revoked at the leaf, revoke it at a depot too"))
	}
}

// screenOf lets only the requests of homes, forwarded writes, its own keys' files and histories, and word of its rules cross a partial leaf's link. The others would tell it of other keys.
func screenOf(name string, keys share.Share) *ask.Screen {
	return &ask.Screen{Answer: home.ScreenAnswer, Opaque: []byte{askKeep, askHistory}, Request: func(request []byte, isLeafs bool) (screened []byte) {
		switch kind, rest := request[0], request[1:]; {
		case kind == askHome:
			screened = home.ScreenRequest(rest, name, isLeafs, keys)
		case kind == askProxy && isLeafs:
			screened = proxy.Screen(name, keys, rest)
		case kind == askKeep && keep.Screen(rest, name, isLeafs, func(upload string) bool { return keys.Read.Has(view.FileKey(upload)) }):
			screened = rest
		case kind == askHistory && history.Screen(rest, name, isLeafs, keys):
			screened = rest
		case kind == askRules && isLeafs:
			screened = rules.Screen(name, rest)
		}
		if screened == nil {
			return nil
		}
		return append([]byte{request[0]}, screened...)
	}}
}
