package view

import (
	"cmp"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

var acts = map[crdt.Kind]api.Act{
	crdt.Create: api.Created, crdt.Expiry: api.SetDeadline, crdt.Value: api.SetValue, crdt.Object: api.SetValue,
	crdt.Shard: api.Incremented, crdt.Removal: api.Removed, crdt.Reset: api.Removed, crdt.Touch: api.PutAsItWas,
}

func (v *View) authors(s *crdt.State) (authors []api.Author, history *api.History, err error) {
	author := func(e *crdt.Entry, act api.Act) api.Author {
		node, failure := v.NodeOf(e.Writer)
		err = cmp.Or(err, failure)
		return api.Author{Act: act, Field: e.Path.Pointer(), Node: node, Time: timeOf(e.Time)}
	}
	for _, e := range s.Authors() {
		authors = append(authors, author(e, acts[e.Kind]))
	}
	traces, whole := s.Traces()
	history = &api.History{Whole: whole && v.Told == nil} // a partial leaf is sent only what matters
	for _, t := range traces {
		act := acts[t.Kind]
		if t.Beaten {
			act = api.WasBeaten
		}
		history.Hidden = append(history.Hidden, author(t.Entry, act))
	}
	return authors, history, err
}

// asDeadlines names the writes of a grant's hidden member for what they are.
func asDeadlines(authors []api.Author) {
	for i, a := range authors {
		if a.Field == crdt.Path("").Member(zone.DeadlineMember).Pointer() {
			authors[i].Act, authors[i].Field = api.SetDeadline, ""
		}
	}
}
