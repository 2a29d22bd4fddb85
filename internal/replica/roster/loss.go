package roster

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Loss is what the swarm knows of damage that took acknowledged writes from one of a
// member's writers. Each field has one kind of author, so they seldom conflict.
type Loss struct {
	// Report is written by the damaged node.
	Report *Report `json:"report,omitempty"`
	// Answers is written by the other members, each under its own name.
	Answers map[string]Answer `json:"answers,omitempty"`
	// Filled has the end and the start of each hole that has been filled. Any node that holds the marks may write it.
	Filled map[clock.Seq]clock.Seq `json:"filled,omitempty"`
	// Cleared is the last round whose alarm an operator has cleared.
	Cleared Round `json:"cleared,omitempty"`
}

// Round names one report of a loss. It is a random number, written like a writer's.
type Round = Writer

// Report counts what the damaged node lacks, as [api.Loss] does.
type Report struct {
	Round     Round  `json:"round"`
	Found     int64  `json:"found"` // Unix milliseconds
	Lost      uint64 `json:"lost"`
	MaybeMore bool   `json:"maybe_more"`
	Stranded  uint64 `json:"stranded"`
}

// Harmless reports that peers turned out to have everything, and that it is all back.
func (r Report) Harmless() bool { return r.Lost == 0 && r.Stranded == 0 && !r.MaybeMore }

// Answer says how much of the writer a member held after it had seen a round's report.
type Answer struct {
	Round Round     `json:"round"`
	Held  clock.Seq `json:"held"`
}

// LossPatch is the write that records the non-empty fields of one of a member's losses.
func LossPatch(member string, writer Writer, loss Loss) (key string, doc []byte) {
	return patch(member, map[string]any{"losses": map[Writer]Loss{writer: loss}})
}

// Reported is one loss, with the member and the writer that suffered it.
type Reported struct {
	Member string
	Writer Writer
	Loss
}

// Losses lists every loss that has been reported, in order of member and writer.
func (r Roster) Losses() (all []Reported) {
	for _, m := range r {
		if len(m.Losses) == 0 {
			continue
		}
		for _, writer := range slices.Sorted(maps.Keys(m.Losses)) {
			if loss := m.Losses[writer]; loss.Report != nil {
				all = append(all, Reported{m.Name, writer, loss})
			}
		}
	}
	return all
}

// Alarming reports that the loss is real, and that no operator has cleared it.
// Clearing takes effect only once no sound writes wait behind it.
func (l Reported) Alarming() bool {
	return l.Report.Stranded > 0 || !l.Report.Harmless() && l.Cleared != l.Report.Round
}

// ID is the operator's name for the loss.
func (l Reported) ID() string { return clock.WriterID(l.Report.Round).String() }

// Unanswered lists the other members that have yet to say how much of the writer they hold.
func (r Roster) Unanswered(l Reported) (names []string) {
	for _, m := range r {
		if m.Name != l.Member && m.Belongs() && l.Answers[m.Name].Round != l.Report.Round {
			names = append(names, m.Name)
		}
	}
	return names
}

// NobodyHoldsMore reports that every other member has answered, and none with more than held.
func (r Roster) NobodyHoldsMore(l Reported, held clock.Seq) bool {
	holdsMore := func(m Member) bool { return m.Name != l.Member && m.Belongs() && l.Answers[m.Name].Held > held }
	return len(r.Unanswered(l)) == 0 && !slices.ContainsFunc(r, holdsMore)
}

// Describe is how operators see a loss.
func (r Roster) Describe(l Reported) api.Loss {
	out := api.Loss{
		ID: l.ID(), Node: l.Member, Found: time.UnixMilli(l.Report.Found).UTC(),
		Lost: l.Report.Lost, MaybeMore: l.Report.MaybeMore, Stranded: l.Report.Stranded,
	}
	if out.Stranded > 0 {
		out.WaitingFor = r.Unanswered(l)
	}
	return out
}
