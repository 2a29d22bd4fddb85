package paxos

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// TestModel searches exhaustively. TIDELINE_LONG=1 adds the large sizes, which
// take minutes and several GB; -v prints the number of states.
func TestModel(t *testing.T) {
	three := [][]int{{0, 1, 2}}
	for _, c := range []struct {
		model
		fork, long bool
	}{
		{model: model{voters: [][]int{{0}}, ballots: []int{3}}},
		{model: model{voters: [][]int{{0, 1}}, ballots: []int{2}, rollbacks: 1}},
		{model: model{voters: three, ballots: []int{2}}},
		{model: model{voters: three, ballots: []int{2}, rollbacks: 1}},
		{model: model{voters: [][]int{{0}, {0, 1}}, ballots: []int{2, 2}}},
		{model: model{voters: [][]int{{0, 1}, {1, 2}}, ballots: []int{1, 2}, rollbacks: 1}},

		// Voters restart, forget and recover.
		{model: model{voters: [][]int{{0, 1}, {0, 1}}, terms: true, ballots: []int{1, 2}, rollbacks: 1}},
		{model: model{voters: [][]int{{0, 1}, {0, 1}}, terms: true, absent: 1, ballots: []int{2, 1}, rollbacks: 1}},
		{model: model{voters: [][]int{{0, 1, 2}, {0, 1, 2}}, terms: true, ballots: []int{1, 1}, rollbacks: 1}, long: true},
		// While one voter is away, any number of the others may forget. With all in touch, any minority may.
		{model: model{voters: three, absent: 1, ballots: []int{2}, amnesiacs: 3}},
		{model: model{voters: [][]int{{0, 1, 2, 3}}, absent: 1, ballots: []int{2}, amnesiacs: 4}, long: true},
		{model: model{voters: [][]int{{0, 1, 2, 3}}, ballots: []int{2}, amnesiacs: 2}, long: true},
		// The same goes for those that disown an accept.
		{model: model{voters: three, absent: 1, ballots: []int{2}, disowners: 3}},
		{model: model{voters: three, ballots: []int{2}, disowners: 1}},
		{model: model{voters: three, ballots: []int{3}, disowners: 1}, long: true},

		// Seats are suspended or vacant. Their voters may be in touch all the same, and a node that knows of no marks may count the votes.
		{model: model{voters: three, absent: 1, marks: []string{"...s"}, ballots: []int{2}, amnesiacs: 3}},
		{model: model{voters: three, absent: 2, marks: []string{"...ss"}, ballots: []int{2}, amnesiacs: 3, mixed: true}},
		{model: model{voters: three, marks: []string{".ss"}, ballots: []int{2}, rollbacks: 1, mixed: true}},
		{model: model{voters: three, marks: []string{"ss."}, ballots: []int{2}, rollbacks: 1, mixed: true}},
		{model: model{voters: three, marks: []string{"..v"}, ballots: []int{2}, rollbacks: 1, mixed: true}},
		{model: model{voters: [][]int{{0, 1}, {0, 1}}, terms: true, absent: 1, marks: []string{"...", "..v"}, ballots: []int{1, 2}, rollbacks: 1}},
		{model: model{voters: [][]int{{0, 1}, {0, 1}}, terms: true, absent: 1, marks: []string{"s.s", ".ss"}, ballots: []int{2, 2}, rollbacks: 1}},
		{model: model{voters: [][]int{{0, 1, 2, 3}}, absent: 1, marks: []string{"...ss"}, ballots: []int{2}, amnesiacs: 4, mixed: true}, long: true},
		{model: model{voters: [][]int{{0, 1, 2, 3}}, marks: []string{"s..."}, ballots: []int{2}, amnesiacs: 2, mixed: true}, long: true},
		{model: model{voters: [][]int{{0, 1, 2}, {0, 1, 2}}, terms: true, marks: []string{".ss", "ss."}, ballots: []int{1, 2}, rollbacks: 1}, long: true},
		// This is why the seat of a node that knows of no marks gets none.
		{model: model{voters: three, marks: []string{"ss."}, ballots: []int{2}, rollbacks: 1, mixed: true, overruled: true}, fork: true},

		// These fork: a voter that does not save its votes, and a quorum of which every disk is rolled back.
		{model: model{voters: three, ballots: []int{2}, forgetful: true}, fork: true},

		{model: model{voters: three, ballots: []int{2}, rollbacks: 2}, fork: true, long: true},
		{model: model{voters: three, ballots: []int{3}}, long: true},
		{model: model{voters: three, ballots: []int{3}, rollbacks: 1}, long: true},
		{model: model{voters: [][]int{{0, 1, 2, 3}}, ballots: []int{2}, rollbacks: 1}, long: true},
		{model: model{voters: [][]int{{0, 1}, {1, 2}}, ballots: []int{2, 2}, rollbacks: 1}, long: true},
		{model: model{voters: [][]int{{0, 1}, {1, 2, 3}}, ballots: []int{1, 2}, rollbacks: 1}, long: true},
		{model: model{voters: [][]int{{0, 1, 2}, {2, 3}}, ballots: []int{2, 1}, rollbacks: 1}, long: true},
	} {
		t.Run(c.String(), func(t *testing.T) {
			if c.long && os.Getenv("TIDELINE_LONG") == "" {
				t.Skip("set TIDELINE_LONG=1")
			}
			t.Parallel()
			got := c.explore()
			t.Logf("%d states, two successors: %v", got.states, got.fork)
			if got.fork != c.fork || got.commits != len(c.voters) {
				t.Errorf("got %+v", got)
			}
		})
	}
}

