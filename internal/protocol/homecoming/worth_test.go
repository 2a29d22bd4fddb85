package homecoming

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

type onPath struct {
	bytesPerSec int64
	roundTrip   time.Duration
}

func TestAHomecomingIsDueOnlyWhereItWins(t *testing.T) {
	leo, geo := onPath{15e6 / 8, 90 * time.Millisecond}, onPath{3e6 / 8, 1260 * time.Millisecond}
	for name, c := range map[string]struct {
		path                              onPath
		voters, docs, returners, rowsEach int
		due                               bool
	}{
		"a third return, and share their keys":    {leo, 600, 3e6, 200, 210_000, true},
		"a third return, with keys of their own":  {leo, 600, 3e6, 200, 13_000, false},
		"a split heals, with keys of their own":   {leo, 600, 3e6, 600, 13_000, false},
		"a few return with very much":             {leo, 600, 3e6, 15, 3e6, false},
		"a small swarm splits":                    {leo, 30, 1e5, 30, 1e6, false},
		"runs would take a few seconds":           {leo, 600, 1000, 200, 5000, false},
		"runs would take less than a long path":   {geo, 600, 1000, 200, 10_000, false},
		"runs would take longer than a long path": {geo, 600, 1000, 200, 20_000, true},
	} {
		h := Homecoming{uplink: uplink.New(simnet.NewWorld(1, simnet.Config{}).AddNode("a", "a:7300"), c.path.bytesPerSec)}
		b := Backlog{Parent: &snapshot.Manifest{Voters: make([]epoch.Voter, c.voters), Docs: uint64(c.docs)}, RoundTrip: c.path.roundTrip}
		if due := h.isLarge(c.rowsEach, b) && c.returners*h.worthOf(c.rowsEach, b) >= enough; due != c.due {
			t.Errorf("%s: due is %v", name, due)
		}
	}
}
