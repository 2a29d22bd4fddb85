package resp

import (
	"regexp"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/selector"
)

const (
	// maxMatchTime bounds the matching of patterns for one command or transaction.
	maxMatchTime = 5 * time.Second
	// stepBytes is about the memory of one step of a pattern.
	stepBytes = 128
)

var errSlowPattern = refusef("ERR the pattern takes over %v to match; simplify it", maxMatchTime)

// glob is a pattern of MATCH. The nil one matches everything.
type glob struct {
	expr  *regexp.Regexp
	steps int
}

func (g *glob) matches(m *selector.Meter, name string) bool {
	return g == nil || m.Match(g.expr, g.steps, name)
}

func newMeter() *selector.Meter {
	began := time.Now()
	return &selector.Meter{Check: func() error {
		if time.Since(began) > maxMatchTime {
			return errSlowPattern
		}
		return nil
	}}
}
