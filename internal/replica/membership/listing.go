package membership

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// Listing is what the roster says of this depot.
func (m *Members) Listing() roster.Member { return m.list.Find(m.cfg.Self.Name) }

// Vouched reports whether an operator has declared this node's present disk genuine.
func (m *Members) Vouched() bool { return m.Listing().Vouched == roster.Writer(m.cfg.Self.Writer) }

// correctListing writes this node's listing, if the roster has it wrong.
func (m *Members) correctListing(current bool) {
	have := m.Listing()
	want := roster.Member{
		Name:    m.cfg.Self.Name,
		Addr:    m.mesh.Addr(),
		Writer:  roster.Writer(m.cfg.Self.Writer),
		Votes:   !m.cfg.NoVote,
		Joining: !m.catchup.Stage().CaughtUp(),
		Format:  m.cfg.NewestFormat,
		Hub:     have.Hub || m.mesh.Reachable(),
		Follows: m.following,
	}
	m.restored = m.restored || want.Joining
	if want.Restored = (m.restored || have.Restored) && m.compact.Uncounted(); !want.Restored && current {
		m.restored = false
	}
	if m.cfg.Machine != nil {
		want.Machine = m.cfg.Machine()
	}
	var key string
	var patch []byte
	switch {
	case have.Removed:
		return
	case m.removed:
		key, patch = roster.Removal(want.Name) // so that a restart does not forget it
	case m.cfg.IsLeaf:
		return
	case have.Says(want) && have.Restored && !want.Restored:
		key, patch = roster.Recovery(want.Name)
	case have.Says(want) && m.catchup.Stage() != catchup.Enlisting:
		return
	case len(m.mesh.Neighbours()) == 0 && !m.mesh.InMajority():
		// Nobody would hear. A node that restarts over and over while it is cut off
		// would add a writer to every clock each time, and a layer to its listing.
		return
	case want.Says(m.announcedAs) && m.host.Now().Before(m.quietUntil):
		return
	default:
		key, patch = want.Introduction()
	}
	var change clock.Dot
	m.announce.Start("put this node on the roster", func(context.Context) error {
		receipt, err := m.store.WriteSystem(key, patch)
		change = receipt.Change
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		m.announcement = change
		m.announcedAs = want
		m.quietUntil = m.host.Now().Add(AnnounceEvery)
	})
}

// Announced reports whether this writer's listing, for its present stage of joining,
// has reached another node.
func (m *Members) Announced() bool {
	dot := m.announcement
	current := dot.Seq > 0 && m.announcedAs.Joining != m.catchup.Stage().CaughtUp()
	return current && (m.manifest.Cut.Covers(dot) || m.relay.Acked(dot))
}
