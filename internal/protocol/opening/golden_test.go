package opening

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var sample = position{isAnswer: true, epoch: epoch.ID{Number: 7, Hash: epoch.Hash{1}}, isWhole: true, clock: clock.Vector{3: 41}, wishes: "\x01\x02\x03"}

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	frames.Add("position", sample.encode())
	frames.CheckProtocol(t, "frames", host.Version12)
}

// The opening has no node, so it would panic if it acted on one.
func TestBadFramesAreRefused(t *testing.T) {
	whole, changes := sample.encode(), sample.epoch.Append([]byte{frameChanges})
	bad := [][]byte{append(sample.encode(), 0), changes[:5], append(changes, make([]byte, maxBatchBytes+1)...)}
	for n := 1; n < len(whole); n++ {
		bad = append(bad, whole[:n])
	}
	for _, body := range bad {
		if err := New(nil, nil).Receive(1, body); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("a frame of %d bytes gives %v", len(body), err)
		}
	}
}
