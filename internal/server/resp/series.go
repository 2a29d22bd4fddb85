package resp

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// series is some consecutive commands on one key that all read it, all set its fields, or all
// increment them. They share a step, as each step reads the whole document while all writers wait.
type series struct {
	step int
	// named has the fields that it writes, each with the total that it adds.
	named   map[string]int64
	answers []func(before hash) error
}

// seriesFor returns the latest series if a command can join it, with a body of so many bytes. Otherwise it begins one.
func (r *request) seriesFor(key string, op api.Op, bytes int) *series {
	if last := len(r.Steps) - 1; r.series != nil && r.series.step == last {
		if s := &r.Steps[last]; s.Key == key && s.Op == op && len(s.Doc)+bytes <= api.MaxDocBytes {
			return r.series
		}
	}
	return r.beginSeries(key, op)
}

func (r *request) beginSeries(key string, op api.Op) *series {
	r.series = &series{step: len(r.Steps), named: map[string]int64{}}
	r.Steps = append(r.Steps, store.Step{Key: key, Op: op, See: r.series.see})
	return r.series
}

// addToSeries adds a command to the latest series. Its answer is given the hash as the series found it.
func (r *request) addToSeries(body []byte, answer func(before hash) error) {
	if s := &r.Steps[r.series.step]; s.Doc == nil {
		s.Doc = body
	} else {
		s.Doc[len(s.Doc)-1] = ',' // of two members with one name, the last counts
		s.Doc = append(s.Doc, body[1:]...)
	}
	r.series.answers = append(r.series.answers, answer)
}

func (s *series) see(doc []byte) (edit bool, err error) {
	before := hashOf(doc)
	for _, answer := range s.answers {
		if err := answer(before); err != nil {
			return false, err
		}
	}
	return len(s.named) > 0, nil
}
