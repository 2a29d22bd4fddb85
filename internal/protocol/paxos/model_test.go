package paxos

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// The model explores every history of a small swarm of real Nodes.
//
// The network is the set of all gossip ever sent: any of it may reach anyone, at
// any time, any number of times, or never. A node's memory is only some of that
// set merged, so the model keeps none. For each step it starts a Node from a
// disk, lets it hear what the step chooses, and adds what it says to the set.
// A crash between saving and sending is gossip that never arrives. Promises and
// accepts are kept apart, as they may travel, and promises are dropped once
// their ballot has a proposal.
//
// Every ballot drafts a different value and names a different hash, which is
// the worst that rival proposers and faulty folds can do. So a term that could decide
// both on a successor and on another term shows as a fork too.
type model struct {
	voters  [][]int // the machines that vote, in each epoch
	ballots []int   // how many may be opened, in each epoch
	// terms makes each decision begin a term, where otherwise it begins an epoch.
	terms     bool
	absent    int // further voters, which never answer
	rollbacks int // restarts that return a disk to any earlier state
	// amnesiacs is how many machines may lose their disks, any number of times. It is for one run only.
	amnesiacs int
	// disowners is how many machines may give up what they have accepted, at any time and with no restart. It too is for one run only.
	disowners int
	// marks has a letter for each seat in each run, those of the absent last: s if it is suspended, v if it is vacant.
	marks []string
	// mixed has the first ballot led and counted by a node of protocol 9, which knows of no marks.
	mixed bool
	// overruled is a planted bug: suspended voters are of protocol 9 too, and are vouched for until they restart.
	overruled bool
	forgetful bool // planted bug: machine 0 speaks without saving

	said    table[saying]
	records table[Record]
	// Most steps recur in many states, so each is put to a Node only once.
	replies   map[stimulus]reply
	decisions map[set]Proposal
	proposals map[proposing][]int
}

// stimulus is all that a voter's step depends on, and reply is what comes of it.
type stimulus struct {
	run           run
	start, prompt int
	named         bool
	disk          uint16
	disowns       bool
}

type reply struct {
	due             bool
	disk            uint16
	promise, accept int // in model.said; accept is -1 if there is none
}

// proposing is all that an owner's step depends on.
type proposing struct {
	promises set
	start    [maxMachines]uint8
}

const maxMachines, maxBallots = 5, 3

// world is one state of the search.
type world struct {
	said      set
	disk      [maxMachines]uint16 // in model.records
	backups   [maxMachines]string // likewise, a rune each; kept only while a rollback is left
	start     [maxMachines]uint8
	rollbacks uint8
	// disowned marks machines that have. One is then unsure, so to disown again costs it nothing, and it does so before each vote.
	disowned [maxMachines]bool
}

// run names one run of Paxos.
type run struct {
	parent epoch.ID
	term   uint64
}

func runOf(e Config) run { return run{e.Parent, e.Term.Number} }

// index is the run's place in the model's lists.
func (r run) index() int { return int(r.parent.Number-1) + int(r.term) }

type saying struct {
	run    run
	gossip Gossip
}

func (s *saying) proposal() bool { return !s.promise() && !s.accept() }
func (s *saying) accept() bool   { return s.gossip.Accepts != VoteSet{} }
func (s *saying) promise() bool  { return s.gossip.Promises != VoteSet{} }

type outcome struct {
	states  int
	fork    bool // two successors of one epoch
	commits int  // the longest chain of epochs committed
}

func (m *model) explore() (out outcome) {
	m.records.id(Record{})
	m.replies, m.decisions, m.proposals = map[stimulus]reply{}, map[set]Proposal{}, map[proposing][]int{}
	start := world{rollbacks: uint8(m.rollbacks)}
	seen := map[world]struct{}{start: {}}
	for frontier := []world{start}; len(frontier) > 0 && !out.fork; {
		var next []world
		for _, w := range frontier {
			epochs, commits, fork := m.history(w)
			out.fork, out.commits = out.fork || fork, max(out.commits, commits)
			visit := func(after world) {
				if _, old := seen[after]; !old {
					seen[after], next = struct{}{}, append(next, after)
				}
			}
			for _, e := range epochs {
				m.propose(w, e, visit)
				m.vote(w, e, visit)
			}
		}
		frontier = next
	}
	out.states = len(seen)
	return out
}

