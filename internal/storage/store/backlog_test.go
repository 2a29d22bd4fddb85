package store_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// holdBacklog has a depot take another's changes as a run, and stops it while it judges them.
func (c claimant) holdBacklog(t *testing.T, from claimant) (release func()) {
	packed := packAll(t, runsOf(from.TakeOwn()))
	return c.packReads.stop(t, func() {
		if taken, err := c.Ingest(t.Context(), packed, 0); err != nil || len(taken) != 1 {
			t.Errorf("it took %d runs: %v", len(taken), err)
		}
	})
}

// If live changes, a checkpoint or a swap had to wait for the backlog, the test would hang.
func TestLiveChangesPassWhileABacklogIsJudged(t *testing.T) {
	for _, meanwhile := range []string{"nothing else", "a checkpoint", "a swap"} {
		t.Run(meanwhile, func(t *testing.T) {
			all := newClaimants(t, 3)
			here, away, peer := all[0], all[1], all[2]
			peer.make(plainEdit(api.Put, "booking", `{}`))
			created := peer.TakeOwn()
			here.take(created)
			away.take(created)

			away.make(ifPresent(api.Patch, "a", `{"n":1}`))
			away.make(putIfFree("crane", `{"by":"away"}`))
			away.make(plainEdit(api.Delete, "booking", "")) // no batch has edited that key yet
			release := here.holdBacklog(t, away)

			peer.make(putIfFree("crane", `{"by":"peer"}`))
			peer.make(putIfFree("berth", `{"by":"peer"}`), plainEdit(api.Patch, "booking", `{"berth":1}`))
			peer.make(putIfFree("tug", `{"by":"peer"}`))
			noError(t, here.ApplyPromptly(peer.TakeOwn()))
			here.make(putIfFree("pilot", `{"by":"here"}`))
			switch meanwhile {
			case "a checkpoint":
				noError(t, here.Checkpoint(t.Context()))
			case "a swap":
				noError(t, here.compact())
			}
			keys := []string{"a", "crane", "berth", "booking", "tug", "pilot"}
			final := `{}|{"by":"peer"}|{"by":"peer"}|{"berth":1}|{"by":"peer"}|{"by":"here"}`
			if got := here.shows(keys...); got != final {
				t.Errorf("meanwhile a view shows %s; want %s", got, final)
			}
			release()
			want := `{"n":1}|{"by":"away"}|||{"by":"peer"}|{"by":"here"}`
			if meanwhile == "a swap" {
				want = `{"n":1}|{"by":"peer"}|{"by":"peer"}||{"by":"peer"}|{"by":"here"}`
			}
			if got := here.shows(keys...); got != want {
				t.Errorf("afterwards a view shows %s; want %s", got, want)
			}
		})
	}
}

// A backlog's claim waits for a creation that comes live while it is judged.
func TestABacklogsClaimIsWokenByWhatCameMeanwhile(t *testing.T) {
	all := newClaimants(t, 3)
	here, away, peer := all[0], all[1], all[2]
	peer.make(plainEdit(api.Put, "booking", `{}`))
	created := peer.TakeOwn()
	away.take(created)
	away.make(ifPresent(api.Patch, "a", `{"n":1}`))
	away.make(ifPresent(api.Patch, "booking", `{"berth":1}`))
	release := here.holdBacklog(t, away)
	noError(t, here.ApplyPromptly(created))
	release()
	if got, want := here.shows("a", "booking"), `{"n":1}|{"berth":1}`; got != want {
		t.Errorf("a view shows %s; want %s", got, want)
	}
}
