package sim

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/model"
)

const markRestated = "merge: a depot completed its put that raced a delete"

// isRestatement reports whether a change that no client asked for only adds values to an incarnation.
func (c *change) isRestatement() bool {
	isAnother := func(e crdt.Entry) bool { return e.Kind != crdt.Value && e.Kind != crdt.Object }
	return c.request == nil && !slices.ContainsFunc(c.entries, isAnother)
}

// noteRestatement tells package model of one.
func (d *depot) noteRestatement(w *write) {
	for _, c := range w.changes {
		if !c.isRestatement() {
			continue
		}
		d.s.marks[markRestated]++
		doc := body{}
		for _, e := range c.entries {
			value := e.Value
			if e.Kind == crdt.Object {
				value = "{}"
			}
			if n, _ := strconv.ParseInt(value, 10, 64); n%model.SetUnit != 0 { // anything else counts as zero
				d.s.clients.restatedTotals = append(d.s.clients.restatedTotals, c.key)
			}
			doc.set(strings.Split(e.Path.Pointer(), "/")[1:], value)
		}
		d.s.tracef("%s restates %s in %s as %s", d.Name, doc.json(), c.key, w.last())
		before := d.view(c.key)
		before.Clock = before.Clock.Clone()
		before.Clock.Merge(d.replica.Store().Clock()) // the delete may have arrived since the depot was last looked at
		d.s.rules.AddRestatement(w.last(), c.key, string(doc.json()), before)
	}
}

// set puts a JSON value beneath some names.
func (b body) set(names []string, value string) {
	if len(names) > 1 {
		inner := parseBody(string(b[names[0]]))
		inner.set(names[1:], value)
		value = string(inner.json())
	}
	b[names[0]] = []byte(value)
}
