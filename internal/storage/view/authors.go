package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

var acts = map[crdt.Kind]api.Act{
	crdt.Create: api.Created, crdt.Expiry: api.SetDeadline, crdt.Value: api.SetValue, crdt.Object: api.SetValue,
	crdt.Shard: api.Incremented, crdt.Removal: api.Removed, crdt.Reset: api.Removed, crdt.Touch: api.PutAsItWas,
}

// ProxyKey is that of the empty document by which a depot says that it has written keys like this one for partial leaves.
// Keys are alike if they start with the same letters, up to the first byte that is none.
func ProxyKey(depot, key string) string {
	const most = 32
	end := strings.IndexFunc(key+"/", func(r rune) bool { return r|0x20 < 'a' || r|0x20 > 'z' })
	return crdt.SystemPrefix + "proxy/" + depot + "/" + key[:min(end, most)]
}

// NarrowProxyKey is like [ProxyKey], but few other keys share it. A depot has at most 65,536, so none need be deleted, and none gives a key away.
func NarrowProxyKey(depot, key string) string {
	return fmt.Sprintf("%sproxy/%s/#%04x", crdt.SystemPrefix, depot, uint16(xxh3.HashString(key)))
}

// mayBeALeafs reports whether a depot may have written one of some values of a document for a partial leaf.
func (v *View) mayBeALeafs(depot, key string, values []crdt.Conflict) (bool, error) {
	if !slices.ContainsFunc(values, func(c crdt.Conflict) bool { return v.Committed(c.Dot) }) { // only a fold forgets a condition
		return false, nil
	}
	note, err := v.Entries(ProxyKey(depot, key))
	if len(note) > 0 {
		note, err = v.Entries(NarrowProxyKey(depot, key))
	}
	return len(note) > 0, err
}

func (v *View) authors(key string, s *crdt.State) (authors []api.Author, history *api.History, err error) {
	author := func(e *crdt.Entry, act api.Act) api.Author {
		node, failure := v.NodeOf(e.Writer)
		err = cmp.Or(err, failure)
		return api.Author{Act: act, Field: e.Path.Pointer(), Node: node, Time: timeOf(e.Time)}
	}
	proxies := map[string]bool{}
	cannotTell := v.Told != nil && key < crdt.SystemPrefix && api.ZoneOf(key) == "" // it is sent no notes, since they tell of other keys
	for _, e := range s.Authors() {
		a := author(e, acts[e.Kind])
		if e.Guarded || v.Committed(e.Dot()) { // a fold forgets which had conditions
			if _, known := proxies[a.Node]; !known {
				note, failure := v.Entries(ProxyKey(a.Node, key))
				proxies[a.Node], err = len(note) > 0 || cannotTell, cmp.Or(err, failure)
			}
			a.MayBeALeafs = proxies[a.Node]
		}
		authors = append(authors, a)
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
