package store

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// wideEntries is how many make it worth combining a batch's edits of one document, each of which would resolve it whole. Tests change it.
var wideEntries = 1024

// combine has the first step do the work of the later ones on its key, for as far as it can.
// It changes the edits themselves, so that every later attempt finds them combined.
func combine(steps []step) {
	first := &steps[0]
	var all crdt.Combination
	if !first.isCombinable() || !all.Add(first.edit.Edit) {
		return
	}
	for i := 1; i < len(steps); i++ {
		next := &steps[i]
		if next.key != first.key || next.isCombined() {
			continue
		}
		if !next.isCombinable() || !all.Add(next.edit.Edit) {
			break
		}
		next.edit.combined = true
	}
	first.edit.Edit = all.Edit()
}

// parsedEdit is shared by all copies of its step.
type parsedEdit struct {
	crdt.Edit
	// op and doc are what was asked.
	op  api.Op
	doc []byte
	// watched says that its step looks at more than whether the document exists, and so must find it as the earlier ones left it.
	watched bool
	// combined says that an earlier step makes it.
	combined bool
	// until is [Step.Until], and inTime the edit to make before then.
	until  int64
	inTime *crdt.Edit
	// refills is [Step.Refills].
	refills bool
}

func (s *step) isCombinable() bool { return s.edit != nil && !s.edit.watched }
func (s *step) isCombined() bool   { return s.edit != nil && s.edit.combined }
