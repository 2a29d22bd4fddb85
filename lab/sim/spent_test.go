package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// These are the usual faults, with clients that book keys, and depots that are often alone.
func TestHistoriesWithSpentClaims(t *testing.T) {
	playBookings(t, markSpent, func(s *swarm) {
		s.found(3 + s.rng.IntN(3))
		s.workload.contestedKeys = pick(s, 3, 5, 12)
		s.startClients()
		s.startFaults()
		s.repeat(5*time.Second, func() { s.partitionFor(s.between(12*time.Second, 20*time.Second), pick(s, s.depots...)) })
		s.repeat(150*time.Millisecond, func() {
			if d := pick(s, s.depots...); d.awake() && d.replica.Status(false).State == api.StateOffline {
				d.bookAndRelease()
			}
		})
		s.world.Run(25 * time.Second)
	})
}

// playBookings requires that some of the histories reach a mark.
func playBookings(t *testing.T, mark string, history func(*swarm)) {
	var reached atomic.Int64
	count := max(*histories/4, usualHistories/8, 1)
	var trace io.Writer
	if *story {
		trace, count = os.Stdout, 1
	}
	t.Cleanup(func() {
		if t.Logf("%d times, %s", reached.Load(), mark); reached.Load() == 0 && count >= 20 {
			t.Error("that is too few")
		}
	})
	for i := range count {
		t.Run(fmt.Sprint("seed", *firstSeed+i), func(t *testing.T) {
			t.Parallel()
			r := play(*firstSeed+i, trace, func(s *swarm) {
				s.books, s.deadlines = true, s.oneIn(3)
				history(s)
				s.settle()
			})
			if reached.Add(int64(r.Marks[mark])); r.Err != nil {
				t.Fatalf("%v\nIn short:\n%s", r.Err, r.tale.shortStory())
			}
		})
	}
}

// bookAndRelease plays the whole life of a booking.
func (d *depot) bookAndRelease() {
	if !d.awake() || d.disk.epoch == 0 {
		return
	}
	edits := slices.DeleteFunc(d.s.anyBooking(d.outlook()), func(e api.Edit) bool { return !e.IfAbsent })
	var releases []api.Edit
	for _, e := range edits {
		releases = append(releases, api.Edit{Op: api.Delete, Key: e.Key, IfMatch: "*"})
	}
	for i, edits := range [][]api.Edit{edits, releases} {
		d.After(time.Duration(i)*d.s.between(0, 100*time.Millisecond), func() {
			if len(edits) > 0 && d.disk.epoch > 0 {
				d.serve(func() { d.submit(&request{edits: edits}) })
			}
		})
	}
}

// A patch with no members, or that removes an absent one, writes nothing, so no other depot could tell which document it found.
func TestAnEmptyPatchKeepsNoClaimFromBeingSpent(t *testing.T) {
	t.Parallel()
	r := play(3, nil, func(s *swarm) {
		s.found(3)
		s.world.Run(30 * time.Second)
		d, key := s.depots[2], contested+"new"
		s.partitionFor(40*time.Second, d)
		s.world.Run(30 * time.Second)
		for _, edits := range [][]api.Edit{
			{{Op: api.Put, Key: key, Doc: []byte(`{"a":"held"}`), IfAbsent: true}},
			{{Op: api.Patch, Key: key, Doc: []byte(`{}`)}},
			{{Op: api.Patch, Key: key, Doc: []byte(`{"b":null}`)}, {Op: api.Put, Key: contested + "kept", Doc: []byte(`{}`), IfAbsent: true}},
			{{Op: api.Delete, Key: key, IfMatch: "*"}},
		} {
			d.serve(func() { d.submit(&request{edits: edits}) })
			s.world.Run(time.Second)
		}
		s.settle()
	})
	if r.Err != nil || r.Marks[markSpent] != 2 {
		t.Fatalf("%d writes were spent: %v", r.Marks[markSpent], r.Err)
	}
}
