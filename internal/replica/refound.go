package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// When most voters are gone for good, no epoch can follow. The way out is a new
// swarm whose first epoch descends from the old one's last. Its genesis differs,
// so the two never exchange a frame, and each keeps its single chain even if the
// old majority returns after all. A survivor crosses over only when its operator
// gives it the new swarm's ticket. It then rejoins as after any absence, and its
// overlay comes with it.

// Ticket names a refounded swarm, briefly enough to be read out on the
// telephone. It is no secret. The zero Ticket names none.
type Ticket struct {
	First uint64 // the number of the swarm's first epoch
	Nonce uint64
	// Skipped counts the numbers before First that earlier refoundings took, and at which nothing was folded.
	Skipped uint64
}

const ticketFormat = "%d-%016x-%d"

// From is the last epoch that the new swarm's founder had folded.
func (t Ticket) From() uint64 { return t.First - 1 - t.Skipped }

// MarshalText implements [encoding.TextMarshaler].
func (t Ticket) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

func (t Ticket) String() string {
	if t.First == 0 {
		return ""
	}
	return strings.TrimSuffix(fmt.Sprintf(ticketFormat, t.First, t.Nonce, t.Skipped), "-0")
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *Ticket) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"-0", ticketFormat, &t.First, &t.Nonce, &t.Skipped); err != nil || t.Skipped >= t.First || t.String() != string(text) {
		return errors.New("want what `tideline refound` printed, such as 8-5f0c2e9d41b7a366")
	}
	return nil
}

func (t Ticket) genesis() epoch.Hash { return sha256.Sum256([]byte("refounded " + t.String())) }

// leadsFrom reports whether a node on that manifest has yet to cross over.
func (t Ticket) leadsFrom(m *snapshot.Manifest) bool {
	return t.First > 0 && (m == nil || m.Genesis != t.genesis())
}

// admits refuses a node that has folded more than the new swarm began with: what
// is folded can no longer be replayed, so crossing over would lose it.
func (t Ticket) admits(m *snapshot.Manifest, isLeaf bool) error {
	switch {
	case m == nil || !t.leadsFrom(m) || m.Number < t.First && lastFolded(m) <= t.From():
		return nil
	case ticketOf(m) != Ticket{}: // its number says nothing of what it has folded
		return fmt.Errorf("cannot follow %s: this depot is on epoch %d, the first of another refounded swarm. If that was refounded from a later epoch than %[1]s was, "+
			"have the others follow %[3]s. If not, run `tideline refound --beyond %[2]d` at the founder of %[1]s, and give everyone the new ticket", t, m.Number, ticketOf(m))
	case isLeaf:
		return fmt.Errorf("cannot follow %s: this leaf is on epoch %d, and that swarm was refounded from epoch %d. %s", t, m.Number, t.From(), leaf.ForkCure)
	}
	return fmt.Errorf("cannot follow %s: this depot is on epoch %d, and that swarm was refounded from epoch %d. "+
		"Run `tideline refound` here instead, and have the others follow this depot", t, m.Number, t.From())
}

// ticketOf is zero unless an epoch is the first of a refounded swarm.
func ticketOf(m *snapshot.Manifest) Ticket {
	for skipped := uint64(0); len(m.Voters) == 1 && skipped < m.Number; skipped++ {
		if t := (Ticket{First: m.Number, Nonce: uint64(m.Voters[0].Writer), Skipped: skipped}); t.genesis() == m.Genesis {
			return t
		}
	}
	return Ticket{}
}

// lastFolded is an epoch's number, less those that refoundings have added since the last fold.
func lastFolded(m *snapshot.Manifest) uint64 {
	if t := ticketOf(m); t.First > 0 {
		return t.From()
	}
	return m.Number
}

// ticketAlarm is for a ticket that was misheard, or was left in the settings from an earlier swarm.
func (r *Replica) ticketAlarm() api.Alarm {
	if !r.cfg.Follow.leadsFrom(r.manifest) || r.newest() != r.epoch || r.host.Now().Sub(r.startedAt) <= catchup.AlarmAfter {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmTicketUnmatched, "this node has been told to follow the ticket %s, and has met no depot of that swarm, so it is stale and makes no epoch. "+
		"Check the ticket, and its links. If the swarm has been made afresh since, take follow out of its settings, and restart it", r.cfg.Follow)
}

// maxRefoundings bounds the numbers that one refounding may pass over.
const maxRefoundings = 16

// Refound makes a stopped node the founder of a new swarm, with all that it holds.
// If the node has just founded one, it finishes that and returns the same ticket, so that an epoch's number goes on
// saying how much has been folded. A folder that may be an old copy always founds another, since the swarm that it
// shows may have gone on. The new swarm's first epoch is later than beyond.
func Refound(ctx context.Context, cfg store.Config, origin catchup.Origin, beyond uint64) (_ Ticket, err error) {
	cfg.Applied = func([]crdt.Span) {}
	s, err := store.Open(ctx, cfg)
	if err != nil {
		return Ticket{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	last, m := s.Epoch()
	if m == nil {
		return Ticket{}, store.ErrEmpty
	}
	if beyond > last.Number+maxRefoundings {
		return Ticket{}, fmt.Errorf("this depot is on epoch %d, so one on epoch %d has folded more: refound there", last.Number, beyond)
	}
	ticket := ticketOf(m)
	if origin != catchup.Original || ticket.First > 0 && m.Voters[0].Name != cfg.Name {
		ticket = Ticket{}
	}
	for number := last.Number + 1; ticket.First <= beyond; number++ {
		ticket = Ticket{First: number, Nonce: uint64(cfg.Writer), Skipped: number - 1 - lastFolded(m)} // a writer is random
		if _, err := s.Refound(ctx, ticket.genesis()); err != nil {
			return Ticket{}, err
		}
	}
	// The founder is level with its own swarm, whatever its disk has been through.
	if err := errors.Join(s.SetWaived(false), endJoin(s)); err != nil {
		return Ticket{}, err
	}
	// This keeps the next epoch from giving the dead their votes back. The living ask for theirs again by themselves.
	_, err = s.WriteSystem(roster.Refounding(cfg.Name, ticket.First))
	return ticket, err
}

func endJoin(s *store.Store) error {
	if _, behind := s.Behind(); !errors.Is(behind, store.ErrJoining) {
		return nil
	}
	return s.Resume()
}
