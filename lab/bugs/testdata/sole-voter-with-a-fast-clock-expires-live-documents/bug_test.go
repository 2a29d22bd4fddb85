package nodetest_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// The only voter compacts while its clock is ahead. Nobody writes to the document at all.
func compactAhead(t *testing.T, ahead time.Duration) {
	alpha := nodetest.Found(t)
	must(t, alpha, "PUT", "/v1/docs/manifest/1?ttl=720h", `{"cargo":"cod"}`)
	alpha.SetClock(ahead)
	ask(t, alpha, "POST", "/v1/epochs", "") // a refusal would do no harm
	alpha.SetClock(0)
	if !strings.Contains(kept(t, "manifest/1", alpha), "cod") {
		bug(t, "a manifest with 30 days to live is gone, and in no list")
	}
}

func TestControlWithARightClock(t *testing.T) { compactAhead(t, 0) }

func TestASoleVoterWithAFastClockDestroysNothing(t *testing.T) { compactAhead(t, 365*24*time.Hour) }
