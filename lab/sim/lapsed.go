package sim

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/model"
)

func everyWriter(clock.WriterID) bool { return true }

// outliveDeadlines ends a history. It folds all that is held, twice, at times that no wrong clock has reached, and
// requires that no deadline has lost a value. The first fold bounds the unsure deadlines, and the second passes those.
func (s *swarm) outliveDeadlines(held clock.Vector, superseded supersededList) error {
	const century = 100 * 365 * 24 * time.Hour
	m := s.model // a copy, since no depot will get these epochs
	for range 2 {
		parent := m.newest()
		manifest := snapshot.Manifest{Format: parent.Format, Number: parent.Number + 1, Cut: held, Time: parent.Time + century.Milliseconds()}
		next := &modelEpoch{Manifest: &manifest}
		if err := m.fold(parent, next); err != nil {
			return err
		}
		m.epochs = append(m.epochs, next)
		s.rules.AddEpoch(model.Epoch{Cut: next.Cut, Time: next.Time})
	}
	o := m.outlook(m.newest(), held)
	o.now = m.newest().Time
	v := superseded.showIn(o.view("the swarm", m.keys...))
	maps.DeleteFunc(v.Keys, func(key string, _ model.Answer) bool { return !traceable(key) || s.clients.untraceable[key] })
	for key, answer := range v.Keys {
		for _, e := range m.epochs {
			for _, l := range e.lapsed[key] {
				answer.Lapsed = append(answer.Lapsed, string(l.Doc))
			}
		}
		v.Keys[key] = answer
	}
	return s.rules.CheckLapsed(v)
}
