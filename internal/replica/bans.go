package replica

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/front"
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

// tendSources clears the earlier upstreams, once the present one has all that they sent. If it lacks some, and one of
// them is barred, nothing says which changes were that one's. So the leaf drops all but its own, and fetches them again.
// But see [Replica.needOf].
func (l *leafing) tendSources() {
	r, up := l.r, l.Upstream()
	if up == nil || r.holder != nil {
		return
	}
	barred, strays := l.barredSources(), l.strays()
	switch c := &r.chores; {
	case up.HasAll:
		l.listingAfter = epoch.ID{}
		r.heard.ForgetSources(slices.DeleteFunc(r.heard.Sources(), func(s host.Peer) bool { return s == sourceOf(up) }))
	case len(strays) == 0:
	case len(barred) > 0 && l.listingAfter == r.epoch:
		l.askForEpoch()
	case len(barred) > 0 && c.superblock.ready(r) && !c.dropping:
		l.judgeStrays(barred, strays)
	}
}

func (l *leafing) judgeStrays(barred []host.Peer, strays []clock.Dot) {
	r := l.r
	// A depot that was only removed has probably lost its disk.
	isRevoked := func(s host.Peer) bool { return r.heard.Bans().Has(leaf.Revocation(s.Serial)) }
	stolen := slices.ContainsFunc(barred, isRevoked)
	var needed need
	r.chores.superblock.start(r, "look for writes that rest on a barred upstream's", func(ctx context.Context) (err error) {
		needed, err = r.needOf(ctx, strays, stolen)
		return err
	}, func(err error) {
		if err != nil {
			return
		} else if needed == needsAnEpoch && l.listingAfter == (epoch.ID{}) { // one is enough, or a busy client would put the drop off for ever
			l.listingAfter = r.epoch
			return
		}
		l.listingAfter = epoch.ID{}
		r.log.Warn("an upstream that has been shut out may have sent this leaf changes that the swarm lacks", "peer", barred[0].Name, "after", strays, "dropped", needed != needsThem)
		if needed == needsThem {
			r.heard.ForgetSources(barred)
			return
		}
		l.doubt()
		r.dropOverlay("drop other nodes' changes", r.store.Repairs.DropOthers, func() { r.heard.ForgetSources(barred) })
	})
}

// askForEpochEvery spaces a leaf's requests, since the whole swarm folds for each.
const askForEpochEvery = time.Minute

// askForEpoch has the upstream list the leaf's writes that wait. It asks for none while it has yet to fetch the last.
func (l *leafing) askForEpoch() {
	r, up := l.r, l.Upstream()
	if now := r.host.Now(); up != nil && up.Epoch == r.epoch && now.Sub(l.askedForEpochAt) > askForEpochEvery {
		l.askedForEpochAt = now
		r.ask.Call(up.Name, []byte{askEpoch}, askForEpochEvery, func(ask.Outcome) {})
	}
}

// need is what a leaf's writes need of some changes that it would drop. Zero is nothing.
type need uint8

const (
	// needsAnEpoch says that some build on those changes. They can be listed, but only by an epoch.
	needsAnEpoch need = iota + 1
	// needsThem has the leaf hand them all back.
	needsThem
)

// needOf judges the changes that follow some dots. The leaf needs any that it has acknowledged itself, and the past of a zone in which it has made grants.
// Unless their depot may have been stolen, it also keeps any other grant, and any change to a document that it has written.
func (r *Replica) needOf(ctx context.Context, after []clock.Dot, stolen bool) (found need, err error) {
	v, err := r.store.RawView()
	if err != nil {
		return found, err
	}
	defer v.Close()
	hasItsName, own := v.WritersOf(r.cfg.Store.Name), r.store.OwnChanges()
	isStray := func(d clock.Dot) bool {
		return slices.ContainsFunc(after, func(last clock.Dot) bool { return last.Writer == d.Writer && last.Seq < d.Seq })
	}
	isALanes := func(d clock.Dot) bool { return hasItsName(d.Writer) }
	if slices.ContainsFunc(after, isALanes) || slices.ContainsFunc(r.heard.Grants(), isStray) {
		return needsThem, nil
	}
	isOwn := func(e crdt.Entry) bool { return own.Covers(e.Dot()) || hasItsName(e.Writer) }
	buildsOnIt := func(e crdt.Entry) bool { return isOwn(e) && (!stolen || e.Guarded || isStray(e.Incarnation)) }
	var inZones, isAHome bool
	times := newStrayTimes(after)
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil {
			return found, err
		}
		hasStrays := slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return isStray(e.Dot()) })
		if hasStrays && v.Format().Before(epoch.Format11) {
			times.note(doc.Entries, isOwn, isStray)
		}
		if strings.HasPrefix(doc.Key, zone.GrantPrefix) || strings.HasPrefix(doc.Key, zone.RecordPrefix) {
			inZones, isAHome = inZones || hasStrays, isAHome || slices.ContainsFunc(doc.Entries, isOwn)
		} else if hasStrays && (mayHaveLeftOut(doc.Entries, isOwn, isStray) || hasPutOverAStray(doc.Entries, isOwn, isStray)) {
			return needsThem, nil
		} else if hasStrays && slices.ContainsFunc(doc.Entries, buildsOnIt) {
			found = needsAnEpoch
		}
	}
	if times.mayPrecedeAPut() || inZones && isAHome || !stolen && (inZones || found == needsAnEpoch) {
		return needsThem, nil
	}
	return found, nil
}

// KeepGrant makes a grant that this node shows outlast a restart, and at a leaf its home's revocation. It is safe for concurrent use.
func (r *Replica) KeepGrant(change string) error {
	if !r.cfg.isLeaf() {
		return r.store.Sync()
	}
	dots, _ := front.ParseChange(change) // a grant that changed nothing may name none
	_, manifest := r.store.Epoch()
	r.heard.NoteGrants(dots, manifest.Cut)
	return errors.Join(r.store.Sync(), r.heard.Save())
}

// handingBack also hands in other depots' changes that the swarm has lost. The leaf would otherwise show them for ever, and alone.
type handingBack struct{ handing }

// Own implements [handin.Source].
func (r handingBack) Own() []clock.Dot {
	own := r.handing.Own()
	if len(own) > 0 && r.leaf.Upstream() != nil && len(r.leaf.barredSources()) == 0 {
		for _, d := range r.leaf.strays() {
			own = append(own, clock.Dot{Writer: d.Writer, Seq: r.store.Seq(d.Writer)})
		}
	}
	return own
}