// history returns the epochs in which there is voting, how many votes have been
// decided, and whether any two learners could disagree.
func (m *model) history(w world) (epochs []Config, commits int, fork bool) {
	parent, starts := epoch.ID{Number: 1}, [maxMachines]uint8{}
	for i, machines := range m.voters {
		e := Config{Parent: parent}
		for _, x := range machines {
			e.Voters = append(e.Voters, epoch.Voter{Name: nameOf(x), Writer: writerOf(x, starts[x])})
		}
		for x := range m.absent {
			e.Voters = append(e.Voters, epoch.Voter{Name: fmt.Sprint("z", x)})
		}
		if m.marks != nil {
			for seat, letter := range m.marks[i] {
				e.Voters[seat].Writer = cmp.Or(map[rune]clock.WriterID{'s': Suspended, 'v': Vacant}[letter], e.Voters[seat].Writer)
			}
		}
		if m.terms && i > 0 {
			seats := Value{Voters: e.Voters}
			e = epochs[i-1]
			e.Term = e.Term.Next(seats)
		}
		epochs = append(epochs, e)
		var chosen Proposal
		for round := range uint64(m.ballots[i]) {
			if p := m.learn(m.asCounted(e, round+1), m.filter(w, e, round+1, (*saying).accept)); p != (Proposal{}) {
				if chosen != (Proposal{}) && chosen.Hash != p.Hash {
					return epochs, commits, true
				}
				chosen = p
			}
		}
		if chosen == (Proposal{}) {
			break
		}
		commits++
		parent, starts = epoch.ID{Number: parent.Number + 1, Hash: chosen.Hash}, [maxMachines]uint8(chosen.Value[1:])
	}
	return epochs, commits, false
}

// asCounted is a run as the owner of one of its ballots sees it.
func (m *model) asCounted(e Config, round uint64) Config {
	if m.mixed && round == 1 {
		return unmarked(e)
	}
	return e
}

// unmarked gives each marked seat to its machine's first writer.
func unmarked(e Config) Config {
	voters := slices.Clone(e.Voters)
	for seat, v := range voters {
		if voters[seat].Writer = e.Term.Writer(v); voters[seat].Writer >= Vacant {
			voters[seat].Writer = writerOf(seat, 0)
		}
	}
	e.Voters, e.Term.Seats = voters, nil
	return e
}

func (m *model) learn(e Config, accepts set) Proposal {
	decided, known := m.decisions[accepts]
	if !known {
		learner := New(e, Record{})
		for i := range accepts.all {
			learner.Hear(m.said.items[i].gossip)
		}
		decided, _ = learner.Decided()
		m.decisions[accepts] = decided
	}
	return decided
}

// propose lets each ballot's owner hear any subset of the promises to it.
func (m *model) propose(w world, e Config, visit func(world)) {
	for round := range uint64(m.ballots[runOf(e).index()]) {
		step := proposing{promises: m.filter(w, e, round+1, (*saying).promise)}
		if runOf(e).index()+1 < len(m.voters) {
			step.start = w.start // the next epoch names the writers of the moment
		}
		proposals, known := m.proposals[step]
		if !known {
			proposals = m.possibleProposals(m.asCounted(e, round+1), round+1, step)
			m.proposals[step] = proposals
		}
		for _, p := range proposals {
			after := w
			after.said = w.said.without(step.promises).with(p)
			visit(after)
		}
	}
}

func (m *model) possibleProposals(e Config, round uint64, step proposing) (proposals []int) {
	e.Writer = proposer
	promises := slices.Collect(step.promises.all)
	value := ValueID{byte(round)}
	copy(value[1:], step.start[:])
	for subset := range 1 << len(promises) {
		n := New(e, Record{})
		n.Open(round)
		for i, p := range promises {
			if subset>>i&1 == 1 {
				n.Hear(m.said.items[p].gossip)
			}
		}
		n.Draft(func() ValueID { return value })
		if n.Name(epoch.Hash{byte(round)}); n.Gossip().Named() {
			proposals = append(proposals, m.said.id(saying{runOf(e), Gossip{Ballot: n.Gossip().Ballot, Proposal: n.Gossip().Proposal}}))
		}
	}
	slices.Sort(proposals)
	return slices.Compact(proposals)
}