// TestQuorumsOverlap covers the sizes that the model cannot reach: a quorum has a sure
// majority, which meets every other quorum in a voter that remembers, or else every voter.
func TestQuorumsOverlap(t *testing.T) {
	for _, voters := range []int{2, 3, 4, 5, 19, 20, 61, 200} {
		rule := Rule{Voters: voters}
		var sure VoteSet
		for sures := 0; sures <= voters; sures++ {
			tally := sure
			for size := sures; size <= voters; size++ {
				if want := 2*sures > voters || size == voters; rule.Met(tally) != want {
					t.Fatalf("%d voters, %d sure of %d: quorum is %v", voters, sures, size, !want)
				}
				tally = tally.Merge(Single(size, false))
			}
			sure = sure.Merge(Single(sures, true))
		}
	}
}

// TestMarkedQuorumsOverlap tries every way in which six voters can be marked, and can vote. A quorum must be most of
// the voters. Any two must share a voter that is sure in both, unless one has every voter that there is.
func TestMarkedQuorumsOverlap(t *testing.T) {
	const size, ways = 6, 3 * 3 * 3 * 3 * 3 * 3
	for marks := range ways {
		voters := make([]epoch.Voter, size)
		for seat, m := 0, marks; seat < size; seat, m = seat+1, m/3 {
			voters[seat].Writer = []clock.WriterID{1, Suspended, Vacant}[m%3]
		}
		rule := NewRule(voters, Term{})
		var remembering []bitmap
		for votes := range ways {
			var all, valid VoteSet
			for seat, v := 0, votes; seat < size; seat, v = seat+1, v/3 {
				if v%3 > 0 {
					all = all.Merge(Single(seat, v%3 == 2))
				}
				if v%3 > 0 && voters[seat].Writer != Vacant {
					valid = valid.Merge(Single(seat, v%3 == 2 && voters[seat].Writer != Suspended))
				}
			}
			switch {
			case rule.Met(all) != rule.Met(valid), (Rule{Voters: size}).Met(valid) && !rule.Met(valid):
				t.Fatalf("%+v miscounts %+v", rule, all)
			case !rule.Met(all):
			case 2*valid.Count() <= size:
				t.Fatalf("%+v takes the minority %+v", rule, all)
			case valid.Count() < size-rule.Vacant() && !slices.Contains(remembering, valid.sure):
				remembering = append(remembering, valid.sure)
			}
		}
		for _, a := range remembering {
			if slices.ContainsFunc(remembering, func(b bitmap) bool { return union(a, "", b) == a }) {
				t.Fatalf("%+v has a quorum that shares no sure voter with %q", rule, a)
			}
		}
	}
}

