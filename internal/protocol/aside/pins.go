package aside

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// tendPins looks after the segments whose values are on this disk alone. So is the change that names one, for a time, and
// damage may take that. The segment is then named again. Its pin goes once the list owes it, since another depot then has both.
func (a *Aside) tendPins() {
	for _, id := range a.folder.Pinned() {
		s := a.folder.Get(id)
		if s == nil {
			continue
		}
		var e entry
		var named bool
		for i := 0; i < len(a.duties) && !named; i++ {
			e, named = a.duties[i].find(id)
		}
		if !named {
			a.run("name a file of values kept aside again", func(context.Context) error { return a.nameAgain(s) }, nil)
		} else if e.isOwed() {
			a.run("note that values kept aside have been copied", func(context.Context) error { return a.folder.Unpin(id) }, nil)
		}
	}
}

func (a *Aside) nameAgain(s *segment.Segment) error {
	values, err := s.All()
	if err != nil {
		return err
	}
	l := List{api.ReasonSuperseded, s.Owner}
	if len(values) > 0 && values[0].Field == "" { // a superseded value is never a whole document
		l.Reason = api.ReasonSpent
	}
	r, err := a.catalog.get(l)
	if err != nil {
		return err
	}
	if _, named := r.find(s.ID); named { // it was being added
		return nil
	}
	e := entryFor(segment.Content{Values: values}, unshared)
	e.id = s.ID
	a.made.Store(e.id, true)
	return a.catalog.change(l, a.holding(l).name(e))
}
