package compact

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// rollout is what one requested compaction cost.
type rollout struct {
	commit, spread    time.Duration // until the last swap; from the first
	bytes, valueBytes int           // sent by the average depot
	folds, proposers  int
}

func measureRollout(t testing.TB, seed uint64, size int, path simnet.Path, leastFold, mostFold time.Duration) (r rollout) {
	s := newSwarm(t, seed, size, path, 0)
	s.slowFolds(leastFold, mostFold)
	s.Run(5 * time.Second)
	values := 0
	s.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame {
		if f.Topic == host.TopicCompact && f.Body[1]&flagValue != 0 {
			values, r.valueBytes = values+1, r.valueBytes+len(f.Body)
		}
		return f
	}
	began := s.Elapsed()
	a := s.Members[0].request()
	if s.awaitEpoch(2, 3*time.Minute); a.err != nil {
		t.Fatal(a.err)
	}
	if ends := s.sum(func(d *depot) int { return d.Links() }); values >= ends {
		t.Errorf("the value was sent %d times over %d links", values, ends/2)
	}
	for _, d := range s.Members {
		r.spread = max(r.spread, s.Elapsed()-d.adoptedAt)
		if d.compact.lastRound > 0 {
			r.proposers++
		}
	}
	r.commit, r.folds = s.Elapsed()-began, s.sum(folds)
	r.bytes, r.valueBytes = s.sum(bytesSent)/size, r.valueBytes/size
	return r
}

func TestLargeSwarm(t *testing.T) {
	size := scale(150, 600)
	r := measureRollout(t, 1, size, simnet.LEO, time.Second, 2*time.Second)
	if r.folds != size || r.proposers != 1 || r.commit > 6*time.Second || r.bytes > size*200<<10/600 {
		t.Errorf("%+v", r)
	}
}

// BenchmarkRollout reports simulated time and traffic, with folds of 10 to 15 s.
func BenchmarkRollout(b *testing.B) {
	paths := map[string]simnet.Path{"leo": simnet.LEO, "geo": simnet.GEO}
	for _, link := range []string{"leo", "geo"} {
		for _, size := range []int{60, 600, 1000} {
			b.Run(fmt.Sprintf("%s/%d", link, size), func(b *testing.B) {
				var r rollout
				for b.Loop() {
					r = measureRollout(b, 1, size, paths[link], 10*time.Second, 15*time.Second)
				}
				b.ReportMetric(r.commit.Seconds(), "s-to-swap")
				b.ReportMetric(r.spread.Seconds(), "s-split")
				b.ReportMetric(float64(r.bytes), "B/depot")
				b.ReportMetric(float64(r.valueBytes), "value-B/depot")
				b.ReportMetric(float64(r.proposers), "proposers")
			})
		}
	}
}

var (
	sampleParent   = epoch.ID{Number: 1, Hash: epoch.Hash{1, 1}}
	sampleValue    = paxos.Value{Advance: clock.Vector{7: 9}, Voters: []epoch.Voter{{Name: "a", Writer: 7}}}
	sampleProposal = paxos.Proposal{Ballot: paxos.Ballot{Round: 4, Writer: 7}, Value: sampleValue.ID(), Hash: epoch.Hash{2}}
)

// FuzzReceive checks that what decodes survives re-encoding, and that a node
// can act on it.
func FuzzReceive(f *testing.F) {
	f.Add(message{parent: sampleParent, ping: true, pong: true, progress: 3, clocks: clockSample{round: 4, readings: []reading{{7, 1000}}}}.encode())
	f.Add(message{
		parent: sampleParent, value: &sampleValue,
		gossip: paxos.Gossip{
			Ballot: sampleProposal.Ballot, Promises: paxos.Single(1, false), Draft: sampleValue.ID(),
			Proposal: sampleProposal, Accepts: paxos.Single(1, true),
		},
		draft: sampleValue.ID(), witnesses: []witness{{7, epoch.Hash{2}}},
	}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decode(body, sampleParent, 3)
		if err != nil {
			return
		}
		if again, err := decode(m.encode(), sampleParent, 3); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		s := newSwarm(t, 1, 3, simnet.LAN, 0)
		c := s.Members[0].compact
		if err := c.Receive(c.links[0].id, body); err != nil {
			t.Fatal(err)
		}
		c.Status()
		c.build(s.Now())
		c.vote(s.Now())
		c.sendGossip(s.Now())
	})
}

func FuzzVote(f *testing.F) {
	f.Add(encodeVote(paxos.Record{Parent: sampleParent, Promised: sampleProposal.Ballot, Accepted: sampleProposal}, sampleValue.Voters, 0, &sampleValue, epoch.Hash{4}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, again voteFile
		if first.decode(body) != nil {
			return
		}
		if err := again.decode(encodeVote(first.record, first.seats, first.forgotIn, first.value, first.absentFrom)); err != nil || !reflect.DeepEqual(again, first) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
