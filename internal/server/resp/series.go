package resp

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// series is some commands on one key that all read it, all set its fields, or all increment them, with
// no other command on that key between them. They share a step, as each step reads the whole document.
type series struct {
	step int
	// named has the fields that it writes, each with the total that it adds.
	named   map[string]int64
	answers []func(before hash) error
}

// seriesFor returns the key's series if a command can join it, with a body of so many bytes. Otherwise it begins one.
func (r *request) seriesFor(key string, op api.Op, bytes int) *series {
	if last := r.series[key]; last != nil {
		if s := &r.Steps[last.step]; s.Op == op && len(s.Doc)+bytes <= api.MaxDocBytes {
			return last
		}
	}
	return r.beginSeries(key, op)
}

func (r *request) beginSeries(key string, op api.Op) *series {
	if r.series == nil {
		r.series = map[string]*series{}
	}
	s := &series{step: len(r.Steps), named: map[string]int64{}}
	r.series[key], r.Steps = s, append(r.Steps, store.Step{Key: key, Op: op, See: s.see, Refills: true})
	return s
}

// addToSeries adds the latest command to a series. Its answer is given the hash as the series found it.
func (r *request) addToSeries(to *series, body []byte, answer func(before hash) error) {
	if s := &r.Steps[to.step]; s.Doc == nil {
		s.Doc = body
	} else {
		s.Doc[len(s.Doc)-1] = ',' // of two members with one name, the last counts
		s.Doc = append(s.Doc, body[1:]...)
	}
	at := len(r.answers) - 1
	to.answers = append(to.answers, func(before hash) error {
		defer r.answering(at)()
		return answer(before)
	})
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
