package revert

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
)

// A condition holds only against what one node has heard. A good write that was still on its way from another depot
// is older than the revert's, and loses to it. So a revert remembers what it wrote, and gives way to such values.

// Written is the fields that a revert has written in one document.
type Written []written

type written struct {
	field string
	value json.RawMessage // nil if it was removed
	// at is when the value was first written, if it is one that the revert gave way to.
	at time.Time
}

// Written is what carrying the plan out writes.
func (p Plan) Written() (w Written) {
	for _, s := range p.Steps {
		if (s.Action == Restore || s.Action == Remove) && strings.HasPrefix(s.Field, "/") {
			w = append(w, written{field: s.Field, value: s.Backup})
		}
	}
	return w
}

// GiveWay plans to put back a value that lost, if it lost to what the revert wrote and that still shows.
// Once the plan is carried out, after stands in for w.
func (w Written) GiveWay(beaten api.OutcomeValue, live *api.Doc) (_ Plan, after Written) {
	i := slices.IndexFunc(w, func(f written) bool {
		shown := valueAt(live.Doc, f.field)
		stands := shown == nil && f.value == nil || shown != nil && f.value != nil && jsonvalue.Same(string(shown), string(f.value))
		return stands && valueAt(beaten.Doc, f.field) != nil && beaten.Time.After(f.at)
	})
	if i < 0 {
		return Plan{}, w
	}
	step := Step{Action: Keep, Field: w[i].field, Now: valueAt(beaten.Doc, w[i].field), Why: beaten.Node + " wrote it meanwhile, so it is put back"}
	if hasNullMember(beaten.Doc) { // which a patch would take for a removal
		step.Action, step.Why = Unsure, beaten.Node+" wrote it meanwhile, and it lost; to put it back, retry "+beaten.ID
		return Plan{Steps: []Step{step}}, w
	}
	after = slices.Clone(w)
	after[i].value, after[i].at = step.Now, beaten.Time
	return Plan{Steps: []Step{step}, Edit: &api.Edit{Op: api.Patch, Key: live.Key, Doc: beaten.Doc, IfMatch: api.Matching(live.Version)}}, after
}

var unescapePointer = strings.NewReplacer("~1", "/", "~0", "~")

// valueAt is a field's value, or the one that is in the place of an object above it.
func valueAt(doc json.RawMessage, field string) json.RawMessage {
	for _, name := range strings.Split(field, "/")[1:] {
		if isObject(doc) {
			doc = members(doc)[unescapePointer.Replace(name)]
		}
	}
	return doc
}
