package resp

import (
	"regexp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
)

const (
	// maxMatchTime bounds the matching of patterns for one command or transaction.
	maxMatchTime = 5 * time.Second
	// stepBytes is about the memory of one step of a pattern.
	stepBytes = 128
	// maxPostponedBytes bounds the documents that one transaction keeps until its patterns are matched.
	maxPostponedBytes = 64 << 20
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

// postponed is a part of a reply that may be slow to make. Steps run while all writers wait,
// so such a step only keeps its document, and its answer is put in afterwards.
type postponed struct {
	at     int // in the reply
	doc    []byte
	answer func(*reply, *selector.Meter, hash)
}

func (r *request) postpone(doc []byte, answer func(*reply, *selector.Meter, hash)) error {
	r.postponed = append(r.postponed, postponed{len(r.bytes), doc, answer})
	if r.keptBytes += len(doc); r.keptBytes > maxPostponedBytes {
		return api.Errorf(api.CodeTooLarge, "a transaction matches patterns against at most %d bytes of documents", maxPostponedBytes)
	}
	return r.checkSize()
}

// finish returns the whole reply. The writes have been made by now, so a part that fails becomes an error by itself.
func (r *request) finish(explain func(error) string) []byte {
	if len(r.postponed) == 0 {
		return r.bytes
	}
	whole, meter, from := r.reply, newMeter(), 0
	whole.bytes = nil
	for _, part := range r.postponed {
		whole.bytes, from = append(whole.bytes, r.bytes[from:part.at]...), part.at
		start := len(whole.bytes)
		if meter.Err() == nil {
			part.answer(&whole, meter, hashOf(part.doc))
		}
		err := meter.Err()
		if err == nil {
			err = whole.checkSize()
		}
		if err != nil {
			whole.bytes = whole.bytes[:start]
			whole.error(explain(err))
		}
	}
	return slices.Concat(whole.bytes, r.bytes[from:])
}
