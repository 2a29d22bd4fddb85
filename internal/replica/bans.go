package replica

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/revoked"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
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
	return l.r.mesh.Admits(peer) && !l.r.heard.Bans().Has(leaf.Revocation(peer.Serial))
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
	return slices.DeleteFunc(l.r.heard.Sources(), func(s host.Peer) bool { return l.Admits(s) && !l.r.isRemoved(s.Name) })
}

// strays has the swarm's last change of each other node's writer of which the leaf has more.
func (l *leafing) strays() []clock.Dot {
	up, own := l.Upstream(), l.r.store.OwnChanges()
	if up == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(up.Lacks), func(d clock.Dot) bool { _, isOwn := own[d.Writer]; return isOwn })
}

// knowsBans reports that the leaf would know if its upstream had barred an earlier one. Before version 11, only an update says.
func (l *leafing) knowsBans() bool {
	up := l.Upstream()
	return up != nil && (l.r.links[up.Link].Version >= leaf.Version11 || len(l.r.heard.Sources()) == 1 || l.IsUpdatedOnThisLink() && !l.r.members.Outdated())
}

// tendSources clears the earlier upstreams, once the present one has all that they sent. If it lacks some, and one of
// them is barred, nothing says which changes were that one's. So the leaf drops all but its own, and fetches them again.
// But it hands them back if a write that it has acknowledged may need them.
func (l *leafing) tendSources() {
	r, up := l.r, l.Upstream()
	if up == nil || r.holder != nil {
		return
	}
	barred, strays := l.barredSources(), l.strays()
	switch c := &r.chores; {
	case up.HasAll:
		r.heard.ForgetSources(slices.DeleteFunc(r.heard.Sources(), func(s host.Peer) bool { return s == sourceOf(up) }))
	case len(strays) == 0:
	case len(barred) > 0 && c.superblock.ready(r) && !c.dropping:
		var needed bool
		c.superblock.start(r, "look for writes that rest on a barred upstream's", func(ctx context.Context) (err error) {
			needed, err = r.mayNeed(ctx, strays)
			return err
		}, func(err error) {
			if err != nil {
				return
			}
			r.log.Warn("an upstream that has been shut out may have sent this leaf changes that the swarm lacks", "peer", barred[0].Name, "after", strays, "dropped", !needed)
			if needed {
				r.heard.ForgetSources(barred)
				return
			}
			l.doubt()
			r.dropOverlay("drop other nodes' changes", r.store.Repairs.DropOthers, func() { r.heard.ForgetSources(barred) })
		})
	case !l.knowsBans() && r.host.Now().Sub(l.hurriedAt) > refillEvery:
		l.hurriedAt = r.host.Now()
		l.Hurry()
	}
}

// mayNeed reports whether the changes that follow some dots have a write of this leaf's, a grant, or what one of its writes builds on.
func (r *Replica) mayNeed(ctx context.Context, after []clock.Dot) (bool, error) {
	v, err := r.store.RawView()
	if err != nil {
		return false, err
	}
	defer v.Close()
	hasItsName, own := v.WritersOf(r.cfg.Store.Name), r.store.OwnChanges()
	if slices.ContainsFunc(after, func(d clock.Dot) bool { return hasItsName(d.Writer) }) { // as a lane's has
		return true, nil
	}
	isStray := func(d clock.Dot) bool {
		return slices.ContainsFunc(after, func(last clock.Dot) bool { return last.Writer == d.Writer && last.Seq < d.Seq })
	}
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil {
			return false, err
		} else if !slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return isStray(e.Dot()) }) {
			continue
		}
		buildsOnIt := func(e crdt.Entry) bool {
			return (own.Covers(e.Dot()) || hasItsName(e.Writer)) && (e.Guarded || isStray(e.Incarnation))
		}
		if strings.HasPrefix(doc.Key, zone.GrantPrefix) || strings.HasPrefix(doc.Key, zone.RecordPrefix) || slices.ContainsFunc(doc.Entries, buildsOnIt) {
			return true, nil
		}
	}
	return false, nil
}

// handingBack also hands in other depots' changes that the swarm has lost. The leaf would otherwise show them for ever, and alone.
type handingBack struct{ handing }

// Own implements [handin.Source].
func (r handingBack) Own() []clock.Dot {
	own := r.handing.Own()
	if len(own) > 0 && r.leaf.knowsBans() && len(r.leaf.barredSources()) == 0 {
		for _, d := range r.leaf.strays() {
			own = append(own, clock.Dot{Writer: d.Writer, Seq: r.store.Seq(d.Writer)})
		}
	}
	return own
}