const someVoters = 11

// someNews could all be heard in one vote: a ballot has one draft and proposal.
func someNews(r *rand.Rand) Gossip {
	proposal := func(round int) (p Proposal) {
		if round > 0 {
			p = Proposal{Ballot{uint64(round), 7}, ValueID{byte(round)}, epoch.Hash{byte(round)}}
		}
		return p
	}
	tally := func() (t VoteSet) {
		for range r.IntN(4) {
			t = t.Merge(Single(r.IntN(someVoters), r.IntN(2) == 0))
		}
		return t
	}
	round := 1 + r.IntN(3)
	n := Gossip{Ballot: proposal(round).Ballot, Promises: tally(), Prior: proposal(r.IntN(round))}
	if n.Proposal = proposal(r.IntN(round + 1)); n.Proposal != (Proposal{}) {
		n.Accepts = tally()
	}
	if n.Named() || r.IntN(2) == 0 {
		n.Draft = proposal(round).Value
	}
	return n
}

// TestGossipLosesNothing holds up what the model assumes: that a node's memory
// is the merge of what it heard, however that was split, ordered or encoded.
func TestGossipLosesNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		a, b, c := someNews(r), someNews(r), someNews(r)
		sum := a.Merge(b)
		if sum != b.Merge(a) || sum.Merge(b) != sum || sum.Merge(c) != a.Merge(b.Merge(c)) {
			t.Fatalf("merging depends on order:\n%+v\n%+v\n%+v", a, b, c)
		}
		part, fresh := b.Beyond(a)
		if a.Merge(part) != sum || fresh != (sum != a) || part.Promises != (VoteSet{}) && part.Prior != b.Prior {
			t.Fatalf("%+v beyond %+v is not %+v", b, a, part)
		}
		reader := wire.NewReader(string(part.Append(nil)))
		if got := ReadGossip(reader, someVoters); got != part || reader.Done() != nil {
			t.Fatalf("%+v was read as %+v, %v", part, got, reader.Err())
		}
	}
}

func TestVoterAcceptsOnlyWhatItHolds(t *testing.T) {
	cfg := Config{Parent: epoch.ID{Number: 1}, Voters: []epoch.Voter{{Name: "a", Writer: 1}}, Name: "a", Writer: 1}
	n := New(cfg, Record{})
	vote := func(holds bool) bool {
		record, due := n.Vote(func(Proposal) bool { return holds })
		if due {
			n.Saved(record)
		}
		return due
	}
	n.Open(1)
	vote(false)
	n.Draft(Value{Advance: clock.Vector{1: 1}}.ID)
	n.Name(epoch.Hash{1})
	n.Name(epoch.Hash{2})
	if vote(false) || !vote(true) || vote(true) {
		t.Error("want one vote, once the snapshot is held")
	}
	if p, _ := n.Decided(); p.Hash != (epoch.Hash{1}) {
		t.Errorf("decided %+v, want the ballot's first hash", p)
	}
}

func TestVoterStaysOutOfAnEpochThatItHasLeft(t *testing.T) {
	cfg := Config{Parent: epoch.ID{Number: 2}, Voters: []epoch.Voter{{Name: "a"}}, Name: "a"}
	for number, want := range map[uint64]bool{1: true, 2: true, 3: false} {
		if got := New(cfg, Record{Parent: epoch.ID{Number: number}}).Voting(); got != want {
			t.Errorf("in epoch 2 with a vote from epoch %d: voting is %v", number, got)
		}
	}
}

func FuzzReadNews(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 5 {
		f.Add(string(someNews(r).Append(nil)))
	}
	f.Fuzz(func(t *testing.T, s string) {
		reader := wire.NewReader(s)
		n := ReadGossip(reader, someVoters)
		if reader.Err() != nil {
			return
		}
		if again := ReadGossip(wire.NewReader(string(n.Append(nil))), someVoters); again != n {
			t.Fatalf("%+v came back as %+v", n, again)
		}
		if n.Promises.Count() > someVoters || n.Accepts.Count() > someVoters {
			t.Fatalf("more votes than voters in %+v", n)
		}
	})
}
