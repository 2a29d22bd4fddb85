package lists

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAnOutcomeSaysWhatItsRetryWouldDo(t *testing.T) {
	if v := outcomeOf(api.QuarantineEntry{Deletes: true}); !v.Deletes {
		t.Error("a delete passes for an empty value")
	}
	if v := outcomeOf(api.QuarantineEntry{TTL: "30s"}); v.TTL != "30s" {
		t.Error("it leaves out the time to live")
	}
}
