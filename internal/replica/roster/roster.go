// Package roster says who belongs to the swarm.
//
// Each member has a listing, which is one of the swarm's own documents. So the roster is
// made durable, replicated and merged by the same means as everything else. A node writes
// the fields that describe it, and operators write the others, from any node.
//
// The roster is only eventually consistent, so no quorum is ever counted from it. It says
// who should vote, and a proposer copies that list into the next epoch. This is Paxos
// reconfiguration as in Lamport, Malkhi and Zhou, "Reconfiguring a State Machine" (2010):
// each decision names the voters on the one after it.
package roster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const prefix = view.RosterPrefix

// Member is one depot's listing.
type Member struct {
	Name string `json:"-"`

	// The depot writes these itself.
	Addr   string `json:"addr"`
	Writer Writer `json:"writer"` // its latest
	Votes  bool   `json:"votes"`  // it is willing to
	// Joining says that it started on an empty disk, and has yet to catch up. Others may set it too: see [Deferral].
	Joining bool `json:"joining"`
	// Restored says that it is a voter on a copied or new disk, which may have forgotten a vote on the present epoch's successor.
	// Only a [Recovery] takes that back.
	Restored bool `json:"restored,omitempty"`
	// Format is the newest snapshot format that its release can build.
	Format epoch.Format `json:"format"`
	// Hub says that a peer has dialled it at some time. It is never taken back.
	Hub     bool    `json:"hub,omitempty"`
	Machine Machine `json:"machine,omitzero"`
	// Follows is the set of refounded swarms in which it has listed itself, each by the number of its first epoch.
	// Those numbers only rise, so the highest on the roster is the present swarm's.
	Follows map[uint64]bool `json:"follows,omitempty"`
	// Keeper is its wish to keep files. Keeps says that it has kept some, and is never taken back. Package files writes both.
	Keeper bool `json:"keeper,omitempty"`
	Keeps  bool `json:"keeps,omitempty"`
	// dismissed is worked out by [Read].
	dismissed bool

	// Operators write these. None is ever taken back, so a depot's own patch omits them.
	Removed bool `json:"removed,omitempty"`
	// Revoked is the set of serial numbers whose certificates no longer prove this name, or any other.
	Revoked map[string]bool `json:"revoked,omitempty"`
	// TokenCuts go with those two: see [WithTokenCut].
	TokenCuts map[string]string `json:"token_cuts,omitempty"`
	// Vouched is a writer whose disk an operator has declared genuine.
	Vouched Writer `json:"vouched,omitempty"`
	// Removers is the set of writers that have begun to remove the member. Only this is taken back, if a removal is refused.
	Removers map[Writer]bool `json:"removers,omitempty"`
	// Losses tells of writes that damage has taken from the member's writers.
	Losses map[Writer]Loss `json:"losses,omitempty"`
}

// HasJoined is false for a listing that only operators have written, to shut out a credential that has never been used.
func (m Member) HasJoined() bool { return m.Writer != 0 }

// Belongs reports whether the swarm must take account of the depot.
func (m Member) Belongs() bool { return m.HasJoined() && !m.Removed }

// IsLeaving reports that the depot has been removed, or may be about to be.
func (m Member) IsLeaving() bool { return m.Removed || len(m.Removers) > 0 }

// IsDismissed reports that the swarm has been refounded, and that the depot has not followed it.
// It then has no vote, and is given up for dead, whatever listing of it a survivor brings.
func (m Member) IsDismissed() bool { return m.dismissed }

// swarm is the latest of those that it follows, or zero.
func (m Member) swarm() (first uint64) {
	for number := range m.Follows {
		first = max(first, number)
	}
	return first
}

// Machine is what a depot tells operators about its program and its disk.
type Machine struct {
	Release         string `json:"release"`
	DiskBytes       int64  `json:"disk_bytes"`
	DiskUsedPercent int    `json:"disk_used_percent"`
}

// diskStepPercent is how far the use of a disk moves before it is worth a write to every depot.
const diskStepPercent = 5

// resembles reports whether a listing that says m need not be corrected to o.
func (m Machine) resembles(o Machine) bool {
	moved := max(m.DiskUsedPercent-o.DiskUsedPercent, o.DiskUsedPercent-m.DiskUsedPercent)
	return o == Machine{} || m.Release == o.Release && moved < diskStepPercent
}

// Writer is a [clock.WriterID] in JSON.
type Writer clock.WriterID

