package busy

import (
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/lab/flood"
)

// floodEdits is the size of a flood's batches.
const floodEdits = 10

// overload floods the node for the measured seconds.
func (r *wholeRun) overload() {
	f := flood.New(r.APIAddr, floodEdits)
	defer f.Close()
	tally := f.At(float64(r.Flood), time.Duration(r.Measured)*time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Flood = tally
}

func floodReport(t flood.Tally) string {
	if t.Took == 0 {
		return ""
	}
	return fmt.Sprintf("of the flood, %.0f a second were made, %d went unanswered, and %d were refused: typical %d ms, slowest 1%% %d ms\n",
		t.PerSecond(), t.Lost, len(t.Refusals), t.Refusal(0.5).Milliseconds(), t.Refusal(0.99).Milliseconds())
}
