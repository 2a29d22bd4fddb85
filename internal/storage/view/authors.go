package view

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

var acts = map[crdt.Kind]api.Act{
	crdt.Create: api.Created, crdt.Expiry: api.SetDeadline, crdt.Value: api.SetValue, crdt.Object: api.SetValue,
	crdt.Shard: api.Incremented, crdt.Removal: api.Removed, crdt.Reset: api.Removed,
}

func (v *View) authors(s *crdt.State) ([]api.Author, error) {
	var authors []api.Author
	for _, e := range s.Authors() {
		node, err := v.NodeOf(e.Writer)
		if err != nil {
			return nil, err
		}
		authors = append(authors, api.Author{Act: acts[e.Kind], Field: e.Path.Pointer(), Node: node, Time: timeOf(e.Time)})
	}
	return authors, nil
}
