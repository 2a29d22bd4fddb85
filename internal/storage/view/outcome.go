package view

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Outcome returns a page of the values in documents, showing or in conflict, that q
// selects. It gives them no ids, and keeps each document's values together.
func (v *View) Outcome(ctx context.Context, q api.OutcomeQuery) (page api.OutcomePage, err error) {
	theirs := v.WritersOf(q.Node)
	wanted := func(s *crdt.State) []crdt.Conflict {
		if !s.Exists() {
			return nil
		}
		values := s.Conflicts
		if q.Outcome == api.OutcomeKept {
			values = func() []crdt.Conflict { return s.Showing(theirs) }
		}
		return slices.DeleteFunc(values(), func(c crdt.Conflict) bool {
			isTheirs := theirs(c.Writer) || slices.ContainsFunc(c.Adders, theirs)
			if q.Outcome == api.OutcomeOverwrote {
				isTheirs = theirs(c.Winner)
			}
			return timeOf(c.Time).Before(q.Since) || !isTheirs
		})
	}
	reach := alsoUnsettled
	if q.Outcome == api.OutcomeKept {
		reach = everything
	}
	from, end := bounds(api.Query{Prefix: q.Prefix, After: q.After}, crdt.SystemPrefix)
	var bytes, passed int
	for r, err := range v.walkResolved(ctx, from, end, reach) {
		if err == nil && len(wanted(r.state)) > 0 {
			err = r.loadFar()
			r.state.Resolve(r.entries(), v).AtWith(v.Now, v.Grace)
		}
		if err != nil {
			return page, err
		}
		for _, c := range wanted(r.state) {
			value := api.OutcomeValue{Key: strings.Clone(r.key), Field: c.Path.Pointer(), Value: []byte(strings.Clone(c.Value)), Doc: c.Patch(), Time: timeOf(c.Time), Fate: api.FateConflict}
			if q.Outcome == api.OutcomeKept {
				value.Fate = api.FateShowing
			}
			value.By, _ = v.NodeOf(c.Winner) // the value is of use without it
			value.Node, err = v.NodeOf(c.Writer)
			if err != nil {
				return page, err
			}
			page.Values = append(page.Values, value)
			bytes += len(value.Doc)
		}
		passed++
		if len(page.Values) >= q.Limit || bytes >= MaxPageBytes || passed == maxPassedKeys {
			page.Next = new(strings.Clone(r.key))
			break
		}
	}
	return page, nil
}