// MarshalText implements [encoding.TextMarshaler].
func (w Writer) MarshalText() ([]byte, error) { return []byte(clock.WriterID(w).String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (w *Writer) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*w = Writer(n)
	return err
}

// Introduction is the patch by which a depot describes itself.
func (m Member) Introduction() (key string, doc []byte) { return patch(m.Name, m) }

// Says reports whether two listings agree in all that a depot writes about itself.
func (m Member) Says(o Member) bool {
	sameRole := m.Hub == o.Hub && m.Votes == o.Votes && m.Joining == o.Joining && (m.Restored || !o.Restored) && m.swarm() == o.swarm()
	return sameRole && m.Addr == o.Addr && m.Writer == o.Writer && m.Format == o.Format && m.Machine.resembles(o.Machine)
}

// Removal is the patch that shuts a depot out for good.
func Removal(name string) (key string, doc []byte) {
	return patch(name, map[string]any{"removed": true})
}

// Intent is the patch by which a writer begins to remove a depot, or takes that back.
func Intent(name string, remover Writer, stands bool) (key string, doc []byte) {
	var mark any // null takes the field away
	if stands {
		mark = true
	}
	return patch(name, map[string]any{"removers": map[Writer]any{remover: mark}})
}

// Refounding is the patch by which a founder dismisses every other depot, until that lists itself in the new swarm.
func Refounding(founder string, firstEpoch uint64) (key string, doc []byte) {
	return patch(founder, map[string]any{"follows": map[uint64]bool{firstEpoch: true}})
}

// Deferral is the patch that keeps a newcomer from a seat, and from counting toward a majority, until it lists itself again.
func Deferral(name string) (key string, doc []byte) {
	return patch(name, map[string]any{"joining": true})
}

// Recovery is the patch by which a restored voter says that its vote counts again.
func Recovery(name string) (key string, doc []byte) {
	return patch(name, map[string]any{"restored": nil})
}

// Keeping is the patch that sets [Member.Keeper], and [Member.Keeps] if that is true.
func Keeping(name string, keeper, keeps bool) (key string, doc []byte) {
	fields := map[string]bool{"keeper": keeper}
	if keeps {
		fields["keeps"] = true
	}
	return patch(name, fields)
}

// Revocation is the patch that shuts out one certificate, named by its serial number in hex.
func Revocation(name, serial string) (key string, doc []byte) {
	return patch(name, map[string]any{"revoked": map[string]bool{serial: true}})
}

// Vouching is the patch that declares the disk genuine from which a writer started.
func Vouching(name string, w Writer) (key string, doc []byte) {
	return patch(name, map[string]any{"vouched": w})
}

func patch(name string, fields any) (key string, doc []byte) {
	doc, _ = json.Marshal(fields) // none of the fields can fail
	return prefix + name, doc
}

// Roster is the members, in name order.
type Roster []Member

// Read returns the roster that a view holds.
func Read(ctx context.Context, v *view.View) (Roster, error) {
	var r Roster
	for q := (api.Query{Prefix: prefix, Limit: api.MaxPageLimit}); ; {
		page, err := v.ScanSystem(ctx, q)
		if err != nil {
			return nil, fmt.Errorf("read the roster: %w", err)
		}
		for _, doc := range page.Docs {
			m := Member{Name: doc.Key[len(prefix):]}
			if err := json.Unmarshal(doc.Doc, &m); err != nil {
				return nil, fmt.Errorf("read member %s: %w", m.Name, err)
			}
			r = append(r, m)
		}
		if page.Next == nil {
			r.dismiss()
			return r, nil
		}
		q.After = *page.Next
	}
}

func (r Roster) swarm() (first uint64) {
	for _, m := range r {
		first = max(first, m.swarm())
	}
	return first
}

func (r Roster) dismiss() {
	present := r.swarm()
	for i := range r {
		if m := &r[i]; m.HasJoined() && m.swarm() < present {
			m.dismissed, m.Votes = true, false
		}
	}
}

// Following is what a depot that has this roster puts in [Member.Follows].
func (r Roster) Following() map[uint64]bool {
	if first := r.swarm(); first > 0 {
		return map[uint64]bool{first: true}
	}
	return nil
}

// Touches reports whether a span may change the roster, without decoding it.
func Touches(span crdt.Span) bool { return span.MayName(prefix) }

// Find returns the member of that name, or the zero Member.
func (r Roster) Find(name string) Member {
	if i, ok := slices.BinarySearchFunc(r, name, func(m Member, name string) int { return strings.Compare(m.Name, name) }); ok {
		return r[i]
	}
	return Member{}
}

// NextVoters lists whom the next epoch should name as voters, given the present ones.
// It keeps those that are away, since dropping them would shrink the quorum at every
// split. It adds nobody who is still joining: a joining node counts toward no majority,
// so a crowd of them could leave the swarm without the majority that lets them in.
// It adds nobody whose removal has been begun, who might then hold a seat and never vote.
func (r Roster) NextVoters(present []epoch.Voter) []epoch.Voter {
	var voters []epoch.Voter
	for _, m := range r {
		mustWait := (m.Joining || m.IsLeaving()) && epoch.Seat(present, m.Name) < 0
		if m.Votes && !m.Removed && !mustWait {
			voters = append(voters, epoch.Voter{Name: m.Name, Writer: clock.WriterID(m.Writer)})
		}
	}
	return voters
}

// CommonFormat is the newest snapshot format, up to limit, that every member can build.
// A depot that is away counts with the release that it last ran, so it holds the swarm to
// a format that it can fetch when it returns.
func (r Roster) CommonFormat(limit epoch.Format) epoch.Format {
	for _, m := range r {
		if m.Belongs() {
			limit = min(limit, m.Format)
		}
	}
	return limit
}

// Lacking lists the members that cannot build a format.
func (r Roster) Lacking(format epoch.Format) (names []string) {
	for _, m := range r {
		if m.Belongs() && m.Format < format {
			names = append(names, m.Name)
		}
	}
	return names
}

// Leaving lists the members that have been removed, or may be about to be.
func (r Roster) Leaving() (names []string) {
	for _, m := range r {
		if m.IsLeaving() {
			names = append(names, m.Name)
		}
	}
	return names
}

// RevokedSerials lists the certificates that have been revoked under any name, in order.
func (r Roster) RevokedSerials() (serials []string) {
	for _, m := range r {
		serials = slices.AppendSeq(serials, maps.Keys(m.Revoked))
	}
	slices.Sort(serials)
	return slices.Compact(serials)
}
