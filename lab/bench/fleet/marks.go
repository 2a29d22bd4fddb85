package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// marks are keys that show whose writes have arrived. Each of some sites gets one from itself and one from its office.
// A writer's changes arrive in order, so whoever has a mark has all that came before it.
type marks struct {
	name  string
	round int
	of    func(site int) bool
}

// markNames are all that a ship's share must allow. The marks of one name lie together, so that they are quick to read.
var markNames = []string{"start", "hour", "backlog", "moved", "end"}

func markPrefixOf(name string, site int) string { return fmt.Sprintf("mark/%s/%05d/", name, site) }

func (m marks) key(site int, isOffice bool) string {
	return fmt.Sprint(markPrefixOf(m.name, site), m.round, "-", isOffice)
}

// mark writes those of the site's streams.
func (s *site) mark(m marks) error {
	var edits []api.Edit
	for _, st := range s.streams {
		if m.of(st.Site) {
			edits = append(edits, api.Edit{Op: api.Put, Key: m.key(st.Site, st.IsOffice), Doc: []byte("{}")})
		}
	}
	return s.write(edits)
}

// awaited is the marks that a node should show, and has not yet, in order.
type awaited struct {
	*site
	prefix string
	keys   []string
}

func (s *site) awaited(m marks) *awaited {
	a := &awaited{site: s, prefix: "mark/" + m.name + "/"}
	for site := range s.sites() {
		if !m.of(site) || site != s.index && s.kindOf(s.index) == ship {
			continue
		}
		if s.sound[site] {
			a.keys = append(a.keys, m.key(site, false))
		}
		if s.sound[s.officeOf(site)] {
			a.keys = append(a.keys, m.key(site, true))
		}
	}
	return a
}

// hasAll reads one key for as long as that one is missing, so that looking costs the node little.
func (a *awaited) hasAll(ctx context.Context) bool {
	for len(a.keys) > 0 {
		if _, _, err := a.api.Get(ctx, a.keys[0]); err != nil {
			return false
		}
		page, _ := a.api.ScanPage(ctx, api.Query{Prefix: a.prefix, After: a.keys[0], Limit: api.MaxPageLimit}) // after an error the next key is read
		shown := map[string]bool{a.keys[0]: true}
		for _, doc := range page.Docs {
			shown[doc.Key] = true
		}
		a.keys = slices.DeleteFunc(a.keys, func(key string) bool { return shown[key] })
	}
	return true
}

func (a *awaited) await(ctx context.Context) error {
	if err := until(ctx, "it has the marks", func() bool { return a.hasAll(ctx) }); err != nil {
		return fmt.Errorf("%w: it lacks %s", err, a.keys[0])
	}
	return nil
}