// vote lets each voter hear of any ballot or any proposal. It may do so in any
// committed epoch, as an old disk can put it back in one.
func (m *model) vote(w world, e Config, visit func(world)) {
	var prompts set
	var proposed [maxBallots + 1]bool
	for round := uint64(1); round <= uint64(m.ballots[runOf(e).index()]); round++ {
		prompts = prompts.with(m.said.id(saying{runOf(e), Gossip{Ballot: Ballot{round, proposer}}}))
		for p := range m.filter(w, e, round, (*saying).proposal).all {
			prompts, proposed[round] = prompts.with(p), true
		}
	}
	if m.overruled {
		e = unmarked(e)
	}
	for seat, x := range m.voters[runOf(e).index()] {
		named := e.Term.Writer(e.Voters[seat])
		for _, before := range m.restarts(w, x, named == writerOf(x, w.start[x])) {
			e.Name, e.Writer = nameOf(x), writerOf(x, before.start[x])
			for prompt := range prompts.all {
				r := m.ask(e, stimulus{runOf(e), int(e.Writer), prompt, named == e.Writer, before.disk[x], before.disowned[x]})
				if r.due {
					visit(m.cast(before, x, r, proposed[m.records.items[r.disk].Promised.Round]))
				}
			}
		}
	}
}

func (m *model) ask(e Config, s stimulus) reply {
	r, known := m.replies[s]
	if known {
		return r
	}
	n := New(e, m.records.items[s.disk])
	if s.disowns {
		n.Disown()
	}
	n.Hear(m.said.items[s.prompt].gossip)
	if record, due := n.Vote(func(Proposal) bool { return true }); due {
		n.Saved(record)
		gossip := n.Gossip()
		r = reply{due: true, disk: uint16(m.records.id(record)), accept: -1}
		r.promise = m.said.id(saying{runOf(e), Gossip{Ballot: gossip.Ballot, Promises: gossip.Promises, Prior: gossip.Prior}})
		if gossip.Accepts != (VoteSet{}) {
			r.accept = m.said.id(saying{runOf(e), Gossip{Ballot: gossip.Proposal.Ballot, Proposal: gossip.Proposal, Accepts: gossip.Accepts}})
		}
	}
	m.replies[s] = r
	return r
}

func (m *model) cast(w world, x int, r reply, proposed bool) world {
	if !proposed {
		w.said = w.said.with(r.promise)
	}
	if r.accept >= 0 {
		w.said = w.said.with(r.accept)
	}
	if x < m.amnesiacs && w.start[x] > 0 {
		w.disk[x] = 0 // it is unsure already, so to lose its disk again costs it nothing
		return w
	}
	if w.disk[x] != r.disk && (!m.forgetful || x != 0) {
		// In one epoch all machines are alike, so only the first few need roll back.
		if w.rollbacks > 0 && (x < m.rollbacks || len(m.voters) > 1) {
			w.backups[x] += string(rune(w.disk[x]))
		}
		w.disk[x] = r.disk
	}
	return w
}

// restarts lists what may befall a machine just before it votes, which is the
// first that anyone could notice: nothing, disowning, a restart, or a rollback. A plain
// restart matters only if this epoch names the present writer. A rollback always
// starts a new writer, which the next epoch may have been counting on.
func (m *model) restarts(w world, x int, named bool) []world {
	all := []world{w}
	if x < m.disowners && !w.disowned[x] && m.records.items[w.disk[x]].Accepted != (Proposal{}) {
		all = append(all, w)
		all[1].disowned[x] = true
	}
	after := w
	if x < m.amnesiacs {
		after.disk[x] = 0
	}
	if after.start[x]++; named {
		all = append(all, after)
	}
	if after.rollbacks--; after.rollbacks == 0 {
		after.backups = [maxMachines]string{}
	}
	for _, backup := range w.backups[x] {
		after.disk[x] = uint16(backup)
		all = append(all, after)
	}
	return all
}

// filter returns what has been said of one kind in one ballot.
func (m *model) filter(w world, e Config, round uint64, kind func(*saying) bool) (found set) {
	for i := range w.said.all {
		if s := &m.said.items[i]; s.gossip.Ballot.Round == round && kind(s) && s.run == runOf(e) {
			found = found.with(i)
		}
	}
	return found
}

const proposer clock.WriterID = 1 << 32

func nameOf(machine int) string { return "abcde"[machine : machine+1] }

func writerOf(machine int, start uint8) clock.WriterID {
	return clock.WriterID(1 + machine<<8 + int(start))
}

func (m *model) String() string {
	return fmt.Sprintf("voters %v ballots %v terms %v absent %d rollbacks %d amnesiacs %d disowners %d forgetful %v marks %v mixed %v overruled %v",
		m.voters, m.ballots, m.terms, m.absent, m.rollbacks, m.amnesiacs, m.disowners, m.forgetful, m.marks, m.mixed, m.overruled)
}
