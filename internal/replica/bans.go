package replica

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/revoked"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// This file keeps a leaf from being a way round a revocation. See journal 390.

func (r *Replica) openRevoked() {
	var err error
	if r.heard, err = revoked.OpenRecord(r.cfg.Store.FS); err != nil {
		r.store.Raise(api.Alarmf(api.AlarmDamageFound, "this node cannot read the revocations that it had been told of, and must hear of them again: %v. Check its disk", err))
	}
	r.saveHeard.urgent = true
	r.front.SetSerial(r.cfg.Serial)
	r.revoked = revoked.New(r.host, revoked.Config{Front: r.front, Mesh: r.mesh, Ask: r.ask, Record: r.heard, Kind: askTokens, Read: &lentChore{chore{urgent: true}, r}})
}

func (r *Replica) tendHeard() {
	if r.saveHeard.ready(r) && r.heard.IsUnsaved() {
		r.saveHeard.start(r, "note revocations", func(context.Context) error { return r.heard.Save() }, nil)
	}
}

func bansOf(list roster.Roster) leaf.Bans {
	var entries []string
	for _, m := range list {
		if m.Removed {
			entries = append(entries, leaf.Removal(m.Name))
		}
	}
	for _, serial := range list.RevokedSerials() {
		entries = append(entries, leaf.Revocation(serial))
	}
	return leaf.Bans{}.With(entries...)
}

// isRemoved goes by the roster, and by what upstreams have said.
func (r *Replica) isRemoved(name string) bool {
	return r.members.Removed(name) || r.heard.Bans().Has(leaf.Removal(name))
}

// Admits implements [leaf.Node].
func (l *leafing) Admits(peer host.Peer) bool {
	return l.r.mesh.Admits(peer) && !l.r.heard.Bans().Bars(peer)
}

// Banned implements [leaf.Node].
func (l *leafing) Banned(entries []string) { l.r.heard.NoteBans(entries) }

// tokenDoubt is when a leaf's tokens were last found to need a check.
type tokenDoubt struct {
	link  host.Link
	count uint64 // the upstream's
	// An update that was made before then may still bring a revoked token. So they need another once there have been so many, unless that is zero.
	updates uint64
}

// checkTokens asks about them when the upstream says that one may have gone, since the next update may be hours away.
func (l *leafing) checkTokens() {
	r, up, d := l.r, l.Upstream(), &l.tokens
	switch {
	case up == nil || r.state == api.StateJoining:
		return
	case up.Link != d.link || up.Tokens != d.count:
		*d = tokenDoubt{up.Link, up.Tokens, l.Updates() + 1}
		r.revoked.Doubt()
	case d.updates > 0 && l.Updates() >= d.updates:
		d.updates = 0
		r.revoked.Doubt()
	}
	r.revoked.AskUpstream(up.Name)
}

func sourceOf(up *leaf.Upstream) host.Peer { return host.Peer{Name: up.Name, Serial: up.Serial} }

// sourcedSink stores nothing until the disk says whom it came from.
type sourcedSink struct {
	leaf.Sink
	heard *revoked.Record
}

// Apply implements [leaf.Sink].
func (s sourcedSink) Apply(ctx context.Context, parts []string) error {
	if err := s.heard.Save(); err != nil {
		return err
	}
	return s.Sink.Apply(ctx, parts)
}

// barredSources lists the upstreams that have been shut out, and that may have sent the leaf what no other depot has.
func (l *leafing) barredSources() []host.Peer {
	return slices.DeleteFunc(l.r.heard.Sources(), l.Admits)
}

// strays lists the other nodes' writers of which the swarm has less than the leaf.
func (l *leafing) strays() []clock.WriterID {
	up, own := l.Upstream(), l.r.store.OwnChanges()
	if up == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(up.Lacks), func(w clock.WriterID) bool { _, isOwn := own[w]; return isOwn })
}

// tendSources clears the earlier upstreams, once the present one has all that they sent. If it lacks some, and one of
// them is barred, nothing says which changes were that one's. So the leaf drops all but its own, and fetches them again.
func (l *leafing) tendSources() {
	r, up := l.r, l.Upstream()
	if up == nil || r.holder != nil {
		return
	}
	barred := l.barredSources()
	switch c := &r.chores; {
	case up.HasAll:
		r.heard.ForgetSources(slices.DeleteFunc(r.heard.Sources(), func(s host.Peer) bool { return s == sourceOf(up) }))
	case len(barred) > 0 && len(l.strays()) > 0 && c.superblock.ready(r) && !c.dropping:
		r.log.Warn("an upstream that has been shut out may have sent this leaf changes that the swarm lacks. They are dropped", "peer", barred[0].Name, "writers", l.strays())
		l.doubt()
		r.dropOverlay("drop other nodes' changes", r.store.Repairs.DropOthers, func() { r.heard.ForgetSources(barred) })
	}
}

// handingBack also hands in other depots' changes that the swarm has lost. The leaf would otherwise show them for ever, and alone.
type handingBack struct{ handing }

// Own implements [handin.Source].
func (r handingBack) Own() []clock.Dot {
	own := r.handing.Own()
	if len(own) > 0 && len(r.leaf.barredSources()) == 0 {
		for _, w := range r.leaf.strays() {
			own = append(own, clock.Dot{Writer: w, Seq: r.store.Seq(w)})
		}
	}
	return own
}
