package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Among 600 real nodes, one that was cut off while its link was full called itself current for 31 s.
func TestALeaseEndsWithinThirtySecondsHoweverLargeAndSlowTheSwarm(t *testing.T) {
	m := &Mesh{roundTrip: maxRoundTrip, lease: lease{voters: make([]epoch.Voter, 1000)}}
	if p := m.pace(); p.duration >= 30*time.Second {
		t.Errorf("a lease lasts %v", p.duration)
	}
}
